"""Prints what each way to run a step gains, from the leader's debug log of a run with `--step-choices random`.

    caldera bench step patents-16x2 --step-choices random --log-level debug --rounds 1 --steps 500 2>steps.log
    python3 tools/summarize_step_choices.py <steps.log

For each row count, it prints the mean step, and for each variant the factor by which it shortens a step and its share
of the steps. The factors are a least-squares fit of logarithms.
"""

import math
import re
import statistics
import sys
from collections import defaultdict

STEP_PATTERN = re.compile(r"measured a step row_count=([\d.]+) duration_ns=([\d.]+) variants=(\S+)")
MIN_STEP_COUNT = 20
FIT_SWEEP_COUNT = 200

Step = tuple[float, set[str]]


def fit_factors(steps: list[Step]) -> dict[str, float]:
    """Returns the factor of each variant that only some of `steps` have."""
    names = sorted({name for _, variants in steps for name in variants} - {"predicted"})
    members = {name: [index for index, (_, variants) in enumerate(steps) if name in variants] for name in names}
    members = {"": list(range(len(steps)))} | {name: rows for name, rows in members.items() if len(rows) < len(steps)}
    effects, residuals = dict.fromkeys(members, 0.0), [math.log(duration_ns) for duration_ns, _ in steps]
    for _ in range(FIT_SWEEP_COUNT):
        for name, indexes in members.items():
            change = statistics.fmean(residuals[index] for index in indexes)
            effects[name] += change
            for index in indexes:
                residuals[index] -= change
    return {name: math.exp(-effect) for name, effect in effects.items() if name}


def main() -> None:
    steps_by_row_count: dict[int, list[Step]] = defaultdict(list)
    for line in sys.stdin:
        if match := STEP_PATTERN.search(line):
            row_count = 2 ** round(math.log2(float(match[1])))
            steps_by_row_count[row_count].append((float(match[2]), set(match[3].split(","))))
    for row_count, steps in sorted(steps_by_row_count.items()):
        if len(steps) >= MIN_STEP_COUNT:
            shares = {name: sum(name in variants for _, variants in steps) / len(steps) for name in fit_factors(steps)}
            factors = ", ".join(
                f"{name} {factor:.2f} ({shares[name]:.0%})" for name, factor in fit_factors(steps).items()
            )
            mean_ms = statistics.fmean(duration_ns for duration_ns, _ in steps) / 1e6
            print(f"about {row_count} rows, {len(steps)} steps of {mean_ms:.1f} ms: {factors}")


if __name__ == "__main__":
    main()
