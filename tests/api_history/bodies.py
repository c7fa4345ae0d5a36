"""Random request bodies for the four APIs, and accessors that hide the differences between their replies."""

import json
import random
from typing import Any

from entries import Json
from number_bias import NUMBER_BIAS

SCHEMA = {
    "type": "object",
    "properties": {"a": {"type": "string", "maxLength": 8}, "b": {"enum": [1, 2]}},
    "required": ["a", "b"],
    "additionalProperties": False,
}
DOCUMENTS = [
    " ".join(random.Random(word_count).choices(["ab", "cd", "ef", "gh", "ij", "kl"], k=word_count))
    for word_count in (3, 40, 90, 400, 1300)
]
DOCUMENT_WEIGHTS = (6, 4, 3, 0.6, 0.1)
# The largest exceeds the first release limit of 256 tokens.
TOKEN_LIMITS = (1, 2, 8, 8, 20, 20, 30, 30, 60, 60, 100, 300)
SAMPLING_OPTIONS: list[Json] = [{"top_k": 5}, {"top_p": 0.8}, {"frequency_penalty": 0.7}, {"repetition_penalty": 1.3}]


def create_prompt(generator: random.Random) -> str:
    return f"{generator.choices(DOCUMENTS, DOCUMENT_WEIGHTS)[0]} {generator.randrange(50)}"


def create_schema_parameters(api: str) -> Json:
    if api == "responses":
        return {"text": {"format": {"type": "json_schema", "name": "x", "schema": SCHEMA}}}
    if api == "messages":
        return {"output_config": {"format": {"type": "json_schema", "schema": SCHEMA}}}
    return {"response_format": {"type": "json_schema", "json_schema": {"name": "x", "schema": SCHEMA}}}


def create_tool_parameters(api: str, is_parallel: bool) -> Json:
    if api == "messages":
        return {
            "tools": [{"name": "f", "input_schema": SCHEMA, "strict": True}],
            "tool_choice": {"type": "any", "disable_parallel_tool_use": not is_parallel},
        }
    function: Json = {"name": "f", "parameters": SCHEMA, "strict": True}
    tool = {"type": "function", **({"function": function} if api == "chat" else function)}
    return {"tools": [tool], "tool_choice": "required", "parallel_tool_calls": is_parallel}


def create_body(generator: random.Random, api: str, labels: Json) -> Json:
    body: Json = {
        "metadata": labels,
        "stream": generator.random() < 0.75,
        "seed": generator.randrange(1 << 40),
        "temperature": generator.choice([0, 0.7, 1.0, 1.4]),
        "max_output_tokens" if api == "responses" else "max_tokens": generator.choice(TOKEN_LIMITS),
    }
    if generator.random() < 0.2:
        body |= generator.choice(SAMPLING_OPTIONS)
    if generator.random() < 0.15:
        body["background"] = True
    feature = generator.choice(["plain", "plain", "stop", "schema", "tool", "reasoning"])
    if feature == "stop":
        stop_strings = ["".join(generator.choices("abcdefghij ", k=3)) for _ in range(8)]
        body["stop_sequences" if api == "messages" else "stop"] = stop_strings
    if feature == "schema":
        body |= create_schema_parameters(api) | {"logit_bias": NUMBER_BIAS}
    if api in ("completions", "chat"):
        if body["stream"] and generator.random() < 0.5:
            body["stream_options"] = {"include_usage": True}
        if generator.random() < 0.35:
            body["n"] = generator.randint(2, 3)
        if generator.random() < 0.3:
            body |= {"logprobs": 2} if api == "completions" else {"logprobs": True, "top_logprobs": 2}
    if api == "completions":
        prompts = [create_prompt(generator), create_prompt(generator)]
        body["prompt"] = prompts if generator.random() < 0.2 else prompts[0]
        if feature == "plain" and len(str(body["prompt"])) < 400 and generator.random() < 0.5:
            body["echo"] = True
        return body
    body["input" if api == "responses" else "messages"] = [{"role": "user", "content": create_prompt(generator)}]
    if feature == "reasoning" or feature in ("tool", "schema") and generator.random() < 0.3:
        body["thinking"] = {"type": "enabled", "budget_tokens": generator.randint(1, 40)}
    if feature == "tool":
        body |= create_tool_parameters(api, is_parallel=generator.random() < 0.4) | {"logit_bias": NUMBER_BIAS}
    return body


def count_choices(body: Json) -> int:
    prompt = body.get("prompt")
    return int(body.get("n", 1)) * (len(prompt) if isinstance(prompt, list) else 1)


def create_choice_body(body: Json, choice_index: int) -> Json:
    """Returns the body of an unstreamed call whose only choice equals choice `choice_index` of `body`."""
    prompt_index, sample_index = divmod(choice_index, body.get("n", 1))
    choice_body = {name: value for name, value in body.items() if name not in ("stream_options", "n", "background")}
    if isinstance(body.get("prompt"), list):
        choice_body["prompt"] = body["prompt"][prompt_index]
    return choice_body | {"stream": False, "seed": body["seed"] + sample_index}


def matches_schema(text: str) -> bool:
    try:
        value = json.loads(text)
    except ValueError:
        return False
    match value:
        case {"a": str(string), "b": 1 | 2}:
            return list(value) == ["a", "b"] and len(string) <= 8
    return False


def list_choices(reply: Json) -> list[Json]:
    """A result or event of the Responses or Messages API is its own only choice."""
    choices: list[Json] = reply.get("choices", [reply])
    return choices


def is_final_event(choice: Json) -> bool:
    final_types = ("message_stop", "response.completed", "response.incomplete")
    return bool(choice.get("finish_reason")) or choice.get("type") in final_types


def extract_event_text(choice: Json) -> str:
    """Returns the text without reasoning and tool calls."""
    match choice:
        case (
            {"token_id": _, "text": str(text)}
            | {"token_id": _, "delta": {"content": str(text)}}
            | {"type": "response.output_text.delta", "delta": str(text)}
            | {"type": "content_block_delta", "delta": {"text": str(text)}}
        ):
            return text
    return ""


def extract_output(result: Json) -> tuple[str, list[str]]:
    """Returns the text without reasoning, and the JSON arguments of each tool call."""
    if "choices" in result:
        choice = result["choices"][0]
        message = choice.get("message", {"content": choice.get("text")})
        return message["content"] or "", [call["function"]["arguments"] for call in message.get("tool_calls", [])]
    blocks = result["output" if "output" in result else "content"]
    parts = [part for block in blocks for part in (block["content"] if block["type"] == "message" else [block])]
    arguments = [json.dumps(block["input"]) for block in blocks if block["type"] == "tool_use"]
    arguments += [block["arguments"] for block in blocks if block["type"] == "function_call"]
    return "".join(part["text"] for part in parts if part["type"] in ("text", "output_text")), arguments


def remove_members(value: Any, names: set[str]) -> Any:
    if isinstance(value, dict):
        return {key: remove_members(item, names) for key, item in value.items() if key not in names}
    return [remove_members(item, names) for item in value] if isinstance(value, list) else value
