"""Reasoning, tool calls and a long context of a real model on eight ranks.

It downloads 6 GB and takes minutes, so it runs only with CALDERA_REASONING_MODEL=hf:HuggingFaceTB/SmolLM3-3B.
"""

import json
import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import anthropic
import openai
import pytest
from local_group import start_group
from test_tools import QUESTION, REQUEST, check_weather_call

MODEL = os.environ.get("CALDERA_REASONING_MODEL", "")
NO_REASONING: dict[str, Any] = {"reasoning_effort": "none"}
pytestmark = pytest.mark.skipif(not MODEL, reason="CALDERA_REASONING_MODEL is not set")


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[openai.OpenAI]:
    arguments = ["--quantize=q8_0", "--precision=standard"]
    with start_group(8, tmp_path_factory.mktemp("reasoning"), MODEL, arguments) as group:
        yield group.create_client(rank=2).with_options(timeout=3600)


def complete_prompt(client: openai.OpenAI, prompt: str, **options: Any) -> Any:
    messages: Any = [{"role": "user", "content": prompt}]
    return client.chat.completions.create(model="caldera", messages=messages, temperature=0, **options)


def test_reasoning_is_separate_from_the_answer_and_can_be_disabled(client: openai.OpenAI) -> None:
    prompt = "What is 17 + 26? Be brief."
    message = complete_prompt(client, prompt, max_tokens=1500).choices[0].message
    assert "17" in message.reasoning_content
    assert "43" in message.content
    assert "think>" not in message.content
    message = complete_prompt(client, prompt, max_tokens=100, **NO_REASONING).choices[0].message
    assert not getattr(message, "reasoning_content", None)
    assert "43" in message.content


def test_python_sdk_gets_a_call_and_an_answer_from_its_result(client: openai.OpenAI) -> None:
    request: Any = REQUEST | NO_REASONING | {"max_tokens": 200}
    choice = client.chat.completions.create(**request).choices[0]
    check_weather_call(choice.model_dump())
    result = {"role": "tool", "tool_call_id": choice.message.tool_calls[0].id, "content": '{"temperature_c": 17}'}
    follow_up: dict[str, Any] = request | {"messages": [QUESTION, choice.message, result]}
    answer = client.chat.completions.create(**follow_up).choices[0]
    assert (answer.finish_reason, answer.message.tool_calls) == ("stop", None)
    assert "17" in answer.message.content


def test_javascript_sdk_assembles_a_streamed_call_after_reasoning(client: openai.OpenAI) -> None:
    request = json.dumps(REQUEST | {"max_tokens": 1500})
    command = ["node", str(Path(__file__).with_name("stream_chat.mjs")), str(client.base_url), request]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    check_weather_call(json.loads(output.splitlines()[-1])["choices"][0])


def test_schema_applies_after_a_reasoning_budget(client: openai.OpenAI) -> None:
    schema = {"type": "object", "properties": {"sum": {"type": "integer"}}, "additionalProperties": False}
    message = (
        complete_prompt(
            client,
            "What is 17 + 26? Reply as JSON with the key sum.",
            max_tokens=60,
            response_format={"type": "json_schema", "json_schema": {"name": "sum", "schema": schema}},
            extra_body={"thinking_token_budget": 20},
        )
        .choices[0]
        .message
    )
    assert message.reasoning_content and json.loads(message.content) == {"sum": 43}


def test_anthropic_sdk_gets_thinking_and_continues_a_final_message(client: openai.OpenAI) -> None:
    messages = anthropic.Anthropic(base_url=str(client.base_url).removesuffix("/v1/"), api_key="none").messages
    question = {"role": "user", "content": "Count from 1 to 6, with commas."}
    request: Any = {"model": "caldera", "max_tokens": 40, "messages": [question], "extra_body": {"temperature": 0}}
    with messages.stream(thinking={"type": "enabled", "budget_tokens": 15}, **request) as stream:
        assert [block.type for block in stream.get_final_message().content] == ["thinking", "text"]
    request["messages"].append({"role": "assistant", "content": "1, 2, 3,"})
    assert messages.create(**request).content[0].text.startswith(" 4, 5, 6")


def test_fact_is_recalled_from_a_document_of_32000_tokens(client: openai.OpenAI) -> None:
    generator = random.Random(0)
    parts = ["housing", "shaft", "bearing", "valve", "spring", "flange", "sensor", "gasket", "rotor", "bracket"]
    relations = ["supports", "is coupled to", "surrounds", "is spaced from", "engages", "is mounted on"]
    sentences = [
        f"In embodiment {index}, the {generator.choice(parts)} {generator.choice(relations)} "
        f"the {generator.choice(parts)}."
        for index in range(2500)
    ]
    sentences.insert(600, "The docket number of this application is KX-48213.")
    prompt = " ".join(sentences) + "\n\nWhat is the docket number of this application?"
    completion = complete_prompt(client, prompt, max_tokens=40, **NO_REASONING)
    print(completion.usage.prompt_tokens, completion.choices[0].message.content)
    assert completion.usage.prompt_tokens >= 32_000
    assert "KX-48213" in completion.choices[0].message.content
