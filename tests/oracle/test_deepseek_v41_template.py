"""Caldera's chat template for DeepSeek V4.1, against the publisher's renderer and in a served request."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from deepseek_recipe import ChatCompletionRequest, ConversionOptions, DeepseekV41Encoding
from deepseek_v41_checkpoint import (
    create_config,
    create_tokenizer,
    generate_tensors,
    write_quantized_checkpoint,
    write_text_files,
)
from image_models import send_post, start_group
from implementations import CALDERA

CONTROL_TOKENS = ["<｜begin▁of▁sentence｜>", "<｜end▁of▁sentence｜>", "<｜System｜>", "<｜User｜>", "<｜Assistant｜>"]  # noqa: RUF001
PARAMETERS = {"type": "object", "properties": {"query": {"type": "string"}, "limit": {"type": "integer"}}}
TOOLS = [
    {
        "type": "function",
        "function": {"name": "search", "description": 'Finds "prior art" – é', "parameters": PARAMETERS},
    },  # noqa: RUF001
    {"type": "function", "function": {"name": "list_claims", "parameters": {"type": "object"}}},
]
ARGUMENTS = {"query": 'a "b"\n<c>', "limit": 3, "filter": {"years": [1999, 2.5], "open": True, "owner": None}}
CALLS = [
    {"id": "first", "type": "function", "function": {"name": "search", "arguments": json.dumps(ARGUMENTS)}},
    {"id": "second", "type": "function", "function": {"name": "list_claims", "arguments": "{}"}},
]
SYSTEM, QUESTION = {"role": "system", "content": "Be brief."}, {"role": "user", "content": " Which claim?\n"}
REPLY = {"role": "assistant", "content": "Claim 1.", "reasoning_content": "Compare them."}
RESULTS = [{"role": "tool", "tool_call_id": name, "content": f"The {name} result"} for name in ("second", "first")]
PARTS = [{"type": "text", "text": text} for text in ("Claim 1", "Claim 2")]
CONVERSATIONS: dict[str, list[dict[str, Any]]] = {
    "question": [QUESTION],
    "turns": [SYSTEM, QUESTION, REPLY, QUESTION, QUESTION],
    "parts": [{**message, "content": PARTS} for message in (SYSTEM, QUESTION, REPLY, QUESTION)],
    "later-system": [QUESTION, REPLY, SYSTEM, QUESTION],
    "calls": [SYSTEM, QUESTION, {**REPLY, "tool_calls": CALLS}, *RESULTS],
    "calls-without-text": [QUESTION, {**REPLY, "content": None, "tool_calls": CALLS}, *RESULTS, QUESTION],
}
SETTINGS: list[dict[str, Any]] = [
    {},
    {"thinking": {"type": "disabled"}},
    *({"reasoning_effort": effort} for effort in ("none", "low", "medium", "xhigh", "max")),
]


@pytest.mark.parametrize("name", CONVERSATIONS)
def test_prompts_equal_those_of_the_publisher(name: str, tmp_path: Path) -> None:
    write_text_files(tmp_path, create_config())
    tokenizer = create_tokenizer()
    tokenizer.add_special_tokens(CONTROL_TOKENS)
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    bodies = [
        {"model": "DeepSeek-V4.1-Flash", "messages": CONVERSATIONS[name], **settings, **tools}
        for settings in SETTINGS
        for tools in ({}, {"tools": TOOLS})
    ]
    lines = "\n".join(map(json.dumps, bodies)).encode()
    output = subprocess.run([CALDERA, "tokenize", "--model", tmp_path], input=lines, stdout=subprocess.PIPE, check=True)
    for body, line in zip(bodies, output.stdout.splitlines(), strict=True):
        conversation = ChatCompletionRequest(body).convert(ConversionOptions()).conversation
        assert json.loads(line)["text"] == DeepseekV41Encoding().render_conversation(conversation).prompt, body


def test_a_group_serves_a_tool_call_with_the_tokens_of_the_reference(tmp_path: Path) -> None:
    config, model_path, records_path = create_config(), tmp_path / "model", tmp_path / "records.jsonl"
    write_quantized_checkpoint(model_path, config, generate_tensors(config))
    (model_path / "generation_config.json").write_text(json.dumps({"eos_token_id": 1}))
    properties = {"status": {"enum": ["open", "closed"]}, "count": {"enum": [1, 2]}}
    parameters = {
        "type": "object",
        "properties": properties,
        "required": list(properties),
        "additionalProperties": False,
    }
    body = {
        "model": "model",
        "messages": [QUESTION],
        "tools": [{"type": "function", "function": {"name": "search", "strict": True, "parameters": parameters}}],
        "tool_choice": {"type": "function", "function": {"name": "search"}},
        "reasoning_effort": "none",
        "temperature": 0,
        "max_tokens": 600,
    }
    with start_group(model_path, tmp_path / "data", "--ranks", 3, "--threads", 1, "--wait", "park") as url:
        choice = send_post(f"{url}/v1/chat/completions", body)["choices"][0]
    assert choice["finish_reason"] == "tool_calls", choice
    arguments = json.loads(choice["message"]["tool_calls"][0]["function"]["arguments"])
    assert arguments["status"] in ("open", "closed") and arguments["count"] in (1, 2)
    records_path.write_text(json.dumps({"body": body, "token_ids": choice["token_ids"]}))
    subprocess.run([CALDERA, "reference", "--model", model_path, "--records", records_path], check=True)
