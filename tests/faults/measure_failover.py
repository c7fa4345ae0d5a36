"""Measures what 16 streams see when one node of a local group pauses, shares its cores, is killed or freezes.

It prefills the documents of a workload and runs one seeded request on each without a fault. Then it repeats those
requests for each case, through the last node. Every token must equal that of the first run. A case is `pause`, or
`busy`, `steal`, `kill` or `freeze` with a rank, such as `kill:0`, or for the last two `kill:2+3`.
`steal` stops the node for 15% of the time.
Other options go to `caldera up`.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_restart import CONTEXT_LENGTHS, Group, Stream, create_body, list_prompts

PAUSE_S = 0.2
STEAL_PAUSE_S, STEAL_INTERVAL_S = 0.015, 0.1
FAULT_TIMEOUT_S = 120
# The streams end by cancellation.
MAX_TOKEN_COUNT = 3000


def pause_process(process_id: int, duration_s: float) -> None:
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(duration_s)
    os.kill(process_id, signal.SIGCONT)


def is_standby_loading(statistics: dict[str, Any]) -> bool:
    return bool(statistics["standby"]["byte_count"] and not statistics["standby"]["covered_absences"])


class Run:
    """Streams in progress. `group` reaches the last node."""

    def __init__(self, group: Group, bodies: list[dict[str, Any]]) -> None:
        self.group, self.streams = group, [Stream(body) for body in bodies]
        self.window_s: float = group.arguments.window_s

    def get_status(self) -> dict[str, Any]:
        with self.group.open_response("/v1/cluster") as response:
            status: dict[str, Any] = json.load(response)
            return status

    def wait_until(self, condition: Callable[[], bool]) -> float:
        """Returns the time at which `condition` held."""
        deadline_s = time.monotonic() + FAULT_TIMEOUT_S
        while not condition():
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the group's status is {self.get_status()}")
            time.sleep(0.02)
        return time.monotonic()

    def wait_for_tokens(self) -> float:
        """Waits for another token of every stream."""
        counts = [len(stream.token_ids) for stream in self.streams]
        pairs = list(zip(self.streams, counts, strict=True))
        return self.wait_until(lambda: all(len(stream.token_ids) > count for stream, count in pairs))

    def wait_until_covered(self) -> float:
        """Waits until any node can fail without a loss of KV."""

        def is_covered() -> bool:
            status = self.get_status()
            scheduler = status["scheduler"]
            is_complete = scheduler and not scheduler["incomplete_page_count"] and scheduler["excluded_node"] is None
            is_loading = any(
                not node["statistics"] or is_standby_loading(node["statistics"]) for node in status["nodes"]
            )
            return bool(is_complete) and not is_loading

        time.sleep(0.5)
        return self.wait_until(is_covered)

    def measure_rate(self) -> float:
        """Returns the tokens per second of the slowest stream."""
        counts = [len(stream.token_ids) for stream in self.streams]
        time.sleep(self.window_s)
        added_counts = (len(stream.token_ids) - count for stream, count in zip(self.streams, counts, strict=True))
        return round(min(added_counts) / self.window_s, 1)

    def find_max_gap_ms(self, start_s: float) -> int:
        pairs = (pair for stream in self.streams for pair in itertools.pairwise(stream.token_times_s))
        return round(1e3 * max(later_s - earlier_s for earlier_s, later_s in pairs if later_s > start_s))

    @contextlib.contextmanager
    def open_streams(self) -> Iterator[None]:
        with ThreadPoolExecutor(1) as executor:
            executor.submit(self.group.run_streams, self.streams)
            try:
                self.wait_for_tokens()
                time.sleep(1)
                yield
            finally:
                for stream in self.streams:
                    with self.group.open_response(f"/v1/requests/{stream.request_id}/cancel", {}) as response:
                        response.read()

    def pause_workers(self) -> dict[str, Any]:
        gaps_ms = []
        for node in self.get_status()["nodes"][1:-1]:
            start_s = time.monotonic()
            pause_process(node["pid"], PAUSE_S)
            self.wait_until_covered()
            gaps_ms.append(self.find_max_gap_ms(start_s))
        return {"max_gaps_ms": gaps_ms}

    @contextlib.contextmanager
    def share_cores(self, rank: int) -> Iterator[None]:
        """Runs a busy loop on the core of each compute thread."""
        tasks = Path(f"/proc/{self.get_status()['nodes'][rank]['pid']}/task").iterdir()
        compute_tasks = [task for task in tasks if (task / "comm").read_text().startswith(("rank", "compute-"))]
        with contextlib.ExitStack() as stack:
            for cores in {frozenset(os.sched_getaffinity(int(task.name))) for task in compute_tasks}:
                loop = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
                stack.callback(loop.kill)
                os.sched_setaffinity(loop.pid, cores)
            yield

    @contextlib.contextmanager
    def steal_time(self, rank: int) -> Iterator[None]:
        process_id, ended = self.get_status()["nodes"][rank]["pid"], threading.Event()

        def pause_repeatedly() -> None:
            while not ended.wait(STEAL_INTERVAL_S - STEAL_PAUSE_S):
                pause_process(process_id, STEAL_PAUSE_S)

        with ThreadPoolExecutor(1) as executor:
            executor.submit(pause_repeatedly)
            try:
                yield
            finally:
                ended.set()

    def measure_disturbance(self, disturbance: contextlib.AbstractContextManager[None]) -> dict[str, Any]:
        rate_before, start_s = self.measure_rate(), time.monotonic()
        with disturbance:
            time.sleep(1)
            rate, excluded_node = self.measure_rate(), self.get_status()["scheduler"]["excluded_node"]
        end_s = time.monotonic()
        return {
            "rates": [rate_before, rate],
            "excluded_node": excluded_node,
            "covered_after_s": round(self.wait_until_covered() - end_s, 1),
            "max_gap_ms": self.find_max_gap_ms(start_s),
        }

    def remove_nodes(self, ranks: list[int], signal_number: signal.Signals) -> dict[str, Any]:
        """The supervisor is stopped meanwhile, so that it does not restart the nodes."""
        supervisor, status = self.group.supervisor, self.get_status()
        assert supervisor
        process_ids = [status["nodes"][rank]["pid"] for rank in ranks]
        result: dict[str, Any] = {"rates": [self.measure_rate()]}
        supervisor.send_signal(signal.SIGSTOP)
        try:
            start_s = time.monotonic()
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            self.wait_until(lambda: self.get_status()["state"] != "serving")
            if status["max_missing_nodes"]:
                self.wait_for_tokens()
                result["rates"].append(self.measure_rate())
                result["outage_gap_ms"] = self.find_max_gap_ms(start_s)
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
            supervisor.send_signal(signal.SIGCONT)
        return_s = time.monotonic()
        formed_s = self.wait_until(lambda: self.get_status()["state"] == "serving")
        resumed_s = self.wait_for_tokens()
        result["covered_after_s"] = round(self.wait_until_covered() - formed_s, 1)
        if status["max_missing_nodes"]:
            result["rejoin_gap_ms"] = self.find_max_gap_ms(return_s)
        else:
            result["resumed_after_formation_ms"] = round(1e3 * (resumed_s - formed_s))
        return result

    def run_case(self, case: str) -> dict[str, Any]:
        name, _, rank = case.partition(":")
        if name == "pause":
            return self.pause_workers()
        if name in ("busy", "steal"):
            return self.measure_disturbance((self.share_cores if name == "busy" else self.steal_time)(int(rank)))
        return self.remove_nodes(
            [int(part) for part in rank.split("+")], {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}[name]
        )


def run_cases(group: Group) -> None:
    prompts = list_prompts(group.arguments)
    group.run_streams([Stream(create_body(prompt, 1)) for prompt in prompts])
    bodies = [create_body(prompt, MAX_TOKEN_COUNT) | {"temperature": 1, "seed": 1} for prompt in prompts]
    expected = Run(group, bodies)
    expected.wait_until_covered()
    with expected.open_streams():
        start_s = time.monotonic()
        rates = [expected.measure_rate() for _ in range(4)]
        totals = {
            name: expected.get_status()["scheduler"][name] for name in ("exclusion_total", "abandoned_step_total")
        }
    print(
        json.dumps({"case": "none", "rates": rates, "max_gap_ms": expected.find_max_gap_ms(start_s)} | totals),
        flush=True,
    )
    for case in filter(None, group.arguments.cases.split(",")):
        run = Run(group, bodies)
        with run.open_streams():
            result = run.run_case(case)
        pairs = [
            zip(left.token_ids, right.token_ids, strict=False)
            for left, right in zip(run.streams, expected.streams, strict=True)
        ]
        matches = [left == right for pair in pairs for left, right in pair]
        assert all(matches), f"the tokens of {case} differ"
        print(json.dumps({"case": case} | result | {"equal_tokens": len(matches)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/caldera")
    parser.add_argument(
        "--output-directory", type=Path, required=True, help="a later run finds the documents' KV in it"
    )
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--contexts", default=CONTEXT_LENGTHS, help="the prompt lengths, separated by commas")
    parser.add_argument(
        "--prompt-records", type=Path, help="takes the first turns of `bench workload --records` in place of --contexts"
    )
    parser.add_argument("--window-s", type=float, default=5, help="the duration of each measurement of the rate")
    parser.add_argument("--cases", default="pause,busy:3,kill:3", help="separated by commas")
    arguments, up_options = parser.parse_known_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    group = Group(arguments, up_options)
    group.start_nodes(arguments.ranks)
    arguments.port += arguments.ranks - 1
    try:
        group.wait_for_health(is_healthy=True)
        run_cases(group)
    finally:
        group.stop_nodes()


if __name__ == "__main__":
    main()
