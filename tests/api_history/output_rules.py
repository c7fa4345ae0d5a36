"""Rules for the tokens, text and tool calls of a request."""

from bodies import extract_output, list_choices, matches_schema, remove_members
from entries import Json
from observations import VOLATILE_MEMBERS, Observations, Request
from rules import Rule


def check_output(observations: Observations, request: Request, expected_result: Json) -> None:
    check, body = observations.check_rule, request.submission.body
    expected_ids = dict(enumerate(list_choices(expected_result)[0]["token_ids"]))
    wrong_indexes = [index for index, token_id in request.token_ids.items() if token_id != expected_ids.get(index)]
    check(Rule.WRONG_TOKEN, not wrong_indexes, request, "differs from a single node at", wrong_indexes)
    if not request.result:
        return
    names = VOLATILE_MEMBERS | {"index", "background"}
    actual, expected = remove_members(request.result, names), remove_members(expected_result, names)
    check(Rule.WRONG_RESULT, actual == expected, request, actual, "!=", expected)

    text, tool_arguments = extract_output(request.result)
    token_limit = body.get("max_tokens") or body["max_output_tokens"]
    has_every_token_event = "choices" in request.result and len(request.texts) == request.delivered_count
    if request.has_complete_stream or has_every_token_event:
        streamed_text = "".join(text for _, text in sorted(request.texts.items()))
        check(Rule.WRONG_STREAMED_TEXT, streamed_text == text, request, f"{streamed_text!r} != {text!r}")
    if not body.get("echo"):
        for stop_string in body.get("stop", []) + body.get("stop_sequences", []):
            check(Rule.STOP_STRING_IN_TEXT, stop_string not in text, request, f"{stop_string!r} in {text!r}")
        check(Rule.TOKEN_LIMIT_EXCEEDED, request.delivered_count <= token_limit, request, request.delivered_count)
    is_below_limit = request.delivered_count < token_limit
    if "tools" in body:
        is_valid = all(map(matches_schema, tool_arguments)) and (tool_arguments or not is_below_limit)
        check(Rule.SCHEMA_VIOLATED, is_valid, request, tool_arguments, repr(text))
    elif is_below_limit and {"response_format", "text", "output_config"} & set(body):
        check(Rule.SCHEMA_VIOLATED, matches_schema(text), request, repr(text))
