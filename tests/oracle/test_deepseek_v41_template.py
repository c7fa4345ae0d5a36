"""Caldera's chat template for DeepSeek V4.1, against the publisher's renderer."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from deepseek_recipe import ChatCompletionRequest, ConversionOptions, DeepseekV41Encoding
from deepseek_v41_checkpoint import create_config, create_tokenizer, write_text_files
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
CONVERSATIONS: dict[str, list[dict[str, Any]]] = {
    "question": [QUESTION],
    "turns": [SYSTEM, QUESTION, REPLY, QUESTION, QUESTION],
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
