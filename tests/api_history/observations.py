"""What the calls of a history show about each request. The rule modules fill and query it."""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from entries import Call, Fault, History, Json
from rules import Rule, Violation

FINAL_STATUSES = ("completed", "cancelled", "failed")
# Members that may differ between two results of one request.
VOLATILE_MEMBERS = {"id", "request_id", "call_id", "created", "created_at", "timings", "usage"}
# The speed limits allow this much for the client.
CLIENT_DELAY_S = 0.4
KEEP_ALIVE_S = 2.0


class State(NamedTuple):
    """The request had this state at some instant of the interval."""

    started_at: float
    ended_at: float
    status: str
    token_count: int | None


@dataclass
class Request:
    """One choice of a submission."""

    request_id: str
    # The first attempt of its session.
    submission: Call
    first_choice_id: str
    choice_index: int = 0
    acknowledged_at: float = math.inf
    # The start of the last call that found the request.
    last_present_at: float = 0.0
    # The calls that did not find it.
    absences: list[Call] = field(default_factory=list)
    states: list[State] = field(default_factory=list)
    # These two are by token index.
    token_ids: dict[int, int] = field(default_factory=dict)
    first_delivery_times: dict[int, float] = field(default_factory=dict)
    # These two are by token index, or in the Responses API by sequence number.
    events: dict[int, Json] = field(default_factory=dict)
    texts: dict[int, str] = field(default_factory=dict)
    has_complete_stream: bool = False
    # Of the completed request, without VOLATILE_MEMBERS.
    result: Json | None = None
    prompt_token_count: int | None = None
    listed_prompt_token_count: int | None = None
    # With `echo` and `logprobs`, the first tokens are those of the prompt.
    scored_token_count: int = 0

    @property
    def delivered_count(self) -> int:
        return max(self.token_ids, default=-1) + 1

    def __str__(self) -> str:
        return f"{self.submission.session} {self.request_id}"


class Observations:
    def __init__(self, history: History) -> None:
        self.history = history
        self.settings = history.settings
        self.violations: list[Violation] = []
        self.requests: dict[str, Request] = {}
        self.session_calls: dict[str, list[Call]] = defaultdict(list)
        for call in history.calls:
            self.session_calls[call.session].append(call)
        self.label_deletions = [call for call in history.calls if call.operation == "delete_label"]
        self.revocations = {command.owner: command for command in history.commands if command.purpose == "revoke_owner"}

    def check_rule(self, rule: Rule, condition: Any, subject: object, *details: object) -> None:
        if not condition:
            self.violations.append(Violation(rule, f"{subject}: {' '.join(map(str, details))}"))

    def list_calls(self, session: str, *operations: str) -> list[Call]:
        """Returns only the calls of the session's owner."""
        calls = self.session_calls[session]
        return [call for call in calls if call.operation in operations and call.owner == calls[0].owner]

    def list_faults(self, start: float, end: float) -> list[Fault]:
        """Returns the faults that overlap the interval, each including its recovery."""
        return [fault for fault in self.history.faults if fault.started_at <= end and start <= fault.serving_at]

    def list_near_faults(self, start: float, end: float) -> list[Fault]:
        return self.list_faults(start - 1.5, end)

    def is_near_fault(self, start: float, end: float) -> bool:
        return bool(self.list_near_faults(start, end))

    def report_outage(self, start: float, end: float, subject: object, *details: object) -> None:
        """Reports a refusal in the interval that the manual does not permit.

        It is a speed limit only during a recorded overload, or near maintenance, for which calls wait a limited time.
        """
        is_overloaded = any(item.started_at <= end and start <= item.serving_at for item in self.history.overloads)
        rule = Rule.TIMEOUT_OUTAGE if is_overloaded or self.is_near_fault(start, end) else Rule.SPURIOUS_OUTAGE
        self.check_rule(rule, False, subject, *details)

    def list_epoch_changes(self, start: float, end: float) -> list[tuple[float, float]]:
        """Returns the bounds of each epoch change that may be in the interval, from a fault or from overload."""
        return [
            (earlier.started_at, later.ended_at)
            for earlier, later in itertools.pairwise(self.history.epoch_samples)
            if earlier.epoch != later.epoch and earlier.started_at <= end and start <= later.ended_at
        ]

    def find_round_trip_end(self, rank: int, start: float) -> float:
        """Returns when `rank` first answered a call that was sent after `start`."""
        calls = (call for call in self.history.calls if call.rank == rank and call.status and start < call.started_at)
        return min((call.answered_at for call in calls), default=math.inf)

    def find_delivery_deadline(self, rank: int, sent_at: float) -> float:
        """Returns when the client has read the events that `rank` had at `sent_at`, at any speed of the two.

        Such events can arrive together with the first response, so this allows two consecutive round trips.
        """
        return self.find_round_trip_end(rank, self.find_round_trip_end(rank, sent_at))

    def observe_request(self, request_id: str, call: Call, session: str = "") -> Request:
        """Records that `call` found the request. A listing must pass `session`, and acknowledges nothing."""
        if request_id not in self.requests:
            self.requests[request_id] = Request(request_id, self.session_calls[session or call.session][0], request_id)
        request = self.requests[request_id]
        request.last_present_at = max(request.last_present_at, call.started_at)
        if call.operation != "list":
            request.acknowledged_at = min(request.acknowledged_at, call.answered_at)
        return request

    def add_tokens(self, request: Request, first_index: int, token_ids: list[int], call: Call) -> None:
        for index, token_id in enumerate(token_ids, first_index):
            expected = request.token_ids.setdefault(index, token_id)
            self.check_rule(Rule.REVISED_TOKEN, token_id == expected, call, "index", index, token_id, "!=", expected)

    def list_changes(self, request: Request, operation: str) -> list[Call]:
        """Returns the cancellations or deletions that cover `request` and may have reached a node."""
        submission, request_ids = request.submission, (request.request_id, request.first_choice_id)
        calls = [call for call in self.list_calls(submission.session, operation) if call.request_id in request_ids]
        if operation == "delete":
            selector = submission.owner, submission.body["metadata"].get("matter")
            calls += [call for call in self.label_deletions if (call.owner, call.matter) == selector]
        return [call for call in calls if call.ending != "refused"]

    def may_be_erased(self, request: Request, time: float) -> bool:
        submitted_at = request.submission.started_at
        running_times = [state.started_at for state in request.states if state.status == "running"]
        return time >= max([submitted_at, *running_times]) + self.settings.request_retention_s or any(
            call.started_at <= time and submitted_at <= call.ended_at for call in self.list_changes(request, "delete")
        )
