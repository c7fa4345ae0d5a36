"""The nginx settings of docs/api.md, in front of a real group."""

from collections.abc import Iterator
from typing import Any

import openai
import pytest
from local_group import (
    Group,
    run_keys_command,
    start_group,
    start_nginx,
    wait_for_key_status,
    wait_until,
)

HOST_NAME = "llm.example"
MIB = 1 << 20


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
    with start_nginx(tmp_path_factory.mktemp("nginx"), proxied_group.get_url()) as url:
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
