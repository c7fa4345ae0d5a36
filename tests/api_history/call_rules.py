"""Rules for one call. Streams, results and pages of a listing have their own modules."""

from entries import FOREIGN_OWNER, REVOKED_OWNER, Call, Command
from error_rules import check_error, observe_failed_request
from listing_rules import check_page
from observations import CLIENT_DELAY_S, Observations
from result_rules import check_result
from rules import Rule
from stream_rules import StreamChecker, count_token_events

REVOCATION_LIMIT_S = 1.0


def check_revocation(observations: Observations, call: Call, revocation: Command) -> None:
    check, deadline = observations.check_rule, revocation.ended_at + REVOCATION_LIMIT_S
    is_refused = call.status in (401, 503)
    check(Rule.REVOKED_KEY_SERVED, is_refused or call.started_at < revocation.ended_at, call, "status", call.status)
    if call.events and call.events[-1].received_at > deadline:
        check(Rule.LATE_REVOCATION, call.events[-1].received_at < deadline + CLIENT_DELAY_S, call, revocation)
        deadline = observations.find_delivery_deadline(call.rank, deadline)
        token_count = count_token_events([event for event in call.events if event.received_at > deadline])
        check(Rule.REVOKED_KEY_SERVED, token_count == 0, call, "gets", token_count, "tokens after", revocation)


def check_call(observations: Observations, call: Call) -> None:
    check, faults = observations.check_rule, observations.list_faults(call.started_at, call.ended_at)
    if not call.is_answered:
        # A node that hands over closes its port, and answers each call that it has read.
        actions = ["kill", "terminate"] + ["handover"] * (call.ending == "refused")
        is_down = any(call.rank in fault.ranks and fault.action in actions for fault in faults)
        check(Rule.UNANSWERED_CALL, is_down and call.ending != "timeout", call, call.ending)
        return
    if call.owner == FOREIGN_OWNER:
        check(Rule.FOREIGN_ACCESS, call.status in (404, 503), call, "status", call.status)
        return
    if call.owner == REVOKED_OWNER:
        check(Rule.REVOKED_KEY_SERVED, call.status in (401, 503), call, "status", call.status)
        return
    if revocation := observations.revocations.get(call.owner):
        check_revocation(observations, call, revocation)
    if error := call.error:
        check_error(observations, error, call)
        headers = call.response_headers
        has_header = "retry-after" in headers if error["retryable"] else headers.get("x-should-retry") == "false"
        check(Rule.WRONG_RETRY_HEADERS, has_header, call, headers)
        if call.operation == "submit" and "request_id" in error:
            observe_failed_request(observations, error, call)
    elif call.operation == "conflict":
        check(Rule.CONFLICT_ACCEPTED, False, call, "another body with a used Idempotency-Key gets", call.status)
    elif call.is_stream:
        StreamChecker(observations, call).check_stream()
    elif call.operation in ("submit", "get", "cancel"):
        check_result(observations, call)
    elif call.operation == "list":
        check_page(observations, call)
    elif call.operation in ("delete", "delete_label"):
        for fault in faults:
            if fault.action == "kill" and fault.started_at + 0.1 < call.started_at and call.ended_at < fault.healed_at:
                expected = [f"node-{rank}" for rank in fault.ranks]
                # The other nodes of a stopped group are absent too.
                has_several_groups, actual = observations.settings.has_several_groups, call.result["absent_nodes"]
                is_expected = set(actual) >= set(expected) if has_several_groups else actual == expected
                check(Rule.WRONG_ABSENT_NODES, is_expected, call, call.result, fault)
