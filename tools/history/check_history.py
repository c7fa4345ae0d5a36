#!/usr/bin/env python3
"""Check the files of record_history.py against docs/guarantees.md, and list the outages.

It writes the requests to --records, so that `caldera reference` can check promise 2. It exits with status 1 if the
history violates a promise. Any request that fails or does not finish counts as a violation, since no injected fault
permits that.
"""

import argparse
import bisect
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

HALT_LIMIT_S = 2.0
MIN_OUTAGE_S = 1.0


@dataclass
class Request:
    body: dict[str, Any]
    request_id: str | None = None
    token_ids: list[int] = field(default_factory=list)
    text: str = ""
    is_done: bool = False
    is_read_back: bool = False


@dataclass
class History:
    requests: list[Request] = field(default_factory=list)
    token_times: list[float] = field(default_factory=list)
    # The times of the submission and of its acknowledgement.
    acknowledgements: list[tuple[float, float]] = field(default_factory=list)
    health_changes: dict[str, list[tuple[float, int]]] = field(default_factory=lambda: defaultdict(list))
    event_counts: Counter[str] = field(default_factory=Counter)
    violations: list[str] = field(default_factory=list)

    def check_condition(self, condition: bool, event: dict[str, Any], message: str) -> None:
        if not condition:
            self.violations.append(f"{message}: {json.dumps(event)[:400]}")

    def check_stream_line(self, request: Request, event: dict[str, Any]) -> None:
        data = event["line"].removeprefix("data: ")
        if data.startswith(":"):
            return
        if data == "[DONE]":
            request.is_done = True
            self.check_condition(len(request.token_ids) == request.body["max_tokens"], event, "wrong token count")
            return
        chunk = json.loads(data)
        if error := chunk.get("error"):
            self.event_counts[f"stream error {error['code']}"] += 1
            self.check_condition(error["retryable"], event, "permanent error")
            is_index_correct = error["last_delivered_index"] == len(request.token_ids) - 1
            self.check_condition(is_index_correct, event, "wrong last_delivered_index")
            return
        self.check_condition(chunk["id"] == request.request_id, event, "event of another request")
        choice = chunk["choices"][0]
        request.text += choice["text"]
        if "token_index" in choice:
            expected_index = len(request.token_ids)
            self.check_condition(choice["token_index"] == expected_index, event, f"expected index {expected_index}")
            request.token_ids.append(choice["token_id"])
            self.token_times.append(event["time"])

    def check_saved_request(self, request: Request, event: dict[str, Any]) -> None:
        saved = json.loads(event["body"])
        choice = saved["result"]["choices"][0]
        is_equal = (choice["token_ids"], choice["text"]) == (request.token_ids, request.text)
        self.check_condition(
            saved["status"] == "completed" and is_equal, event, "saved request differs from its stream"
        )
        request.is_read_back = True

    def read_client_file(self, path: Path) -> None:
        requests_by_key: dict[str, Request] = {}
        requests_by_id: dict[str, Request] = {}
        request, call = Request({}), {}
        for event in map(json.loads, path.open()):
            kind = event["event"]
            if kind == "line":
                self.check_stream_line(request, event)
            elif kind == "health":
                self.health_changes[event["node"]].append((event["time"], event["status"]))
            elif kind == "send":
                call = event
                if call["key"]:
                    request = requests_by_key.setdefault(call["key"], Request(call["body"]))
                else:
                    request = requests_by_id[call["path"].split("/")[3]]
            elif kind != "response":
                self.event_counts[kind] += 1
            elif event["status"] != 200:
                error = json.loads(event["body"])["error"]
                self.event_counts[f"{event['status']} {error['code']}"] += 1
                self.check_condition(error["retryable"] and event["retry_after"], event, "refusal is not retryable")
            elif call["key"]:
                request.request_id = event["request_id"]
                requests_by_id[event["request_id"]] = request
                self.acknowledgements.append((call["time"], event["time"]))
            elif event["body"]:
                self.check_saved_request(request, event)
            else:
                self.event_counts["resume"] += 1
        for key, request in requests_by_key.items():
            self.check_condition(request.is_done and request.is_read_back, {"key": key}, "unfinished or lost request")
        self.requests += requests_by_key.values()

    def check_outage(self, start_time: float, end_time: float) -> None:
        """Check the interval between two tokens. Every step needs every rank, so start_time is when the fault began."""
        refusal_delays, silent_count, accepting_count = [], 0, 0
        for changes in self.health_changes.values():
            first_index = max(bisect.bisect(changes, (start_time, 0)) - 1, 0)
            change = next(((time, status) for time, status in changes[first_index:] if status != 200), None)
            if change is None or change[0] > end_time:
                accepting_count += 1
            elif change[1] == 0:
                silent_count += 1
            else:
                refusal_delays.append(max(change[0] - start_time, 0))
        delays = f"{min(refusal_delays):.2f} to {max(refusal_delays):.2f} s" if refusal_delays else "-"
        print(
            f"{start_time:.2f}: no token for {end_time - start_time:.2f} s; 503 from {len(refusal_delays)} nodes "
            f"after {delays}; {silent_count} silent; {accepting_count} still accepting"
        )
        is_late = max(refusal_delays, default=0) > HALT_LIMIT_S
        is_missing = accepting_count > 0 and end_time - start_time > HALT_LIMIT_S
        self.check_condition(not (is_late or is_missing), {"time": start_time}, f"no refusal within {HALT_LIMIT_S} s")

    def check_acknowledgements(self) -> None:
        """An acknowledgement needs every node, so no submission may succeed while one node reports 503 throughout."""
        for node, changes in self.health_changes.items():
            for (start_time, status), (end_time, _) in zip(changes, changes[1:], strict=False):
                # The margin covers the interval between probes and the time for which nodes disagree at formation.
                count = sum(start_time < sent and received < end_time - 0.5 for sent, received in self.acknowledgements)
                event = {"node": node, "time": start_time, "count": count}
                self.check_condition(status != 503 or count == 0, event, "acknowledgement during an outage")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("--records", type=Path, required=True)
    options = parser.parse_args()
    history = History()
    for path in sorted(options.history_directory.glob("*.jsonl")):
        history.read_client_file(path)
    times = sorted(history.token_times)
    history.check_condition(bool(times), {}, "the history has no tokens")
    for start_time, end_time in zip(times, times[1:], strict=False):
        if end_time - start_time > MIN_OUTAGE_S:
            history.check_outage(start_time, end_time)
    history.check_acknowledgements()
    with options.records.open("w") as records_file:
        for request in history.requests:
            print(
                json.dumps({"body": request.body, "token_ids": request.token_ids, "text": request.text}),
                file=records_file,
            )
    print(f"{len(history.requests)} requests, {len(times)} tokens, {dict(history.event_counts)}")
    print(*history.violations[:40], f"Violations: {len(history.violations)}", sep="\n")
    raise SystemExit(bool(history.violations))


if __name__ == "__main__":
    main()
