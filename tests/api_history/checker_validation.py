"""Shows that every rule can fail, by planting defects in copies of the recorded histories."""

import dataclasses
import pickle
from collections.abc import Callable, Iterator

from api_checker import check_history
from entries import History
from planted_defects import DEFECTS
from rules import Rule


def split_by_session(history: History) -> Iterator[History]:
    for session in dict.fromkeys(expected.session for expected in history.expected_results):
        calls = [call for call in history.calls if call.session == session]
        expected_results = [expected for expected in history.expected_results if expected.session == session]
        yield dataclasses.replace(history, calls=calls, listings=[], expected_results=expected_results)


def detects_defect(pickled_history: bytes, rule: Rule, plant_defect: Callable[[History], object]) -> bool:
    history = pickle.loads(pickled_history)
    try:
        plant_defect(history)
    except StopIteration:
        return False
    new_violations = set(check_history(history)) - set(check_history(pickle.loads(pickled_history)))
    return any(violation.rule == rule for violation in new_violations)


def list_missed_defects(histories: list[History]) -> list[str]:
    """A defect can be legal in one session, such as a 404 after a deletion, so it is tried until one detects it."""
    # A single session is checked much faster than a whole history.
    parts = [part for history in histories for part in split_by_session(history)] + histories
    pickled_parts = [pickle.dumps(part) for part in parts]
    missed = [f"{rule} has no entry in DEFECTS" for rule in Rule if rule not in dict(DEFECTS)]
    for index, (rule, plant_defect) in enumerate(DEFECTS):
        if not any(detects_defect(part, rule, plant_defect) for part in pickled_parts):
            missed.append(f"DEFECTS[{index}] does not violate {rule}")
    return missed
