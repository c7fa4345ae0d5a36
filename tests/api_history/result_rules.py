"""Rules for unstreamed results."""

from bodies import count_choices, list_choices, remove_members
from entries import Call, Json
from observations import VOLATILE_MEMBERS, Observations, State
from rules import Rule

# Unrelated prompts share fewer tokens than this, which come from the chat template.
SHARED_TOKEN_LIMIT = 20
MIN_CACHE_MISS_COUNT = 3


def check_timings(observations: Observations, timings: Json, call: Call, received_at: float) -> None:
    total_s, duration_s = sum(timings.values()) / 1000, received_at - call.started_at
    details = call, timings, f"for a duration of {duration_s:.3f} s"
    observations.check_rule(Rule.WRONG_TIMINGS, call.operation == "submit" and total_s < duration_s + 0.02, *details)
    if not observations.list_faults(call.started_at, received_at):
        observations.check_rule(Rule.SHORT_TIMINGS, total_s > duration_s - 1.0, *details)


def check_cache_hits(observations: Observations) -> None:
    """Other requests can evict the pages of a delayed probe, so a single miss violates only a speed limit."""
    check, hit_count, miss_count = observations.check_rule, 0, 0
    if observations.settings.has_scarce_kv_memory:
        return
    for call in observations.history.calls:
        if call.cache_filled_at is None or call.status != 200 or not call.is_answered:
            continue
        start, end, usage = call.cache_filled_at, call.ended_at, call.result["usage"]
        has_outage = observations.list_faults(start, end) or observations.list_epoch_changes(start, end)
        if not has_outage and end - start < observations.settings.request_retention_s:
            is_hit = call.is_cache_hit
            if call.may_use_other_group and not is_hit:
                continue
            check(Rule.CACHE_MISS, is_hit, call, usage)
            hit_count, miss_count = hit_count + is_hit, miss_count + (not is_hit)
    is_low = miss_count >= MIN_CACHE_MISS_COUNT and miss_count > hit_count
    check(Rule.LOW_CACHE_HIT_RATE, not is_low, "repeated prompts", f"{hit_count=} {miss_count=}")


def get_status(result: Json) -> str:
    """`in_progress` in the Responses API is `running` or `cancelling`, and is returned unchanged."""
    status: str = result["status"] if result.get("object") in ("request", "response") else "completed"
    if status == "incomplete":
        return "interrupted" if result["incomplete_details"]["reason"] == "interrupted" else "completed"
    return status


def check_result(observations: Observations, call: Call) -> None:
    check = observations.check_rule
    status, result = get_status(call.result), call.result.get("result", call.result)
    if "timings" in result:
        check_timings(observations, result["timings"], call, call.ended_at)
    # After an outage, a request may find its own pages.
    if call.expects_cache_miss and result["timings"]["outage_ms"] == 0:
        cached_count = result["usage"]["prompt_tokens_details"]["cached_tokens"]
        check(Rule.FORBIDDEN_CACHE_HIT, cached_count < SHARED_TOKEN_LIMIT, call, result["usage"])
    if call.operation == "submit" and "choices" in result:
        indexes = [choice["index"] for choice in result["choices"]]
        check(Rule.WRONG_CHOICES, indexes == list(range(count_choices(call.body))), call, "indexes", indexes)
    for choice in list_choices(result):
        request = observations.observe_request(choice.get("request_id", call.request_id), call)
        token_count = len(choice["token_ids"])
        observations.add_tokens(request, 0, choice["token_ids"], call)
        request.states.append(State(call.started_at, call.ended_at, status, token_count))
        if "choices" in result:
            request.choice_index, request.first_choice_id = choice["index"], result["id"]
        if call.operation != "submit":
            usage = result["usage"]
            prompt_members = ("prompt_tokens", "input_tokens", "cache_read_input_tokens")
            request.prompt_token_count = sum(usage.get(name, 0) for name in prompt_members)
            scored_count = token_count - usage.get("completion_tokens", usage.get("output_tokens"))
            request.scored_token_count = max(request.scored_token_count, scored_count)
        if status == "completed":
            actual = remove_members(result | {"choices": [choice]} if "choices" in result else result, VOLATILE_MEMBERS)
            request.result = request.result or actual
            check(Rule.REVISED_RESULT, actual == request.result, call, actual, "!=", request.result)
