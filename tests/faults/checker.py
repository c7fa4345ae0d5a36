"""Checks a history against the guarantees. reference.py checks the token values.

Each rule is followed by the name of its violation. The last three are speed limits.

- Each index arrives once, in order, and is never revised: `duplicate_index`, `index_gap`; `revised_token` or
  `revised_outcome` if any two deliveries differ, or a cancellation keeps fewer tokens than were delivered.
- Greedy and seeded output equals `caldera reference`, so no token comes from a partial reduction: `wrong_token`.
- An acknowledged request ends, keeps its ID, and is readable on every node: `lost_request`, `request_failed`.
- A stream on a live node ends with `[DONE]` or an error that names the last delivered index: `no_explicit_error`,
  `wrong_last_index`.
- No token arrives later than 2 s after a loss or cut: `late_halt`.
- Every live node answers 503 within 2 s and until the fault heals, with `Retry-After`: `late_refusal`,
  `refusal_not_retryable`.
- If reduced groups are permitted, the unaffected nodes serve, and an isolated node or one end of a cut connection
  refuses: `no_failover`, `split_group`.
- While cables connect all nodes, the group disables exactly the faulty ones, and all nodes serve: `wrong_cables`,
  `no_reroute`.
- A 200 ms pause, overlapping pauses or a duplicate process causes no error and no new epoch, except those in which a
  paused leader hands over: `spurious_outage`.
- A leader that keeps pausing loses its role: `no_handover`.
- No fault, with its repair, ends more than 16 epochs: `epoch_churn`.
- A confirmed cancellation or deletion is permanent: `cancellation_undone`, `deletion_undone`.
- No node exits by itself, the group recovers, and streams continue during a failover: `incident`.
- A process that lives for 30 minutes does not grow: `memory_growth`, `descriptor_growth`, `store_growth`.
- A 200 ms pause causes a gap under 300 ms: `long_gap`.
- Streams continue within 3 s of a kill with an immediate restart: `slow_recovery`.
- A failover or a reroute causes a gap of at most 3 s, and the return one of at most 1 s: `slow_failover`,
  `slow_rejoin`.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from history import Call, Fault, History
from measurements import Timeline, group_calls, list_unaffected_ranks, merge_tokens
from node_group import RANKS
from resources import measure_parts

HALT_LIMIT_S = 2.0
SHORT_PAUSE_S = 0.2
PAUSE_GAP_LIMIT_S = 0.3
RESTART_LIMIT_S = 3.0
FAILOVER_LIMIT_S = 3.0
REJOIN_LIMIT_S = 1.0
# Each of a node's seven cables can be disabled and enabled in an epoch of its own.
MAX_EPOCH_COUNT = 16
# A process that lives this long is checked for growth, from the third sixth of its life to the last.
SOAK_DURATION_S = 1750.0
MEMORY_GROWTH_LIMIT_BYTES = 512 << 10
DESCRIPTOR_GROWTH_LIMIT = 2
# Besides the tombstones. The file keeps the size of its fullest moment, so a peak of live requests raises it.
STORE_GROWTH_LIMIT_BYTES = 256 << 10
TOMBSTONE_LIMIT_BYTES = 32
# Each epoch leaves a marker, and so does each deletion of a request that has an idempotency key.
MARKER_LIMIT_BYTES = 256


class Violation(NamedTuple):
    rule: str
    description: str


def describe_call(call: Call) -> str:
    return f"{call.purpose} of {call.key} on rank {call.rank} at {call.sent_at:.3f}"


def describe_fault(fault: Fault) -> str:
    return f"{fault.kind} ({fault.description}) at {fault.started_at:.3f}"


def list_live_ranks(fault: Fault) -> list[int]:
    return [rank for rank in RANKS if rank not in fault.killed_ranks + fault.paused_ranks]


def overlaps_fault(call: Call, fault: Fault) -> bool:
    # Without `serving_at`, a further fault followed, and a restarted node was listening before it.
    end = fault.serving_at or fault.healed_at + RESTART_LIMIT_S
    return call.ended_at >= fault.started_at and call.sent_at <= end


def check_call(call: Call, faults: list[Fault]) -> Iterator[Violation]:
    name = describe_call(call)
    for expected_index, token in enumerate(call.tokens, call.starting_after + 1):
        if token.token_index != expected_index:
            rule = "duplicate_index" if token.token_index < expected_index else "index_gap"
            yield Violation(rule, f"{name} received index {token.token_index}, expected {expected_index}")
            break
    if call.ending == "broken" and not any(call.rank in f.killed_ranks and overlaps_fault(call, f) for f in faults):
        yield Violation("no_explicit_error", f"{name} lost its connection to a live node")
    if call.ending == "timeout" and not any(call.rank in f.paused_ranks and overlaps_fault(call, f) for f in faults):
        yield Violation("no_explicit_error", f"{name} timed out on a running node")
    if not call.error:
        return
    if call.status == 200:
        last_index = call.starting_after + len(call.tokens)
        if (call.error.get("request_id"), call.error.get("last_delivered_index")) != (call.request_id, last_index):
            yield Violation("wrong_last_index", f"{name} received up to index {last_index}, and then {call.error}")
    elif call.status in (429, 503) and not (call.has_retry_after and call.error.get("retryable")):
        yield Violation("refusal_not_retryable", f"{name} received {call.status} without Retry-After or retryable")


def check_request(calls: list[Call]) -> Iterator[Violation]:
    """`calls` are sequential, and belong to one idempotency key."""
    key = calls[0].key
    request_ids = {call.request_id for call in calls if call.request_id}
    if len(request_ids) > 1:
        yield Violation("lost_request", f"{key} was acknowledged as {len(request_ids)} different requests")
    tokens = merge_tokens(calls)
    if tokens and tokens[-1].token_index != len(tokens) - 1:
        yield Violation("index_gap", f"{key} has {len(tokens)} tokens, and its last index is {tokens[-1].token_index}")
    first_deliveries = {token.token_index: token[:3] for token in tokens}
    outcomes = set()
    sent_purposes = set()
    is_deleted = False
    for call in calls:
        name, code = describe_call(call), (call.error or {}).get("code")
        if revised := [token.token_index for token in call.tokens if token[:3] != first_deliveries[token.token_index]]:
            yield Violation("revised_token", f"{name} received another token at index {revised[0]}")
        if call.status == 404:
            if "delete" not in sent_purposes:
                yield Violation("lost_request", f"{name} received 404 {code}")
        elif call.status == 200 and is_deleted:
            yield Violation("deletion_undone", f"{name} received 200 after a confirmed deletion")
        elif code == "request_cancelled" and "cancel" in sent_purposes:
            outcomes.add((code, call.starting_after + len(call.tokens) + 1))
        elif call.error and not call.error.get("retryable"):
            yield Violation("request_failed", f"{name} ended with {code}")
        elif call.ending == "done" and call.purpose not in ("cancel", "delete"):
            outcomes.add((call.finish_reason, call.starting_after + len(call.tokens) + 1))
        sent_purposes.add(call.purpose)
        is_deleted |= call.purpose == "delete" and call.status in (200, 204, 404)
    if request_ids and not outcomes:
        yield Violation("lost_request", f"{key} was acknowledged, and never ended")
    is_cancelled = any(call.request_status in ("cancelling", "cancelled") for call in calls)
    if is_cancelled and any(reason != "request_cancelled" for reason, _ in outcomes):
        yield Violation("cancellation_undone", f"{key} ended as {outcomes} after a confirmed cancellation")
    if any(call.request_status in ("running", "interrupted") for call in calls):
        yield Violation("cancellation_undone", f"{key} was still resumable in the answer to its cancellation")
    if len(outcomes) > 1 or any(reason is None or count != len(tokens) for reason, count in outcomes):
        yield Violation("revised_outcome", f"{key} has {len(tokens)} tokens, and ended as {outcomes}")


def check_outage(fault: Fault, timeline: Timeline) -> Iterator[Violation]:
    name = describe_fault(fault)
    if (halt_s := timeline.get_halt_s(fault)) > HALT_LIMIT_S:
        yield Violation("late_halt", f"a token arrived {halt_s:.3f} s after {name}")
    if (refusal_s := timeline.get_refusal_s(fault, list_live_ranks(fault))) > HALT_LIMIT_S:
        yield Violation("late_refusal", f"the last node refused {refusal_s:.3f} s after {name}")
    for call in timeline.calls:
        if call.status != 503 and fault.started_at + HALT_LIMIT_S < (call.answered_at or 0) < fault.healed_at:
            yield Violation("late_refusal", f"{describe_call(call)} received {call.status} during {name}")


def has_accepted_probe(fault: Fault, timeline: Timeline, rank: int) -> bool:
    probes = timeline.list_probes(fault, rank)
    return any(call.status == 200 and call.sent_at > fault.started_at + HALT_LIMIT_S for call in probes)


def check_failover(fault: Fault, timeline: Timeline) -> Iterator[Violation]:
    """All unaffected nodes serve by the end of the fault. Of the affected nodes, at least one refuses or is down."""
    name = describe_fault(fault)
    for rank in list_unaffected_ranks(fault):
        if not has_accepted_probe(fault, timeline, rank):
            yield Violation("no_failover", f"rank {rank} accepted no request during {name}")
    answering_ranks = {
        call.rank
        for call in timeline.calls
        if call.status != 503 and fault.started_at + HALT_LIMIT_S < (call.answered_at or 0) < fault.healed_at
    }
    if answering_ranks >= set(fault.affected_ranks):
        yield Violation("split_group", f"ranks {fault.affected_ranks} all answered calls during {name}")


def check_reroute(fault: Fault, timeline: Timeline) -> Iterator[Violation]:
    """After the halt limit, streams continue, and each node accepts a request and then refuses none."""
    name, start = describe_fault(fault), fault.started_at + HALT_LIMIT_S
    if fault.disabled_cables != fault.faulty_cables:
        yield Violation("wrong_cables", f"the cables {fault.disabled_cables} were disabled during {name}")
    for rank in RANKS:
        if not has_accepted_probe(fault, timeline, rank):
            yield Violation("no_reroute", f"rank {rank} accepted no request during {name}")
        probes = [call for call in timeline.list_probes(fault, rank) if call.sent_at > start]
        for call in itertools.dropwhile(lambda call: call.status != 200, probes):
            if call.status == 503 and call.ended_at < fault.healed_at:
                yield Violation("no_reroute", f"{describe_call(call)} was refused after the reroute of {name}")
    if not any(start < time < fault.healed_at for times in timeline.request_times for time in times):
        yield Violation("no_reroute", f"no stream continued during {name}")


def check_transient_fault(fault: Fault, timeline: Timeline) -> Iterator[Violation]:
    name = describe_fault(fault)
    has_handed_over = fault.paused_leader_rank not in (None, fault.leader_rank_after)
    if fault.kind == "stalling_leader" and not has_handed_over:
        yield Violation("no_handover", f"the leader kept its role after {name}")
    # One epoch without each paused leader, and one for its return.
    paused_leader_count = len({fault.paused_leader_rank, *fault.observed_leader_ranks} & set(fault.paused_ranks))
    max_epoch_count = 2 * paused_leader_count if has_handed_over else 0
    if not 0 <= (fault.epoch_after or 0) - (fault.epoch_before or 0) <= max_epoch_count:
        yield Violation("spurious_outage", f"{name} changed the epoch from {fault.epoch_before} to {fault.epoch_after}")
    for call in timeline.calls:
        is_failure = call.ending in ("broken", "timeout") or (call.error or {}).get("retryable")
        # A stream that outlives this fault may fail in the next one.
        if is_failure and fault.started_at <= call.ended_at <= (fault.settled_at or float("inf")):
            yield Violation("spurious_outage", f"{describe_call(call)} failed during {name}")


def check_speed(fault: Fault, timeline: Timeline) -> Iterator[Violation]:
    if fault.kind == "pause_200_ms":
        gap_s = SHORT_PAUSE_S + timeline.get_pause_overhead_s(fault)
        if gap_s > PAUSE_GAP_LIMIT_S:
            yield Violation("long_gap", f"{describe_fault(fault)} caused a gap of {gap_s:.3f} s")
    elif fault.effect in ("failover", "reroute"):
        if (gap_s := timeline.get_failover_s(fault)) > FAILOVER_LIMIT_S:
            yield Violation("slow_failover", f"{describe_fault(fault)} caused a gap of {gap_s:.3f} s")
        if (gap_s := timeline.get_rejoin_s(fault)) > REJOIN_LIMIT_S:
            yield Violation("slow_rejoin", f"the end of {describe_fault(fault)} caused a gap of {gap_s:.3f} s")
    elif fault.effect == "restart" and fault.settled_at:
        resume_s = fault.healed_at - fault.started_at + timeline.get_resume_s(fault)
        if resume_s > RESTART_LIMIT_S:
            yield Violation(
                "slow_recovery", f"the last stream continued {resume_s:.3f} s after {describe_fault(fault)}"
            )


def check_growth(history: History) -> Iterator[Violation]:
    parts = measure_parts(history)
    if not parts or parts[-1].elapsed_s < SOAK_DURATION_S:
        return
    first, last = parts[2], parts[-1]
    store_limit = STORE_GROWTH_LIMIT_BYTES + TOMBSTONE_LIMIT_BYTES * (last.request_count - first.request_count)
    store_limit += MARKER_LIMIT_BYTES * (last.marker_count - first.marker_count)
    for rule, growth, limit in [
        ("memory_growth", last.resident_bytes.floor - first.resident_bytes.floor, MEMORY_GROWTH_LIMIT_BYTES),
        ("descriptor_growth", last.descriptors.floor - first.descriptors.floor, DESCRIPTOR_GROWTH_LIMIT),
        ("store_growth", last.store_bytes.floor - first.store_bytes.floor, store_limit),
    ]:
        if growth > limit:
            yield Violation(rule, f"the floor of rank {last.rank} grew by {growth}, expected at most {limit}")


def check_history(history: History, has_speed_limits: bool = True) -> list[Violation]:
    violations = [Violation("incident", incident.description) for incident in history.incidents]
    violations += check_growth(history)
    for call in history.calls:
        violations += check_call(call, history.faults)
    for calls in group_calls(history).values():
        violations += check_request(calls)
    timeline = Timeline(history)
    for fault in history.faults:
        if fault.epoch_after and fault.epoch_before and fault.epoch_after > fault.epoch_before + MAX_EPOCH_COUNT:
            description = f"{describe_fault(fault)} changed the epoch from {fault.epoch_before} to {fault.epoch_after}"
            violations.append(Violation("epoch_churn", description))
        if fault.effect == "outage":
            violations += check_outage(fault, timeline)
        elif fault.effect == "failover":
            violations += check_failover(fault, timeline)
        elif fault.effect == "reroute":
            violations += check_reroute(fault, timeline)
        elif fault.effect == "transient":
            violations += check_transient_fault(fault, timeline)
        if has_speed_limits:
            violations += check_speed(fault, timeline)
    return violations
