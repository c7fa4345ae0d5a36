"""Measures how soon streams continue after SIGKILL, when their KV has to come from disk.

It prefills the documents of a workload, runs one greedy request on each without a fault, and then repeats those
requests for each case. Every token must equal that of the first run. Other options go to `caldera up`.

The case `external` uses a group that is already running, for example on separate machines. Run it on one of them, and
cause the fault yourself while its streams run.

The case `load` has no fault. It compares the rate at which a new group loads the documents with that of direct reads of
the same files.
"""

import argparse
import contextlib
import http.client
import json
import mmap
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The documents of `patents-16`.
CONTEXT_LENGTHS = "62000,9500,18000,4100,41000,30500,26000,22000,17500,15000,13000,11000,7700,6400,3000,1500"
CASES = ["all", "all-cold", "one", "wiped", "seven"]
TIMEOUT_S = 1800
# Of each node.
READER_COUNT = 4
MAX_FILE_BYTE_COUNT = 64 << 20
THREAD_STATE = threading.local()
DISK_THREAD_NAMES = ["kv-writer", "request-store"]


@dataclass
class Stream:
    body: dict[str, Any]
    request_id: str = ""
    token_ids: list[int] = field(default_factory=list)
    token_times_s: list[float] = field(default_factory=list)


@dataclass
class Group:
    arguments: argparse.Namespace
    up_options: list[str]
    supervisor: subprocess.Popen[bytes] | None = None

    def start_nodes(self, rank_count: int) -> None:
        command = [self.arguments.binary, "up", f"--ranks={rank_count}", f"--port={self.arguments.port}"]
        command += [f"--data-dir={self.arguments.output_directory}/data", *self.up_options]
        with open(self.arguments.output_directory / "up.log", "ab") as log:
            self.supervisor = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_nodes(self) -> None:
        if self.supervisor:
            self.supervisor.terminate()
            self.supervisor.wait()

    @contextlib.contextmanager
    def open_response(self, path: str, body: Any = None) -> Iterator[http.client.HTTPResponse]:
        connection = http.client.HTTPConnection("127.0.0.1", self.arguments.port, timeout=TIMEOUT_S)
        with contextlib.closing(connection):
            method, data = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, data, {"Content-Type": "application/json"})
            yield connection.getresponse()

    def list_nodes(self) -> list[dict[str, Any]]:
        with self.open_response("/v1/cluster") as response:
            nodes: list[dict[str, Any]] = json.load(response)["nodes"]
            return nodes

    def count_generated_tokens(self) -> int:
        with self.open_response("/v1/cluster") as response:
            return int((json.load(response)["scheduler"] or {}).get("generated_token_total", 0))

    def wait_for_health(self, is_healthy: bool) -> float:
        """Returns the time at which the state was seen."""
        while not self.supervisor or self.supervisor.poll() is None:
            status = None
            with contextlib.suppress(OSError), self.open_response("/health") as response:
                status = response.status
            if (status == 200) == is_healthy:
                return time.monotonic()
            time.sleep(0.01)
        raise ChildProcessError("caldera up has exited; see up.log")

    def read_stream(self, stream: Stream) -> None:
        """Starts or resumes `stream`, and returns when it or its connection ends."""
        resume_path = f"/v1/requests/{stream.request_id}/stream?starting_after={len(stream.token_ids) - 1}"
        path, body = (resume_path, None) if stream.request_id else ("/v1/completions", stream.body)
        with contextlib.suppress(OSError, http.client.HTTPException), self.open_response(path, body) as response:
            stream.request_id = response.headers["x-request-id"]
            for line in response:
                choices = json.loads(line[5:]).get("choices") if line.startswith(b"data: {") else None
                if choices and choices[0].get("token_id") is not None:
                    stream.token_ids.append(choices[0]["token_id"])
                    stream.token_times_s.append(time.monotonic())

    def run_streams(self, streams: list[Stream]) -> None:
        with ThreadPoolExecutor(len(streams)) as executor:
            list(executor.map(self.read_stream, streams))

    def sum_disk_statistic(self, name: str) -> int:
        return sum(node["statistics"]["disk"][name] for node in self.list_nodes())

    def wait_until_saved(self) -> None:
        time.sleep(1)
        while self.sum_disk_statistic("is_writing"):
            time.sleep(0.2)

    def read_disk_thread_time_s(self) -> float:
        """Returns the CPU time for all nodes, or for the first node of an external group."""
        nodes = self.list_nodes()[: None if self.supervisor else 1]
        tasks = [task for node in nodes for task in Path(f"/proc/{node['pid']}/task").iterdir()]
        disk_tasks = [task for task in tasks if (task / "comm").read_text().strip() in DISK_THREAD_NAMES]
        return sum(int((task / "schedstat").read_text().split()[0]) for task in disk_tasks) / 1e9


def evict_page_files(directory: Path) -> None:
    """Removes the files from the operating system's cache, as a reboot does."""
    os.sync()
    for path in directory.glob("node-*/kv-pages/*"):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def inject_fault(group: Group, case: str, streams: list[Stream]) -> None:
    assert group.supervisor
    process_ids, directory = [node["pid"] for node in group.list_nodes()], group.arguments.output_directory / "data"
    while min(len(stream.token_ids) for stream in streams) < group.arguments.tokens // 2:
        time.sleep(0.002)
    # No node may outlive another, or it would save its tokens at the end of the epoch.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process_id in process_ids[-1:] if case == "one" else [group.supervisor.pid, *process_ids]:
            os.kill(process_id, signal_number)
    if case == "one":
        return
    group.supervisor.wait()
    while any(Path(f"/proc/{process_id}/fd/0").exists() for process_id in process_ids):
        time.sleep(0.01)
    time.sleep(1)
    if case == "wiped":
        shutil.rmtree(directory / "node-0")
    if case == "all-cold":
        evict_page_files(directory)
    group.start_nodes(len(process_ids) - (case == "seven"))


def run_case(group: Group, case: str, expected: list[Stream]) -> dict[str, Any]:
    streams, initial_count = [Stream(stream.body) for stream in expected], group.count_generated_tokens()
    with ThreadPoolExecutor(1) as executor:
        reader = executor.submit(group.run_streams, streams)
        if case != "external":
            inject_fault(group, case, streams)
        group.wait_for_health(is_healthy=False)
        formed_at_s = group.wait_for_health(is_healthy=True)
        delivered_counts = [sum(time_s < formed_at_s for time_s in stream.token_times_s) for stream in streams]
        reader.result()
    group.run_streams(streams)
    assert [stream.token_ids for stream in streams] == [stream.token_ids for stream in expected], "tokens differ"
    delays_s = sorted(
        stream.token_times_s[count] - formed_at_s
        for stream, count in zip(streams, delivered_counts, strict=True)
        if count < len(stream.token_ids)
    )
    group.wait_until_saved()
    token_count = sum(len(stream.token_ids) for stream in streams)
    # A leader that survives also counts the tokens before the fault.
    generated_count = group.count_generated_tokens() + (-initial_count if case == "one" else sum(delivered_counts))
    return {
        "case": case,
        "streams": len(delays_s),
        "median_s": round(delays_s[len(delays_s) // 2], 2),
        "max_s": round(delays_s[-1], 2),
        "regenerated_tokens": None if case == "external" else generated_count - token_count,
        "read_pages": group.sum_disk_statistic("read_page_total"),
    }


def read_file_directly(path: Path) -> int:
    """Bypasses the kernel's cache, whose allocations would be slower than the disk. Returns the byte count."""
    if not hasattr(THREAD_STATE, "buffer"):
        THREAD_STATE.buffer = mmap.mmap(-1, MAX_FILE_BYTE_COUNT)
    with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
        block_count = os.fstat(file.fileno()).st_size // mmap.PAGESIZE + 1
        return file.readinto(memoryview(THREAD_STATE.buffer)[: block_count * mmap.PAGESIZE])


def touch_memory(byte_count: int) -> None:
    with mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        for offset in range(0, byte_count, mmap.PAGESIZE):
            memory[offset] = 1


def measure_load(group: Group, expected: list[Stream]) -> dict[str, Any]:
    directory = group.arguments.output_directory / "data"
    group.stop_nodes()
    group.start_nodes(group.arguments.ranks)
    group.wait_for_health(is_healthy=True)
    paths = list(directory.glob("node-*/kv-pages/*"))
    streams = [Stream(stream.body | {"max_tokens": 1}) for stream in expected]

    def measure_duration_s(read_files: Callable[[], object]) -> float:
        evict_page_files(directory)
        started_at_s = time.monotonic()
        read_files()
        return time.monotonic() - started_at_s

    file_byte_count = paths[0].stat().st_size
    # A virtual machine gives free memory to its host, and may get it back more slowly than its disk reads.
    touch_s = measure_duration_s(lambda: touch_memory(len(paths) * file_byte_count * 3 // 2))
    load_s = measure_duration_s(lambda: group.run_streams(streams))
    assert [stream.token_ids for stream in streams] == [stream.token_ids[:1] for stream in expected], "tokens differ"
    with ThreadPoolExecutor(READER_COUNT * group.arguments.ranks) as executor:
        disk_s = measure_duration_s(lambda: sum(executor.map(read_file_directly, paths)))
    file_gb = file_byte_count / 1e9
    return {
        "case": "load",
        "load_gb_per_s": round(group.sum_disk_statistic("read_page_total") * file_gb / load_s, 2),
        "disk_gb_per_s": round(len(paths) * file_gb / disk_s, 2),
        "first_touch_gb_per_s": round(1.5 * len(paths) * file_gb / touch_s, 2),
    }


def list_prompts(arguments: argparse.Namespace) -> list[list[int]]:
    if arguments.prompt_records:
        records = map(json.loads, arguments.prompt_records.read_text().splitlines())
        return [record["body"]["prompt"] for record in records if record["turn_index"] == 0]
    lengths = map(int, arguments.contexts.split(","))
    return [random.Random(index).choices(range(300, 2000), k=length) for index, length in enumerate(lengths)]


def create_body(prompt: list[int], token_count: int) -> dict[str, Any]:
    return {"prompt": prompt, "max_tokens": token_count, "temperature": 0, "ignore_eos": True, "stream": True}


def run_without_fault(group: Group, records_path: Path) -> None:
    prompts = list_prompts(group.arguments)
    group.run_streams([Stream(create_body(prompt, 1)) for prompt in prompts])
    group.wait_until_saved()
    streams = [Stream(create_body(prompt, group.arguments.tokens)) for prompt in prompts]
    started_at_s, thread_time_s = time.monotonic(), group.read_disk_thread_time_s()
    group.run_streams(streams)
    duration_s, thread_time_s = time.monotonic() - started_at_s, group.read_disk_thread_time_s() - thread_time_s
    summary = {
        "tokens_per_s": round(group.arguments.tokens / duration_s, 1),
        "disk_thread_cores": round(thread_time_s / duration_s, 4),
        "disk_mb": group.sum_disk_statistic("byte_count") // 10**6,
    }
    print(json.dumps(summary), flush=True)
    records = [json.dumps({"body": stream.body, "token_ids": stream.token_ids}) + "\n" for stream in streams]
    records_path.write_text("".join(records))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/caldera")
    parser.add_argument("--output-directory", type=Path, required=True, help="a later run reuses its records")
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--contexts", default=CONTEXT_LENGTHS, help="the prompt lengths, separated by commas")
    parser.add_argument(
        "--prompt-records", type=Path, help="take the first turns of `bench workload --records` instead"
    )
    parser.add_argument("--tokens", type=int, default=160, help="of each reply; the fault comes after half of them")
    parser.add_argument("--cases", nargs="*", choices=[*CASES, "external", "load"], default=CASES)
    arguments, up_options = parser.parse_known_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    group, records_path = Group(arguments, up_options), arguments.output_directory / "records.jsonl"
    try:
        if "external" not in arguments.cases:
            group.start_nodes(arguments.ranks)
        group.wait_for_health(is_healthy=True)
        if not records_path.exists():
            run_without_fault(group, records_path)
        expected = [Stream(**json.loads(line)) for line in records_path.read_text().splitlines()]
        for case in arguments.cases:
            result = measure_load(group, expected) if case == "load" else run_case(group, case, expected)
            print(json.dumps(result), flush=True)
    finally:
        group.stop_nodes()


if __name__ == "__main__":
    main()
