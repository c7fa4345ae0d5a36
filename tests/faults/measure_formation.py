"""Times the formation of 8 nodes whose disks are equal, empty or stale. See docs/performance.md."""

import argparse
import contextlib
import http.client
import json
import os
import random
import shutil
import sqlite3
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from load import TOKEN_IDS
from proxy import HOST

CLIENT_COUNT = 64
TIMEOUT_S = 600.0
STORE_NAME = "requests.sqlite3"
# Name: (the store that it continues, whether that store's requests expire first, the requests that it adds).
STORES: dict[str, tuple[str | None, bool, int]] = {
    "10": (None, False, 10),
    "50000": ("10", False, 49_990),
    "95000": ("50000", False, 45_000),
    "97500": ("95000", False, 2_500),
    "99900": ("97500", False, 2_400),
    "100000": ("99900", False, 100),
    "next-day": ("100000", True, 100_000),
    "unrelated": (None, False, 50_000),
}
# The store of each rank. `None` is an empty disk.
CASES: dict[str, list[str | None]] = {
    "No saved requests": [None] * 8,
    "Equal stores": ["100000"] * 8,
    "A follower is empty": [*["100000"] * 7, None],
    "The leader is empty": [None, *["100000"] * 7],
    "Seven are empty": [*[None] * 7, "100000"],
    "A follower lacks 100": [*["100000"] * 7, "99900"],
    "A follower lacks 2,500": [*["100000"] * 7, "97500"],
    "A follower lacks 5,000": [*["100000"] * 7, "95000"],
    "A follower lacks 50,000": [*["100000"] * 7, "50000"],
    "A follower lacks 99,990": [*["100000"] * 7, "10"],
    "The leader lacks 50,000": ["50000", *["100000"] * 7],
    "A follower has 100,000 expired ones": [*["next-day"] * 7, "100000"],
    "Seven lack 50,000": [*["50000"] * 7, "100000"],
    "A follower has 50,000 of another group": [*["50000"] * 7, "unrelated"],
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/caldera", help="caldera")
    add("--output-directory", type=Path, required=True, help="keeps the generated stores for later runs; needs 2 GB")
    add("--case", action="append", choices=list(CASES), metavar="NAME", help="time only this case; repeatable")
    add("--run-count", type=int, default=5, help="for each case")
    add("--first-port", type=int, default=18000, help="the --port of caldera up")
    return parser.parse_args()


def send_request(connection: http.client.HTTPConnection, path: str, body: dict[str, Any] | None = None) -> Any:
    connection.request(
        "POST" if body else "GET", path, json.dumps(body) if body else None, {"Content-Type": "application/json"}
    )
    response = connection.getresponse()
    content = response.read()
    if response.status != 200:
        raise ConnectionError(f"{path} answered {response.status}: {content!r}")
    return json.loads(content)


class Benchmark:
    def __init__(self, binary: Path, directory: Path, first_port: int) -> None:
        self.binary, self.directory, self.first_port = binary, directory, first_port
        self.model, self.data_directory = directory / "model.gguf", directory / "data"
        (directory / "stores").mkdir(parents=True, exist_ok=True)
        if not self.model.exists():
            subprocess.run([binary, "generate-model", self.model, "--shape", "tiny"], check=True)

    def connect_to_leader(self) -> contextlib.closing[http.client.HTTPConnection]:
        return contextlib.closing(http.client.HTTPConnection(HOST, self.first_port, timeout=TIMEOUT_S))

    @contextlib.contextmanager
    def run_group(self, store_names: list[str | None], *options: str) -> Iterator[dict[str, Any]]:
        """Starts one node for each store, and yields the cluster status when they serve."""
        stores = [name and self.create_store(name) for name in store_names]
        shutil.rmtree(self.data_directory, ignore_errors=True)
        for rank, store in enumerate(stores):
            (self.data_directory / f"node-{rank}").mkdir(mode=0o700, parents=True)
            if store:
                shutil.copy(store, self.data_directory / f"node-{rank}" / STORE_NAME)
        os.sync()
        command = [str(self.binary), "up", f"--model={self.model}", f"--data-dir={self.data_directory}"]
        command += [f"--ranks={len(stores)}", f"--port={self.first_port}", "--wait=park", "--kv-memory=64MiB"]
        with (self.directory / "up.log").open("w") as log:
            process = subprocess.Popen([*command, *options], stdout=log, stderr=log)
        try:
            yield self.wait_until_serving(process)
        finally:
            process.terminate()
            process.wait()

    def wait_until_serving(self, process: subprocess.Popen[bytes]) -> dict[str, Any]:
        deadline = time.monotonic() + TIMEOUT_S
        while process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
            with contextlib.suppress(ConnectionError), self.connect_to_leader() as connection:
                status: dict[str, Any] = send_request(connection, "/v1/cluster")
                if status["state"] == "serving":
                    return status
        raise ChildProcessError(f"the group does not serve; see {self.directory / 'up.log'}")

    def submit_requests(self, request_count: int) -> None:
        with self.connect_to_leader() as connection:
            for _ in range(request_count):
                body = {"prompt": random.choices(TOKEN_IDS, k=64), "max_tokens": 8, "ignore_eos": True}
                send_request(connection, "/v1/completions", body)

    def save_store(self, path: Path) -> int:
        """Copies the store of the stopped node 0, and returns the number of its chunks of content."""
        source = self.data_directory / "node-0" / STORE_NAME
        with contextlib.closing(sqlite3.connect(source)) as connection:
            chunk_count: int = connection.execute("SELECT count(*) FROM chunks").fetchone()[0]
        shutil.copy(source, path)
        return chunk_count

    def create_store(self, name: str) -> Path:
        path = self.directory / "stores" / name
        if path.exists():
            return path
        parent_name, is_expiring, request_count = STORES[name]
        if parent_name and is_expiring:
            shutil.copy(self.create_store(parent_name), self.directory / "stores/expired")
            parent_name = "expired"
            while True:
                with self.run_group([parent_name], "--request-retention-s=1"):
                    time.sleep(20)
                if self.save_store(self.create_store(parent_name)) == 0:
                    break
        with self.run_group([parent_name]), ThreadPoolExecutor(CLIENT_COUNT) as executor:
            counts = [len(range(index, request_count, CLIENT_COUNT)) for index in range(CLIENT_COUNT)]
            list(executor.map(self.submit_requests, counts))
        self.save_store(path)
        print(f"Generated the store {name}: {path.stat().st_size / 1e6:.1f} MB", flush=True)
        return path

    def measure_formation_ms(self, store_names: list[str | None]) -> float:
        with self.run_group(store_names, "--threads=1") as status:
            if status["ended_epoch_count"] > 0:
                raise ChildProcessError(f"an epoch ended during formation: {status['last_epoch_end']}")
            return float(status["last_formation_ms"])


def main() -> None:
    arguments = parse_arguments()
    benchmark = Benchmark(arguments.binary.resolve(), arguments.output_directory.resolve(), arguments.first_port)
    for name in arguments.case or CASES:
        times_ms = sorted(benchmark.measure_formation_ms(CASES[name]) for _ in range(arguments.run_count))
        print(f"{name}: {', '.join(f'{time_ms:.0f}' for time_ms in times_ms)} ms", flush=True)


if __name__ == "__main__":
    main()
