"""Measures what the loss of the first of several groups, or of the first node of one group, costs other clients.

It prints the longest gap of any stream, and the longest time between two successful short calls.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

CHOICE_COUNT = 64
MAX_TOKEN_COUNT = 20_000
TIMEOUT_S = 300


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def list_nodes(self) -> Any:
        return tomllib.loads((self.directory / "cluster.toml").read_text())["node"]

    def open_call(self, rank: int, path: str, api_key: str = "none", body: object = None) -> Any:
        headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json"}
        url = f"http://{self.list_nodes()[rank]['api']}{path}"
        data = None if body is None else json.dumps(body).encode()
        return urllib.request.urlopen(urllib.request.Request(url, data, headers), timeout=TIMEOUT_S)

    def is_serving(self) -> bool:
        with contextlib.suppress(OSError, LookupError, tomllib.TOMLDecodeError):
            return all(self.open_call(rank, "/health").read() for rank in range(len(self.list_nodes())))
        return False

    def run_command(self, *arguments: str) -> str:
        command = [str(self.binary), *arguments, f"--config={self.directory}"]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a condition was false for {TIMEOUT_S} s")
        time.sleep(0.1)


def create_body(seed: int, prompt_token_count: int) -> dict[str, Any]:
    prompt = [300 + seed % 1000, *(300 + (seed // 1000 + index) % 1000 for index in range(prompt_token_count - 1))]
    return {"prompt": prompt, "max_tokens": MAX_TOKEN_COUNT, "ignore_eos": True, "stream": True}


def find_longest_gap(times: list[float], start: float, end: float) -> float:
    return max(later - earlier for earlier, later in itertools.pairwise([*times, end]) if later > start)


def measure_failure(cluster: Cluster, arguments: argparse.Namespace) -> None:
    wait_until(cluster.is_serving)
    nodes = json.load(cluster.open_call(0, "/v1/cluster"))["nodes"]
    failed_count = arguments.ranks if arguments.groups > 1 else 1
    client_ranks = itertools.cycle(range(failed_count, len(nodes)))
    key_options = ["keys", "create", f"--name={nodes[-1]['name']}"]
    limits = ["--batch", "--max-running=4", f"--max-waiting={arguments.queued + 1}"]
    batch_key, api_key = cluster.run_command(*key_options, "batch", *limits), cluster.run_command(*key_options, "user")
    # The drains put the queue into the group that fails.
    other_groups = [f"--group=group-{index}" for index in range(1, arguments.groups)]
    for option in other_groups:
        cluster.run_command("drain", option)
    for first_seed in range(0, arguments.queued, CHOICE_COUNT):
        prompts = [create_body(first_seed + index, 20)["prompt"] for index in range(CHOICE_COUNT)]
        body = create_body(0, 1) | {"prompt": prompts, "background": True}
        cluster.open_call(-1, "/v1/completions", batch_key, body).close()
    for option in other_groups:
        cluster.run_command("drain", option, "--cancel")

    def read_stream(seed: int, rank: int, times: list[float]) -> None:
        with contextlib.suppress(OSError):
            for line in cluster.open_call(rank, "/v1/completions", api_key, create_body(seed, arguments.prompt_tokens)):
                if b'"token_index"' in line:
                    times.append(time.monotonic())

    stream_times: list[list[float]] = [[] for _ in range(arguments.streams)]
    for seed, times in enumerate(stream_times):
        threading.Thread(target=read_stream, args=(seed, next(client_ranks), times), daemon=True).start()
    wait_until(lambda: all(len(times) > 10 for times in stream_times))
    start = time.monotonic()
    if arguments.fault == "drain":
        threading.Thread(target=cluster.run_command, args=("drain", "--group=group-0"), daemon=True).start()
    else:
        for node in nodes[:failed_count]:
            os.kill(node["pid"], signal.SIGSTOP if arguments.fault == "freeze" else signal.SIGKILL)
    call_times = [start]
    while time.monotonic() < start + arguments.duration_s:
        with contextlib.suppress(OSError):
            cluster.open_call(-1, "/v1/completions", api_key, {"prompt": [7], "max_tokens": 1}).read()
            call_times.append(time.monotonic())
        time.sleep(0.05)
    end = time.monotonic()
    print(f"longest gap of a stream: {max(find_longest_gap(times[:], start, end) for times in stream_times):.2f} s")
    print(f"longest time without a successful call: {find_longest_gap(call_times, start, end):.2f} s")
    for group in json.load(cluster.open_call(-1, "/v1/cluster", api_key))["groups"]:
        if scheduler := group["scheduler"]:
            print(f"{group['name']}: {len(scheduler['sessions'])} running, {scheduler['queued_count']} queued")
    for node in nodes[:failed_count] if arguments.fault == "freeze" else []:
        os.kill(node["pid"], signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("fault", choices=["freeze", "kill", "drain"])
    add("--binary", type=Path, default=Path("target/release/caldera"), help="caldera")
    add("--groups", type=int, default=3, help="with 1, the group has max_missing_nodes = 1")
    add("--ranks", type=int, default=2, help="of each group")
    add("--streams", type=int, default=16, help="the open streams")
    add("--prompt-tokens", type=int, default=500, help="of each stream")
    add("--queued", type=int, default=0, help="the requests of a batch key")
    add("--duration-s", type=float, default=15, help="of the observation, in which no stream may end")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        options = {"model": "generated:tiny", "groups": arguments.groups, "ranks": arguments.ranks, "port": 0}
        options |= {"data-dir": directory, "threads": 1, "wait": "park", "kv-memory": "1GiB", "link-latency-us": 1000}
        options |= {"max-missing-nodes": int(arguments.groups == 1)}
        command = [arguments.binary, "up", "--no-restart", *(f"--{name}={value}" for name, value in options.items())]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                measure_failure(Cluster(arguments.binary, Path(directory)), arguments)
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
