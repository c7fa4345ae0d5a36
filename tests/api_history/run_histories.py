"""Records and checks random histories of all four APIs under faults. Needs PYTHONPATH=tests/faults."""

import argparse
import asyncio
import shutil
import sys
from pathlib import Path

from api_checker import check_history
from checker_validation import list_missed_defects
from entries import History, read_history
from planted_defects import DEFECTS, SPEED_DEFECTS
from rules import Rule
from scenarios import DEFAULT_SCENARIO_NAMES, SCENARIOS, record_history

EXAMPLE_COUNT = 3
MAX_EXAMPLE_LENGTH = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/caldera", help="caldera")
    add("--output-directory", type=Path, required=True, help="a new directory for the histories, logs and data")
    add("--scenario", action="append", choices=list(SCENARIOS), help="run only this one, without planted defects")
    add("--seed", type=int, default=1, help="determines the faults and the workload, but not their interleaving")
    add("--round-count", type=int, default=1, help="how often each scenario repeats its steps")
    add("--check-only", action="store_true", help="check the histories that --output-directory already has")
    add("--no-speed-limits", action="store_true", help="only report the limits that depend on the machine's speed")
    return parser.parse_args()


def report_violations(history: History, has_speed_limits: bool = True) -> int:
    """Prints all violations, and returns the number of those that fail the run."""
    violations = check_history(history)
    print(f"{len(history.calls)} calls, {len(history.expected_results)} requests, {len(history.faults)} faults")
    print(
        f"the machine was overloaded for {sum(item.serving_at - item.started_at for item in history.overloads):.0f} s"
    )
    for rule in Rule:
        if matches := [violation for violation in violations if violation.rule == rule]:
            label = "VIOLATION" if matches[0].fails_run(has_speed_limits) else "speed limit"
            print(f"{label} {rule}: {len(matches)} times")
            for violation in matches[:EXAMPLE_COUNT]:
                print(f"    {violation.description[:MAX_EXAMPLE_LENGTH]}")
    return sum(violation.fails_run(has_speed_limits) for violation in violations)


def main() -> int:
    arguments, histories, violation_count = parse_arguments(), [], 0
    for name in arguments.scenario or DEFAULT_SCENARIO_NAMES:
        print(f"scenario {name}", flush=True)
        history_path = arguments.output_directory.resolve() / name / "history.jsonl"
        if not arguments.check_only:
            scenario = SCENARIOS[name]._replace(steps=SCENARIOS[name].steps * arguments.round_count)
            asyncio.run(record_history(scenario, arguments.binary.resolve(), history_path, f"{arguments.seed} {name}"))
        histories.append(read_history(history_path))
        violation_count += report_violations(histories[-1], has_speed_limits=not arguments.no_speed_limits)
        if violation_count == 0:
            for data_directory in history_path.parent.glob("data-*"):
                shutil.rmtree(data_directory)
    print(f"{violation_count} violations")
    if arguments.scenario:
        return 1 if violation_count else 0
    missed_defects = list_missed_defects(histories)
    for description in missed_defects:
        print(f"MISSED {description}")
    print(f"{len(missed_defects)} of {len(DEFECTS + SPEED_DEFECTS)} planted defects missed")
    print(f"{len(SPEED_DEFECTS)} of the planted defects fail only a run with speed limits")
    return 1 if violation_count or missed_defects else 0


if __name__ == "__main__":
    sys.exit(main())
