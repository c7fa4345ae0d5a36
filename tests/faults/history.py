"""The record of a run: every HTTP call, every fault and the resource samples. Times are monotonic seconds."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple, TextIO


class Token(NamedTuple):
    token_index: int
    token_id: int
    text: str
    received_at: float


@dataclass
class Call:
    """One HTTP request and everything that its client received."""

    # A probe is a submission during a fault. An audit reads a request that has ended.
    purpose: Literal["submit", "resume", "audit", "cancel", "delete", "probe"]
    # The idempotency key, which identifies the request in the history.
    key: str
    rank: int
    sent_at: float
    body: dict[str, Any] | None = None
    starting_after: int = -1
    status: int | None = None
    answered_at: float | None = None
    request_id: str | None = None
    has_retry_after: bool = False
    tokens: list[Token] = field(default_factory=list)
    finish_reason: str | None = None
    error: dict[str, Any] | None = None
    # `closed`: by the client. `broken`: by the node, or no connection. `timeout`: the node was silent.
    ending: Literal["done", "error", "closed", "broken", "timeout"] = "closed"
    ended_at: float = 0.0
    # The request's `status` in the answer to a cancellation.
    request_status: str | None = None


# `outage`: lasts beyond the halt limit. `restart`: the node restarts at once. `transient`: must end no epoch.
# `failover`: the other nodes must serve without one of `Fault.affected_ranks`.
# `reroute`: all nodes must serve without `Fault.faulty_cables`.
Effect = Literal["outage", "restart", "transient", "failover", "reroute"]


@dataclass
class Fault:
    kind: str
    effect: Effect
    description: str
    started_at: float
    healed_at: float = 0.0
    killed_ranks: list[int] = field(default_factory=list)
    paused_ranks: list[int] = field(default_factory=list)
    # When all nodes served again. None if a further fault came first.
    serving_at: float | None = None
    # When every request that was open at `healed_at` had advanced.
    settled_at: float | None = None
    epoch_before: int | None = None
    epoch_after: int | None = None
    # The node that failed, or the two ends of a connection that failed.
    affected_ranks: list[int] = field(default_factory=list)
    # The ranks at the ends of each faulty cable, and of each that the status had as disabled before `healed_at`.
    faulty_cables: list[list[int]] = field(default_factory=list)
    disabled_cables: list[list[int]] = field(default_factory=list)
    # The leader, if this fault may cost it its role, and the leader at `settled_at`.
    paused_leader_rank: int | None = None
    leader_rank_after: int | None = None
    # The leaders that an unpaused node named during overlapping pauses.
    observed_leader_ranks: list[int] = field(default_factory=list)


@dataclass
class Sample:
    sampled_at: float
    rank: int
    pid: int
    resident_byte_count: int
    descriptor_count: int
    store_byte_count: int


@dataclass
class Incident:
    """A failure that only the harness can observe, such as a process that exited by itself."""

    observed_at: float
    description: str


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    incidents: list[Incident] = field(default_factory=list)


def write_entry(file: TextIO, entry: Call | Fault | Sample | Incident) -> None:
    file.write(json.dumps({type(entry).__name__: vars(entry)}, separators=(",", ":")) + "\n")


def read_history(path: Path) -> History:
    history = History()
    with path.open() as file:
        for line in file:
            match json.loads(line):
                case {"Call": values}:
                    history.calls.append(Call(**values | {"tokens": [Token(*token) for token in values["tokens"]]}))
                case {"Fault": values}:
                    history.faults.append(Fault(**values))
                case {"Sample": values}:
                    history.samples.append(Sample(**values))
                case {"Incident": values}:
                    history.incidents.append(Incident(**values))
                case _:
                    raise ValueError(f"{path} has an entry of an unknown type: {line[:40]}")
    history.calls.sort(key=lambda call: call.sent_at)
    history.faults.sort(key=lambda fault: fault.started_at)
    return history
