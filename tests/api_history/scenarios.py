"""The scenarios, and the recording of one of them on 8 nodes."""

import asyncio
import json
import random
import subprocess
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

import group_operations
from entries import FOREIGN_OWNER, Settings, read_history, write_entry
from injector import limit_time
from node_group import NodeGroup
from operations import Operator
from overloads import record_overloads
from recorder import CALL_TIMEOUT_S, Recorder, create_http_client
from several_groups import SeveralGroups
from single_node import fetch_expected_results, run_reference
from workload import Workload

# Steps are separated by progress instead of time, so that a slow machine records as many requests as a fast one.
SESSIONS_PER_STEP = 15


class Scenario(NamedTuple):
    settings: Settings
    steps: list[Callable[[Operator], Awaitable[None]]]
    # One node of each group has the model and a draft model, the KV has 8 bits, and `memory_limit` is tight.
    combines_features: bool = False


SCENARIOS = {
    "full": Scenario(
        Settings(),
        [
            Operator.save_leader_disk,
            Operator.exceed_outage_grace,
            Operator.rotate_key,
            Operator.revoke_owner,
            Operator.restore_leader_disk,
            Operator.terminate_node,
            Operator.erase_seven_disks,
            Operator.drain_group,
        ],
    ),
    "reduced": Scenario(
        Settings(max_missing_nodes=1),
        [
            Operator.kill_leader,
            Operator.isolate_node,
            Operator.kill_all,
            Operator.revoke_owner,
            Operator.erase_one_disk,
        ],
    ),
    "maintenance": Scenario(
        Settings(max_missing_nodes=1),
        [Operator.restart_two_nodes_by_sigterm, Operator.drain_node_and_cancel, Operator.kill_node_during_drain],
    ),
    "expiry": Scenario(
        Settings(request_retention_s=3),
        [Operator.save_leader_disk, Operator.pause_node, Operator.restore_leader_disk, Operator.kill_all],
    ),
    "short_queue": Scenario(
        Settings(kv_memory="256KiB", queue_limit=5), [Operator.kill_worker, Operator.drain_group, Operator.kill_leader]
    ),
    "combined": Scenario(
        Settings(max_missing_nodes=1),
        [
            Operator.save_leader_disk,
            Operator.cut_cable,
            Operator.apply_setting,
            Operator.erase_one_disk,
            Operator.drain_node_and_cancel,
            Operator.pause_node,
            Operator.restore_leader_disk,
            Operator.restart_two_nodes_by_sigterm,
            Operator.revoke_owner,
            Operator.erase_seven_disks,
            Operator.kill_node_during_drain,
            Operator.isolate_node,
            Operator.repair_cables,
            Operator.drain_group,
        ],
        combines_features=True,
    ),
    "groups": Scenario(
        Settings(has_several_groups=True),
        [
            Operator.save_leader_disk,
            group_operations.kill_group,
            group_operations.isolate_first_group,
            Operator.rotate_key,
            group_operations.pause_store_node,
            group_operations.erase_group_disks,
            group_operations.drain_one_group,
            Operator.restore_leader_disk,
            group_operations.kill_one_node_of_each_group,
            Operator.revoke_owner,
            group_operations.erase_two_store_disks,
            group_operations.isolate_group,
            Operator.terminate_node,
            group_operations.return_stale_store_majority,
            Operator.kill_all,
            Operator.drain_group,
            group_operations.cut_storeless_node_from_store,
        ],
        combines_features=True,
    ),
}
DEFAULT_SCENARIO_NAMES = [name for name, scenario in SCENARIOS.items() if not scenario.combines_features]


async def wait_for_sessions(workload: Workload) -> None:
    expected_count = workload.acknowledged_session_count + SESSIONS_PER_STEP
    async with limit_time(f"{SESSIONS_PER_STEP} more sessions end", CALL_TIMEOUT_S):
        while workload.acknowledged_session_count < expected_count:
            await asyncio.sleep(0.02)


async def run_steps(scenario: Scenario, recorder: Recorder, seed: str) -> None:
    workload, started_at = Workload(recorder, scenario.settings), time.monotonic()
    operator = Operator(workload, scenario.settings, random.Random(seed))
    await operator.wait_until_serving()
    for owner in [*workload.owners, workload.temporary_owner, FOREIGN_OWNER]:
        await operator.create_key(owner)
    await recorder.sample_epoch()
    async with asyncio.TaskGroup() as tasks:
        clients = tasks.create_task(workload.run_clients(seed))
        await wait_for_sessions(workload)
        for run_step in scenario.steps:
            print(f"{time.monotonic() - started_at:7.1f} s  {run_step.__name__}", flush=True)
            await run_step(operator)
            await operator.wait_until_serving()
            await wait_for_sessions(workload)
        workload.is_stopping = True
        async with limit_time("all requests end", CALL_TIMEOUT_S):
            await clients
            await asyncio.gather(*map(workload.audit_owner, workload.owners))
    await operator.run_command("usage", "", "usage", "--json")
    if scenario.settings.has_expiry:
        async with limit_time("all requests expire", CALL_TIMEOUT_S):
            await workload.wait_for_expiry()
    await operator.wait_until_serving()
    await recorder.sample_epoch()


async def record_history(scenario: Scenario, binary: Path, history_path: Path, seed: str) -> None:
    """Keeps the model, the logs and the data directories beside `history_path`."""
    directory = history_path.parent
    directory.mkdir(parents=True)
    model = directory / "model.gguf"
    subprocess.run([binary, "generate-model", model, "--shape=tiny"], check=True, stdout=subprocess.DEVNULL)
    template_path = Path(__file__).resolve().with_name("chat_template.jinja")
    settings = vars(scenario.settings) | {"chat_template": str(template_path), "kv_disk": "16MiB"}
    group_type = SeveralGroups if settings.pop("has_several_groups") else NodeGroup
    group = group_type(binary, model, directory, {name: json.dumps(value) for name, value in settings.items()})
    if scenario.combines_features:
        group.settings |= {"kv_type": '"all8"', "memory_limit": '"200MiB"'}
        group.add_draft_model("tiny")
        group.restrict_model_files([1, 3, 7] if scenario.settings.has_several_groups else [3])
    with history_path.open("w") as history_file:
        write_entry(history_file, scenario.settings)
        try:
            await group.start("mesh")
            async with create_http_client() as http_client, record_overloads(group, history_file):
                await run_steps(scenario, Recorder(group, http_client, history_file), seed)
        finally:
            await group.kill_nodes(list(group.processes))
            for link in group.list_links():
                link.server.close()
        history_file.flush()
        expected_results = await fetch_expected_results(group, read_history(history_path))
        for expected_result in expected_results:
            write_entry(history_file, expected_result)
        write_entry(history_file, run_reference(group, expected_results))
