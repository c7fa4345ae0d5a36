"""Every member of the SDKs' request types has a verdict, and replies are valid by the SDKs' response types."""

import importlib
import json
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any

import anthropic
import openai
import pytest
from anthropic.types import ParsedTextBlock
from local_group import BINARY, Group, start_group
from openai.types.chat import ParsedChatCompletionMessage
from openai.types.responses import ParsedResponseOutputItem
from sdk_types import Member, list_enumerated_options, walk_type

MESSAGES: Any = [{"role": "user", "content": "Hello"}]
RESPONSES_MODULES = ["openai.types.responses", "openai.types.beta"]
MESSAGES_MODULES = ["anthropic.types", "anthropic.types.beta"]
# By path: a valid body, the path whose verdicts apply, and the modules and name of the SDK's type.
ENDPOINTS: dict[str, tuple[dict[str, Any], str, list[str], str]] = {
    "/v1/completions": ({"prompt": "Hello"}, "/v1/completions", ["openai.types"], "CompletionCreateParams"),
    "/v1/chat/completions": (
        {"messages": MESSAGES},
        "/v1/chat/completions",
        ["openai.types.chat"],
        "CompletionCreateParams",
    ),
    "/v1/responses": ({"input": "Hello"}, "/v1/responses", RESPONSES_MODULES, "ResponseCreateParams"),
    "/v1/responses/compact": ({"input": "Hello"}, "/v1/responses/compact", RESPONSES_MODULES, "ResponseCompactParams"),
    "/v1/responses/input_tokens": (
        {"input": "Hello"},
        "/v1/responses",
        ["openai.types.responses", "openai.types.beta.responses"],
        "InputTokenCountParams",
    ),
    "/v1/messages": ({"messages": MESSAGES}, "/v1/messages", MESSAGES_MODULES, "MessageCreateParams"),
    "/v1/messages/count_tokens": ({"messages": MESSAGES}, "/v1/messages", MESSAGES_MODULES, "MessageCountTokensParams"),
}
TEMPLATE = (
    "{% if tools %}{{ tools | tojson }}<tool_call></tool_call>{% endif %}"
    "{% for message in messages %}{{ message.role }}: {{ message.reasoning_content or '' }}{{ message.content }}"
    "{{ message.tool_calls | tojson if message.tool_calls }}\n{% endfor %}"
    "assistant: {{ '<think>' if enable_thinking }}"
)
SCHEMA: Any = {"type": "object", "properties": {"a": {"const": 1}}, "required": ["a"], "additionalProperties": False}

# The starts of the enumerated values that would change a reply, or that need another parameter.
OPTIONS_WITH_AN_EFFECT = (
    *("audio.", "compaction.", "thread.", "resumption.type=enabled", "reasoning.mode=pro", "tool_choice"),
    *("response_format.type=json_schema", "web_search_options.", "verbosity=low", "verbosity=high"),
)


def list_members(path: str) -> Iterator[Member]:
    _, shape_name, module_names, type_name = ENDPOINTS[path]
    for module_name in module_names:
        yield from walk_type(getattr(importlib.import_module(module_name), type_name), shape_name, "", dict)


@pytest.fixture(scope="module")
def random_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
    directory = tmp_path_factory.mktemp("sdk-types")
    model_path, template_path = directory / "model.gguf", directory / "template.jinja"
    subprocess.run([BINARY, "generate-model", model_path, "--shape", "tiny"], check=True)
    template_path.write_text(TEMPLATE)
    with start_group(2, directory / "data", str(model_path), [f"--chat-template={template_path}"]) as group:
        yield group


@pytest.fixture
def anthropic_client(random_group: Group) -> anthropic.Anthropic:
    return anthropic.Anthropic(base_url=random_group.get_url(1), api_key="none", _strict_response_validation=True)


@pytest.mark.parametrize("path", ENDPOINTS)
def test_every_request_member_has_a_verdict(path: str) -> None:
    members = list(list_members(path))
    assert any(member.verdict == "applied" for member in members)
    assert {member.path for member in members if member.verdict is None} == set()


@pytest.mark.parametrize(
    ("annotation", "shape_name"),
    [(ParsedChatCompletionMessage, "chat_message"), (ParsedResponseOutputItem, "item"), (ParsedTextBlock, "part")],
)
def test_every_member_of_a_reply_that_returns_as_input_has_a_verdict(annotation: Any, shape_name: str) -> None:
    members = list(walk_type(annotation, shape_name, "reply", dict))
    assert members
    assert {member.path for member in members if member.verdict is None} == set()


@pytest.mark.parametrize("path", ENDPOINTS)
def test_every_unsupported_member_and_type_gets_status_400_with_its_path(random_group: Group, path: str) -> None:
    members = [member for member in list_members(path) if member.verdict in ("restricted", "unknown_type")]
    assert members
    for member in members:
        parameters = {"model": "caldera"} | ENDPOINTS[path][0] | member.parameters
        if "input" in member.parameters:
            parameters["input"] += MESSAGES
        body = json.dumps(parameters)
        with pytest.raises(urllib.error.HTTPError) as refusal:
            urllib.request.urlopen(random_group.get_url() + path, body.encode(), timeout=60).close()
            pytest.fail(f"{path} accepted {body}")
        # An error may name another member of the same object, if the sample lacks a required one.
        object_path = member.path.rsplit(".", 1)[0]
        assert refusal.value.code == 400 and json.load(refusal.value)["error"]["param"].startswith(object_path), body


def test_openai_replies_match_the_response_types(random_group: Group) -> None:
    client = openai.OpenAI(base_url=f"{random_group.get_url(1)}/v1", api_key="none", _strict_response_validation=True)
    function = {"name": "save", "parameters": SCHEMA, "strict": True}
    chat_call: Any = {"tools": [{"type": "function", "function": function}], "tool_choice": "required"}
    response_call = {"tools": [{"type": "function", **function}], "tool_choice": "required"}
    common: dict[str, Any] = {"model": "caldera", "temperature": 0, "parallel_tool_calls": False}
    for options, max_token_count, expected_reason in [
        ({"logprobs": True}, 3, "length"),
        (chat_call, 999, "tool_calls"),
    ]:
        request = {**common, **options, "messages": MESSAGES, "max_tokens": max_token_count}
        assert client.chat.completions.create(**request).choices[0].finish_reason == expected_reason
        chunks = list(client.chat.completions.create(**request, stream=True))
        assert chunks[-1].choices[0].finish_reason == expected_reason
    cases: list[tuple[dict[str, Any], int, str]] = [
        ({}, 3, "incomplete"),
        ({"reasoning": {"effort": "low"}}, 3, "incomplete"),
        (response_call, 999, "completed"),
    ]
    for options, max_token_count, expected_status in cases:
        request = {**common, **options, "input": "Hello", "max_output_tokens": max_token_count}
        response = client.responses.create(**request)
        assert response.status == expected_status
        assert list(client.responses.create(**request, stream=True))[-1].type == f"response.{expected_status}"
        history = [*MESSAGES, *(item.model_dump() for item in response.output), *MESSAGES]
        count = client.responses.input_tokens.count(input=history, tools=request.get("tools"))
        assert count.input_tokens > response.usage.input_tokens
    assert client.completions.create(model="caldera", prompt="Hello", max_tokens=3, logprobs=2).choices[0].logprobs


def test_anthropic_replies_match_the_response_types(anthropic_client: anthropic.Anthropic) -> None:
    choice = {"type": "any", "disable_parallel_tool_use": True}
    call: Any = {
        "tools": [{"name": "save", "input_schema": SCHEMA, "strict": True}],
        "tool_choice": choice,
        "max_tokens": 999,
    }
    resources: list[Any] = [anthropic_client.messages, anthropic_client.beta.messages]
    for messages in resources:
        for options, expected_reason in [(call, "tool_use"), ({"max_tokens": 3}, "max_tokens")]:
            request = {"model": "caldera", "messages": MESSAGES, "extra_body": {"temperature": 0}, **options}
            assert messages.create(**request).stop_reason == expected_reason
            assert list(messages.create(**request, stream=True))[-2].delta.stop_reason == expected_reason


def test_omitted_thinking_survives_a_crash_and_returns_to_the_prompt(
    random_group: Group, anthropic_client: anthropic.Anthropic
) -> None:
    request: Any = {"model": "caldera", "messages": MESSAGES, "max_tokens": 2000}
    request["extra_body"] = {"seed": 1, "ignore_eos": True}
    expected = anthropic_client.messages.create(**request, thinking={"type": "adaptive"})
    with anthropic_client.messages.stream(**request, thinking={"type": "adaptive", "display": "omitted"}) as stream:
        epoch = random_group.kill_rank(0)
        omitted = stream.get_final_message()
    random_group.assert_epoch_replaced(epoch)
    assert omitted.content[0].type == "thinking" and omitted.content[0].thinking == ""
    histories: list[Any] = [[*MESSAGES, reply.to_param(), *MESSAGES] for reply in (expected, omitted)]
    counts = [anthropic_client.messages.count_tokens(model="caldera", messages=history) for history in histories]
    assert counts[0].input_tokens == counts[1].input_tokens > 1000


def test_heartbeat_inside_a_text_changes_no_snapshot_of_the_stream_helper(random_group: Group) -> None:
    client = openai.OpenAI(base_url=f"{random_group.get_url(1)}/v1", api_key="none", _strict_response_validation=True)
    request: Any = {"model": "caldera", "input": "Hello", "max_output_tokens": 3000, "temperature": 0}
    with client.responses.stream(**request, extra_body={"ignore_eos": True, "logit_bias": {"100": 100}}) as stream:
        next(event for event in stream if event.type == "response.output_text.delta")
        with random_group.pause_rank(0):
            heartbeat = next(event for event in stream if event.type == "response.in_progress")
        events = list(stream)
    [text] = [event.text for event in events if event.type == "response.output_text.done"]
    assert events[0].sequence_number in (heartbeat.sequence_number, heartbeat.sequence_number + 1)
    assert [event.snapshot for event in events if event.type == "response.output_text.delta"][-1] == text
    assert heartbeat.response.output_text and text.startswith(heartbeat.response.output_text)


@pytest.mark.parametrize("path", ["/v1/responses", "/v1/messages"])
def test_every_built_in_tool_is_omitted_and_named_in_the_header(random_group: Group, path: str) -> None:
    members = [member for member in list_members(path) if member.verdict == "built_in_tool"]
    assert members
    for member in members:
        limit_name = "max_tokens" if path == "/v1/messages" else "max_output_tokens"
        parameters = {"model": "caldera", limit_name: 1} | ENDPOINTS[path][0] | member.parameters
        if "input" in member.parameters:
            parameters["input"] += MESSAGES
        body = json.dumps(parameters)
        with urllib.request.urlopen(random_group.get_url() + path, body.encode(), timeout=60) as response:
            assert f'"type": "{response.headers["x-caldera-omitted-tools"]}"' in body


@pytest.mark.parametrize("path", ["/v1/chat/completions", "/v1/responses", "/v1/messages"])
def test_every_enumerated_value_of_an_option_is_accepted(random_group: Group, path: str) -> None:
    body, _, module_names, type_name = ENDPOINTS[path]
    limit = {"max_output_tokens" if path == "/v1/responses" else "max_tokens": 1}
    refusals = set()
    for module_name in module_names:
        for name, value in list_enumerated_options(getattr(importlib.import_module(module_name), type_name)):
            try:
                urllib.request.urlopen(random_group.get_url() + path, json.dumps(body | limit | value).encode()).close()
            except urllib.error.HTTPError:
                refusals.add(name)
    assert refusals and [name for name in refusals if not name.startswith(OPTIONS_WITH_AN_EFFECT)] == []
