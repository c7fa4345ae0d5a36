"""Rules for an error object, in a response body or in a stream."""

from bodies import count_choices
from entries import Call, Json
from node_group import RANKS
from observations import Observations, Request
from rules import Rule


def may_lose_cursor(observations: Observations, error: Json, call: Call) -> bool:
    """Returns whether `error` is a 400 for an `after_id` that may be erased, with all nodes killed since its page."""
    if (call.operation, call.status, error.get("param")) != ("list", 400, "after"):
        return False
    request = observations.requests.get(call.after_id)
    if request is None or not observations.may_be_erased(request, call.ended_at):
        return False
    return any(
        fault.action == "kill" and set(fault.ranks) == set(RANKS) and call.previous_page_started_at <= fault.injected_at
        for fault in observations.list_faults(call.previous_page_started_at, call.started_at)
    )


def has_cause(observations: Observations, error: Json, call: Call) -> bool:
    commands = [command for command in observations.history.commands if command.started_at <= call.ended_at]
    match code := error["code"]:
        case "invalid_api_key":
            return any(
                command.purpose == "revoke_owner"
                or (command.purpose == "revoke_old_key" and call.started_at < command.started_at)
                for command in commands
                if command.owner == call.owner
            )
        case "group_draining":
            drain_count = sum(command.purpose == "drain" for command in commands)
            cancellations = [command for command in commands if command.purpose == "cancel_drain"]
            return drain_count > sum(command.ended_at < call.started_at for command in cancellations)
        case "idempotency_conflict":
            return call.operation == "conflict"
        case "request_deleted" if error["param"] == "Idempotency-Key":
            deletions = [*observations.list_calls(call.session, "delete"), *observations.label_deletions]
            return any(other.owner == call.owner and other.started_at <= call.ended_at for other in deletions)
        case "invalid_parameter":
            return may_lose_cursor(observations, error, call)
        case "kv_capacity_exceeded":
            return observations.settings.has_scarce_kv_memory
    # Except for `queue_full`, other rules check the causes of these.
    return code in (
        "queue_full",
        "group_unavailable",
        "request_not_found",
        "request_deleted",
        "request_cancelled",
        "choice_not_found",
    )


def may_be_unavailable(observations: Observations, call: Call) -> bool:
    """Maintenance excuses only the node that leaves, and a deletion in flight, which the node cannot repeat."""
    return any(
        not fault.is_maintenance or call.rank in fault.ranks or call.method == "DELETE"
        for fault in observations.list_near_faults(call.started_at, call.ended_at)
    )


def check_error(observations: Observations, error: Json, call: Call) -> None:
    check = observations.check_rule
    check(Rule.MALFORMED_ERROR, {"message", "type", "code", "param", "retryable"} <= set(error), call, error)
    check(Rule.UNEXPECTED_ERROR, has_cause(observations, error, call), call, error)
    if error["code"] == "group_unavailable" and not may_be_unavailable(observations, call):
        observations.report_outage(call.started_at, call.ended_at, call, error)


def observe_failed_request(observations: Observations, error: Json, call: Call) -> Request:
    """Records the saved requests that `error` names, and returns the one that failed."""
    # With `choice_not_found`, some choices are erased, and the server does not know their IDs.
    if (choice_count := count_choices(call.body)) > 1 and error["code"] != "choice_not_found":
        request_ids = error.get("choice_request_ids", [])
        is_complete = len(set(request_ids)) == choice_count and error["request_id"] in request_ids
        observations.check_rule(Rule.WRONG_CHOICES, is_complete, call, "expected", choice_count, "IDs in", error)
        for index, request_id in enumerate(request_ids):
            request = observations.observe_request(request_id, call)
            request.choice_index, request.first_choice_id = index, request_ids[0]
    return observations.observe_request(error["request_id"], call)
