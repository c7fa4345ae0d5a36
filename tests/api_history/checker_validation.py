"""Shows that every rule can fail a run, by planting defects in copies of the recorded histories."""

import dataclasses
import pickle
from collections.abc import Callable, Iterator

from api_checker import check_history
from entries import History
from planted_defects import DEFECTS, SPEED_DEFECTS
from rules import Rule


def split_by_session(history: History) -> Iterator[History]:
    for session in dict.fromkeys(expected.session for expected in history.expected_results):
        calls = [call for call in history.calls if call.session == session]
        expected_results = [expected for expected in history.expected_results if expected.session == session]
        yield dataclasses.replace(history, calls=calls, listings=[], expected_results=expected_results)


def detects_defect(
    pickled_history: bytes, rule: Rule, plant_defect: Callable[[History], object], has_speed_limits: bool
) -> bool:
    history = pickle.loads(pickled_history)
    try:
        plant_defect(history)
    except StopIteration:
        return False
    new_violations = set(check_history(history)) - set(check_history(pickle.loads(pickled_history)))
    return any(violation.rule == rule and violation.fails_run(has_speed_limits) for violation in new_violations)


def list_missed_defects(histories: list[History]) -> list[str]:
    """A defect can be legal in one session, such as a 404 after a deletion, so it is tried until one detects it."""
    # A single session is checked much faster than a whole history.
    parts = [part for history in histories for part in split_by_session(history)] + histories
    pickled_parts = [pickle.dumps(part) for part in parts]
    missed = [f"{rule} has no planted defect" for rule in Rule if rule not in dict(DEFECTS + SPEED_DEFECTS)]
    for name, defects, has_speed_limits in (("DEFECTS", DEFECTS, False), ("SPEED_DEFECTS", SPEED_DEFECTS, True)):
        for index, (rule, plant_defect) in enumerate(defects):
            if not any(detects_defect(part, rule, plant_defect, has_speed_limits) for part in pickled_parts):
                missed.append(f"{name}[{index}] does not fail a run with {rule} and {has_speed_limits=}")
    return missed
