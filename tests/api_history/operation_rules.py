"""Rules for what clients see during a fault or a drain."""

from checker import FAILOVER_LIMIT_S, HALT_LIMIT_S
from entries import Command, Fault
from observations import CLIENT_DELAY_S, KEEP_ALIVE_S, Observations
from rules import Rule


def count_new_tokens(observations: Observations, start: float, end: float) -> int:
    requests = observations.requests.values()
    return sum(start < time < end for request in requests for time in request.first_delivery_times.values())


def check_fault(observations: Observations, fault: Fault) -> None:
    check, start, end = observations.check_rule, fault.started_at + HALT_LIMIT_S, fault.healed_at
    if fault.action == "terminate" or end < start:
        return
    token_count = count_new_tokens(observations, start + 0.15, end)
    if len(fault.ranks) <= observations.settings.max_missing_nodes:
        is_short = end < fault.started_at + FAILOVER_LIMIT_S + CLIENT_DELAY_S
        check(Rule.SLOW_FAILOVER, token_count or is_short, fault, "the other nodes deliver no token")
        return
    check(Rule.LATE_HALT, token_count == 0, fault, token_count, f"new tokens after {HALT_LIMIT_S} s")
    for call in observations.history.calls:
        if call.rank in fault.ranks:
            continue
        if call.operation == "submit" and start < call.started_at < end - 0.3:
            is_refused = call.status in (401, 503) and call.answered_at < call.started_at + 1.5
            check(Rule.LATE_REFUSAL, is_refused, call, "status", call.status, "during", fault)
        if call.is_stream and call.answered_at < start:
            open_s = min(end, call.ended_at) - start - CLIENT_DELAY_S
            check(Rule.LATE_OUTAGE_ERROR, open_s < observations.settings.outage_grace_s, call, "outlasts", fault)
            has_comment = any(text == "waiting for the group" for _, text in call.comments)
            check(Rule.LATE_OUTAGE_COMMENT, has_comment or open_s < KEEP_ALIVE_S, call, "has no comment on", fault)


def check_drain(observations: Observations, drain: Command, cancellation: Command) -> None:
    check, end = observations.check_rule, cancellation.started_at
    refused_resumes = [
        call
        for call in observations.history.calls
        if call.operation == "resume"
        and call.error.get("code") == "group_draining"
        and drain.started_at < call.ended_at
    ]
    for request in observations.requests.values():
        is_accepted = drain.ended_at < request.submission.started_at and request.acknowledged_at < end
        check(Rule.INCOMPLETE_DRAIN, not is_accepted, request, "is accepted after", drain)
        running_states = [state for state in request.states if state.status == "running" and state.ended_at < end]
        running_at = max((state.started_at for state in running_states), default=0.0)
        check(Rule.INCOMPLETE_DRAIN, running_at < drain.ended_at, request, "runs at", running_at, "after", drain)
        # A drain continues interrupted requests for as long as it waits for any other.
        for call in refused_resumes:
            is_running = request.acknowledged_at < call.started_at and call.ended_at < running_at
            check(Rule.RETRY_REFUSED_BY_DRAIN, not is_running, call, "gets group_draining while", request, "runs")
