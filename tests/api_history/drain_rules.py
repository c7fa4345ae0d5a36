"""Rules for what clients see during a drain."""

import math

from bodies import count_choices
from entries import Call, Command
from observations import Observations
from request_rules import may_be_interrupted, may_exceed_kv_capacity
from rules import Rule

DRAIN_START_LIMIT_S = 0.5
DRAIN_RESUME_TIMEOUT_S = 5.0


def check_acceptance(observations: Observations, drain: Command, refusals: list[Call], end: float) -> None:
    """A node accepts no new request after the drain's confirmation, or after its own first `group_draining`."""
    check = observations.check_rule

    def is_subject_to_drain(call: Call) -> bool:
        refused_at = min((refusal.ended_at for refusal in refusals if refusal.rank == call.rank), default=math.inf)
        return min(drain.confirmed_at, refused_at) < call.started_at

    for request in observations.requests.values():
        # The attempts that may have created the request.
        calls = [
            call
            for call in observations.list_calls(request.submission.session, "submit")
            if call.error.get("code") not in ("group_draining", "queue_full") or "request_id" in call.error
        ]
        if drain.started_at < request.acknowledged_at < end:
            check(Rule.INCOMPLETE_DRAIN, not all(map(is_subject_to_drain, calls)), request, "is accepted during", drain)
            is_early = any(call.started_at < drain.started_at + DRAIN_START_LIMIT_S for call in calls)
            check(Rule.LATE_DRAIN, is_early, request, f"is accepted over {DRAIN_START_LIMIT_S} s into", drain)


def is_acknowledged_retry(observations: Observations, call: Call) -> bool:
    """The retry of an erased request is a new request."""
    requests = [request for request in observations.requests.values() if request.submission.session == call.session]
    is_erased = any(observations.may_be_erased(request, call.ended_at) for request in requests)
    is_acknowledged = any(request.acknowledged_at < call.started_at for request in requests)
    return call.operation == "submit" and is_acknowledged and not is_erased


def check_resume_timeout(observations: Observations, drain: Command, call: Call) -> None:
    """`call` is a resume or retry that got `group_draining`. Its stream must not have just closed during `drain`."""
    check = observations.check_rule
    requests = [request for request in observations.requests.values() if request.submission.session == call.session]
    if any(may_exceed_kv_capacity(observations, request) for request in requests):
        return
    for stream in observations.list_calls(call.session, "submit", "resume"):
        has_all_choices = (
            stream.operation == "submit" or count_choices(observations.session_calls[call.session][0].body) == 1
        )
        is_same_choice = call.operation == "resume" and stream.request_id == call.request_id
        if stream.ending == "closed" and (has_all_choices or is_same_choice):
            # The leader's timeout starts after `closed_at`, and it refuses before `call.ended_at`.
            closed_at = stream.events[-1].received_at if stream.events else stream.ended_at
            is_awaited = (
                drain.confirmed_at < closed_at < call.started_at and call.ended_at < closed_at + DRAIN_RESUME_TIMEOUT_S
            )
            # The timeout is part of the leader's state, which ends with its epoch.
            if not observations.list_epoch_changes(stream.started_at, call.ended_at):
                check(
                    Rule.RETRY_REFUSED_BY_DRAIN, not is_awaited, call, "gets group_draining after the close of", stream
                )


def check_drain(observations: Observations, drain: Command, cancellation: Command) -> None:
    check, end = observations.check_rule, cancellation.started_at
    refusals = [
        call
        for call in observations.history.calls
        if call.error.get("code") == "group_draining" and drain.started_at < call.ended_at < end
    ]
    check_acceptance(observations, drain, [call for call in refusals if drain.started_at < call.started_at], end)
    continuations = [
        call for call in refusals if call.operation == "resume" or is_acknowledged_retry(observations, call)
    ]
    for call in continuations:
        check_resume_timeout(observations, drain, call)
    for request in observations.requests.values():
        running_states = [state for state in request.states if state.status == "running" and state.ended_at < end]
        running_at = max((state.started_at for state in running_states), default=0.0)
        check(Rule.INCOMPLETE_DRAIN, running_at < drain.ended_at, request, "runs at", running_at, "after", drain)
        # A drain continues interrupted requests for as long as it waits for any request.
        for call in continuations:
            # Before the confirmation, another node may resume an interrupted `request` after the refusal.
            if drain.confirmed_at < call.started_at or not may_be_interrupted(observations, request, call.ended_at):
                is_running = request.acknowledged_at < call.started_at and call.ended_at < running_at
                check(Rule.RETRY_REFUSED_BY_DRAIN, not is_running, call, "gets group_draining while", request, "runs")
