"""Rules for the life cycle of a request, across all calls of its session."""

import math

from bodies import count_choices
from observations import CLIENT_DELAY_S, FINAL_STATUSES, Observations, Request
from rules import Rule

# With scarce KV memory, a request beyond this length may be interrupted with `kv_capacity_exceeded`.
MIN_KV_CAPACITY_TOKENS = 1000
EXPIRY_DELAY_LIMIT_S = 60
EXPIRY_DELAY_PER_CRASH_S = 5


def check_erasure(observations: Observations, request: Request) -> None:
    check = observations.check_rule
    presence = request, f"exists at {request.last_present_at:.3f}"
    for call in request.absences:
        if request.acknowledged_at < call.started_at:
            check(Rule.LOST_REQUEST, observations.may_be_erased(request, call.ended_at), call, "lacks", request)
            check(Rule.DELETION_UNDONE, request.last_present_at < call.ended_at, call, *presence)
    submissions = observations.list_calls(request.submission.session, "submit")
    for call in observations.list_changes(request, "delete"):
        has_concurrent_submission = any(
            other.started_at < call.ended_at and call.started_at < (other.answered_at or other.ended_at)
            for other in submissions
        )
        is_covered = call.request_id == request.first_choice_id and not has_concurrent_submission
        if call.status == 200 and (is_covered or request.acknowledged_at < call.started_at):
            check(Rule.DELETION_UNDONE, request.last_present_at < call.ended_at, call, *presence)


def check_outcome(observations: Observations, request: Request) -> None:
    check = observations.check_rule
    final_states = [state for state in request.states if state.status in FINAL_STATUSES]
    if not final_states:
        return
    final_at = min(state.ended_at for state in final_states)
    statuses = {state.status for state in request.states if state in final_states or state.started_at > final_at}
    counts = {state.token_count for state in final_states if state.token_count is not None}
    check(Rule.REVISED_OUTCOME, len(statuses) == 1 and len(counts) <= 1, request, statuses, "with token counts", counts)
    check(Rule.REQUEST_FAILED, "failed" not in statuses, request, "has the status failed")
    kept_count, delivered_count = min(counts, default=math.inf), request.delivered_count
    check(Rule.LOST_TOKENS, kept_count >= delivered_count, request, "keeps", kept_count, "of", delivered_count)
    check_expiry(observations, request, final_at)


def check_expiry(observations: Observations, request: Request, final_at: float) -> None:
    """The age counts only time in which the group served, so an outage from overload cannot violate the limit."""
    end = request.last_present_at
    faults = observations.list_faults(final_at, end)
    outages = [(fault.started_at, fault.serving_at) for fault in faults]
    outages += [
        bounds for bounds in observations.list_epoch_changes(final_at, end) if not observations.list_faults(*bounds)
    ]
    crash_count = sum(fault.action == "kill" for fault in faults)
    age_s = end - final_at - sum(last - first for first, last in outages) - crash_count * EXPIRY_DELAY_PER_CRASH_S
    max_age_s = observations.settings.request_retention_s + EXPIRY_DELAY_LIMIT_S
    observations.check_rule(Rule.LATE_EXPIRY, age_s < max_age_s, request, f"exists {age_s:.0f} s after its end")


def check_cancellation(observations: Observations, request: Request) -> None:
    check, cancellations = observations.check_rule, observations.list_changes(request, "cancel")
    if any(state.status in ("cancelled", "cancelling") for state in request.states):
        has_cause = cancellations or request.submission.owner in observations.revocations
        check(Rule.SPURIOUS_CANCELLATION, has_cause, request, "is cancelled without a cancellation or revocation")
    for call in cancellations:
        if call.status == 200 and request.acknowledged_at < call.started_at:
            statuses = {
                state.status
                for state in request.states
                if state.started_at > call.ended_at or state.started_at == call.started_at
            }
            check(Rule.CANCELLATION_UNDONE, not statuses & {"running", "interrupted"}, call, request, "is", statuses)


def may_exceed_kv_capacity(observations: Observations, request: Request) -> bool:
    prompt_count = request.prompt_token_count or request.listed_prompt_token_count or math.inf
    output_count = max([request.delivered_count, *(state.token_count or 0 for state in request.states)])
    return observations.settings.has_scarce_kv_memory and prompt_count + output_count > MIN_KV_CAPACITY_TOKENS


def may_be_interrupted(observations: Observations, request: Request, time: float) -> bool:
    submission = request.submission
    if may_exceed_kv_capacity(observations, request):
        return True
    if submission.body.get("background"):
        return False
    for call in observations.list_calls(submission.session, "submit", "resume"):
        if call.ending == "closed" and call.ended_at <= time + CLIENT_DELAY_S:
            return True
        # A revocation, or an error response to an unstreamed call, ends the server's reading of all choices.
        stream_error = (call.events[-1].data or {}).get("error", {}) if call.events else {}
        is_revoked = (call.error or stream_error).get("code") == "invalid_api_key"
        if call.started_at < time and (is_revoked or call.operation == "submit" and "request_id" in call.error):
            return True
    return submission.owner in observations.revocations


def check_interruption(observations: Observations, request: Request) -> None:
    check, is_background = observations.check_rule, request.submission.body.get("background")
    readers = observations.list_calls(request.submission.session, "submit", "resume")
    for state in request.states:
        if state.status == "interrupted":
            has_cause = may_be_interrupted(observations, request, state.ended_at)
            check(Rule.SPURIOUS_INTERRUPTION, has_cause, request, state, "without a closed stream")
        elif state.status == "running" and not is_background:
            last = max((call for call in readers if call.started_at < state.ended_at), key=lambda call: call.ended_at)
            if last.ending == "closed" and last.request_id == request.request_id:
                is_near_fault = observations.is_near_fault(last.started_at, last.ended_at + 1)
                check(Rule.LATE_INTERRUPTION, state.started_at < last.ended_at + 0.5 or is_near_fault, last, state)


def check_retries(observations: Observations, session: str, requests: list[Request]) -> None:
    check, calls = observations.check_rule, observations.list_calls(session, "submit")
    ended_at = max(call.ended_at for call in calls)
    if all(call.status == 429 for call in calls):
        check(Rule.REFUSED_REQUEST_SAVED, not requests, session, "got only 429, and has", *requests)
    if any(observations.may_be_erased(request, ended_at) for request in requests):
        return
    acknowledged = [request for request in requests if request.acknowledged_at < math.inf]
    check(Rule.DUPLICATE_REQUEST, len(acknowledged) <= count_choices(calls[0].body), session, *acknowledged)
    for call in calls:
        code = call.error.get("code")
        check(Rule.LOST_REQUEST, code != "choice_not_found", call, call.error)
        if code == "group_draining":
            is_retry = any(other.status in (200, 202) and other.answered_at < call.started_at for other in calls)
            # A drained group continues no interrupted request.
            is_interrupted = any(may_be_interrupted(observations, request, call.ended_at) for request in requests)
            ended_count = sum(
                any(state.status in FINAL_STATUSES and state.ended_at < call.started_at for state in request.states)
                for request in acknowledged
            )
            is_interrupted &= ended_count < count_choices(call.body)
            check(Rule.RETRY_REFUSED_BY_DRAIN, not is_retry or is_interrupted, call, call.error)
