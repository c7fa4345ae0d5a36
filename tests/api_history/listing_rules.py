"""Rules for listings and usage totals."""

import itertools
import json

from entries import AUDITED_OWNER, Call, Json, Listing
from observations import Observations, State
from rules import Rule


def matches_matter(submission: Call, matter: int | None) -> bool:
    return matter in (None, submission.body["metadata"].get("matter"))


def check_page(observations: Observations, call: Call) -> None:
    check, items = observations.check_rule, call.result["data"]
    check(Rule.WRONG_LISTING, len(items) <= call.page_limit, call, len(items), "items")
    for item in items:
        labels = dict(item["metadata"])
        request = observations.observe_request(item["id"], call, labels["session"])
        request.first_choice_id = labels.pop("caldera.first_choice", item["id"])
        request.listed_prompt_token_count = item["prompt_tokens"]
        request.states.append(State(call.started_at, call.ended_at, item["status"], item["last_token_index"] + 1))
        expected_labels = {name: str(value) for name, value in request.submission.body["metadata"].items()}
        check(Rule.WRONG_LISTING, labels == expected_labels, call, item, "expected", expected_labels)
        check(Rule.WRONG_LISTING, matches_matter(request.submission, call.matter), call, item)
        check(Rule.FOREIGN_ACCESS, request.submission.owner == call.owner, call, "lists", request)


def check_listing(observations: Observations, listing: Listing) -> None:
    check, request_ids = observations.check_rule, set(listing.request_ids)
    name = f"listing of {listing.owner} at {listing.started_at:.3f}"
    check(Rule.WRONG_LISTING, len(request_ids) == len(listing.request_ids), name, "has an ID twice")
    for newer, older in itertools.pairwise(observations.requests[request_id] for request_id in listing.request_ids):
        check(Rule.WRONG_LISTING, newer.acknowledged_at > older.submission.started_at, name, newer, "precedes", older)
    for request in observations.requests.values():
        is_selected = request.submission.owner == listing.owner and matches_matter(request.submission, listing.matter)
        if is_selected and request.acknowledged_at < listing.started_at and request.request_id not in request_ids:
            check(
                Rule.INCOMPLETE_LISTING, observations.may_be_erased(request, listing.ended_at), name, "lacks", request
            )


def sum_usage(rows: list[Json]) -> dict[str, int]:
    return {name: sum(row[name] for row in rows) for name in ("requests", "prompt_tokens", "completion_tokens")}


def check_usage(observations: Observations, call: Call) -> None:
    check, totals = observations.check_rule, sum_usage(call.result["data"])
    requests = [request for request in observations.requests.values() if request.submission.owner == call.owner]
    min_count = sum(request.acknowledged_at < call.started_at for request in requests)
    check(Rule.WRONG_USAGE, totals["requests"] >= min_count, call, totals, "after", min_count, "acknowledgements")
    if not call.is_final or call.owner != AUDITED_OWNER:
        return
    # The `n` choices of a prompt count it once.
    first_samples = [request for request in requests if request.choice_index % request.submission.body.get("n", 1) == 0]
    expected = {
        "requests": len(requests),
        "prompt_tokens": sum(request.prompt_token_count or 0 for request in first_samples),
        "completion_tokens": sum(request.delivered_count - request.scored_token_count for request in requests),
    }
    check(Rule.WRONG_USAGE, totals == expected, call, totals, "!=", expected)
    for command in observations.history.commands:
        if command.purpose == "usage":
            rows = [row for row in map(json.loads, command.output.splitlines()) if row["owner"] == call.owner]
            check(Rule.WRONG_USAGE, sum_usage(rows) == totals, "caldera usage", rows, "!=", totals)
