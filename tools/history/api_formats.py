"""Converts between the four generation APIs, so that one client and one set of rules serve all of them."""

from typing import Any, NamedTuple

JsonObject = dict[str, Any]

COMPLETIONS_PATH = "/v1/completions"
CHAT_PATH = "/v1/chat/completions"
RESPONSES_PATH = "/v1/responses"
MESSAGES_PATH = "/v1/messages"
# These send no event for a token without text. Its ID comes with the next event.
BLOCK_PATHS = (RESPONSES_PATH, MESSAGES_PATH)
FINAL_EVENT_TYPES = ("response.completed", "response.incomplete", "message_stop")
CLAIM_KINDS = ["method", "apparatus", "composition", "système"]
OUTPUT_SCHEMA = {
    "type": "object",
    "properties": {
        "title": {"type": "string", "maxLength": 60},
        "claims": {"type": "array", "items": {"enum": CLAIM_KINDS}, "minItems": 4, "maxItems": 20},
    },
    "required": ["title", "claims"],
    "additionalProperties": False,
}


class StreamEvent(NamedTuple):
    # Each has `token_index`, `token_id` and `text`.
    choices: list[JsonObject]
    # Text that belongs to no index.
    final_text: str = ""
    is_final: bool = False


def convert_body(path: str, body: JsonObject) -> JsonObject:
    """Convert the body of a chat completion with one system message to the equivalent body for `path`."""
    if path not in BLOCK_PATHS:
        return body
    converted = {name: body[name] for name in ("temperature", "seed", "ignore_eos", "stream")}
    system, *messages = body["messages"]
    output_format = {"type": "json_schema", "name": "patent", "schema": OUTPUT_SCHEMA}
    output_options = {"format": output_format} if "response_format" in body else None
    if path == RESPONSES_PATH:
        members = {"instructions": system["content"], "input": messages, "text": output_options}
        return converted | members | {"max_output_tokens": body["max_tokens"], "metadata": body["metadata"]}
    members = {"system": system["content"], "messages": messages, "output_config": output_options}
    return converted | members | {"max_tokens": body["max_tokens"], "stop_sequences": [body["stop"]]}


def parse_stream_event(path: str, chunk: JsonObject) -> StreamEvent:
    if path not in BLOCK_PATHS:
        choice = chunk["choices"][0]
        if path == CHAT_PATH:
            choice = choice | {"text": choice["delta"]["content"]}
        return StreamEvent([choice]) if "token_index" in choice else StreamEvent([], choice["text"])
    delta = chunk.get("delta", "")
    text = delta if isinstance(delta, str) else delta.get("text", "")
    token_ids = chunk.get("token_ids", [])
    first_index = chunk.get("token_index", 0) + 1 - len(token_ids)
    choices = [
        {"token_index": index, "token_id": token_id, "text": text if index == chunk["token_index"] else ""}
        for index, token_id in enumerate(token_ids, first_index)
    ]
    return StreamEvent(choices, is_final=chunk["type"] in FINAL_EVENT_TYPES)


def parse_result(path: str, result: JsonObject) -> tuple[list[int], str]:
    """Return the token IDs and the text of a saved request's `result`."""
    if path in BLOCK_PATHS:
        items = result["output"] if path == RESPONSES_PATH else [result]
        return result["token_ids"], "".join(part["text"] for item in items for part in item["content"])
    choice = result["choices"][0]
    return choice["token_ids"], choice["message"]["content"] if path == CHAT_PATH else choice["text"]


def matches_output_schema(value: Any) -> bool:
    return (
        list(value) == ["title", "claims"]
        and len(value["title"]) <= 60
        and 4 <= len(value["claims"]) <= 20
        and set(value["claims"]) <= set(CLAIM_KINDS)
    )
