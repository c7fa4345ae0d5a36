"""Defects to plant in a correct history, each with the rule that it must violate.

A function edits or adds entries, and raises StopIteration if the history has no suitable call. It relies only on
frequent kinds of call, and creates rare ones itself.
"""

import copy
import dataclasses
from collections.abc import Callable, Sequence
from typing import Any, Literal

from bodies import count_choices, extract_output, is_final_event
from entries import (
    AUDITED_OWNER,
    FOREIGN_OWNER,
    REVOKED_OWNER,
    Call,
    Command,
    Event,
    Fault,
    History,
    Json,
    Listing,
    Overload,
)
from node_group import RANKS
from rules import Rule
from several_groups import GROUP_RANKS, STORE_RANKS

MESSAGE_ITEM = {"type": "message", "content": [{"text": "x"}]}


def find_call(history: History, operation: str, predicate: Callable[[Call], object] = lambda _: True) -> Call:
    calls = (call for call in history.calls if call.operation == operation and call.status == 200)
    return next(call for call in calls if call.ending == "eof" and predicate(call))


def find_stream(history: History, api: str = "chat") -> Call:
    """Returns a complete stream whose event 5 has a token."""

    def is_suitable(call: Call) -> bool:
        if call.api != api or count_choices(call.body) > 1 or len(call.events) < 10:
            return False
        return "token_index" in str(call.events[5].data) and "error" not in (call.events[-1].data or {})

    return find_call(history, "submit", is_suitable)


def find_result(history: History) -> Call:
    return find_call(history, "submit", lambda call: "choices" in call.result and "timings" in call.result)


def append_copy(history: History, call: Call, delay_s: float = 1.0, **changes: Any) -> Call:
    """Repeats `call` after all others."""
    time = max(other.ended_at for other in history.calls) + delay_s
    times: Json = {"started_at": time, "answered_at": time + 0.01, "ended_at": time + 0.01}
    history.calls.append(dataclasses.replace(copy.deepcopy(call), **times | changes))
    return history.calls[-1]


def append_snapshot(history: History, delay_s: float = 1.0) -> Call:
    """Repeats the reading of a completed completion or chat completion."""

    def is_suitable(call: Call) -> bool:
        return call.result["status"] == "completed" and "choices" in call.result.get("result", {})

    return append_copy(history, find_call(history, "get", is_suitable), delay_s)


def get_event_choice(history: History) -> Json:
    choice: Json = find_stream(history).events[5].data["choices"][0]
    return choice


def append_snapshot_choice(history: History) -> Json:
    choice: Json = append_snapshot(history).result["result"]["choices"][0]
    return choice


def create_error(code: str) -> Json:
    return {"message": "", "type": "", "code": code, "param": None, "retryable": False}


def refuse_call(call: Call, status: int, code: str) -> Call:
    call.status, call.result, call.events = status, {"error": create_error(code)}, []
    call.response_headers = {"x-should-retry": "false"}
    return call


def refuse_cursor(
    history: History,
    killed_ranks: Sequence[int] = RANKS,
    is_erased: bool = True,
    is_last_id: bool = True,
    status: int = 400,
    parameter: str = "after",
) -> None:
    """Only the defaults are legal: a 400 for the `last_id` of an erased request, after a kill of all ranks."""
    stream = find_stream(history)
    if is_erased:
        append_copy(history, stream, operation="delete", status=None, ending="broken", events=[], response_headers={})
    page_at = history.calls[-1].started_at if is_erased else stream.ended_at
    call = refuse_call(append_copy(history, stream, operation="list"), status, "invalid_parameter")
    call.error["param"] = parameter
    call.after_id, call.previous_page_started_at = stream.request_id if is_last_id else "", page_at
    history.faults.append(Fault("kill", list(killed_ranks), page_at, page_at, page_at, page_at))


def fail_stream(call: Call, last_index: int) -> None:
    error = create_error("group_unavailable") | {"request_id": call.request_id, "last_delivered_index": last_index}
    call.events = [Event(call.ended_at, None, {"error": error})]


def insert_heartbeat(history: History, index: int = 2, event_id: str | None = None, **changes: Any) -> None:
    """Only the defaults are legal: the second event of a Responses stream again, directly after it."""
    events = find_stream(history, "responses").events
    heartbeat = events[1].data | {"heartbeat": True} | changes
    events.insert(index, Event(events[1].received_at, event_id, heartbeat))


def insert_heartbeat_after_end(history: History) -> None:
    events = find_stream(history, "responses").events
    index = next(index for index, event in enumerate(events) if is_final_event(event.data))
    insert_heartbeat(history, index + 1, sequence_number=events[index].data["sequence_number"])


def append_replay(history: History, **changes: Any) -> Call:
    return append_copy(history, find_stream(history), operation="resume", **changes)


def surround_with_outage(history: History, call: Call) -> None:
    ranks = [(call.rank + 1) % 8, (call.rank + 2) % 8]
    history.faults.append(Fault("kill", ranks, call.started_at - 3, call.ended_at + 1, call.ended_at + 1))


def fail_several_groups(history: History, call: Call, failed_part: Literal["store", "groups", "node"]) -> None:
    """Like `surround_with_outage`. The fault takes the store's majority, a node of each group, or the call's node."""
    other_ranks = [[rank for rank in ranks if rank != call.rank] for ranks in GROUP_RANKS]
    ranks = {
        "store": [rank for rank in STORE_RANKS if rank != call.rank][:2],
        "groups": [ranks[-1] for ranks in other_ranks],
        "node": [call.rank],
    }[failed_part]
    history.settings.has_several_groups = True
    history.faults = [Fault("cut", ranks, call.started_at - 3, call.ended_at + 1, call.ended_at + 1)]


def continue_stream_without_groups(history: History) -> None:
    call = precede_with_round_trips(history, find_stream(history))
    fail_several_groups(history, call, "groups")
    call.started_at = call.answered_at = call.started_at - 4


def stall_stream(history: History, killed_count: int) -> None:
    """Keeps a stream open and silent during a fault of 20 s."""
    call, time = find_stream(history), max(call.ended_at for call in history.calls)
    call.ended_at, call.comments, history.settings.max_missing_nodes = time + 20, [], 1
    ranks = [(call.rank + 1 + offset) % 8 for offset in range(killed_count)]
    history.faults.append(Fault("kill", ranks, time, call.ended_at, call.ended_at))


def revoke_before_stream(history: History) -> None:
    call = find_stream(history)
    history.commands.append(Command("revoke_owner", call.owner, call.started_at - 3, call.started_at - 2))


def drain_during_call(history: History, call: Call) -> None:
    history.commands.append(Command("drain", "", call.started_at - 0.2, call.started_at - 0.1))
    history.commands.append(Command("cancel_drain", "", call.ended_at + 0.1, call.ended_at + 0.2))


def append_status(history: History, status: str) -> Call:
    call = append_snapshot(history)
    call.result["status"] = status
    return call


def run_after_operation(history: History, operation: str) -> None:
    history.faults.clear()
    append_snapshot(history).operation = operation
    append_status(history, "running")


def run_after_close(history: History) -> None:
    append_replay(history, ending="closed", events=[])
    history.faults.clear()
    append_status(history, "running")


def accept_during_drain(history: History, is_confirmed: bool) -> Call:
    call = find_result(history)
    drain_during_call(history, call)
    drain = history.commands[-2]
    drain.started_at, drain.ended_at = call.started_at - 1, call.ended_at
    drain.first_output_at = call.started_at - 0.1 if is_confirmed else call.ended_at
    return call


def append_health_refusal(history: History, rank: int, time: float, code: str = "group_unavailable") -> None:
    call = Call("health", "alice", "GET", "/health", rank=rank, started_at=time)
    call.answered_at = call.ended_at = time + 0.01
    history.calls.append(refuse_call(call, 503, code))


def accept_after_refusal(history: History) -> None:
    call = accept_during_drain(history, is_confirmed=False)
    append_health_refusal(history, call.rank, call.started_at - 0.1, "group_draining")


def precede_with_round_trips(history: History, call: Call) -> Call:
    for offset_s in (0.2, 0.1):
        append_health_refusal(history, call.rank, call.started_at - offset_s)
    return call


def revoke_during_stream(history: History) -> None:
    revoke_before_stream(history)
    precede_with_round_trips(history, find_stream(history)).started_at -= 4
    # Only the open stream may violate the rule.
    history.calls = [find_stream(history), *history.calls[-2:]]
    history.listings.clear()


def refuse_after_close(history: History) -> None:
    stream = append_replay(history, ending="closed", events=[])
    refusal = refuse_call(append_replay(history), 503, "group_draining")
    drain_during_call(history, refusal)
    history.commands[-2].started_at = stream.started_at - 0.1
    history.epoch_samples.clear()


def refuse_retry_of_running_request(history: History) -> None:
    stream = find_stream(history)
    refuse_during_drain(history, "submit")
    # Without a final state, the retry may be that of an interrupted request.
    stream.ending, stream.events = "closed", []
    history.calls = [stream, *history.calls[-2:]]
    history.listings.clear()


def append_health_report(history: History) -> Call:
    return append_copy(history, Call("health", "alice", "GET", "/health", status=200))


def refuse_during_drain(history: History, operation: str) -> None:
    refusal = refuse_call(append_copy(history, find_stream(history), operation=operation), 503, "group_draining")
    drain_during_call(history, append_status(history, "running"))
    history.commands[-2].started_at = refusal.started_at - 0.1


def refuse_without_fault(history: History) -> None:
    history.faults.clear()
    history.overloads.clear()
    refuse_call(append_snapshot(history), 503, "group_unavailable")


def refuse_during_overload(history: History) -> None:
    refuse_without_fault(history)
    history.overloads.append(Overload(history.calls[-1].started_at, history.calls[-1].ended_at))


def refuse_all_submissions(history: History) -> None:
    session = append_snapshot(history).session
    for call in history.calls:
        if (call.session, call.operation) == (session, "submit"):
            refuse_call(call, 429, "queue_full")


def append_listing(history: History, copy_count: int) -> None:
    call = append_snapshot(history)
    history.listings.append(Listing(call.owner, None, call.started_at, call.ended_at, [call.request_id] * copy_count))


def add_output_as_stop_string(history: History) -> None:
    call = find_result(history)
    call.body["stop"] = [extract_output(call.result)[0]]


def delay_result(history: History) -> None:
    find_result(history).ended_at += 2


def report_cache_hit(history: History) -> None:
    call = find_result(history)
    call.expects_cache_miss = True
    call.result["usage"]["prompt_tokens_details"]["cached_tokens"] = 64


def report_cache_misses(history: History, miss_count: int) -> None:
    history.faults.clear()
    history.epoch_samples.clear()
    for _ in range(miss_count):
        call = append_copy(history, find_result(history))
        call.cache_filled_at = call.started_at
        call.result["usage"]["prompt_tokens_details"]["cached_tokens"] = 0


def change_usage(history: History) -> None:
    call = find_call(history, "usage", lambda call: call.is_final and call.owner == AUDITED_OWNER)
    call.result["data"][0]["completion_tokens"] += 1
    history.commands = [command for command in history.commands if command.purpose != "usage"]


def change_expected_results(history: History, **members: Any) -> None:
    for expected in history.expected_results:
        expected.result.get("choices", [{}])[0].update(members)


# These must fail a run even with `--no-speed-limits`.
DEFECTS: list[tuple[Rule, Callable[[History], object]]] = [
    (Rule.WRONG_TOKEN_INDEX, lambda history: (events := find_stream(history).events).insert(5, events[5])),
    (Rule.WRONG_TOKEN_INDEX, lambda history: find_stream(history).events.pop(5)),
    (Rule.WRONG_TOKEN_INDEX, lambda history: find_stream(history, "messages").events.pop(5)),
    (Rule.WRONG_TOKEN_INDEX, lambda history: append_replay(history, after_index=1)),
    (Rule.WRONG_SEQUENCE_NUMBER, lambda history: find_stream(history, "responses").events.pop(5)),
    (Rule.WRONG_SEQUENCE_NUMBER, lambda history: insert_heartbeat(history, sequence_number=2)),
    (Rule.WRONG_SEQUENCE_NUMBER, lambda history: insert_heartbeat(history, sequence_number=0)),
    (Rule.WRONG_TOKEN_INDEX, lambda history: insert_heartbeat(history, token_index=0)),
    (Rule.WRONG_EVENT_ID, lambda history: insert_heartbeat(history, event_id="0")),
    (Rule.EVENT_AFTER_END, insert_heartbeat_after_end),
    (Rule.REVISED_EVENT, lambda history: insert_heartbeat(history, type="response.output_text.delta", delta="x")),
    (Rule.REVISED_EVENT, lambda history: insert_heartbeat(history, response={"output": [MESSAGE_ITEM]})),
    (Rule.REVISED_EVENT, lambda history: find_stream(history).events.insert(1, Event(0, None, {"type": "ping"}))),
    (Rule.WRONG_EVENT_ID, lambda history: append_replay(history, headers={"Accept": "text/event-stream"})),
    (Rule.WRONG_FINAL_EVENTS, lambda history: find_stream(history).events.pop(-2)),
    (Rule.EVENT_AFTER_END, lambda history: (events := find_stream(history).events).append(events[-1])),
    (Rule.NO_EXPLICIT_END, lambda history: find_stream(history).events.pop()),
    (Rule.WRONG_LAST_INDEX, lambda history: fail_stream(find_stream(history), 0)),
    (Rule.CHOICE_WITHOUT_ERROR, lambda history: fail_stream(append_replay(history, body={"n": 2}), -1)),
    (Rule.REVISED_TOKEN, lambda history: get_event_choice(history).update(token_id=-1)),
    (Rule.REVISED_EVENT, lambda history: append_replay(history).events[5].data.update(model="other")),
    (Rule.UNANSWERED_CALL, lambda history: append_replay(history, status=None, ending="broken")),
    (Rule.MALFORMED_ERROR, lambda history: refuse_call(append_replay(history), 429, "queue_full").error.pop("param")),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_call(append_replay(history), 500, "internal_error")),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_call(append_replay(history), 401, "invalid_api_key")),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_call(append_replay(history), 503, "group_draining")),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_call(append_replay(history), 409, "idempotency_conflict")),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_call(append_replay(history), 400, "kv_capacity_exceeded")),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_cursor(history, killed_ranks=RANKS[1:])),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_cursor(history, is_erased=False)),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_cursor(history, is_last_id=False)),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_cursor(history, status=422)),
    (Rule.UNEXPECTED_ERROR, lambda history: refuse_cursor(history, parameter="limit")),
    (
        Rule.WRONG_RETRY_HEADERS,
        lambda history: refuse_call(append_replay(history), 429, "queue_full").error.update(retryable=True),
    ),
    (Rule.WRONG_CHOICES, lambda history: find_result(history).result["choices"].pop()),
    (Rule.WRONG_CHOICES, lambda history: fail_stream(append_copy(history, find_stream(history), body={"n": 2}), -1)),
    (Rule.WRONG_TIMINGS, lambda history: find_result(history).result["timings"].update(queue_ms=1e6)),
    (Rule.WRONG_ABSENT_NODES, lambda history: surround_with_outage(history, find_call(history, "delete"))),
    (Rule.FOREIGN_ACCESS, lambda history: append_replay(history, owner=FOREIGN_OWNER)),
    (Rule.REVOKED_KEY_SERVED, revoke_before_stream),
    (Rule.REVOKED_KEY_SERVED, revoke_during_stream),
    (Rule.REVOKED_KEY_SERVED, lambda history: append_replay(history, owner=REVOKED_OWNER)),
    (Rule.FORBIDDEN_CACHE_HIT, report_cache_hit),
    (Rule.LOW_CACHE_HIT_RATE, lambda history: report_cache_misses(history, 3)),
    (Rule.CONFLICT_ACCEPTED, lambda history: append_copy(history, find_result(history), operation="conflict")),
    (Rule.REVISED_RESULT, lambda history: append_snapshot_choice(history).update(finish_reason="other")),
    (Rule.LOST_REQUEST, lambda history: refuse_call(append_snapshot(history), 404, "request_not_found")),
    (
        Rule.LOST_REQUEST,
        lambda history: refuse_call(append_copy(history, find_stream(history)), 409, "choice_not_found"),
    ),
    (Rule.LOST_TOKENS, lambda history: append_snapshot_choice(history)["token_ids"].pop()),
    (Rule.REVISED_OUTCOME, lambda history: append_status(history, "running")),
    (Rule.DELETION_UNDONE, lambda history: run_after_operation(history, "delete")),
    (Rule.CANCELLATION_UNDONE, lambda history: run_after_operation(history, "cancel")),
    (Rule.SPURIOUS_CANCELLATION, lambda history: append_status(history, "cancelled")),
    (Rule.SPURIOUS_INTERRUPTION, lambda history: append_status(history, "interrupted")),
    (Rule.REQUEST_FAILED, lambda history: append_status(history, "failed")),
    (
        Rule.DUPLICATE_REQUEST,
        lambda history: append_copy(history, find_stream(history), request_id="req-other", events=[]),
    ),
    (
        Rule.RETRY_REFUSED_BY_DRAIN,
        lambda history: refuse_call(append_copy(history, find_stream(history)), 503, "group_draining"),
    ),
    (Rule.RETRY_REFUSED_BY_DRAIN, lambda history: refuse_during_drain(history, "resume")),
    (Rule.RETRY_REFUSED_BY_DRAIN, refuse_retry_of_running_request),
    (Rule.RETRY_REFUSED_BY_DRAIN, refuse_after_close),
    (Rule.REFUSED_REQUEST_SAVED, refuse_all_submissions),
    (Rule.WRONG_TOKEN, lambda history: change_expected_results(history, token_ids=[-1])),
    (Rule.WRONG_TOKEN, lambda history: history.commands.append(Command("reference", "", 0, failures=["1 differs"]))),
    (Rule.WRONG_RESULT, lambda history: change_expected_results(history, finish_reason="other")),
    (Rule.WRONG_STREAMED_TEXT, lambda history: get_event_choice(history)["delta"].update(content="?!")),
    (Rule.STOP_STRING_IN_TEXT, add_output_as_stop_string),
    (Rule.TOKEN_LIMIT_EXCEEDED, lambda history: find_stream(history).body.update(max_tokens=1)),
    (Rule.SCHEMA_VIOLATED, lambda history: find_result(history).body.update(max_tokens=9999, response_format={})),
    (Rule.SCHEMA_VIOLATED, lambda history: find_result(history).body.update(max_tokens=9999, tools=[])),
    (Rule.WRONG_LISTING, lambda history: append_listing(history, 2)),
    (Rule.INCOMPLETE_LISTING, lambda history: append_listing(history, 0)),
    (Rule.WRONG_USAGE, change_usage),
    (Rule.INCOMPLETE_DRAIN, lambda history: drain_during_call(history, find_result(history))),
    (Rule.INCOMPLETE_DRAIN, lambda history: drain_during_call(history, append_status(history, "running"))),
    (Rule.INCOMPLETE_DRAIN, lambda history: accept_during_drain(history, is_confirmed=True)),
    (Rule.INCOMPLETE_DRAIN, accept_after_refusal),
    (Rule.LATE_EXPIRY, lambda history: append_snapshot(history, history.settings.request_retention_s + 200)),
    (Rule.SERVED_DURING_OUTAGE, lambda history: surround_with_outage(history, find_result(history))),
    (Rule.SERVED_DURING_OUTAGE, lambda history: surround_with_outage(history, append_health_report(history))),
    (Rule.SERVED_DURING_OUTAGE, lambda history: fail_several_groups(history, append_snapshot(history), "store")),
    (Rule.SERVED_DURING_OUTAGE, lambda history: fail_several_groups(history, append_snapshot(history), "node")),
    (Rule.SERVED_DURING_OUTAGE, lambda history: fail_several_groups(history, find_result(history), "groups")),
    (Rule.SERVED_DURING_OUTAGE, lambda history: fail_several_groups(history, append_health_report(history), "groups")),
    (Rule.SPURIOUS_OUTAGE, refuse_without_fault),
    (Rule.SPURIOUS_OUTAGE, lambda history: history.commands.append(Command("usage", "", 0, failures=["no group"]))),
    (Rule.TOKEN_DURING_OUTAGE, continue_stream_without_groups),
    (
        Rule.TOKEN_DURING_OUTAGE,
        lambda history: fail_several_groups(history, precede_with_round_trips(history, find_stream(history)), "store"),
    ),
    (
        Rule.TOKEN_DURING_OUTAGE,
        lambda history: surround_with_outage(history, precede_with_round_trips(history, find_stream(history))),
    ),
]
# These must fail a run that has speed limits.
SPEED_DEFECTS: list[tuple[Rule, Callable[[History], object]]] = [
    (Rule.LATE_HALT, lambda history: surround_with_outage(history, find_stream(history))),
    (Rule.LATE_REFUSAL, lambda history: surround_with_outage(history, find_result(history))),
    (Rule.LATE_HALT, continue_stream_without_groups),
    (Rule.LATE_REFUSAL, lambda history: fail_several_groups(history, find_result(history), "groups")),
    (Rule.LATE_OUTAGE_ERROR, lambda history: stall_stream(history, 2)),
    (Rule.LATE_OUTAGE_COMMENT, lambda history: stall_stream(history, 2)),
    (Rule.LATE_REVOCATION, revoke_before_stream),
    (Rule.LATE_INTERRUPTION, run_after_close),
    (Rule.LATE_DRAIN, lambda history: accept_during_drain(history, is_confirmed=False)),
    (Rule.CACHE_MISS, lambda history: report_cache_misses(history, 1)),
    (Rule.SLOW_FAILOVER, lambda history: stall_stream(history, 1)),
    (Rule.SILENT_STREAM, lambda history: stall_stream(history, 1)),
    (Rule.SHORT_TIMINGS, delay_result),
    (Rule.TIMEOUT_OUTAGE, refuse_during_overload),
]
