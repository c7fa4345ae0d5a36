#!/usr/bin/env python3
"""Print the rate of unconstrained sessions while other sessions run with and without a JSON schema."""

import argparse
import json
import statistics
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

CLAIM_ELEMENT = {
    "type": "object",
    "properties": {
        "element": {"type": "string"},
        "column": {"type": "integer", "minimum": 1, "maximum": 99},
        "status": {"enum": ["disclosed", "implied", "absent"]},
    },
    "required": ["element", "column", "status"],
    "additionalProperties": False,
}
# No reply ends before its token limit.
SCHEMA = {"type": "array", "items": CLAIM_ELEMENT, "minItems": 200}
# The first and last tokens of a session come while fewer sessions run.
MARGIN_TOKEN_COUNT = 8


def measure_rate(url: str, token_count: int, seed: int, has_schema: bool) -> float:
    body = {"prompt": "A claim chart:", "max_tokens": token_count, "seed": seed, "stream": True}
    if has_schema:
        body["response_format"] = {"type": "json_schema", "json_schema": {"name": "chart", "schema": SCHEMA}}
    else:
        body["ignore_eos"] = True
    request = urllib.request.Request(
        f"{url}/v1/completions", json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    with urllib.request.urlopen(request) as response:
        times = [time.monotonic() for line in response if b'"token_index"' in line]
    if len(times) != token_count:
        raise RuntimeError(f"a session ended after {len(times)} of {token_count} tokens")
    times = times[MARGIN_TOKEN_COUNT:-MARGIN_TOKEN_COUNT]
    return (len(times) - 1) / (times[-1] - times[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="of a node without keys, such as http://127.0.0.1:8080")
    parser.add_argument("--session-count", type=int, default=12)
    parser.add_argument("--constrained-count", type=int, default=4)
    parser.add_argument("--token-count", type=int, default=48)
    parser.add_argument("--repeat-count", type=int, default=100)
    args = parser.parse_args()

    def run_sessions(uses_schemas: bool) -> tuple[float, float]:
        """Returns the mean rates of the sessions that may have a schema, and of the others."""
        with ThreadPoolExecutor(args.session_count) as executor:
            futures = [
                executor.submit(
                    measure_rate, args.url, args.token_count, index, uses_schemas and index < args.constrained_count
                )
                for index in range(args.session_count)
            ]
        rates = [future.result() for future in futures]
        return statistics.mean(rates[: args.constrained_count]), statistics.mean(rates[args.constrained_count :])

    rates: dict[bool, list[tuple[float, float]]] = {False: [], True: []}
    for round_index in range(args.repeat_count):
        # The alternating order cancels a drift of the machine's speed.
        for uses_schemas in (False, True) if round_index % 2 else (True, False):
            rates[uses_schemas].append(run_sessions(uses_schemas))
    print(f"without schemas: {statistics.median(rate for _, rate in rates[False]):.1f} tokens/s")
    for index, name in enumerate(["constrained sessions", "other sessions"]):
        ratios = [100 * rate[index] / baseline[index] for rate, baseline in zip(rates[True], rates[False], strict=True)]
        standard_error = statistics.stdev(ratios) / len(ratios) ** 0.5
        median, mean = statistics.median(ratios), statistics.mean(ratios)
        print(f"{name}: median {median:.1f}%, mean {mean:.1f}% ± {standard_error:.1f}")


if __name__ == "__main__":
    main()
