"""Rules for what clients see during a fault."""

from checker import FAILOVER_LIMIT_S, HALT_LIMIT_S
from entries import Fault
from node_group import RANKS
from observations import CLIENT_DELAY_S, KEEP_ALIVE_S, Observations
from rules import Rule
from several_groups import GROUP_RANKS, STORE_RANKS
from stream_rules import count_token_events


def count_new_tokens(observations: Observations, start: float, end: float) -> int:
    requests = observations.requests.values()
    return sum(start < time < end for request in requests for time in request.first_delivery_times.values())


def check_outage(observations: Observations, fault: Fault) -> None:
    """A node that is in no group has lost its lease after HALT_LIMIT_S, however slow the machine is."""
    check, start = observations.check_rule, max(fault.started_at, fault.injected_at) + HALT_LIMIT_S
    has_failover = len(fault.ranks) <= observations.settings.max_missing_nodes
    for rank in fault.ranks if has_failover else RANKS:
        deadline = observations.find_delivery_deadline(rank, start)
        for call in (call for call in observations.history.calls if call.rank == rank and call.status):
            if start < call.started_at and call.answered_at < fault.healed_at:
                check(
                    Rule.SERVED_DURING_OUTAGE, call.status in (401, 503), call, "status", call.status, "during", fault
                )
            events = [event for event in call.events if deadline < event.received_at < fault.healed_at]
            token_count = count_token_events(events)
            check(Rule.TOKEN_DURING_OUTAGE, token_count == 0, call, "gets", token_count, "tokens during", fault)


def check_group_fault(observations: Observations, fault: Fault) -> None:
    """Tokens continue exactly if one group and most store nodes are unaffected by every fault of that time."""
    start, end = fault.started_at + HALT_LIMIT_S, fault.healed_at
    failed_ranks = {rank for other in observations.list_faults(fault.started_at, end) for rank in other.ranks}

    def can_serve(ranks: set[int]) -> bool:
        has_store = 2 * len(ranks.intersection(STORE_RANKS)) < len(STORE_RANKS)
        return has_store and any(ranks.isdisjoint(members) for members in GROUP_RANKS)

    token_count = count_new_tokens(observations, start + 0.15, end)
    if can_serve(failed_ranks) and end > fault.started_at + FAILOVER_LIMIT_S + CLIENT_DELAY_S:
        observations.check_rule(Rule.SLOW_FAILOVER, token_count, fault, "the other groups deliver no token")
    elif not can_serve(set(fault.ranks)):
        observations.check_rule(Rule.LATE_HALT, token_count == 0, fault, token_count, "new tokens")


def check_fault(observations: Observations, fault: Fault) -> None:
    check, start, end = observations.check_rule, fault.started_at + HALT_LIMIT_S, fault.healed_at
    if fault.is_maintenance or fault.action in ("terminate", "reroute") or end < start:
        return
    if observations.settings.has_several_groups:
        return check_group_fault(observations, fault)
    check_outage(observations, fault)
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
