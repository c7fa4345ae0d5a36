"""Stock clients get the text of one rank from eight ranks, also across a crash."""

import http.client
import http.server
import json
import os
import re
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import openai
import pytest
from local_group import (
    LONG_REPLY_MESSAGES,
    LONG_REPLY_PROMPT,
    LONG_REPLY_TOKEN_COUNT,
    REPOSITORY,
    Group,
    fetch_status_code,
    run_process,
    start_group,
    wait_until,
)
from ports import reserve_port

REQUEST: dict[str, Any] = {
    "model": "caldera",
    "messages": LONG_REPLY_MESSAGES,
    "temperature": 0,
    "max_tokens": LONG_REPLY_TOKEN_COUNT,
    "stream_options": {"include_usage": True},
}
CRASH_CHUNK_INDEX = 3


def read_across_crash(chunks: Iterator[Any], group: Group, rank: int) -> list[Any]:
    first_chunks = [next(chunks) for _ in range(CRASH_CHUNK_INDEX)]
    epoch = group.kill_rank(rank)
    all_chunks = first_chunks + list(chunks)
    group.assert_epoch_replaced(epoch)
    return all_chunks


def stream_chunks(client: openai.OpenAI, model: str = "caldera") -> Iterator[Any]:
    request: dict[str, Any] = REQUEST | {"model": model}
    return (chunk.model_dump() for chunk in client.chat.completions.create(stream=True, **request))


def join_content(chunks: list[Any]) -> str:
    return "".join(choice["delta"].get("content") or "" for chunk in chunks for choice in chunk["choices"])


def check_chunks(chunks: list[Any], expected_text: str) -> None:
    *token_chunks, final_chunk, usage_chunk = chunks
    assert [chunk["choices"][0]["token_index"] for chunk in token_chunks] == list(range(LONG_REPLY_TOKEN_COUNT))
    assert join_content(chunks) == expected_text
    assert final_chunk["choices"][0]["finish_reason"] == "length"
    assert (usage_chunk["choices"], usage_chunk["usage"]["completion_tokens"]) == ([], LONG_REPLY_TOKEN_COUNT)
    assert len({chunk["id"] for chunk in chunks}) == 1


def test_python_sdk_gets_an_answer_with_logprobs(group: Group) -> None:
    client = group.create_client(rank=5)
    completion = client.chat.completions.create(
        model=client.models.list().data[0].id,
        messages=[{"role": "user", "content": "What is the capital of France? Answer in one sentence."}],
        temperature=0,
        logprobs=True,
        top_logprobs=2,
    )
    choice = completion.choices[0]
    assert "Paris" in (choice.message.content or "")
    assert choice.finish_reason == "stop"
    assert choice.logprobs is not None and choice.logprobs.content
    assert all(entry.top_logprobs[0].token == entry.token and entry.logprob <= 0 for entry in choice.logprobs.content)


def test_python_sdk_raises_for_an_unsupported_parameter(group: Group) -> None:
    with pytest.raises(openai.BadRequestError) as raised:
        group.create_client().completions.create(model="caldera", prompt="A method", suffix="of claim 1")
    assert raised.value.param == "suffix"


@pytest.mark.parametrize("killed_rank", [0, 3])
def test_python_sdk_streams_across_a_crash(group: Group, expected_text: str, killed_rank: int) -> None:
    check_chunks(read_across_crash(stream_chunks(group.create_client(rank=1)), group, killed_rank), expected_text)


def test_structured_output_is_the_same_across_a_crash(group: Group) -> None:
    schema = {"type": "array", "items": {"type": "string", "maxLength": 20}, "minItems": 8, "maxItems": 8}
    response_format = {"type": "json_schema", "json_schema": {"name": "parts", "schema": schema}}
    request: Any = REQUEST | {"temperature": 1, "seed": 1, "max_tokens": 400, "response_format": response_format}
    completions = group.create_client(rank=1).chat.completions
    expected_json = join_content([chunk.model_dump() for chunk in completions.create(stream=True, **request)])
    assert len(json.loads(expected_json)) == 8
    chunks = (chunk.model_dump() for chunk in completions.create(stream=True, **request))
    assert join_content(read_across_crash(chunks, group, rank=0)) == expected_json


def test_javascript_sdk_streams_across_a_crash(group: Group, expected_text: str) -> None:
    command = ["node", str(Path(__file__).with_name("stream_chat.mjs")), f"{group.get_url()}/v1", json.dumps(REQUEST)]
    with run_process(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        *chunks, completion = read_across_crash(map(json.loads, process.stdout), group, rank=6)
        assert process.wait() == 0
    check_chunks(chunks, expected_text)
    assert completion["choices"][0]["message"]["content"] == expected_text


def test_javascript_sdk_lists_each_log_probability_once(group: Group) -> None:
    request = json.dumps(REQUEST | {"logprobs": True, "max_tokens": 3})
    command = ["node", str(Path(__file__).with_name("stream_chat.mjs")), f"{group.get_url()}/v1", request]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    assert len(json.loads(output.splitlines()[-1])["choices"][0]["logprobs"]["content"]) == 3


def test_python_sdk_lists_each_log_probability_once(group: Group) -> None:
    request: dict[str, Any] = REQUEST | {"logprobs": True, "max_tokens": 3, "n": 3}
    with group.create_client().chat.completions.stream(**request) as stream:
        choices = stream.until_done().current_completion_snapshot.choices
    assert [len(choice.logprobs.content or []) for choice in choices if choice.logprobs] == [3, 3, 3]


def test_example_resumes_on_another_node(group: Group, expected_text: str) -> None:
    command = [sys.executable, str(REPOSITORY / "examples/resume.py"), f"--max-tokens={LONG_REPLY_TOKEN_COUNT}"]
    command += [LONG_REPLY_PROMPT, group.get_url(2), group.get_url(4)]
    with run_process(command, stdout=subprocess.PIPE) as process:
        output = process.stdout
        assert output is not None
        characters = read_across_crash(iter(lambda: output.read(1), ""), group, rank=2)
        assert process.wait() == 0
    assert "".join(characters) == expected_text + "\n"


@pytest.fixture(scope="module")
def no_restart_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
    """A killed rank of this group does not return."""
    with start_group(
        2, tmp_path_factory.mktemp("no-restart"), arguments=["--no-restart", "--outage-grace-s=1"]
    ) as group:
        yield group


@pytest.fixture(scope="module")
def echo_url() -> Iterator[str]:
    """A server that refuses every call, with its body in hexadecimal as the error's message."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            message = f"body={self.rfile.read(int(self.headers['Content-Length'])).hex()}"
            self.send_response(400)
            self.end_headers()
            self.wfile.write(json.dumps({"error": {"message": message}}).encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture(scope="module")
def gateway(
    shared_group: Group, no_restart_group: Group, echo_url: str, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[openai.OpenAI]:
    """A client of a LiteLLM proxy with the configuration of docs/api.md, for `caldera`, `no-restart` and `echo`.

    The model `translated` is `caldera` without `supported_endpoints`.
    """
    [config] = re.findall(r"```yaml\n(.*?)```", (REPOSITORY / "docs/api.md").read_text(), re.DOTALL)
    settings, separator, model = config.partition("model_list:\n")
    models = [
        model.replace("name: caldera", f"name: {name}").replace("http://127.0.0.1:8080", url)
        for name, url in (
            ("caldera", shared_group.get_url()),
            ("no-restart", no_restart_group.get_url()),
            ("echo", echo_url),
        )
    ]
    models.append(
        re.sub(r" *model_info.*\n( *support.*\n)*", "", models[0]).replace("name: caldera", "name: translated")
    )
    config_path = tmp_path_factory.mktemp("litellm") / "config.yaml"
    config_path.write_text("".join([settings, separator, *models]))
    port, master_key = reserve_port(), f"sk-{os.urandom(16).hex()}"
    command = [
        str(Path(sys.executable).with_name("litellm")),
        f"--config={config_path}",
        "--host=127.0.0.1",
        f"--port={port}",
    ]
    download_settings = {"LITELLM_LOCAL_MODEL_COST_MAP": "True", "LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS": "True"}
    environment = os.environ | download_settings | {"LITELLM_MASTER_KEY": master_key}
    with run_process(command, env=environment):
        url = f"http://127.0.0.1:{port}"
        wait_until(lambda: fetch_status_code(f"{url}/health/liveliness") == 200, "LiteLLM serves")
        yield openai.OpenAI(base_url=url, api_key=master_key, max_retries=0)


def test_litellm_forwards_the_labels_of_every_api(group: Group, gateway: openai.OpenAI) -> None:
    labels = {"metadata": {"matter": "P-1042"}}
    bodies: dict[str, dict[str, Any]] = {
        "/chat/completions": {"messages": LONG_REPLY_MESSAGES, "max_tokens": 16},
        "/responses": {"input": LONG_REPLY_PROMPT, "max_output_tokens": 16},
        "/completions": {"prompt": LONG_REPLY_PROMPT, "max_tokens": 16, "extra_body": labels},
        "/v1/messages": {"messages": LONG_REPLY_MESSAGES, "max_tokens": 16, "extra_body": labels},
    }
    deleted_counts = {}
    for path, body in bodies.items():
        model = "translated" if path == "/v1/messages" else "caldera"
        gateway.post(path, body=body | labels | {"model": model}, cast_to=object)
        deletion: Any = group.create_client().delete("/requests?metadata[matter]=P-1042", cast_to=object)
        deleted_counts[path] = len(deletion["data"])
    assert deleted_counts == dict.fromkeys(bodies, 1)


def count_requests_with_last_label(group: Group, gateway: openai.OpenAI, path: str, is_in_extra_body: bool) -> int:
    matter = os.urandom(8).hex()
    labels = {"metadata": {f"label_{index}": "value" for index in range(16)} | {"matter": matter}}
    members: dict[str, Any] = {
        "/chat/completions": {"messages": LONG_REPLY_MESSAGES, "max_tokens": 1},
        "/responses": {"input": LONG_REPLY_PROMPT, "max_output_tokens": 16},
        "/completions": {"prompt": LONG_REPLY_PROMPT, "max_tokens": 1},
    }
    body = {"model": "caldera"} | members[path] | ({"extra_body": labels} if is_in_extra_body else labels)
    gateway.post(path, body=body, cast_to=object)
    deletion: Any = group.create_client().delete(f"/requests?metadata[matter]={matter}", cast_to=object)
    return len(deletion["data"])


@pytest.mark.parametrize("path", ["/chat/completions", "/responses", "/completions"])
def test_litellm_forwards_over_16_labels_in_extra_body(group: Group, gateway: openai.OpenAI, path: str) -> None:
    assert count_requests_with_last_label(group, gateway, path, is_in_extra_body=True) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LiteLLM forwards only 16 members of `metadata`")
def test_known_issue_litellm_forwards_over_16_labels(group: Group, gateway: openai.OpenAI) -> None:
    assert count_requests_with_last_label(group, gateway, "/chat/completions", is_in_extra_body=False) == 1


def test_litellm_forwards_the_labels_of_a_compaction(group: Group, gateway: openai.OpenAI) -> None:
    matter = os.urandom(8).hex()
    body = {"model": "caldera", "input": LONG_REPLY_PROMPT, "max_output_tokens": 16, "temperature": 0}
    with pytest.raises(openai.BadRequestError, match="the summary reached the token limit"):
        gateway.post("/responses/compact", body=body | {"metadata": {"matter": matter}}, cast_to=object)
    deletion: Any = group.create_client().delete(f"/requests?metadata[matter]={matter}", cast_to=object)
    assert len(deletion["data"]) == 1


def test_litellm_starts_a_chat_with_a_chunk_without_log_probabilities(gateway: openai.OpenAI) -> None:
    request: Any = REQUEST | {"logprobs": True, "max_tokens": 3}
    choices = [choice for chunk in gateway.chat.completions.create(**request, stream=True) for choice in chunk.choices]
    assert [bool(choice.logprobs) for choice in choices[:4]] == [False, True, True, True]


def test_litellm_forwards_the_documents_of_the_messages_api(group: Group, gateway: openai.OpenAI) -> None:
    document = {"type": "document", "source": {"type": "text", "media_type": "text/plain", "data": LONG_REPLY_PROMPT}}
    messages = [{"role": "user", "content": [document, {"type": "text", "text": "Summarize it."}]}]
    body = {"model": "caldera", "messages": messages, "max_tokens": 1}
    message: Any = gateway.post("/v1/messages", body=body, cast_to=object)
    expected: Any = group.create_client().post("/messages/count_tokens", body=body, cast_to=object)
    usage = message["usage"]
    assert usage["input_tokens"] + usage.get("cache_read_input_tokens", 0) == expected["input_tokens"]


def fetch_forwarded_members(gateway: openai.OpenAI, path: str, members: dict[str, Any]) -> dict[str, Any]:
    body = {"model": "echo", "messages": LONG_REPLY_MESSAGES, "max_tokens": 2000} | members
    with pytest.raises(openai.BadRequestError) as raised:
        gateway.post(path, body=body, cast_to=object)
    forwarded = json.loads(bytes.fromhex(re.findall("body=([0-9a-f]+)", raised.value.response.text)[0]))
    return {name: forwarded.get(name) for name in members}


@pytest.mark.parametrize(
    ("path", "members"),
    [
        ("/v1/messages", {"thinking": {"type": "adaptive"}, "output_config": {"effort": "low"}}),
        ("/v1/messages", {"thinking": {"type": "enabled", "budget_tokens": 1024}, "temperature": 0}),
        ("/chat/completions", {"stop": list("abcde")}),
    ],
)
def test_litellm_forwards_reasoning_settings_and_every_stop_string(
    gateway: openai.OpenAI, path: str, members: dict[str, Any]
) -> None:
    assert fetch_forwarded_members(gateway, path, members) == members


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LiteLLM drops members that Anthropic's API lacks")
def test_known_issue_litellm_forwards_the_cache_salt_and_the_seed_of_messages(gateway: openai.OpenAI) -> None:
    members = {"cache_salt": "P-1042", "seed": 1}
    assert fetch_forwarded_members(gateway, "/v1/messages", members) == members


def test_litellm_interrupts_an_abandoned_call(group: Group, gateway: openai.OpenAI) -> None:
    matter, client = os.urandom(8).hex(), group.create_client()
    body = {"model": "caldera", "messages": LONG_REPLY_MESSAGES, "max_tokens": 2000, "ignore_eos": True}

    def list_statuses() -> list[str]:
        listing: Any = client.get(f"/requests?metadata[matter]={matter}", cast_to=object)
        return [request["status"] for request in listing["data"]]

    connection = http.client.HTTPConnection(gateway.base_url.host, gateway.base_url.port)
    headers = {"Authorization": f"Bearer {gateway.api_key}", "Content-Type": "application/json"}
    connection.request("POST", "/chat/completions", json.dumps(body | {"metadata": {"matter": matter}}), headers)
    wait_until(list_statuses, "the request is saved")
    connection.close()
    wait_until(lambda: list_statuses() != ["running"], "the request stops")
    assert list_statuses() == ["interrupted"]


@pytest.mark.parametrize("path", ["/chat/completions", "/responses", "/v1/messages"])
@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_litellm_repeats_no_cancelled_or_deleted_call(
    group: Group, gateway: openai.OpenAI, path: str, is_streamed: bool, is_deleted: bool
) -> None:
    # LiteLLM repeats a stream only before its first token. The unique start prevents a cache hit.
    matter = os.urandom(8).hex()
    messages = [{"role": "user", "content": matter + LONG_REPLY_PROMPT * 400}]
    members: dict[str, Any] = {
        "/chat/completions": {"messages": messages},
        "/responses": {"input": messages},
        "/v1/messages": {"messages": messages, "max_tokens": 2000},
    }
    body = {"model": "caldera", "stream": is_streamed, "metadata": {"user_id": matter}} | members[path]
    client = group.create_client()

    def list_statuses() -> dict[str, str]:
        listing: Any = client.get(f"/requests?metadata[user_id]={matter}", cast_to=object)
        return {request["id"]: request["status"] for request in listing["data"]}

    def send_call() -> str:
        try:
            return gateway.with_options(max_retries=2).post(path, body=body, cast_to=str)
        except openai.APIStatusError as error:
            return error.response.text

    with ThreadPoolExecutor() as executor:
        call = executor.submit(send_call)
        wait_until(list_statuses, "the request is saved")
        [request_id] = list_statuses()
        if is_deleted:
            client.delete(f"/requests/{request_id}", cast_to=object)
        else:
            client.post(f"/requests/{request_id}/cancel", cast_to=object)
        wait_until(lambda: call.done() or set(list_statuses()) - {request_id}, "the call ends or is repeated")
        statuses = list_statuses()
        while not call.done():
            client.delete(f"/requests?metadata[user_id]={matter}", cast_to=object)
    assert statuses == ({} if is_deleted else {request_id: "cancelled"})
    assert f"(request {request_id}, last delivered index" in call.result()
    # A cooldown of the deployment would give status 429.
    gateway.chat.completions.create(model="caldera", messages=LONG_REPLY_MESSAGES, max_tokens=1)


def test_litellm_streams_across_a_crash(group: Group, expected_text: str, gateway: openai.OpenAI) -> None:
    assert join_content(read_across_crash(stream_chunks(gateway), group, rank=4)) == expected_text


def test_permanent_loss_raises_directly_and_through_litellm(no_restart_group: Group, gateway: openai.OpenAI) -> None:
    streams = [stream_chunks(client, "no-restart") for client in (gateway, no_restart_group.create_client())]
    chunk_lists = [[next(stream)] for stream in streams]
    no_restart_group.kill_rank(1)
    for stream, chunks in zip(streams, chunk_lists, strict=True):
        with pytest.raises(openai.APIError, match=f"request {chunks[0]['id']}, last delivered index") as raised:
            chunks.extend(stream)
        assert not any(choice["finish_reason"] for chunk in chunks for choice in chunk["choices"])
    body: Any = raised.value.body
    assert (body["code"], body["last_delivered_index"]) == ("group_unavailable", len(chunks) - 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LiteLLM writes the error for a dead node itself")
def test_known_issue_litellm_names_the_request_of_a_dead_node(group: Group, gateway: openai.OpenAI) -> None:
    request: Any = REQUEST | {"max_tokens": 2000, "extra_body": {"ignore_eos": True}}
    stream = gateway.chat.completions.create(**request, stream=True)
    request_id = next(stream).id
    group.kill_rank(0)
    with pytest.raises(openai.APIError) as raised:
        list(stream)
    assert request_id in raised.value.message


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="LiteLLM ends the stream with `response.failed`")
def test_known_issue_litellm_raises_for_a_responses_stream_of_a_dead_node(group: Group, gateway: openai.OpenAI) -> None:
    # A cooldown of the model `caldera` after the previous test would give status 429.
    request: Any = {"model": "translated", "input": LONG_REPLY_PROMPT, "max_output_tokens": 2000}
    stream = gateway.responses.create(**request, stream=True, extra_body={"ignore_eos": True})
    next(event for event in stream if event.type == "response.output_text.delta")
    group.kill_rank(0)
    with pytest.raises(openai.APIError):
        assert [event.type for event in stream][-1] == "response.failed"
