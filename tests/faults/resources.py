"""The resource use of the process that lived longest, in equal parts of its life."""

import statistics
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from history import History, Sample

PART_COUNT = 6


class Level(NamedTuple):
    # A low quantile. A leak raises it, unlike the buffers of one epoch, open connections or the write-ahead log.
    floor: float
    median: float
    maximum: float


class Part(NamedTuple):
    rank: int
    # From the process's first sample to the end of this part.
    elapsed_s: float
    # The requests that were acknowledged by then, probes included. Each leaves a tombstone.
    request_count: int
    # The confirmed deletions and the epochs by then.
    marker_count: int
    resident_bytes: Level
    descriptors: Level
    store_bytes: Level


def measure_level(samples: list[Sample], get_value: Callable[[Sample], int], floor_quantile: float = 0.1) -> Level:
    values = sorted(map(get_value, samples))
    return Level(values[int(len(values) * floor_quantile)], statistics.median(values), values[-1])


def measure_parts(history: History) -> list[Part]:
    """Returns no part if there are too few samples."""
    counts = Counter(sample.pid for sample in history.samples)
    pid, count = max(counts.items(), key=lambda item: item[1], default=(0, 0))
    samples = [sample for sample in history.samples if sample.pid == pid]

    def measure_part(index: int) -> Part:
        part = samples[index * count // PART_COUNT : (index + 1) * count // PART_COUNT]
        ended_at = part[-1].sampled_at
        return Part(
            samples[0].rank,
            ended_at - samples[0].sampled_at,
            len({call.request_id for call in history.calls if call.request_id and call.sent_at <= ended_at}),
            sum(call.purpose == "delete" and call.status == 200 and call.sent_at <= ended_at for call in history.calls)
            + max((fault.epoch_after or 0 for fault in history.faults if fault.started_at <= ended_at), default=0),
            measure_level(part, lambda sample: sample.resident_byte_count),
            # Peers are disconnected in about a tenth of the samples, so the 10th percentile jumps between two levels.
            measure_level(part, lambda sample: sample.descriptor_count, floor_quantile=0),
            measure_level(part, lambda sample: sample.store_byte_count),
        )

    return [measure_part(index) for index in range(PART_COUNT)] if count >= PART_COUNT else []
