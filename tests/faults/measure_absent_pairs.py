"""Measures what 16 streams see when two of eight nodes with `max_missing_nodes = 2` get SIGKILL at once.

Stream i uses node i mod 8, and resumes on the next node that accepts a connection. Each pair gets new seeds.
A node that is killed repeatedly is readmitted ever later, so run many pairs in separate calls.
The output directory gets `records-A-B.jsonl` for `caldera reference`, and `times-A-B.json` with each token's time.
"""

import argparse
import contextlib
import itertools
import json
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_failover import Run
from measure_restart import CONTEXT_LENGTHS, Group, Stream, create_body, list_prompts

RANKS = range(8)
CONTROL_PORT_OFFSET = 100
MAX_TOKEN_COUNT = 3000
GAP_LIMIT_S = 3
TIMEOUT_S = 600


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {TIMEOUT_S} s for {description}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.config_path = arguments, arguments.output_directory / "data/cluster.toml"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.clients = [
            Group(argparse.Namespace(**vars(arguments) | {"port": arguments.port + rank}), []) for rank in RANKS
        ]

    def write_config(self) -> None:
        """A short run of `caldera up` creates the certificates."""
        group = Group(self.arguments, ["--model=generated:tiny", "--kv-disk=0", "--kv-memory=64MiB", "--wait=park"])
        group.start_nodes(len(RANKS))
        group.wait_for_health(is_healthy=True)
        group.stop_nodes()
        addresses = [f'"127.0.0.1:{self.arguments.port + CONTROL_PORT_OFFSET + rank}"' for rank in RANKS]
        lines = ["[settings]", "max_missing_nodes = 2", 'kv_disk = "0 B"', *self.arguments.setting]
        for rank in RANKS:
            lines += ["[[node]]", f'name = "node-{rank}"', f"control = {addresses[rank]}"]
            lines += [f'api = "127.0.0.1:{self.arguments.port + rank}"', f'settings.data_directory = "measured-{rank}"']
        for pair in itertools.combinations(RANKS, 2):
            ends = (f'{{ address = {addresses[rank]}, node = "node-{rank}" }}' for rank in pair)
            lines += ["[[cable]]", "a = {}\nb = {}".format(*ends)]
        self.config_path.write_text("\n".join(lines) + "\n")

    def start_absent_nodes(self) -> None:
        for rank in sorted(set(RANKS) - self.processes.keys()):
            command = [self.arguments.binary, "node", f"--config={self.config_path}", f"--name=node-{rank}"]
            if self.arguments.first_core is not None:
                core = self.arguments.first_core + 2 * rank
                command = ["taskset", "-c", f"{core},{core + 1}", *command]
            with open(self.arguments.output_directory / f"node-{rank}.log", "ab") as log:
                self.processes[rank] = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(self.is_covered, "a full group with its standby copies and complete KV")

    def kill_nodes(self, ranks: list[int]) -> None:
        for rank in ranks:
            self.processes[rank].kill()
        for rank in ranks:
            self.processes.pop(rank).wait()

    def get_status(self) -> dict[str, Any]:
        return Run(self.clients[min(self.processes)], []).get_status()

    def is_covered(self) -> bool:
        with contextlib.suppress(OSError):
            status = self.get_status()
            scheduler = status["scheduler"]
            is_full = status["state"] == "serving" and len(status["covered_ranks"]) == len(RANKS)
            return bool(is_full and scheduler and not scheduler["incomplete_page_count"])
        return False

    def read_with_failover(self, stream: Stream, rank: int, stopped: threading.Event) -> None:
        while not stopped.is_set() and len(stream.token_ids) < MAX_TOKEN_COUNT:
            self.clients[rank].read_stream(stream)
            rank = (rank + 1) % len(RANKS)
            time.sleep(0.01)

    def measure_pair(self, pair: str, streams: list[Stream]) -> dict[str, Any]:
        """`pair` is such as `2+3`. `leader` stands for the leader and the next member."""
        stopped, window_s = threading.Event(), self.arguments.window_s
        with ThreadPoolExecutor(len(streams)) as executor:
            try:
                for index, stream in enumerate(streams):
                    executor.submit(self.read_with_failover, stream, index % len(RANKS), stopped)
                wait_until(lambda: all(stream.token_ids for stream in streams), "the first tokens")
                wait_until(self.is_covered, "complete KV")
                time.sleep(1 + window_s)
                before = self.get_status()
                leader = before["leader_rank"]
                ranks = [leader, (leader + 1) % len(RANKS)] if pair == "leader" else list(map(int, pair.split("+")))
                kill_s = time.monotonic()
                self.kill_nodes(ranks)
                time.sleep(GAP_LIMIT_S + window_s)
                end_s, after = time.monotonic(), self.get_status()
            finally:
                stopped.set()
                for stream in streams:
                    path = f"/v1/requests/{stream.request_id}/cancel"
                    with self.clients[min(self.processes)].open_response(path, {}) as response:
                        response.read()
        times_s = [[time_s - kill_s for time_s in stream.token_times_s if time_s < end_s] for stream in streams]
        name = "-".join(map(str, ranks))
        (self.arguments.output_directory / f"times-{name}.json").write_text(json.dumps(times_s))
        with open(self.arguments.output_directory / f"records-{name}.jsonl", "a") as file:
            for stream in streams:
                body = stream.body | {"max_tokens": len(stream.token_ids)}
                print(json.dumps({"body": body, "token_ids": stream.token_ids}), file=file)
        # The end of the window counts as a token, so that a stream that never continues has a gap.
        intervals = [interval for series in times_s for interval in itertools.pairwise([*series, end_s - kill_s])]
        rates = [
            min(sum(start_s <= time_s < start_s + window_s for time_s in series) for series in times_s) / window_s
            for start_s in (-window_s, GAP_LIMIT_S)
        ]
        return {
            "killed": ranks,
            "leader": leader,
            "excluded_before": before["scheduler"]["excluded_node"],
            "state_after": after["state"],
            "max_gap_ms": round(1e3 * max(later_s - earlier_s for earlier_s, later_s in intervals if later_s > 0)),
            "rates": [round(rate, 1) for rate in rates],
            "ratio": round(rates[1] / rates[0], 3) if rates[0] else None,
            "token_count": sum(len(stream.token_ids) for stream in streams),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/caldera")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--first-core", type=int, help="restricts node i to the cores FIRST_CORE + 2i and the next")
    parser.add_argument("--setting", action="append", default=[], help="a line of [settings]; `model` is required")
    parser.add_argument("--contexts", default=CONTEXT_LENGTHS, help="the prompt lengths, separated by commas")
    parser.add_argument("--window-s", type=float, default=8, help="the duration of each measurement of the rate")
    parser.add_argument("--pairs", nargs="*", default=[f"{a}+{b}" for a, b in itertools.combinations(RANKS, 2)])
    parser.add_argument("--start-file", type=Path, help="after the warm-up, each pair waits until this file exists")
    parser.set_defaults(prompt_records=None)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    cluster, prompts = Cluster(arguments), list_prompts(arguments)
    cluster.write_config()
    try:
        cluster.start_absent_nodes()
        cluster.clients[0].run_streams([Stream(create_body(prompt, 1)) for prompt in prompts])
        for seed, pair in enumerate(arguments.pairs):
            cluster.start_absent_nodes()
            wait_until(lambda: not arguments.start_file or arguments.start_file.exists(), "--start-file")
            # As in `peak-16`, every second stream samples. The last token makes each pair's greedy streams new.
            sampling = {"temperature": 0.7, "top_p": 0.95, "seed": seed}
            streams = [
                Stream(create_body([*prompt, 300 + seed], MAX_TOKEN_COUNT) | (sampling if index % 2 else {}))
                for index, prompt in enumerate(prompts)
            ]
            print(json.dumps(cluster.measure_pair(pair, streams)), flush=True)
    finally:
        cluster.kill_nodes(list(cluster.processes))


if __name__ == "__main__":
    main()
