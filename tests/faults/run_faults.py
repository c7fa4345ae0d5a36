"""Injects faults into 8 nodes under load, and checks the clients' history. See docs/testing.md."""

import argparse
import asyncio
import itertools
import random
import subprocess
import sys
import time
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

from checker import check_history
from client import Client
from history import Incident, read_history, write_entry
from injector import Injector, limit_time
from load import SESSION_COUNT, Load
from node_group import NodeGroup
from reference import check_reference
from report import render_report

SAMPLE_INTERVAL_S = 2.0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/caldera", help="caldera")
    add("--output-directory", type=Path, required=True, help="a new directory for the history, logs and data")
    add("--topology", choices=["mesh", "cliques", "cube", "ring"], default="mesh", help="the cable graph")
    add("--shape", default="tiny", help="the shape of the generated model, and further options of generate-model")
    add("--draft-shape", help="the same for a draft model")
    add("--source-rank", type=int, choices=range(8), help="only this rank has the model files")
    add("--fault-count", type=int, help="without this and --duration-s, each kind is injected once")
    add("--duration-s", type=float, help="inject no fault after this time")
    add("--kind", action="append", help="inject only this kind; repeatable")
    add("--seed", type=int, default=1, help="determines the faults and the workload, but not their interleaving")
    add("--setting", action="append", default=[], metavar="KEY=TOML", help="a cluster file setting; repeatable")
    add("--node-setting", action="append", default=[], metavar="KEY=TOML,...", help="values by rank, which repeat")
    add("--surviving-rank", type=int, choices=range(8), help="never kill this rank, so that a leak would accumulate")
    add(
        "--no-speed-limits",
        action="store_true",
        help="only report the 300 ms, 1 s and 3 s gaps; the 2 s limit still applies",
    )
    return parser.parse_args()


def draw_kinds(kinds: list[str], generator: random.Random) -> Iterator[str]:
    """Yields random permutations, so that every kind is equally frequent."""
    while True:
        yield from generator.sample(kinds, len(kinds))


async def monitor_processes(group: NodeGroup, history_file: TextIO) -> None:
    while True:
        for rank, process in group.processes.items():
            if process.poll() is not None:
                raise ChildProcessError(f"rank {rank} exited with status {process.returncode}; see node-{rank}.log")
        for sample in group.sample_resources():
            write_entry(history_file, sample)
        await asyncio.sleep(SAMPLE_INTERVAL_S)


async def run_schedule(arguments: argparse.Namespace, group: NodeGroup, history_file: TextIO) -> None:
    client = Client(group, history_file)
    load = Load(client, arguments.seed)
    generator = random.Random(arguments.seed)
    async with asyncio.TaskGroup() as tasks:
        injector = Injector(group, client, load, tasks, arguments.surviving_rank)
        kinds = arguments.kind or list(injector.methods)
        if unknown_kinds := set(kinds) - set(injector.methods):
            raise ValueError(f"unknown --kind {sorted(unknown_kinds)}; use {list(injector.methods)}")
        await group.start(arguments.topology)
        monitor = tasks.create_task(monitor_processes(group, history_file))
        await injector.wait_until_serving()
        sessions = [tasks.create_task(load.run_session(index)) for index in range(SESSION_COUNT)]
        await asyncio.sleep(1.0)
        await injector.wait_until_requests_advance()
        started_at = time.monotonic()
        fault_count = arguments.fault_count or (None if arguments.duration_s else len(kinds))
        for kind in itertools.islice(draw_kinds(kinds, generator), fault_count):
            elapsed_s = time.monotonic() - started_at
            if arguments.duration_s and elapsed_s > arguments.duration_s:
                break
            print(f"{elapsed_s:7.1f} s  {kind}", file=sys.stderr, flush=True)
            await injector.inject_fault(kind, generator.random())
        load.is_stopping = True
        async with limit_time("all requests end"):
            await asyncio.wait(sessions)
            while load.open_requests:
                await asyncio.sleep(0.05)
        monitor.cancel()


async def record_history(arguments: argparse.Namespace, group: NodeGroup, history_path: Path) -> None:
    with history_path.open("w") as history_file:
        try:
            await run_schedule(arguments, group, history_file)
        except ExceptionGroup as errors:
            traceback.print_exc()
            for error in errors.exceptions:
                write_entry(history_file, Incident(time.monotonic(), repr(error)))
        finally:
            await group.kill_nodes(list(group.processes))


def main() -> int:
    arguments = parse_arguments()
    binary, directory = arguments.binary.resolve(), arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    model, history_path = directory / "model.gguf", directory / "history.jsonl"
    subprocess.run([binary, "generate-model", model, "--shape", *arguments.shape.split()], check=True)
    settings = dict(setting.split("=", 1) for setting in arguments.setting)
    group = NodeGroup(binary, model, directory, settings)
    if arguments.draft_shape:
        group.add_draft_model(arguments.draft_shape)
    if arguments.source_rank is not None:
        group.restrict_model_files([arguments.source_rank])
    for key, values in (setting.split("=", 1) for setting in arguments.node_setting):
        group.node_settings[key] = values.split(",")
    asyncio.run(record_history(arguments, group, history_path))

    history = read_history(history_path)
    violations = check_history(history, has_speed_limits=not arguments.no_speed_limits)
    options = [
        f"--{name.replace('_', '-')}=" + settings[name].strip("\"'")
        for name in ("precision", "kv_type")
        if name in settings
    ]
    violations += check_reference(history, binary, model, directory / "records.jsonl", options)
    print(render_report([history]))
    for violation in violations:
        print(f"VIOLATION {violation.rule}: {violation.description}")
    print(f"{len(violations)} violations")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
