"""The nginx settings of docs/api.md, in front of a real group."""

import contextlib
import http.client
import http.server
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import openai
import pytest
from installed_group import NODE_ADDRESSES, start_installed_group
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


def test_settings_reach_each_node_of_an_installed_group(tmp_path: Path) -> None:
    with (
        start_installed_group(tmp_path, "generated:tiny") as group,
        start_nginx(tmp_path, *map(group.get_url, NODE_ADDRESSES.values()), authority_path=group.authority_path) as url,
    ):
        client = openai.OpenAI(base_url=f"{url}/v1", api_key=group.key, max_retries=0)
        statuses: list[Any] = [client.get("/cluster", cast_to=object) for _ in NODE_ADDRESSES]
        assert {status["reporting_node"] for status in statuses} == set(NODE_ADDRESSES)
        assert client.completions.create(model="caldera", prompt="A method", max_tokens=2).choices[0].finish_reason


@contextlib.contextmanager
def start_failing_relay(node_url: str, before_failure: Callable[[], object] = lambda: None) -> Iterator[str]:
    """Yields the URL of a relay that drops the first response to each method but GET, like a node that dies."""
    failed_methods = {"GET"}

    class Handler(http.server.BaseHTTPRequestHandler):
        def relay_call(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.closing(http.client.HTTPConnection(node_url.removeprefix("http://"))) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                content = response.read()
            if self.command in failed_methods:
                self.send_response_only(response.status)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(content)
            else:
                before_failure()
            failed_methods.add(self.command)

        do_GET = do_POST = do_DELETE = relay_call  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_call_that_nginx_repeats_is_saved_once_and_no_label_is_logged(tmp_path: Path) -> None:
    label = "P-1042"
    with (
        start_group(1, tmp_path / "group", "generated:tiny") as group,
        start_failing_relay(group.get_url()) as relay_url,
        start_nginx(tmp_path, relay_url, relay_url) as url,
    ):
        client = openai.OpenAI(base_url=f"{url}/v1", api_key="none", max_retries=0)
        body = {"prompt": "A method", "max_tokens": 2, "metadata": {"matter": label}}
        results: list[Any] = [
            client.post("/completions", body=body, cast_to=object, options={"headers": headers})
            for headers in ({}, {}, {"Idempotency-Key": "draft-1"}, {"Idempotency-Key": "draft-1"})
        ]
        listing: Any = client.get(f"/requests?metadata[matter]={label}", cast_to=object)
        assert sorted(request["id"] for request in listing["data"]) == sorted(result["id"] for result in results[:3])
        assert results[3]["id"] == results[2]["id"]
        client.delete(f"/requests?metadata[matter]={label}", cast_to=object)
    assert {path.name: label in path.read_text() for path in tmp_path.glob("*.log")} == {
        "access.log": False,
        "error.log": False,
    }


def test_nginx_does_not_save_a_deleted_call_again(tmp_path: Path) -> None:
    path = "/requests?metadata[matter]=P-1042"
    with (
        start_group(1, tmp_path / "group", "generated:tiny") as group,
        start_failing_relay(group.get_url(), lambda: group.create_client().delete(path, cast_to=object)) as relay_url,
        start_nginx(tmp_path, relay_url, relay_url) as url,
    ):
        client = openai.OpenAI(base_url=f"{url}/v1", api_key="none", max_retries=0)
        body = {"prompt": "A method", "max_tokens": 2, "metadata": {"matter": "P-1042"}}
        with pytest.raises(openai.APIStatusError) as refusal:
            client.post("/completions", body=body, cast_to=object)
        assert (refusal.value.status_code, refusal.value.code) == (410, "request_deleted")
        listing: Any = client.get(path, cast_to=object)
        assert listing["data"] == []
