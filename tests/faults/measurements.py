"""Quantities that the checker and the report derive from a history."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator

from history import Call, Fault, History, Token
from node_group import RANKS

REPLAY_DURATION_S = 0.05
# An epoch has ended by this time after a fault.
DETECTION_S = 2.0


def list_unaffected_ranks(fault: Fault) -> list[int]:
    return [rank for rank in RANKS if rank not in fault.affected_ranks]


def group_calls(history: History) -> dict[str, list[Call]]:
    """Returns the calls of each request in the order of sending, without probes."""
    calls_by_key = defaultdict(list)
    for call in history.calls:
        if call.purpose != "probe":
            calls_by_key[call.key].append(call)
    return calls_by_key


def merge_tokens(calls: list[Call]) -> list[Token]:
    """Returns the first delivery of each index, in index order."""
    tokens: dict[int, Token] = {}
    for call in calls:
        for token in call.tokens:
            tokens.setdefault(token.token_index, token)
    return sorted(tokens.values())


def list_stream_gaps(calls: list[Call]) -> Iterator[tuple[int, float, float]]:
    """Yields the rank and the intervals between the tokens of each connection of one request.

    A request that its client interrupted is replayed and then queued again. That wait is a first-token time, not a gap.
    """
    is_interrupted = False
    for call in calls:
        times = [token.received_at for token in call.tokens]
        if is_interrupted and call.answered_at:
            times = [time for time in times if time > call.answered_at + REPLAY_DURATION_S]
        yield from ((call.rank, start, end) for start, end in itertools.pairwise(times))
        is_interrupted = call.ending == "closed"


class Timeline:
    def __init__(self, history: History) -> None:
        self.calls = history.calls
        self.token_times = sorted(token.received_at for call in history.calls for token in call.tokens)
        self.probes = [call for call in history.calls if call.purpose == "probe"]
        self.requests = list(group_calls(history).values())
        self.request_times = [[token.received_at for token in merge_tokens(calls)] for calls in self.requests]

    def get_halt_s(self, fault: Fault) -> float:
        """From the fault to the last token that any client received before it healed."""
        index = bisect.bisect(self.token_times, fault.healed_at)
        return max(self.token_times[index - 1] - fault.started_at, 0.0) if index else 0.0

    def list_probes(self, fault: Fault, rank: int) -> list[Call]:
        return [
            call for call in self.probes if call.rank == rank and fault.started_at <= call.sent_at < fault.healed_at
        ]

    def get_refusal_s(self, fault: Fault, ranks: list[int]) -> float:
        """From the fault until the last of `ranks` answered a new request with 503, and every later one too."""
        times = []
        for rank in ranks:
            refusals = list(
                itertools.takewhile(lambda call: call.status == 503, reversed(self.list_probes(fault, rank)))
            )
            times.append(refusals[-1].ended_at - fault.started_at if refusals else float("inf"))
        return max(times, default=0.0)

    def get_resume_s(self, fault: Fault) -> float:
        """From the healing until the last request that had delivered tokens continued, on any connection.

        Tokens in flight can arrive after the fault, so a request continues at the end of its longest gap since then.
        """
        end = fault.settled_at or fault.healed_at
        resumed_at = fault.healed_at
        for times in self.request_times:
            if times and times[0] < fault.healed_at:
                window = [fault.started_at, *times[bisect.bisect(times, fault.started_at) : bisect.bisect(times, end)]]
                _, gap_end = max(itertools.pairwise(window), key=lambda gap: gap[1] - gap[0], default=(0.0, 0.0))
                resumed_at = max(resumed_at, gap_end)
        return resumed_at - fault.healed_at

    def get_longest_gap_s(self, start: float, end: float, ranks: list[int]) -> float:
        """The longest gap that overlaps the interval, in the tokens of one connection to one of `ranks`."""
        gaps = [
            gap_end - gap_start
            for calls in self.requests
            if calls[0].sent_at < end and calls[-1].ended_at > start
            for rank, gap_start, gap_end in list_stream_gaps(calls)
            if gap_start < end and gap_end > start and rank in ranks
        ]
        return max(gaps, default=0.0)

    def get_pause_overhead_s(self, fault: Fault) -> float:
        """The longest gap in one connection's tokens during a pause, less the measured length of the pause."""
        gap_s = self.get_longest_gap_s(fault.started_at, fault.healed_at, list(RANKS))
        return gap_s - (fault.healed_at - fault.started_at)

    def get_failover_s(self, fault: Fault) -> float:
        """The longest gap that the fault caused for the clients of the nodes that it did not affect."""
        return self.get_longest_gap_s(fault.started_at, fault.started_at + DETECTION_S, list_unaffected_ranks(fault))

    def get_rejoin_s(self, fault: Fault) -> float:
        """The longest gap that the node's return caused for those clients."""
        return self.get_longest_gap_s(fault.healed_at, fault.serving_at or 0.0, list_unaffected_ranks(fault))
