"""Structured output of a real model, through the official SDKs and pydantic models."""

import datetime
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import anthropic
import openai
import pydantic
import pytest
from local_group import BINARY, MODEL, Group, start_group, wait_until

# Otherwise the small model invents a value that the schema forbids, which fails the reply.
PROMPT = (
    'Describe a short train trip from Paris to Lyon as JSON. Each "arrival" is "2026-05-04T10:00:00Z". '
    'Its "duration" is "PT2H", its "code" is "TG123", and its "price" is 45.5.'
)
MESSAGES: list[Any] = [{"role": "user", "content": PROMPT}]
REQUEST: dict[str, Any] = {"model": "caldera", "messages": MESSAGES, "max_tokens": 600}
# The grammar counts a repeated key twice, and this schema has only one key.
UNSATISFIABLE_SCHEMA = {
    "type": "object",
    "patternProperties": {"^private_key_name$": {"const": 1}},
    "additionalProperties": False,
    "minProperties": 2,
    "maxProperties": 2,
}


class Stop(pydantic.BaseModel):
    city: Literal["Paris", "Dijon", "Lyon"]
    arrival: datetime.datetime


class Trip(pydantic.BaseModel):
    origin: Stop
    destination: Stop
    # RFC 3339 allows any number of leading zeros, and a small model can repeat them until its token limit.
    duration: datetime.timedelta = pydantic.Field(json_schema_extra={"maxLength": 16})
    is_direct: bool | None


class Ticket(Trip):
    code: str = pydantic.Field(pattern=r"^[A-Z]{2}\d{3}$")
    price: float = pydantic.Field(gt=0, le=500, multiple_of=0.5)


@pytest.fixture(scope="module")
def shared_group(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
    with start_group(3, tmp_path_factory.mktemp("structured-output")) as group:
        yield group


def assert_equals_reference(record: dict[str, Any], directory: Path) -> None:
    path = directory / "records.jsonl"
    path.write_text(json.dumps(record))
    subprocess.run([BINARY, "reference", f"--model={MODEL}", f"--records={path}"], check=True, timeout=600)


def test_openai_sdk_parses_chat_completions_and_responses(group: Group) -> None:
    client = group.create_client(rank=1)
    completion = client.chat.completions.parse(**REQUEST, response_format=Ticket, temperature=0)
    response = client.responses.parse(model="caldera", input=MESSAGES, text_format=Ticket, temperature=0)
    assert isinstance(response.output_parsed, Ticket)
    assert completion.choices[0].message.parsed == response.output_parsed


def test_openai_sdk_parses_a_stream_across_a_crash(group: Group, tmp_path: Path) -> None:
    token_ids: list[int] = []
    request: dict[str, Any] = REQUEST | {"response_format": Ticket, "temperature": 0.7, "seed": 1}
    with group.create_client(rank=1).chat.completions.stream(**request) as stream:
        for event in stream:
            choice = event.chunk.choices[0].model_dump() if event.type == "chunk" else {}
            if "token_id" in choice:
                token_ids.append(choice["token_id"])
                if len(token_ids) == 20:
                    epoch = group.kill_rank(0)
        message = stream.get_final_completion().choices[0].message
        body = json.loads(stream._response.request.content)
    group.assert_epoch_replaced(epoch)
    assert isinstance(message.parsed, Ticket)
    assert_equals_reference({"body": body, "token_ids": token_ids, "text": message.content}, tmp_path)


def test_anthropic_sdk_parses_a_stream_across_a_crash(group: Group) -> None:
    client = anthropic.Anthropic(base_url=group.get_url(1), api_key="none", max_retries=0)
    request: dict[str, Any] = REQUEST | {"output_format": Trip, "extra_body": {"temperature": 0}}
    expected = client.messages.parse(**request).parsed_output
    assert isinstance(expected, Trip)
    with client.messages.stream(**request) as stream:
        next(stream.text_stream)
        epoch = group.kill_rank(0)
        message = stream.get_final_message()
    group.assert_epoch_replaced(epoch)
    assert (message.stop_reason, message.parsed_output) == ("end_turn", expected)


def test_invalid_reply_is_an_error_before_and_after_a_crash(group: Group, tmp_path: Path) -> None:
    response_format = {"type": "json_schema", "json_schema": {"name": "value", "schema": UNSATISFIABLE_SCHEMA}}
    # With the schema at the end of the prompt, the small model copies its keywords, and fails at its first key.
    messages = [
        {"role": "system", "content": json.dumps(UNSATISFIABLE_SCHEMA)},
        {"role": "user", "content": 'Return this JSON: {"private_key_name": 1}'},
    ]
    body: dict[str, Any] = REQUEST | {"messages": messages, "response_format": response_format, "temperature": 0}
    outputs = []
    for has_crash in (False, True):
        token_ids: list[int] = []
        with pytest.raises(openai.APIError) as failure:
            for chunk in group.create_client(rank=1).chat.completions.create(**body, stream=True):
                choice = chunk.choices[0].model_dump()
                assert choice["finish_reason"] is None
                token_ids += [choice["token_id"]] if "token_id" in choice else []
                if has_crash and choice.get("token_index") == 0:
                    group.kill_rank(0)
        error: Any = failure.value.body
        assert (error["code"], error["last_delivered_index"]) == ("constraint_failed", len(token_ids) - 1)
        assert "private_key_name" not in error["message"]
        outputs.append(token_ids)
    assert outputs[0] == outputs[1] and len(outputs[0]) > 8
    assert_equals_reference({"body": body, "token_ids": outputs[0], "error": "constraint_failed"}, tmp_path)
    wait_until(group.is_serving, "the group serves")
    client = anthropic.Anthropic(base_url=group.get_url(1), api_key="none", max_retries=0)
    output_config: Any = {"format": {"type": "json_schema", "schema": UNSATISFIABLE_SCHEMA}}
    with pytest.raises(anthropic.BadRequestError, match="not valid under its schema"):
        client.messages.create(**REQUEST, output_config=output_config)


class Payment(pydantic.BaseModel):
    paid_on: datetime.date
    currency: Literal["EUR", "USD"]


def test_model_sees_the_schema_and_its_document_stays_cached(group: Group) -> None:
    document = "The annuity keeps the patent in force. " * 40 + "It was paid in euros on June 12, 2026."
    request: Any = {"model": "caldera", "messages": [{"role": "user", "content": document}], "temperature": 0}
    completions = group.create_client().chat.completions
    first_usage = completions.create(**request, max_tokens=1).usage
    completion = completions.parse(**request, response_format=Payment, max_tokens=100)
    assert completion.choices[0].message.parsed == Payment(paid_on=datetime.date(2026, 6, 12), currency="EUR")
    assert first_usage and completion.usage and completion.usage.prompt_tokens_details
    # The rest is the end of the message, and the start of the reply.
    assert (completion.usage.prompt_tokens_details.cached_tokens or 0) >= first_usage.prompt_tokens - 64
