#!/usr/bin/env python3
"""Counts the structured replies of a running group that are right, have another value, or fail.

Each prompt states one value and asks for it as JSON. Half of the values fit the schema, and the others do not.
"""

import argparse
import collections
import json
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

DURATION = {"type": "string", "format": "duration"}
# (sentence, key, schema, values that fit, values that do not)
CASES: list[tuple[str, str, dict[str, Any], list[Any], list[Any]]] = [
    ("The fee is {} dollars.", "fee", {"type": "integer"}, [150, 3200, 7, 48], [149.99, 7.25, 4.5, 1200.5]),
    (
        "The balance is {} dollars.",
        "balance",
        {"type": "number", "minimum": 0},
        [250, 19.5, 0, 1040],
        [-250, -5, -0.75, -1040],
    ),
    ("The rating is {}.", "rating", {"type": "integer", "minimum": 1, "maximum": 5}, [1, 3, 4, 5], [0, 7, 10, 4.5]),
    (
        "It was filed in {}.",
        "year",
        {"type": "integer", "minimum": 1900, "maximum": 2100},
        [1999, 2024, 1947, 2031],
        [98, 1876, 2200, 24],
    ),
    (
        "The probability is {}.",
        "probability",
        {"type": "number", "minimum": 0, "maximum": 1},
        [0.25, 0.9, 1, 0.075],
        [7.5, 25, 1.2, -0.1],
    ),
    (
        "The duration is {}.",
        "duration",
        DURATION,
        ["PT2H", "P3D", "PT1H30M", "P2W"],
        ["PT1.5H", "PT2.25S", "PT1H5S", "-P1D"],
    ),
    (
        "The publication number is {}.",
        "publication",
        {"type": "string", "pattern": "^EP[0-9]{7}$"},
        ["EP1234567", "EP3001442", "EP0815339", "EP2750018"],
        ["EP123456789", "US7654321", "EP30014", "EP2750018B1"],
    ),
    (
        "The host is {}",
        "host",
        {"type": "string", "format": "hostname"},
        ["example.com", "mail.example.org", "ws1", "docket-2.example"],
        ["example.com.", "my_host.example", "example.com:8080", "*.example.org"],
    ),
    (
        "The filing date is {}.",
        "date",
        {"type": "string", "format": "date"},
        ["2024-03-04", "1999-12-31", "2020-02-29", "2011-07-15"],
        ["2023-02-30", "2024-03", "2024-13-01", "2024-03-04T10:00"],
    ),
    (
        "The country is {}.",
        "country",
        {"type": "string", "minLength": 4, "maxLength": 7},
        ["Peru", "France", "Germany", "Japan"],
        ["UK", "USA", "Switzerland", "Netherlands"],
    ),
    (
        "The status is {}.",
        "status",
        {"enum": ["granted", "pending", "lapsed", "withdrawn"]},
        ["granted", "pending", "lapsed", "withdrawn"],
        ["Granted", "refused", "granted in part", "expired"],
    ),
]


def request_value(url: str, text: str, key: str, value_schema: dict[str, Any], expected: Any, seed: int) -> str:
    """Seed 0 is greedy."""
    schema = {"type": "object", "properties": {key: value_schema}, "required": [key], "additionalProperties": False}
    body = {
        "messages": [{"role": "user", "content": f'{text} Return JSON with the key "{key}" and that exact value.'}],
        "response_format": {"type": "json_schema", "json_schema": {"name": "result", "strict": True, "schema": schema}},
        "temperature": 0.7 if seed else 0,
        "seed": seed,
        "max_tokens": 48,
    }
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(f"{url}/v1/chat/completions", json.dumps(body).encode(), headers)
    try:
        with urllib.request.urlopen(request) as response:
            choice = json.load(response)["choices"][0]
    except urllib.error.HTTPError as error:
        return str(json.load(error)["error"]["code"])
    if choice["finish_reason"] != "stop":
        return str(choice["finish_reason"])
    return "right" if json.loads(choice["message"]["content"])[key] == expected else "other_value"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:8080")
    parser.add_argument("--seed-count", type=int, default=4)
    parser.add_argument("--key", action="append", help="run only the cases with this key")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(8) as executor:
        for sentence, key, schema, *value_lists in CASES:
            if arguments.key and key not in arguments.key:
                continue
            for label, values in zip(["valid", "invalid"], value_lists, strict=True):
                futures = [
                    executor.submit(request_value, arguments.url, sentence.format(value), key, schema, value, seed)
                    for value in values
                    for seed in range(arguments.seed_count)
                ]
                print(key, label, dict(collections.Counter(future.result() for future in futures)), flush=True)


if __name__ == "__main__":
    main()
