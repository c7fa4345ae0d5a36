"""The nginx settings of docs/clients.md, in front of a real group."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import openai
import pytest
from local_group import (
    REPOSITORY,
    Group,
    fetch_status_code,
    find_free_ports,
    run_keys_command,
    run_process,
    start_group,
    wait_for_key_status,
    wait_until,
)

HOST_NAME = "llm.example"
MIB = 1 << 20


def write_nginx_config(directory: Path, port: int, upstream_url: str) -> Path:
    """nginx cannot create temporary files, so a request fails if nginx buffers it on disk."""
    [location] = re.findall(r"```nginx\n(.*?)```", (REPOSITORY / "docs/clients.md").read_text(), re.DOTALL)
    temporary_path = directory / "not-a-directory"
    temporary_path.touch()
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = "".join(f"{module}_temp_path {temporary_path};" for module in modules)
    path = directory / "nginx.conf"
    path.write_text(
        f"user {directory.owner()} {directory.group()}; daemon off; master_process off; pid nginx.pid; events {{}}"
        f"http {{ access_log off; {temporary_paths}"
        f"server {{ listen 127.0.0.1:{port}; {location.replace('http://127.0.0.1:8080', upstream_url)} }} }}"
    )
    return path


@pytest.fixture(scope="module")
def proxied_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
    with start_group(2, tmp_path_factory.mktemp("proxied"), arguments=[f"--allowed-host={HOST_NAME}"]) as group:
        yield group


@pytest.fixture(scope="module")
def client(proxied_group: Group, tmp_path_factory: pytest.TempPathFactory) -> Iterator[openai.OpenAI]:
    """Sends the headers of a browser that has opened the proxy by its name."""
    wait_for_key_status(proxied_group, "none", 401)
    key = run_keys_command(proxied_group, "create", "alice")
    wait_for_key_status(proxied_group, key, 200)
    directory, port = tmp_path_factory.mktemp("nginx"), find_free_ports(1)
    config_path = write_nginx_config(directory, port, proxied_group.get_url())
    url = f"http://127.0.0.1:{port}"
    with run_process(["nginx", "-e", "stderr", "-p", str(directory), "-c", str(config_path)]) as process:
        wait_until(lambda: process.poll() is not None or fetch_status_code(f"{url}/health") == 200, "nginx serves")
        assert process.poll() is None, "nginx exited"
        headers = {"Host": HOST_NAME, "Origin": f"https://{HOST_NAME}"}
        yield openai.OpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0, default_headers=headers)


def test_closing_a_stream_interrupts_the_request(client: openai.OpenAI) -> None:
    stream = client.completions.create(model="caldera", prompt="A method", stream=True, extra_body={"ignore_eos": True})
    with stream:
        request_id = next(stream).id

    def fetch_request() -> Any:
        return client.get(f"/requests/{request_id}", cast_to=object)

    wait_until(lambda: fetch_request()["status"] != "running", "the request stops")
    assert fetch_request()["status"] == "interrupted"


def test_body_near_the_limit_passes_without_a_temporary_file(client: openai.OpenAI) -> None:
    completion = client.completions.create(model="caldera", prompt="A method", max_tokens=2, user="x" * 15 * MIB)
    assert completion.choices[0].finish_reason == "length"


def test_another_host_name_is_refused(client: openai.OpenAI) -> None:
    with pytest.raises(openai.PermissionDeniedError) as raised:
        client.models.list(extra_headers={"Host": "other.example"})
    assert raised.value.code == "foreign_host"
