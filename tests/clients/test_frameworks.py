"""SDKs and agent frameworks get structured output and tool calls from a real model, while the leader crashes."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import agents
import anthropic
import pydantic_ai
import pytest
import smolagents
from langchain_openai import ChatOpenAI
from llama_index.core.tools import FunctionTool
from llama_index.llms.openai_like import OpenAILike
from local_group import Group, wait_until
from openai import AsyncOpenAI, OpenAI
from pydantic import BaseModel, SecretStr
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider

MODEL = "caldera"
FACT_QUESTION = "Name the capital of France and its country."
WEATHER_QUESTION = "What is the weather in Boston?"


class City(BaseModel):
    name: str
    country: str


PARIS = City(name="Paris", country="France")


def get_weather(city: str) -> str:
    """Get the current weather in a city.

    Args:
        city: The name of the city.
    """
    return f"It is 17 degrees in {city}."


def parse_chat_completion(url: str) -> None:
    completion = OpenAI(base_url=f"{url}/v1", api_key="none").chat.completions.parse(
        model=MODEL, messages=[{"role": "user", "content": FACT_QUESTION}], response_format=City, temperature=0
    )
    assert completion.choices[0].message.parsed == PARIS


def stream_and_continue_response(url: str) -> None:
    responses = OpenAI(base_url=f"{url}/v1", api_key="none").responses
    with responses.stream(model=MODEL, input=FACT_QUESTION, temperature=0) as stream:
        first = stream.get_final_response()
    assert "Paris" in first.output_text
    assert responses.retrieve(first.id).output_text == first.output_text
    with responses.retrieve(first.id, stream=True, starting_after=5) as events:
        assert next(events).sequence_number == 6
    second = responses.parse(
        model=MODEL, input="Repeat that as JSON.", previous_response_id=first.id, text_format=City, temperature=0
    )
    assert second.output_parsed == PARIS
    responses.delete(first.id)


def compact_conversation(url: str) -> None:
    responses = OpenAI(base_url=f"{url}/v1", api_key="none").responses
    items: list[Any] = [
        {"role": "user", "content": "When is the launch?"},
        {"role": "assistant", "content": "The launch is on Tuesday."},
    ]
    compaction = responses.compact(model=MODEL, input=items, extra_body={"temperature": 0})
    assert [item.type for item in compaction.output] == ["message", "compaction"]
    items = [*compaction.output, {"role": "user", "content": "Name the day of the launch."}]
    assert "Tuesday" in responses.create(model=MODEL, input=items, temperature=0).output_text


def run_agents_sdk(url: str) -> None:
    # By default, the SDK uploads each run to its vendor.
    agents.set_tracing_disabled(True)
    agent = agents.Agent(
        name="forecaster",
        model=agents.OpenAIResponsesModel(MODEL, AsyncOpenAI(base_url=f"{url}/v1", api_key="none")),
        model_settings=agents.ModelSettings(temperature=0),
        tools=[agents.function_tool(get_weather)],
    )
    assert "17" in asyncio.run(agents.Runner.run(agent, WEATHER_QUESTION)).final_output


def run_pydantic_ai(url: str) -> None:
    model = OpenAIChatModel(MODEL, provider=OpenAIProvider(base_url=f"{url}/v1", api_key="none"))
    agent = pydantic_ai.Agent(model, output_type=City)
    assert asyncio.run(agent.run(FACT_QUESTION, model_settings={"temperature": 0})).output == PARIS


def run_langchain(url: str) -> None:
    model = ChatOpenAI(model=MODEL, base_url=f"{url}/v1", api_key=SecretStr("none"), temperature=0)
    assert model.with_structured_output(City).invoke(FACT_QUESTION) == PARIS


def run_llama_index(url: str) -> None:
    model = OpenAILike(
        model=MODEL,
        api_base=f"{url}/v1",
        api_key="none",
        is_chat_model=True,
        is_function_calling_model=True,
        temperature=0,
    )
    result = model.predict_and_call([FunctionTool.from_defaults(get_weather)], WEATHER_QUESTION)
    assert str(result) == get_weather("Boston")


def run_smolagents(url: str) -> None:
    model = smolagents.OpenAIServerModel(MODEL, api_base=f"{url}/v1", api_key="none", temperature=0)
    message = model.generate(
        [{"role": "user", "content": WEATHER_QUESTION}], tools_to_call_from=[smolagents.tool(get_weather)]
    )
    assert [call.function.name for call in message.tool_calls] == ["get_weather"]


def run_anthropic_sdk(url: str) -> None:
    client = anthropic.Anthropic(base_url=url, api_key="none")
    schema = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]}
    request: dict[str, Any] = {
        "model": MODEL,
        "tools": [{"name": "get_weather", "description": "Get the current weather in a city", "input_schema": schema}],
        "messages": [{"role": "user", "content": WEATHER_QUESTION}],
    }
    settings: dict[str, Any] = {"max_tokens": 100, "extra_body": {"temperature": 0}}
    with client.messages.stream(**request, **settings) as stream:
        message = stream.get_final_message()
    [call] = message.content
    assert call.type == "tool_use" and (call.input, message.stop_reason) == ({"city": "Boston"}, "tool_use")
    input_count = message.usage.input_tokens + (message.usage.cache_read_input_tokens or 0)
    assert client.messages.count_tokens(**request).input_tokens == input_count
    result = {"type": "tool_result", "tool_use_id": call.id, "content": get_weather("Boston")}
    request["messages"] += [{"role": "assistant", "content": message.content}, {"role": "user", "content": [result]}]
    assert "17" in client.messages.create(**request, **settings).content[0].text


@pytest.mark.parametrize(
    "run_client",
    [
        parse_chat_completion,
        stream_and_continue_response,
        compact_conversation,
        run_agents_sdk,
        run_pydantic_ai,
        run_langchain,
        run_llama_index,
        run_smolagents,
        run_anthropic_sdk,
    ],
)
def test_client_works_across_a_crash(tool_group: Group, run_client: Callable[[str], None]) -> None:
    def is_generating() -> bool:
        return any(session["generated_token_count"] for session in tool_group.fetch_status()["scheduler"]["sessions"])

    wait_until(lambda: tool_group.fetch_status()["scheduler"] and not is_generating(), "the group is idle")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_client, tool_group.get_url(1))
        wait_until(lambda: result.done() or is_generating(), "the first reply has started")
        tool_group.kill_rank(0)
        result.result()
