"""Tool calls of a real model, through the official SDKs."""

import json
import subprocess
from pathlib import Path
from typing import Any

import openai
import pytest
from local_group import Group

WEATHER_TOOL = {
    "type": "function",
    "function": {
        "name": "get_weather",
        "description": "Get the current weather in a city",
        "parameters": {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]},
    },
}
QUESTION = {"role": "user", "content": "What is the weather in Boston?"}
REQUEST: dict[str, Any] = {"model": "caldera", "messages": [QUESTION], "tools": [WEATHER_TOOL], "temperature": 0}


@pytest.fixture
def client(tool_group: Group) -> openai.OpenAI:
    return tool_group.create_client(rank=1)


def check_weather_call(choice: Any) -> None:
    [call] = choice["message"]["tool_calls"]
    assert (choice["finish_reason"], choice["message"]["content"] or None) == ("tool_calls", None)
    assert (call["function"]["name"], json.loads(call["function"]["arguments"])) == ("get_weather", {"city": "Boston"})


def test_python_sdk_gets_a_call_and_an_answer_from_its_result(client: openai.OpenAI) -> None:
    choice = client.chat.completions.create(**REQUEST).choices[0]
    check_weather_call(choice.model_dump())
    result = {"role": "tool", "tool_call_id": choice.message.tool_calls[0].id, "content": '{"temperature_c": 17}'}
    follow_up: dict[str, Any] = REQUEST | {"messages": [QUESTION, choice.message, result]}
    answer = client.chat.completions.create(**follow_up).choices[0]
    assert (answer.finish_reason, answer.message.tool_calls) == ("stop", None)
    assert "17" in answer.message.content


def test_python_sdk_assembles_a_streamed_call_across_a_crash(client: openai.OpenAI, tool_group: Group) -> None:
    with client.chat.completions.stream(**REQUEST) as stream:
        next(iter(stream))
        epoch = tool_group.kill_rank(0)
        check_weather_call(stream.get_final_completion().choices[0].model_dump())
    tool_group.assert_epoch_replaced(epoch)


def test_javascript_sdk_assembles_a_streamed_call(client: openai.OpenAI) -> None:
    command = ["node", str(Path(__file__).with_name("stream_chat.mjs")), str(client.base_url), json.dumps(REQUEST)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    check_weather_call(json.loads(output.splitlines()[-1])["choices"][0])


def test_call_that_the_limit_cuts_is_not_delivered(client: openai.OpenAI) -> None:
    choice = client.chat.completions.create(max_tokens=12, **REQUEST).choices[0]
    assert (choice.finish_reason, choice.message.tool_calls, choice.message.content) == ("length", None, "")
