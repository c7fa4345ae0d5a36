"""The entries of a history file. Times are monotonic seconds."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple, TextIO

Json = dict[str, Any]
API_PATHS = {
    "completions": "/v1/completions",
    "chat": "/v1/chat/completions",
    "responses": "/v1/responses",
    "messages": "/v1/messages",
}
# This owner retries every submission with a key, and deletes only ended requests, so its exact usage is known.
AUDITED_OWNER = "audited"
# This owner only tries to access the requests of others.
FOREIGN_OWNER = "foreign"
# The calls of this pseudo-owner use a key whose revocation has returned.
REVOKED_OWNER = "revoked"


class Event(NamedTuple):
    received_at: float
    event_id: str | None
    # None for `[DONE]`.
    data: Any


@dataclass
class Call:
    """One HTTP request and everything that its client received."""

    # submit, resume, get, cancel, delete, delete_label, list, usage, health, or conflict: another body with a used key.
    operation: str
    owner: str
    method: str
    path: str
    session: str = ""
    body: Json = field(default_factory=dict)
    headers: dict[str, str] = field(default_factory=dict)
    # From the path, or for a submission from `x-request-id`.
    request_id: str = ""
    # A resume has one of these two positions.
    after_index: int = -1
    after_sequence_number: int | None = None
    # The value of the `matter` label that a listing or deletion selects.
    matter: int | None = None
    page_limit: int = 0
    # If `after` is the previous page's `last_id`: that ID, and the start of that page's call.
    after_id: str = ""
    previous_page_started_at: float = 0.0
    # The prompt was sent before, but by another owner, with another salt, or in a request that is now deleted.
    expects_cache_miss: bool = False
    # The start of a completed call with the same owner and prompt, whose KV pages this call should find.
    cache_filled_at: float | None = None
    # Some group has not computed that prompt yet, and the store's leader may choose it for its lower load.
    may_use_other_group: bool = False
    # Sent after all sessions have ended.
    is_final: bool = False
    rank: int = 0
    started_at: float = 0.0
    answered_at: float = 0.0
    ended_at: float = 0.0
    status: int | None = None
    response_headers: dict[str, str] = field(default_factory=dict)
    result: Json = field(default_factory=dict)
    events: list[Event] = field(default_factory=list)
    comments: list[tuple[float, str]] = field(default_factory=list)
    # `closed`: by the client. `broken`: by the node. `refused`: no connection was made.
    ending: Literal["eof", "closed", "broken", "refused", "timeout"] = "eof"

    @property
    def is_stream(self) -> bool:
        return self.response_headers.get("content-type") == "text/event-stream"

    @property
    def is_answered(self) -> bool:
        return self.status is not None and (self.is_stream or self.ending == "eof")

    @property
    def error(self) -> Json:
        error: Json = self.result.get("error", {}) if self.status and self.status >= 400 else {}
        return error

    @property
    def is_cache_hit(self) -> bool:
        """Defined only for an unstreamed completion or chat completion with status 200."""
        usage = self.result["usage"]
        return bool(usage["prompt_tokens_details"]["cached_tokens"] == usage["prompt_tokens"] - 1)

    @property
    def api(self) -> str:
        """Defined only for a submission."""
        return {path: api for api, path in API_PATHS.items()}[self.path]

    def __str__(self) -> str:
        return f"{self.session} {self.method} {self.path} on rank {self.rank} at {self.started_at:.3f}"


@dataclass
class Fault:
    # "handover" is SIGTERM in a group that can serve without the node. "reroute" cuts or repairs a cable.
    action: Literal["kill", "terminate", "pause", "cut", "drain", "handover", "apply", "reroute"]
    ranks: list[int]
    started_at: float
    healed_at: float = 0.0
    # When all nodes served again.
    serving_at: float = 0.0
    # When the last signal had been sent or the last link cut.
    injected_at: float = 0.0

    @property
    def is_maintenance(self) -> bool:
        return self.action in ("drain", "handover", "apply")


@dataclass
class EpochSample:
    """A serving node reported this epoch at some instant of the interval."""

    started_at: float
    ended_at: float
    # With several groups, the sum of their counters and the store's.
    epoch: int


@dataclass
class Overload:
    """The machine delayed the recorder, its proxies or a disk sync so long that an epoch may end without a fault."""

    started_at: float
    # When all nodes served, at least HALT_LIMIT_S after the last delay.
    serving_at: float


@dataclass
class Command:
    """An operator's command. One that fails is repeated, and its entry spans all attempts."""

    # drain, cancel_drain, cancel_node_drain, create_key, list_keys, revoke_owner, revoke_old_key, list_revoked, usage
    # or reference.
    purpose: str
    owner: str
    started_at: float
    ended_at: float = 0.0
    output: str = ""
    failures: list[str] = field(default_factory=list)
    first_output_at: float = 0.0

    @property
    def confirmed_at(self) -> float:
        """With its first line of output, a drain confirms that all nodes refuse new requests."""
        return max(self.started_at, self.first_output_at)


@dataclass
class Listing:
    """The IDs on all pages of one listing."""

    owner: str
    matter: int | None
    started_at: float
    ended_at: float
    request_ids: list[str]


@dataclass
class ExpectedResult:
    """What a single node without faults answers to one choice of a session."""

    session: str
    choice_index: int
    body: Json
    result: Json


@dataclass
class Settings:
    """The cluster settings that the rules depend on."""

    max_missing_nodes: int = 0
    outage_grace_s: int = 3
    request_retention_s: int = 86400
    kv_memory: str = "8MiB"
    queue_limit: int = 256
    # Not a key of the cluster file.
    has_several_groups: bool = False

    @property
    def has_expiry(self) -> bool:
        return self.request_retention_s < 3600

    @property
    def has_scarce_kv_memory(self) -> bool:
        return self.kv_memory.endswith("KiB")


@dataclass
class History:
    settings: Settings = field(default_factory=Settings)
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    epoch_samples: list[EpochSample] = field(default_factory=list)
    overloads: list[Overload] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    expected_results: list[ExpectedResult] = field(default_factory=list)


def write_entry(
    file: TextIO, entry: Settings | Call | Fault | EpochSample | Overload | Command | Listing | ExpectedResult
) -> None:
    print(json.dumps([type(entry).__name__, vars(entry)]), file=file)


def read_history(path: Path) -> History:
    history = History()
    for line in path.read_text().splitlines():
        match json.loads(line):
            case ["Settings", values]:
                history.settings = Settings(**values)
            case ["Call", values]:
                history.calls.append(Call(**values | {"events": [Event(*event) for event in values["events"]]}))
            case ["Fault", values]:
                history.faults.append(Fault(**values))
            case ["EpochSample", values]:
                history.epoch_samples.append(EpochSample(**values))
            case ["Overload", values]:
                history.overloads.append(Overload(**values))
            case ["Command", values]:
                history.commands.append(Command(**values))
            case ["Listing", values]:
                history.listings.append(Listing(**values))
            case ["ExpectedResult", values]:
                history.expected_results.append(ExpectedResult(**values))
            case _:
                raise ValueError(f"{path} has an entry of an unknown type: {line[:40]}")
    history.calls.sort(key=lambda call: call.started_at)
    return history
