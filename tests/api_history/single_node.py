"""Computes the expected result of each choice on one node without drafts or faults, and in `caldera reference`."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import time

import aiohttp
from bodies import count_choices, create_choice_body
from entries import Call, Command, ExpectedResult, History
from injector import limit_time
from node_group import NodeGroup, kill_processes
from ports import reserve_port
from proxy import HOST
from recorder import create_http_client

CONCURRENT_CALL_COUNT = 16
REFERENCE_RECORD_COUNT = 40


def render_cluster_file(group: NodeGroup, api_port: int) -> str:
    output_settings = group.settings.keys() & {"model", "chat_template", "kv_type"}
    lines = "\n".join(f"{key} = {group.settings[key]}" for key in output_settings)
    return f"""
[settings]
{lines}
data_directory = "data-single"
certificate_directory = "certificates-single"
speculation = false
threads = 1
wait = "park"
kv_memory = "128MiB"
kv_disk = 0

[[node]]
name = "node-0"
api = "{HOST}:{api_port}"
control = "{HOST}:{reserve_port()}"
"""


async def fetch_expected_results(group: NodeGroup, history: History) -> list[ExpectedResult]:
    served_sessions = {call.session for call in history.calls if call.status in (200, 202)}
    submissions = {call.session: call for call in history.calls if call.operation == "submit"}
    api_port, semaphore = reserve_port(), asyncio.Semaphore(CONCURRENT_CALL_COUNT)
    url = f"http://{HOST}:{api_port}"

    async def is_serving() -> bool:
        with contextlib.suppress(aiohttp.ClientConnectorError):
            async with http_client.get(f"{url}/health") as response:
                return response.ok
        return False

    async def fetch_result(call: Call, choice_index: int) -> ExpectedResult:
        body = create_choice_body(call.body, choice_index)
        async with semaphore, http_client.post(url + call.path, json=body) as response:
            if not response.ok:
                raise ValueError(f"the single node refuses the body of {call}: {await response.text()}")
            return ExpectedResult(call.session, choice_index, body, await response.json())

    # With the record of `caldera apply` beside its certificates, the node would refuse to serve apart from that group.
    shutil.copytree(
        group.directory / "init/bundles/node-0/certificates",
        group.directory / "certificates-single",
        ignore=shutil.ignore_patterns("*.configuration"),
    )
    process = group.spawn_process(0, "single", render_cluster_file(group, api_port))
    try:
        async with create_http_client() as http_client:
            async with limit_time("the single node serves"):
                while not await is_serving():
                    await asyncio.sleep(0.05)
            calls = [call for session, call in submissions.items() if session in served_sessions]
            return await asyncio.gather(
                *(fetch_result(call, index) for call in calls for index in range(count_choices(call.body)))
            )
    finally:
        await kill_processes([process])


def run_reference(group: NodeGroup, expected_results: list[ExpectedResult]) -> Command:
    """The reference reads only completions and chat completions without `echo`."""
    records = [
        {"body": expected.body, "token_ids": expected.result["choices"][0]["token_ids"]}
        for expected in expected_results
        if "choices" in expected.result and "echo" not in expected.body
    ]
    records_path = group.directory / "records.jsonl"
    records_path.write_text("".join(json.dumps(record) + "\n" for record in records[:REFERENCE_RECORD_COUNT]))
    options = [f"--model={json.loads(group.settings['model'])}", f"--config={group.directory}/single.toml"]
    command_line = [str(group.binary), "reference", f"--records={records_path}", "--threads=1", *options]
    started_at = time.monotonic()
    result = subprocess.run(command_line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    failures = [result.stdout] if result.returncode else []
    return Command("reference", "", started_at, time.monotonic(), result.stdout, failures)
