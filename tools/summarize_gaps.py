"""Lists the interruptions of all streams in the records of `caldera bench workload`, and the rates between them.

Inject faults while the workload runs. With a second file from a run without faults, it also compares the tokens.
"""

import argparse
import bisect
import itertools
import json
import statistics
import sys
from pathlib import Path
from typing import Any


def read_records(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def compute_median_rate(streams: list[list[float]], start: float, end: float) -> float:
    return statistics.median(bisect.bisect(times, end) - bisect.bisect(times, start) for times in streams) / (
        end - start
    )


def find_longest_gap(streams: list[list[float]], start: float, end: float) -> tuple[float, float]:
    """Returns the longest gap of any stream that overlaps the interval."""
    gaps = (gap for times in streams for gap in itertools.pairwise(times) if gap[0] < end and gap[1] > start)
    return max(gaps, key=lambda gap: gap[1] - gap[0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path)
    parser.add_argument("expected_records", type=Path, nargs="?")
    parser.add_argument(
        "--min-gap-s", type=float, default=0.3, help="a shorter time without a token is no interruption"
    )
    arguments = parser.parse_args()
    records = read_records(arguments.records)
    streams = [record["token_times"] for record in records]
    # Rates are comparable only while every stream runs.
    first_time, last_time = max(times[0] for times in streams), min(times[-1] for times in streams)
    all_times = sorted(time for times in streams for time in times if first_time <= time <= last_time)
    interruptions = [(start, end) for start, end in itertools.pairwise(all_times) if end - start >= arguments.min_gap_s]
    serving_since = first_time
    for start, end in [*interruptions, (last_time, last_time)]:
        if start > serving_since:
            rate = compute_median_rate(streams, serving_since, start)
            print(
                f"{serving_since - first_time:7.1f} s  {rate:.2f} tokens/s per stream for {start - serving_since:.1f} s"
            )
        if end > start:
            gap_start, gap_end = find_longest_gap(streams, start, end)
            lengths = f"no token for {end - start:.2f} s; longest gap {gap_end - gap_start:.2f} s"
            print(f"{start - first_time:7.1f} s  {lengths}")
        serving_since = end
    errors = [record["error"] for record in records if record["error"]]
    is_equal = True
    if arguments.expected_records:
        expected_ids = [record["token_ids"] for record in read_records(arguments.expected_records)]
        is_equal = [record["token_ids"] for record in records] == expected_ids
        print(f"the tokens {'equal' if is_equal else 'differ from'} those of {arguments.expected_records.name}")
    print(f"{len(errors)} errors")
    return 0 if is_equal and not errors else 1


if __name__ == "__main__":
    sys.exit(main())
