"""Runs `caldera up` for the client tests.

CALDERA_BINARY (default: target/release/caldera), CALDERA_TEST_MODEL and CALDERA_TEST_TOOL_MODEL override the defaults.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from openai import OpenAI
from openai.types.chat import ChatCompletionMessageParam
from ports import reserve_port

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("CALDERA_BINARY", str(REPOSITORY / "target/release/caldera"))
MODEL = os.environ.get("CALDERA_TEST_MODEL", "hf:HuggingFaceTB/SmolLM2-360M-Instruct")
TOOL_MODEL = os.environ.get("CALDERA_TEST_TOOL_MODEL", "hf:ibm-granite/granite-3.1-1b-a400m-instruct")
# Covers the download of the model.
START_TIMEOUT_S = 600
# Of the browser.
TIMEOUT_MS = 120_000

# Its reply is longer than LONG_REPLY_TOKEN_COUNT, so a crash after the first tokens is inside the stream.
LONG_REPLY_PROMPT = "Explain in detail, step by step, how a bicycle works."
LONG_REPLY_MESSAGES: list[ChatCompletionMessageParam] = [{"role": "user", "content": LONG_REPLY_PROMPT}]
LONG_REPLY_TOKEN_COUNT = 96


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s until {description}")
        time.sleep(0.05)


def fetch_status_code(url: str, api_key: str = "none") -> int | None:
    """Returns None if there is no connection."""
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {api_key}"})
    try:
        with urllib.request.urlopen(request, timeout=5) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


@contextlib.contextmanager
def run_process(command: list[str], **options: Any) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@dataclass
class Group:
    rank_count: int
    data_directory: Path

    def get_url(self, rank: int = 0) -> str:
        nodes = tomllib.loads((self.data_directory / "cluster.toml").read_text())["node"]
        return f"http://{nodes[rank]['api']}"

    def create_client(self, rank: int = 0, api_key: str = "none") -> OpenAI:
        return OpenAI(base_url=f"{self.get_url(rank)}/v1", api_key=api_key, max_retries=0)

    def fetch_status(self, rank: int = 0, api_key: str = "none") -> Any:
        url, headers = f"{self.get_url(rank)}/v1/cluster", {"Authorization": f"Bearer {api_key}"}
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
            return json.load(response)

    def is_serving(self) -> bool:
        # The cluster file is absent or incomplete until `caldera up` has chosen the ports.
        with contextlib.suppress(FileNotFoundError, LookupError, tomllib.TOMLDecodeError):
            return all(fetch_status_code(f"{self.get_url(rank)}/health") == 200 for rank in range(self.rank_count))
        return False

    def kill_rank(self, rank: int) -> int:
        """Returns the epoch that this ends. `caldera up` restarts the node."""
        status = self.fetch_status()
        os.kill(status["nodes"][rank]["pid"], signal.SIGKILL)
        return int(status["epoch"])

    @contextlib.contextmanager
    def pause_rank(self, rank: int, api_key: str = "none") -> Iterator[None]:
        pid = self.fetch_status(api_key=api_key)["nodes"][rank]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def assert_epoch_replaced(self, epoch: int) -> None:
        """Called when a stream has just ended, this shows that it ended after the recovery."""
        assert (self.fetch_status()["epoch"] or 0) > epoch, "the stream ended before the crash took effect"


@contextlib.contextmanager
def start_group(
    rank_count: int,
    data_directory: Path,
    model: str = MODEL,
    arguments: Sequence[str] = (),
    launcher: Sequence[str] = (),
) -> Iterator[Group]:
    """`launcher` is a command that executes its arguments."""
    group = Group(rank_count, data_directory)
    options = {"model": model, "ranks": rank_count, "port": 0, "data-dir": data_directory}
    options |= {"threads": 2 if rank_count == 1 else 1, "wait": "park", "kv-memory": "512MiB"}
    command = [*launcher, BINARY, "up", *arguments, *(f"--{name}={value}" for name, value in options.items())]
    with run_process(command) as process:
        wait_until(lambda: process.poll() is not None or group.is_serving(), "the group serves", START_TIMEOUT_S)
        assert process.poll() is None, "caldera up exited"
        yield group


def run_keys_command(group: Group, *arguments: str) -> str:
    command = [BINARY, "keys", *arguments, "--config", str(group.data_directory), "--name", "node-1"]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def wait_for_key_status(group: Group, key: str, expected_code: int) -> None:
    urls = [f"{group.get_url(rank)}/v1/models" for rank in range(group.rank_count)]
    wait_until(
        lambda: all(fetch_status_code(url, key) == expected_code for url in urls), f"all nodes answer {expected_code}"
    )


def write_nginx_config(directory: Path, port: int, upstream_urls: Sequence[str], authority_path: Path | None) -> Path:
    """nginx cannot create temporary files, so a request fails if nginx buffers it on disk."""
    upstream, location = re.findall(r"```nginx\n(.*?)```", (REPOSITORY / "docs/api.md").read_text(), re.DOTALL)
    [server] = re.findall(r"server .*?;", upstream)
    servers = [server.replace("192.168.1.11:8443", url.split("//")[1]) for url in upstream_urls]
    location = location.replace("llm.example", "localhost").replace("/path/to/api-ca.crt", str(authority_path))
    if authority_path is None:
        location = re.sub(r"proxy_ssl_.*;", "", location.replace("https://", "http://"))
    temporary_path = directory / "not-a-directory"
    temporary_path.touch()
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = "".join(f"{module}_temp_path {temporary_path};" for module in modules)
    path = directory / "nginx.conf"
    path.write_text(
        f"user {directory.owner()} {directory.group()}; daemon off; master_process off; pid nginx.pid; events {{}}"
        f"http {{ access_log access.log; error_log error.log; {temporary_paths}"
        f"{upstream.replace(server, ' '.join(servers))}"
        f"server {{ listen 127.0.0.1:{port}; {location} }} }}"
    )
    return path


@contextlib.contextmanager
def start_nginx(directory: Path, *upstream_urls: str, authority_path: Path | None = None) -> Iterator[str]:
    """Yields the URL of a proxy with the settings of docs/api.md. `authority_path` is that of an installed group."""
    port = reserve_port()
    config_path, url = write_nginx_config(directory, port, upstream_urls, authority_path), f"http://127.0.0.1:{port}"
    with run_process(["nginx", "-e", "stderr", "-p", str(directory), "-c", str(config_path)]) as process:
        wait_until(lambda: process.poll() is not None or fetch_status_code(f"{url}/health") == 200, "nginx serves")
        assert process.poll() is None, "nginx exited"
        yield url
