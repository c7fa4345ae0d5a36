#!/usr/bin/env python3
"""Load a running group, and record everything that the clients send and receive.

Each client is a process that writes one JSON Lines file. It follows docs/api.md: it repeats a submission with the same
Idempotency-Key, and resumes a broken stream on another node after the last index that it received. After --duration-s
it reads every acknowledged request once more. check_history.py checks the files. Only the standard library is needed.
"""

import argparse
import http.client
import json
import multiprocessing
import os
import random
import ssl
import time
from pathlib import Path
from typing import Any

# Three times the default keep_alive_s, so a timeout means that the node or the network has failed.
READ_TIMEOUT_S = 6.0
RETRY_DELAY_S = 0.1
COMPLETION_TIMEOUT_S = 120.0
DISCONNECT_PROBABILITY = 0.001
CONNECTION_ERRORS = (OSError, http.client.HTTPException)


class RecordingClient:
    def __init__(self, options: argparse.Namespace, name: str) -> None:
        self.options = options
        self.name = name
        self.random = random.Random(f"{options.seed}-{name}")
        self.tls_context = ssl.create_default_context(cafile=options.ca_certificate)
        self.history_file = (options.output_directory / f"{name}.jsonl").open("w", buffering=1)
        self.end_time = time.time() + options.duration_s
        self.request_id: str | None = None
        self.last_index = -1

    def record_event(self, event: str, **fields: Any) -> None:
        self.history_file.write(json.dumps({"time": time.time(), "event": event, **fields}) + "\n")

    def send_call(
        self, node: str, path: str, body: dict[str, Any] | None = None, key: str | None = None
    ) -> http.client.HTTPResponse:
        headers = {"Authorization": f"Bearer {os.environ['CALDERA_API_KEY']}", "Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        self.record_event("send", node=node, path=path, body=body, key=key)
        connection = http.client.HTTPSConnection(node, timeout=READ_TIMEOUT_S, context=self.tls_context)
        connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        is_stream = response.getheader("content-type", "").startswith("text/event-stream")
        self.record_event(
            "response",
            status=response.status,
            request_id=response.getheader("x-request-id"),
            retry_after=response.getheader("retry-after"),
            body=None if is_stream else response.read().decode(),
        )
        return response

    def read_stream(self, response: http.client.HTTPResponse) -> bool:
        """Return true if the request has ended, and false if it needs a resume."""
        for raw_line in response:
            if not raw_line.endswith(b"\n"):
                break
            line = raw_line.decode().strip()
            if not line:
                continue
            self.record_event("line", line=line)
            if line == "data: [DONE]":
                return True
            if not line.startswith("data: "):
                continue
            chunk = json.loads(line.removeprefix("data: "))
            if "error" in chunk:
                return not chunk["error"]["retryable"]
            self.last_index = chunk["choices"][0].get("token_index", self.last_index)
            if self.random.random() < DISCONNECT_PROBABILITY:
                self.record_event("disconnect")
                return False
        self.record_event("broken", cause="end of file")
        return False

    def run_request(self, key: str, max_tokens: int) -> None:
        body = {
            "prompt": [self.random.randrange(300, 2000) for _ in range(self.random.randint(4, 200))],
            "max_tokens": max_tokens,
            "temperature": self.random.choice([0, 0.8, 1.0]),
            "seed": self.random.getrandbits(32),
            "ignore_eos": True,
            "stream": True,
        }
        self.request_id, self.last_index = None, -1
        while time.time() < self.end_time + COMPLETION_TIMEOUT_S:
            node = self.random.choice(self.options.nodes)
            try:
                if self.request_id is None:
                    response = self.send_call(node, "/v1/completions", body, key)
                else:
                    path = f"/v1/requests/{self.request_id}/stream?starting_after={self.last_index}"
                    response = self.send_call(node, path)
                with response:
                    if response.status == 200:
                        self.request_id = self.request_id or response.getheader("x-request-id")
                        if self.read_stream(response):
                            return
                    elif response.status not in (429, 503):
                        return
            except CONNECTION_ERRORS as error:
                self.record_event("broken", cause=repr(error))
            time.sleep(RETRY_DELAY_S)

    def read_saved_request(self, request_id: str) -> None:
        deadline = time.time() + COMPLETION_TIMEOUT_S
        while time.time() < deadline:
            try:
                if self.send_call(self.random.choice(self.options.nodes), f"/v1/requests/{request_id}").status != 503:
                    return
            except CONNECTION_ERRORS as error:
                self.record_event("broken", cause=repr(error))
            time.sleep(RETRY_DELAY_S)


def run_session(options: argparse.Namespace, name: str, token_counts: range, think_time_s: float) -> None:
    client = RecordingClient(options, name)
    request_ids: list[str] = []
    while time.time() < client.end_time:
        client.run_request(f"{options.seed}-{name}-{len(request_ids)}", client.random.choice(token_counts))
        if client.request_id is None:
            break
        request_ids.append(client.request_id)
        time.sleep(think_time_s)
    for request_id in request_ids:
        client.read_saved_request(request_id)


def run_health_probe(options: argparse.Namespace, name: str, node: str) -> None:
    """Record each change in the status of the node's /health, with 0 for no answer."""
    client = RecordingClient(options, name)
    connection = http.client.HTTPSConnection(node, timeout=1.0, context=client.tls_context)
    previous_status = None
    while time.time() < client.end_time:
        try:
            connection.request("GET", "/health")
            response = connection.getresponse()
            response.read()
            status = response.status
        except CONNECTION_ERRORS:
            connection.close()
            status = 0
        if status != previous_status:
            client.record_event("health", node=node, status=status)
        previous_status = status
        time.sleep(0.03)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="The API key is read from CALDERA_API_KEY.")
    parser.add_argument("nodes", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--ca-certificate", required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--session-count", type=int, default=16)
    parser.add_argument("--seed", type=int, required=True, help="part of each Idempotency-Key, so use each seed once")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    jobs: list[tuple[Any, tuple[Any, ...]]] = []
    jobs += [(run_session, (f"session-{index}", range(50, 600), 0.0)) for index in range(options.session_count)]
    # Long streams stay open in an outage. These short requests supply the submissions that must be refused.
    jobs += [(run_session, (f"short-{index}", range(1, 3), 0.2)) for index in range(4)]
    jobs += [(run_health_probe, (f"health-{index}", node)) for index, node in enumerate(options.nodes)]
    processes = [multiprocessing.Process(target=target, args=(options, *arguments)) for target, arguments in jobs]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    raise SystemExit(any(process.exitcode for process in processes))


if __name__ == "__main__":
    main()
