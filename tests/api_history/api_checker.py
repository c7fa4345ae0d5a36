"""Applies all rules to a history: first those for single calls, which collect the observations for the others."""

from collections import defaultdict

from call_rules import check_call
from drain_rules import check_drain
from entries import FOREIGN_OWNER, History
from listing_rules import check_listing, check_usage
from observations import Observations, Request
from operation_rules import check_fault
from output_rules import check_output
from request_rules import check_cancellation, check_erasure, check_interruption, check_outcome, check_retries
from result_rules import check_cache_hits
from rules import Rule, Violation


def check_requests(observations: Observations) -> None:
    expected_results = {
        (item.session, item.choice_index): item.result for item in observations.history.expected_results
    }
    session_requests: dict[str, list[Request]] = defaultdict(list)
    for request in observations.requests.values():
        session_requests[request.submission.session].append(request)
        for check_request in (check_erasure, check_outcome, check_cancellation, check_interruption):
            check_request(observations, request)
        if request.token_ids:
            check_output(observations, request, expected_results[request.submission.session, request.choice_index])
        counts = {request.prompt_token_count, request.listed_prompt_token_count} - {None}
        observations.check_rule(Rule.WRONG_LISTING, len(counts) <= 1, request, "has the prompt token counts", counts)
    for session, requests in session_requests.items():
        check_retries(observations, session, requests)


def check_history(history: History) -> list[Violation]:
    observations = Observations(history)
    for call in history.calls:
        check_call(observations, call)
    for call in history.calls:
        if call.status == 404 and call.owner != FOREIGN_OWNER and call.request_id in observations.requests:
            observations.requests[call.request_id].absences.append(call)
        if call.operation == "usage" and call.status == 200 and call.is_answered:
            check_usage(observations, call)
    check_requests(observations)
    check_cache_hits(observations)
    for listing in history.listings:
        check_listing(observations, listing)
    for fault in history.faults:
        check_fault(observations, fault)
    for index, command in enumerate(history.commands):
        if command.purpose == "cancel_drain":
            check_drain(observations, history.commands[index - 1], command)
        subject = f"the command {command.purpose}"
        if command.purpose == "reference":
            observations.check_rule(Rule.WRONG_TOKEN, not command.failures, subject, *command.failures)
        elif command.failures:
            observations.report_outage(command.started_at, command.ended_at, subject, *command.failures)
    return observations.violations
