"""Rules for what clients see during a fault."""

from collections.abc import Collection

from checker import FAILOVER_LIMIT_S, HALT_LIMIT_S
from entries import Call, Fault, Settings
from node_group import RANKS
from observations import CLIENT_DELAY_S, KEEP_ALIVE_S, Observations
from rules import Rule
from several_groups import GROUP_RANKS, STORE_RANKS
from stream_rules import count_token_events


def has_store(settings: Settings, failed_ranks: Collection[int]) -> bool:
    if settings.has_several_groups:
        return 2 * sum(rank in failed_ranks for rank in STORE_RANKS) < len(STORE_RANKS)
    return len(failed_ranks) <= settings.max_missing_nodes


def can_generate(settings: Settings, failed_ranks: Collection[int]) -> bool:
    has_group = not settings.has_several_groups or any(set(ranks).isdisjoint(failed_ranks) for ranks in GROUP_RANKS)
    return has_group and has_store(settings, failed_ranks)


def count_new_tokens(observations: Observations, start: float, end: float) -> int:
    requests = observations.requests.values()
    return sum(start < time < end for request in requests for time in request.first_delivery_times.values())


def count_stream_tokens(call: Call, start: float, end: float) -> int:
    return count_token_events([event for event in call.events if start < event.received_at < end])


def needs_group(observations: Observations, call: Call, halted_at: float) -> bool:
    """A store without a computing group still answers reads, deletions, and retries of earlier submissions."""
    if call.operation != "submit":
        return call.operation == "health"
    return all(halted_at < other.started_at for other in observations.list_calls(call.session, "submit"))


def check_outage(observations: Observations, fault: Fault) -> None:
    """A node that is in no group has lost its lease after HALT_LIMIT_S, however slow the machine is."""
    check, start = observations.check_rule, max(fault.started_at, fault.injected_at) + HALT_LIMIT_S
    for rank in fault.ranks if can_generate(observations.settings, fault.ranks) else RANKS:
        reaches_store = rank not in fault.ranks and has_store(observations.settings, fault.ranks)
        deadline = observations.find_delivery_deadline(rank, start)
        for call in (call for call in observations.history.calls if call.rank == rank and call.status):
            must_be_refused = not reaches_store or needs_group(observations, call, start)
            if must_be_refused and start < call.started_at and call.answered_at < fault.healed_at:
                check(
                    Rule.SERVED_DURING_OUTAGE, call.status in (401, 503), call, "status", call.status, "during", fault
                )
            # The store replays saved tokens to a later stream.
            if must_be_refused or call.answered_at < start:
                token_count = count_stream_tokens(call, deadline, fault.healed_at)
                check(Rule.TOKEN_DURING_OUTAGE, token_count == 0, call, "gets", token_count, "tokens during", fault)


def check_fault(observations: Observations, fault: Fault) -> None:
    check, start, end = observations.check_rule, fault.started_at + HALT_LIMIT_S, fault.healed_at
    if fault.is_maintenance or fault.action in ("terminate", "reroute") or end < start:
        return
    check_outage(observations, fault)
    settings, token_count = observations.settings, count_new_tokens(observations, start + 0.15, end)
    if can_generate(settings, fault.ranks):
        failed_ranks = {rank for other in observations.list_faults(fault.started_at, end) for rank in other.ranks}
        is_excused = settings.has_several_groups and not can_generate(settings, failed_ranks)
        is_short = end < fault.started_at + FAILOVER_LIMIT_S + CLIENT_DELAY_S
        check(Rule.SLOW_FAILOVER, token_count or is_short or is_excused, fault, "the other nodes deliver no token")
        return
    if is_store_serving := has_store(settings, fault.ranks):
        open_calls = (call for call in observations.history.calls if call.answered_at < start)
        token_count = sum(count_stream_tokens(call, start + 0.15, end) for call in open_calls)
    check(Rule.LATE_HALT, token_count == 0, fault, token_count, f"new tokens after {HALT_LIMIT_S} s")
    for call in observations.history.calls:
        if call.rank in fault.ranks:
            continue
        must_be_refused = not is_store_serving or needs_group(observations, call, start)
        if call.operation == "submit" and must_be_refused and start < call.started_at < end - 0.3:
            is_refused = call.status in (401, 503) and call.answered_at < call.started_at + 1.5
            check(Rule.LATE_REFUSAL, is_refused, call, "status", call.status, "during", fault)
        if call.is_stream and call.answered_at < start:
            open_s = min(end, call.ended_at) - start - CLIENT_DELAY_S
            check(Rule.LATE_OUTAGE_ERROR, open_s < observations.settings.outage_grace_s, call, "outlasts", fault)
            has_comment = any(text == "waiting for the group" for _, text in call.comments)
            check(Rule.LATE_OUTAGE_COMMENT, has_comment or open_s < KEEP_ALIVE_S, call, "has no comment on", fault)
