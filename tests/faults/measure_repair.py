"""Measures how soon a killed node has its KV again, and the gaps of the streams meanwhile.

It prefills documents, and streams replies to some of them while it kills nodes. Every token must equal that of a run
without a fault, which `records.jsonl` saves for `caldera reference`. Other options go to `caldera up`, and must let
the group serve without a node.

The case `once` kills the last node. `target`, `source` and `leader` kill a second time in the middle of the repair.
"""

import argparse
import contextlib
import json
import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

from measure_restart import Group, Stream, create_body, list_prompts

TIMEOUT_S = 120
SECOND_KILLED_RANKS = {"once": None, "target": -1, "source": -2, "leader": 0}


def wait_for_status(group: Group, condition: Callable[[dict[str, Any]], bool]) -> tuple[float, dict[str, Any]]:
    """Returns the time and the first status of a group with all nodes that satisfies `condition`."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError), group.open_response("/v1/cluster") as response:
            status = json.load(response)
            is_complete = status["state"] == "serving" and not status["missing_ranks"]
            if is_complete and status["scheduler"] and condition(status):
                return time.monotonic(), status
        time.sleep(0.02)
    raise TimeoutError(f"the status did not change as expected within {TIMEOUT_S} s")


def count_incomplete_pages(status: dict[str, Any]) -> int:
    return int(status["scheduler"]["incomplete_page_count"])


def read_whole_stream(group: Group, stream: Stream) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while len(stream.token_ids) < stream.body["max_tokens"] and time.monotonic() < deadline_s:
        group.read_stream(stream)


def kill_node(group: Group, status: dict[str, Any], rank: int) -> float:
    """Returns the time at which the node is a member again."""
    os.kill(status["nodes"][rank]["pid"], signal.SIGKILL)
    return wait_for_status(group, lambda later: later["epoch"] > status["epoch"])[0]


def run_case(group: Group, case: str, expected: list[Stream]) -> dict[str, Any]:
    streams = [Stream(stream.body) for stream in expected]
    with ThreadPoolExecutor(len(streams)) as executor:
        readers = [executor.submit(read_whole_stream, group, stream) for stream in streams]
        _, status = wait_for_status(group, lambda _: all(len(stream.token_ids) >= 10 for stream in streams))
        started_at_s = kill_node(group, status, -1)
        page_count = count_incomplete_pages(
            wait_for_status(group, lambda status: count_incomplete_pages(status) > 0)[1]
        )
        if (rank := SECOND_KILLED_RANKS[case]) is not None:
            _, status = wait_for_status(group, lambda status: count_incomplete_pages(status) < 0.8 * page_count)
            assert count_incomplete_pages(status) > 0, "the repair has ended before the second kill"
            started_at_s = kill_node(group, status, rank)
        ended_at_s, status = wait_for_status(group, lambda status: count_incomplete_pages(status) == 0)
        for reader in readers:
            reader.result()
    assert [stream.token_ids for stream in streams] == [stream.token_ids for stream in expected], "tokens differ"
    intervals = [interval for stream in streams for interval in pairwise(stream.token_times_s)]
    gaps_s = sorted(end_s - start_s for start_s, end_s in intervals if started_at_s <= start_s <= ended_at_s)
    normal_gaps_s = sorted(end_s - start_s for stream in expected for start_s, end_s in pairwise(stream.token_times_s))
    return {
        "case": case,
        "mb": page_count * status["nodes"][-1]["statistics"]["kv_page_byte_count"] // 10**6,
        "repair_s": round(ended_at_s - started_at_s, 2),
        "has_streams_throughout": all(stream.token_times_s[-1] > ended_at_s for stream in streams),
        "median_and_max_gap_ms": [round(1e3 * gap_s) for gap_s in gaps_s[len(gaps_s) // 2 :][:1] + gaps_s[-1:]],
        "without_fault_ms": [round(1e3 * normal_gaps_s[index]) for index in (len(normal_gaps_s) // 2, -1)],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/caldera")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--ranks", type=int, default=3)
    parser.add_argument("--contexts", default=",".join(["3000"] * 8), help="the prompt lengths, separated by commas")
    parser.add_argument("--streams", type=int, default=2, help="the number of documents that get a reply")
    parser.add_argument("--tokens", type=int, default=200, help="of each reply")
    parser.add_argument("--cases", nargs="*", choices=SECOND_KILLED_RANKS, default=list(SECOND_KILLED_RANKS))
    parser.set_defaults(prompt_records=None)
    arguments, up_options = parser.parse_known_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    group, prompts = Group(arguments, up_options), list_prompts(arguments)
    try:
        group.start_nodes(arguments.ranks)
        group.wait_for_health(is_healthy=True)
        group.run_streams([Stream(create_body(prompt, 1)) for prompt in prompts])
        expected = [Stream(create_body(prompt, arguments.tokens)) for prompt in prompts[: arguments.streams]]
        group.run_streams(expected)
        records = [json.dumps({"body": stream.body, "token_ids": stream.token_ids}) + "\n" for stream in expected]
        (arguments.output_directory / "records.jsonl").write_text("".join(records))
        for case in arguments.cases:
            print(json.dumps(run_case(group, case, expected)), flush=True)
    finally:
        group.stop_nodes()


if __name__ == "__main__":
    main()
