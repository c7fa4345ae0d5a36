"""Upgrades a group of an earlier release with running requests by the manual's steps, and then rolls it back.

Each unfinished request has a twin with the same body, which the old binary completes. Both must have the same events.
"""

import argparse
import contextlib
import http.client
import json
import shutil
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from number_bias import NUMBER_BIAS
from ports import reserve_port

Json = dict[str, Any]
RANKS = range(4)
TIMEOUT_S = 120
TOKEN_COUNT = 600
# The latency keeps requests running until the nodes stop.
SETTINGS = 'threads = 1\nwait = "park"\nkv_memory = "32MiB"\nlink_latency_us = 1000\n'
# Members that differ between two requests with one body.
IDENTITY_MEMBERS = {"id", "request_id", "item_id", "created", "created_at", "completed_at", "timings", "usage"}


class Site:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory, self.api_port = binary, directory, reserve_port()
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.call_count = 0

    def install_bundles(self, shape: str, settings: list[str]) -> None:
        model, output_directory = self.directory / "model.gguf", self.directory / "cluster"
        subprocess.run([self.binary, "generate-model", model, f"--shape={shape}"], check=True)
        command = [str(self.binary), "init", f"--output={output_directory}"]
        options = [f"--model={model}", f"--data-dir={self.directory}/data", "--shared-network"]
        options += [f"--api-port={self.api_port}", f"--cluster-port={reserve_port()}"]
        options += [f"--node=ws{rank}=127.0.0.{rank + 1}" for rank in RANKS]
        subprocess.run(command + options, check=True, stdout=subprocess.DEVNULL)
        path, header = output_directory / "cluster.toml", "[settings]\n" + SETTINGS + "\n".join([*settings, ""])
        path.write_text(path.read_text().replace("[settings]\n", header, 1) + "\n[api]\ntls = true\n")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def get_config_option(self, rank: int) -> str:
        return f"--config={self.directory}/cluster/bundles/ws{rank}/cluster.toml"

    def run_command(self, *arguments: str, check: bool = True) -> str:
        command = [str(self.binary), *arguments, self.get_config_option(0)]
        return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S).stdout

    def start_nodes(self, ranks: Iterable[int]) -> None:
        for rank in ranks:
            command = [str(self.binary), "node", self.get_config_option(rank), f"--name=ws{rank}", "--exit-with-parent"]
            with (self.directory / f"ws{rank}.log").open("ab") as log:
                self.processes[rank] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def stop_nodes(self, ranks: Iterable[int], signal_number: int) -> None:
        processes = [self.processes.pop(rank) for rank in list(ranks)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(TIMEOUT_S)

    def wait_until_serving(self, path: str = "/health", api_key: str = "", expected_status: int = 200) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                if all(self.send_call(rank, api_key, "GET", path).status == expected_status for rank in RANKS):
                    return
            time.sleep(0.2)
        raise TimeoutError(f"no group after {TIMEOUT_S} s: {self.run_command('status', check=False)}")

    def send_call(
        self, rank: int, api_key: str, method: str, path: str, body: Json | None = None, idempotency_key: str = ""
    ) -> http.client.HTTPResponse:
        context = ssl.create_default_context(cafile=self.directory / "cluster/authority/api-ca.crt")
        host = f"127.0.0.{rank % len(RANKS) + 1}"
        connection = http.client.HTTPSConnection(host, self.api_port, context=context, timeout=TIMEOUT_S)
        headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json", "Connection": "close"}
        headers |= {"Idempotency-Key": idempotency_key} if idempotency_key else {}
        connection.request(method, path, json.dumps(body) if body else None, headers)
        self.call_count += 1
        return connection.getresponse()


@dataclass
class Request:
    name: str
    path: str
    body: Json
    request_id: str = ""
    # What the old binary has sent.
    events: list[Json] = field(default_factory=list)
    twin: "Request | None" = None


def read_events(response: http.client.HTTPResponse) -> Iterator[Json]:
    with contextlib.suppress(OSError, http.client.HTTPException):
        yield from (json.loads(line[6:]) for line in response if line.startswith(b"data: {") and line.endswith(b"\n"))


def remove_members(value: Any, names: set[str]) -> Any:
    if isinstance(value, dict):
        return {name: remove_members(member, names) for name, member in value.items() if name not in names}
    return [remove_members(item, names) for item in value] if isinstance(value, list) else value


def list_bodies() -> Iterator[tuple[str, Json]]:
    messages = [{"role": "user", "content": "Write a claim for a bicycle bell. " * 8}]
    limits = {"max_tokens": TOKEN_COUNT, "ignore_eos": True, "stream": True, "model": "caldera"}
    sampler = {"temperature": 0.9, "top_p": 0.95, "seed": 7}
    schema = {"type": "array", "items": {"type": "integer", "minimum": 0, "maximum": 999}, "minItems": TOKEN_COUNT}
    response_format = {"type": "json_schema", "json_schema": {"name": "numbers", "schema": schema}}
    yield "/v1/completions", limits | {"prompt": list(range(300, 1000)), "temperature": 0, "logprobs": 3}
    yield "/v1/completions", limits | sampler | {"prompt": "A bell", "frequency_penalty": 0.5, "stop": ["no match"]}
    chat = limits | sampler | {"messages": messages}
    yield "/v1/chat/completions", chat | {"logprobs": True, "top_logprobs": 2, "metadata": {"matter": "P-1"}}
    constrained_chat = chat | {"response_format": response_format, "logit_bias": NUMBER_BIAS, "ignore_eos": False}
    yield "/v1/chat/completions", constrained_chat
    yield "/v1/messages", chat
    yield "/v1/responses", sampler | {"input": messages, "max_output_tokens": TOKEN_COUNT, "stream": True}


class Upgrade:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.requests: list[Request] = []
        self.violations: list[str] = []
        self.api_keys = {
            owner: site.run_command("keys", "create", owner, "--name=ws0").split()[-1]
            for owner in ("alice", "other", "revoked")
        }
        # Version 0.4.0 does not wait for the other nodes to save a key.
        site.wait_until_serving("/v1/models", self.api_keys["revoked"])
        site.wait_until_serving("/v1/models", "invalid", expected_status=401)

    def check_equal(self, description: str, actual: Any, expected: Any) -> None:
        if actual != expected and isinstance(actual, list):
            differences = (pair for pair in zip(actual, expected, strict=False) if pair[0] != pair[1])
            actual, expected = next(differences, (f"{len(actual)} items", f"{len(expected)} items"))
        if actual != expected:
            self.violations.append(f"{description}: {actual}, expected {expected}")

    def send_call(self, method: str, path: str, owner: str = "alice") -> http.client.HTTPResponse:
        return self.site.send_call(self.site.call_count, self.api_keys[owner], method, path)

    def submit_request(self, request: Request) -> http.client.HTTPResponse:
        site = self.site
        return site.send_call(site.call_count, self.api_keys["alice"], "POST", request.path, request.body, request.name)

    def open_streams(self, state: str) -> list[tuple[Request, http.client.HTTPResponse]]:
        streams = []
        for index, (path, body) in enumerate(list_bodies()):
            response = self.submit_request(request := Request(f"{state}-{index}", path, body))
            if response.status in (400, 404):
                print(f"the old binary refuses {request.name}: {json.load(response)['error']['message']}")
                continue
            request.request_id = response.headers["x-request-id"]
            request.twin = next((twin for twin in self.requests if twin.name == f"completed-{index}"), None)
            self.requests.append(request)
            streams.append((request, response))
        return streams

    def record_ended_requests(self) -> None:
        for request, response in self.open_streams("completed"):
            request.events = list(read_events(response))
        for state, method, suffix in [("cancelled", "POST", "/cancel"), ("deleted", "DELETE", "")]:
            for request, response in self.open_streams(state):
                assert self.send_call(method, f"/v1/requests/{request.request_id}{suffix}").status == 200
                request.events = list(read_events(response))
        for request, response in self.open_streams("interrupted"):
            request.events = [event for _, event in zip(range(9), read_events(response), strict=False)]
            response.close()
        self.site.run_command("keys", "revoke", "revoked", "--name=ws0")

    def check_requests(self, phase: str) -> None:
        paths = [f"/v1/requests/{request.request_id}" for request in self.requests]
        responses = [self.send_call("GET", f"{path}/stream") for path in paths]
        for request, path, response in zip(self.requests, paths, responses, strict=True):
            name, state = f"{phase}, {request.name}", request.name.split("-")[0]
            self.check_equal(f"{name}, status", response.status, 404 if state == "deleted" else 200)
            if state == "deleted":
                continue
            events = remove_members(list(read_events(response)), {"timings"})
            sent_events = [event for event in remove_members(request.events, {"timings"}) if "error" not in event]
            self.check_equal(f"{name}, replay", events[: len(sent_events)], sent_events)
            if state == "cancelled":
                self.check_equal(f"{name}, error", events[len(sent_events)]["error"]["code"], "request_cancelled")
            else:
                expected = remove_members((request.twin or request).events, IDENTITY_MEMBERS)
                self.check_equal(f"{name}, continuation", remove_members(events, IDENTITY_MEMBERS), expected)
            with self.submit_request(request) as retry:
                self.check_equal(f"{name}, retry", retry.headers["x-request-id"], request.request_id)
            statuses = [self.send_call("GET", path, owner).status for owner in ("other", "revoked")]
            self.check_equal(f"{name}, other keys", statuses, [404, 401])


def run_upgrade(arguments: argparse.Namespace, site: Site) -> list[str]:
    site.install_bundles(arguments.shape, arguments.setting)
    site.start_nodes(RANKS)
    site.wait_until_serving()
    upgrade = Upgrade(site)
    upgrade.record_ended_requests()
    streams = upgrade.open_streams("running")
    for request, response in streams:
        request.events = [event for _, event in zip(range(20), read_events(response), strict=False)]
    site.run_command("drain", "--timeout-s=1", check=False)
    site.stop_nodes(RANKS, signal.Signals[f"SIG{arguments.signal}"])
    for request, response in streams:
        request.events += read_events(response)
    running_count = sum(
        request.twin is not None and len(request.events) < len(request.twin.events) for request, _ in streams
    )
    assert running_count > len(streams) // 2, f"only {running_count} requests were running at the upgrade"
    data_directory, copy_directory = site.directory / "data", site.directory / "copy"
    ignore_names = shutil.ignore_patterns("applied-certificates", "cache", "configuration", "kv-pages", "slices")
    shutil.copytree(data_directory, copy_directory, ignore=ignore_names)

    site.binary = arguments.binary.resolve()
    site.start_nodes(RANKS)
    site.wait_until_serving()
    site.run_command("doctor")
    upgrade.check_requests("after the upgrade")
    site.stop_nodes(RANKS, signal.SIGKILL)
    site.start_nodes(RANKS)
    site.wait_until_serving()
    upgrade.check_requests("after a restart")

    site.stop_nodes(RANKS, signal.SIGTERM)
    for path in list(data_directory.glob("*/*")):
        if path.name in ("applied-certificates", "configuration", "slices"):
            continue
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    shutil.copytree(copy_directory, data_directory, dirs_exist_ok=True)
    site.binary = arguments.old_binary.resolve()
    site.start_nodes(RANKS)
    site.wait_until_serving()
    upgrade.check_requests("after the rollback")
    print(f"{len(upgrade.requests)} requests, of which {running_count} were running; {site.call_count} calls")
    return upgrade.violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--old-binary", type=Path, required=True, help="caldera of the earlier release")
    add("--binary", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/caldera", help="caldera")
    add("--output-directory", type=Path, required=True, help="a new directory for the logs and data")
    add("--shape", default="tiny-moe", help="the generated model")
    add("--setting", action="append", default=[], metavar="KEY=TOML", help="a cluster file setting; repeatable")
    add("--signal", choices=["TERM", "KILL"], default="TERM", help="stops the old nodes")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    site = Site(arguments.old_binary.resolve(), arguments.output_directory.resolve())
    try:
        violations = run_upgrade(arguments, site)
    finally:
        site.stop_nodes(site.processes, signal.SIGKILL)
    for violation in violations:
        print(f"VIOLATION {violation}")
    print(f"{len(violations)} violations")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
