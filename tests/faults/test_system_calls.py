"""Injects read errors and observes syncs with strace."""

import asyncio
import io
import json
import re
import subprocess
from pathlib import Path

import pytest
from client import Client
from node_group import RANKS, NodeGroup, kill_processes
from test_alerts import BINARY
from test_hung_thread import wait_for_health

STRACE_COMMAND = ["strace", "--daemonize", "--decode-fds=path"]


@pytest.mark.parametrize(
    ("file_name", "call_names", "call_range"),
    [
        ("requests.sqlite3", "read,pread64", "1"),
        ("requests.sqlite3-wal", "read", "1"),
        ("requests.corrupt-0", "pread64", "1+"),
        ("requests.corrupt-0", "pread64", "4+"),
        ("requests.tokens", "read,pread64", "1"),
        ("api-keys.json", "read", "1+"),
    ],
)
def test_group_serves_after_an_unreadable_block_on_one_node(
    file_name: str, call_names: str, call_range: str, tmp_path: Path
) -> None:
    model, trace_path = tmp_path / "model.gguf", tmp_path / "trace"
    subprocess.run([BINARY, "generate-model", model, "--shape=tiny"], check=True)
    group = NodeGroup(BINARY, model, tmp_path, {})
    client = Client(group, io.StringIO())

    async def restart_leader() -> None:
        try:
            await group.start("mesh")
            await wait_for_health(client, 0, True)
            if file_name == "api-keys.json":
                command = [str(BINARY), "keys", "create", "alice", "--name=node-0", f"--config={tmp_path}/node-0.toml"]
                # The links between the nodes run on this event loop.
                output = await asyncio.to_thread(subprocess.check_output, command, text=True)
                client.api_key = output.strip()
            body = {"prompt": [300], "max_tokens": 50, "ignore_eos": True}
            async with client.send_request(0, "POST", "/v1/completions", body, "key") as response:
                request_path = f"/v1/requests/{response.headers['x-request-id']}"
            await group.kill_nodes([0])
            path = group.get_data_directory(0) / file_name
            if "corrupt" in file_name:  # Only the salvage reads a quarantined file.
                path.write_bytes(path.with_name("requests.sqlite3").read_bytes())
            group.command_prefix = [*STRACE_COMMAND, "--follow-forks", f"--output={trace_path}", f"--trace-path={path}"]
            # Each thread counts each system call separately.
            group.command_prefix.append(f"--inject={call_names}:error=EIO:when={call_range}")
            group.start_nodes([0])
            for rank in RANKS:
                await wait_for_health(client, rank, True)
            async with client.send_request(1, "GET", request_path) as response:
                assert (await response.read_json())["last_token_index"] == 49
        finally:
            await kill_processes(list(group.processes.values()))

    asyncio.run(restart_leader())
    assert "(INJECTED)" in trace_path.read_text()


def test_deletion_gets_503_until_it_may_erase_an_unreadable_file(tmp_path: Path) -> None:
    subprocess.run([BINARY, "generate-model", tmp_path / "model.gguf", "--shape=tiny"], check=True)
    group = NodeGroup(BINARY, tmp_path / "model.gguf", tmp_path, {})
    client = Client(group, io.StringIO())

    async def delete_unknown_request() -> int:
        async with client.send_request(1, "DELETE", "/v1/requests/req-" + "1" * 32) as response:
            return response.status

    async def restart_leader() -> None:
        try:
            await group.start("mesh")
            await wait_for_health(client, 0, True)
            await group.kill_nodes([0])
            path = group.get_data_directory(0) / "requests.corrupt-0"
            path.write_bytes(path.with_name("requests.sqlite3").read_bytes())
            # This leaves 20 s of the read timeout.
            Path(f"{path}.partial").write_text(json.dumps({"age": {"secs": 40, "nanos": 0}}))
            options = ["--follow-forks", "--output=/dev/null", f"--trace-path={path}", "--inject=pread64:error=EIO"]
            group.command_prefix = [*STRACE_COMMAND, *options]
            group.start_nodes([0])
            for rank in RANKS:
                await wait_for_health(client, rank, True)
            assert (await delete_unknown_request(), path.exists()) == (503, True)
            async with asyncio.timeout(60):
                while (status := await delete_unknown_request()) == 503:
                    await asyncio.sleep(0.5)
            assert (status, path.exists()) == (404, False)
        finally:
            await kill_processes(list(group.processes.values()))

    asyncio.run(restart_leader())


def test_key_file_is_merged_when_it_is_readable_again(tmp_path: Path) -> None:
    subprocess.run([BINARY, "generate-model", tmp_path / "model.gguf", "--shape=tiny"], check=True)
    group = NodeGroup(BINARY, tmp_path / "model.gguf", tmp_path, {})
    key_hash = "0" * 64

    async def restart_group() -> None:
        try:
            await group.start("mesh")
            await wait_for_health(Client(group, io.StringIO()), 0, True)
            await group.kill_nodes(list(RANKS))
            paths = [group.get_data_directory(rank) / "api-keys.json" for rank in RANKS]
            for path in paths:
                record = {"name": "alice", "created_unix_s": 1, "is_revoked": path == paths[0]}
                path.write_text(json.dumps({key_hash: record}))
            group.start_nodes(list(RANKS)[1:])
            # The error applies to the path, so it ends when the file is renamed.
            options = ["--follow-forks", "--output=/dev/null", f"--trace-path={paths[0]}", "--inject=read:error=EIO"]
            group.command_prefix = [*STRACE_COMMAND, *options]
            group.start_nodes([0])
            async with asyncio.timeout(60):
                while not json.loads(paths[1].read_text())[key_hash]["is_revoked"]:
                    await asyncio.sleep(0.1)
        finally:
            await kill_processes(list(group.processes.values()))

    asyncio.run(restart_group())


def test_up_keeps_a_node_whose_store_has_an_unreadable_block(tmp_path: Path) -> None:
    model, directory = tmp_path / "model.gguf", tmp_path / "data"
    subprocess.run([BINARY, "generate-model", model, "--shape=tiny"], check=True)
    command = [str(BINARY), "up", f"--model={model}", f"--data-dir={directory}", "--port=0", "--threads=1"]
    command += ["--wait=park", "--kv-memory=64MiB", f"--cache-dir={tmp_path / 'cache'}"]

    def run_until_serving(arguments: list[str]) -> str:
        """Returns the line that reports a serving group, or else the last one."""
        line = ""
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            assert process.stdout
            for line in process.stdout:
                if "is serving at" in line:
                    process.terminate()
                    process.communicate()
                    break
        return line

    assert "is serving at" in run_until_serving([*command, "--ranks=2"])
    path = directory / "node-1" / "requests.corrupt-0"
    path.write_bytes(path.with_name("requests.sqlite3").read_bytes())
    options = ["--follow-forks", "--output=/dev/null", f"--trace-path={path}", "--inject=pread64:error=EIO"]
    assert "unreadable block" in run_until_serving([*STRACE_COMMAND, *options, *command, "--ranks=1"])
    assert "node-1" in (directory / "cluster.toml").read_text()
    assert "is serving at" in run_until_serving([*command, "--ranks=1"])


def test_init_syncs_an_authority_key_before_its_rename_and_the_directory_afterwards(tmp_path: Path) -> None:
    command = [*STRACE_COMMAND, "--trace=fsync,/^rename", str(BINARY), "init", f"--output={tmp_path}"]
    command += ["--model=/model", "--node=ws1=127.0.0.1"]
    trace = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    pattern = r'fsync\(\d+<(.+)/(.+)>\).*\nrename.*/\2".*\.key".*\nfsync\(\d+<\1>\)'
    assert len(re.findall(pattern, trace)) == 2, trace
