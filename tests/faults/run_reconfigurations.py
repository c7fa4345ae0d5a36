"""Runs each operation of `caldera apply` under 16 streams of the OpenAI SDK, also interrupted by SIGKILL.

Eight nodes have `max_missing_nodes = 1`. The clients use an API key, never retry, and connect only to nodes that no
operation removes or kills. It exits with 1 after a client error, a wrong reply or a long gap. As in any failover, a new
call may get 503 within 3 s of a node's SIGKILL.
"""

import argparse
import contextlib
import itertools
import json
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import openai
from checker import FAILOVER_LIMIT_S, REJOIN_LIMIT_S
from ports import reserve_port

NODE_COUNT = 8
STREAM_COUNT = 16
CLIENT_INDEXES = range(1, 5)
TIMEOUT_S = 120.0
OPERATIONS = ["setting", "add", "work_share", "rotate", "address", "replace", "remove"]
VICTIMS = ["none", "command", "leader", "new_node"]


def wait_until(condition: Callable[[], object], description: str, interval_s: float = 0.1) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_S} s until {description}")
        time.sleep(interval_s)


def get_address(index: int) -> str:
    return f"127.0.47.{index + 1}"


class Site:
    """The machine with index `i` is named `ws{i}`, and has its own copy of its bundle."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.cluster_file = directory / "cluster/cluster.toml"
        self.api_port = reserve_port()
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.killed_at = -FAILOVER_LIMIT_S
        self.unused_numbers = itertools.count(NODE_COUNT)

    def run_command(self, *arguments: str) -> str:
        return subprocess.run(
            [self.binary, *arguments], cwd=self.directory, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    def run_init(self, *options: str) -> None:
        self.run_command("init", "--output=cluster", *options)

    def replace_text(self, old_text: str, new_text: str) -> None:
        self.cluster_file.write_text(self.cluster_file.read_text().replace(old_text, new_text))

    def start_group(self, model: str, settings: list[str]) -> None:
        options = [f"--model={model}", f"--data-dir={self.directory}/data", "--shared-network", "--max-missing-nodes=1"]
        options += [f"--api-port={self.api_port}", f"--cluster-port={reserve_port()}"]
        self.run_init(*options, *(f"--node=ws{index}={get_address(index)}" for index in range(NODE_COUNT)))
        self.replace_text("[settings]", "\n".join(["[settings]", *settings]))
        self.run_init()
        for index in range(NODE_COUNT):
            self.install_machine(index)
        self.wait_for_full_group()

    def install_machine(self, index: int) -> None:
        shutil.rmtree(self.directory / f"data/ws{index}", ignore_errors=True)
        shutil.copytree(
            self.directory / f"cluster/bundles/ws{index}", self.directory / f"ws{index}", dirs_exist_ok=True
        )
        self.start_node(index)

    def start_node(self, index: int) -> None:
        command = [str(self.binary), "node", f"--config=ws{index}", f"--name=ws{index}", "--exit-with-parent"]
        with (self.directory / f"ws{index}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen(command, cwd=self.directory, stdin=subprocess.PIPE, stderr=log)

    def kill_node(self, index: int) -> None:
        self.killed_at = time.monotonic()
        self.processes[index].kill()
        self.wait_for_exit(index)

    def wait_for_exit(self, index: int) -> None:
        with self.processes.pop(index) as process:
            process.wait(TIMEOUT_S)

    def get_status(self, index: int = CLIENT_INDEXES[0]) -> dict[str, Any]:
        command = [str(self.binary), "status", "--json", f"--config=ws{index}", f"--name=ws{index}"]
        output = subprocess.run(command, cwd=self.directory, check=False, capture_output=True).stdout
        return dict(json.loads(output or "{}"))

    def wait_for_full_group(self) -> None:
        def is_full() -> bool:
            status = self.get_status()
            return status.get("state") == "serving" and len(status["covered_ranks"]) == len(self.processes)

        wait_until(is_full, "the full group serves")

    def edit_configuration(self, operation: str) -> None:
        """Makes the operator's steps before `caldera apply`. Each concerns the last machine."""
        number, last_index = next(self.unused_numbers), max(self.processes)
        lines = self.cluster_file.read_text().splitlines()
        if operation in ("setting", "work_share"):
            key, value, table = ("peak_sessions", 16 + number, "[settings]")
            if operation == "work_share":
                key, value, table = ("work_share", 1 if "work_share = 2" in lines else 2, "[node.settings]")
            text = "\n".join(line for line in lines if not line.startswith(key))
            self.cluster_file.write_text(text.replace(table, f"{table}\n{key} = {value}", 1))
        elif operation == "address":
            control_line = [line for line in lines if line.startswith("control = ")][-1]
            self.replace_text(control_line.split('"')[1].split(":")[0] + ":", get_address(number) + ":")
            self.run_init()
        elif operation == "rotate":
            self.run_init("--rotate")
        elif operation == "remove":
            self.run_init(f"--remove=ws{last_index}")
        else:
            if operation == "replace":
                self.processes[last_index].terminate()
                self.wait_for_exit(last_index)
            self.run_init(
                f"--add=ws{number}={get_address(number)}" if operation == "add" else f"--replace=ws{last_index}"
            )
            self.install_machine(number if operation == "add" else last_index)
            wait_until(lambda: self.get_status(max(self.processes)), "the new node runs")

    def start_apply(self) -> subprocess.Popen[bytes]:
        with (self.directory / "apply.log").open("ab") as log:
            command = [str(self.binary), "apply", str(self.cluster_file), f"--config={self.cluster_file}"]
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def interrupt_apply(self, victim: str, generator: random.Random) -> str:
        """Kills `victim` while the nodes load, or as soon as one has saved the first write. Returns which."""
        status = self.get_status()
        leader_index = int(status["nodes"][status["leader_rank"]]["name"].removeprefix("ws"))
        path = self.directory / f"data/ws{generator.choice([leader_index, CLIENT_INDEXES[-1]])}/configuration"
        started_ns, moment = time.time_ns(), generator.choice(["load", "commit", "commit"])

        def has_first_write() -> bool:
            is_new = path.exists() and path.stat().st_mtime_ns > started_ns
            return is_new and ("[pending_change" in (text := path.read_text()) or "[staged_certificates" not in text)

        with self.start_apply() as command:
            if moment == "load":
                time.sleep(generator.uniform(0.05, 0.3))
            else:
                wait_until(
                    lambda: command.poll() is not None or has_first_write(),
                    "the first write",
                    0.0002,
                )
            index = leader_index if victim == "leader" else max(self.processes)
            if victim == "command" or index in CLIENT_INDEXES:
                command.kill()
                return f"command at {moment}"
            self.kill_node(index)
            time.sleep(2)
            self.start_node(index)
        return f"{victim} at {moment}"

    def run_operation(self, operation: str, victim: str, generator: random.Random) -> str:
        self.edit_configuration(operation)
        interruption = "none" if victim == "none" else self.interrupt_apply(victim, generator)
        if victim == "leader":
            wait_until(lambda: self.get_status().get("state") == "serving", "the leader has rejoined")
        if self.start_apply().wait() != 0:
            raise ChildProcessError(f"caldera apply failed; see {self.directory}/apply.log")
        if operation == "remove":
            self.wait_for_exit(max(self.processes))
        self.wait_for_full_group()
        return interruption


class Load:
    def __init__(self, site: Site, prompt_token_count: int, urls: list[str]) -> None:
        self.api_key = site.run_command("keys", "create", "load", "--config=ws1", "--name=ws1").strip()
        self.site = site
        self.urls = urls
        self.refusal_count = 0
        self.prompt_token_count = prompt_token_count
        self.stopped = threading.Event()
        # By stream, the arrival times of each reply's tokens.
        self.replies: list[list[list[float]]] = [[] for _ in range(STREAM_COUNT)]
        self.records: list[dict[str, Any]] = []
        self.errors: list[str] = []

    def run_stream(self, stream_index: int) -> None:
        url = f"{self.urls[stream_index % len(self.urls)]}/v1"
        http_client = openai.DefaultHttpxClient(trust_env=False)
        client = openai.OpenAI(
            base_url=url, api_key=self.api_key, max_retries=0, timeout=TIMEOUT_S, http_client=http_client
        )
        prompt = random.Random(stream_index).choices(range(300, 1300), k=self.prompt_token_count)
        body: dict[str, Any] = {
            "prompt": prompt,
            "max_tokens": 150 + 10 * stream_index,
            "seed": stream_index,
            "temperature": 0.8,
        }
        while not self.stopped.is_set():
            token_ids: list[int] = []
            self.replies[stream_index].append([])
            try:
                for chunk in client.completions.create(model="", stream=True, extra_body={"ignore_eos": True}, **body):
                    if (token_id := getattr(chunk.choices[0], "token_id", None)) is not None:
                        token_ids.append(token_id)
                        self.replies[stream_index][-1].append(time.monotonic())
                self.records.append({"body": body | {"ignore_eos": True}, "token_ids": token_ids})
            except Exception as error:
                is_failover = time.monotonic() < self.site.killed_at + FAILOVER_LIMIT_S
                if is_failover and isinstance(error, openai.APIStatusError) and error.status_code == 503:
                    self.refusal_count += 1
                else:
                    self.errors.append(f"stream {stream_index}: {error!r}")
                time.sleep(0.1)

    @contextlib.contextmanager
    def run_streams(self) -> Iterator[None]:
        threads = [threading.Thread(target=self.run_stream, args=[index], daemon=True) for index in range(STREAM_COUNT)]
        for thread in threads:
            thread.start()
        yield
        self.stopped.set()
        for thread in threads:
            thread.join()

    def wait_for_tokens(self) -> None:
        started_at = time.monotonic()
        wait_until(
            lambda: all(any(times[-1:] > [started_at] for times in replies) for replies in self.replies),
            "every stream has a new token",
        )

    def get_longest_gap_s(self, started_at: float) -> float:
        pairs = (pair for replies in self.replies for times in replies for pair in itertools.pairwise(times))
        return max(end - start for start, end in pairs if end > started_at)


def run_operations(site: Site, load: Load, arguments: argparse.Namespace) -> Iterator[str]:
    """Yields each gap that exceeds its limit."""
    generator = random.Random(arguments.seed)
    load.wait_for_tokens()
    started_at = time.monotonic()
    time.sleep(2)
    print(f"no operation: longest gap {load.get_longest_gap_s(started_at):.3f} s")
    for victim, operation in itertools.product(arguments.victims, arguments.operations):
        # The group would lack two nodes.
        if (victim, operation) == ("leader", "replace"):
            continue
        started_at = time.monotonic()
        interruption = site.run_operation(operation, victim, generator)
        load.wait_for_tokens()
        gap_s = load.get_longest_gap_s(started_at)
        print(
            f"{operation}, killed {interruption}: longest gap {gap_s:.3f} s, {len(load.errors)} errors so far",
            flush=True,
        )
        is_planned = victim in ("none", "command") and operation != "replace"
        if gap_s > (REJOIN_LIMIT_S if is_planned else FAILOVER_LIMIT_S) and not arguments.no_speed_limits:
            yield f"{operation} caused a gap of {gap_s:.3f} s"


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[2] / "target/release/caldera")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--model", default="generated:narrow-96,layers=4")
    parser.add_argument(
        "--settings", nargs="+", default=["threads = 1", 'wait = "park"', 'kv_memory = "128MiB"', 'kv_disk = "256MiB"']
    )
    parser.add_argument("--prompt-tokens", type=int, default=500)
    parser.add_argument("--no-speed-limits", action="store_true")
    return parser


@contextlib.contextmanager
def start_site(arguments: argparse.Namespace) -> Iterator[Site]:
    arguments.output_directory.mkdir(parents=True)
    site = Site(arguments.binary.resolve(), arguments.output_directory.resolve())
    try:
        site.start_group(arguments.model, arguments.settings)
        yield site
    finally:
        for index in list(site.processes):
            site.kill_node(index)


def report_results(load: Load, model: str, violations: list[str]) -> int:
    """Compares the replies with the reference, and returns the exit status."""
    (load.site.directory / "records.jsonl").write_text("\n".join({json.dumps(record) for record in load.records}))
    load.site.run_command("reference", f"--model={model}", "--records=records.jsonl")
    print(f"{load.refusal_count} new calls got 503 during a failover")
    print(f"{len(load.records)} replies equal the reference", *violations, *load.errors, sep="\n")
    return int(bool(violations or load.errors))


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, default=OPERATIONS)
    parser.add_argument("--victims", nargs="+", choices=VICTIMS, default=VICTIMS, help="new_node is the last machine")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with start_site(arguments) as site:
        urls = [f"http://{get_address(index)}:{site.api_port}" for index in CLIENT_INDEXES]
        load = Load(site, arguments.prompt_tokens, urls)
        with load.run_streams():
            violations = list(run_operations(site, load, arguments))
    return report_results(load, arguments.model, violations)


if __name__ == "__main__":
    sys.exit(main())
