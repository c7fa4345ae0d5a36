#!/usr/bin/env python3
"""Print the longest gap of one stream while its node tokenizes and refuses large prompts.

The prompts exceed the context length by a little and tenfold, so no prefill hides the effect of tokenization.
"""

import argparse
import itertools
import json
import threading
import time
import urllib.error
import urllib.request
from typing import Any

SENTENCE = "The valve of claim 12 further comprises a spring, which biases the member toward its seat. "
IDLE_WINDOW_S = 0.1


def create_request(url: str, path: str, body: dict[str, Any]) -> urllib.request.Request:
    return urllib.request.Request(url + path, json.dumps(body).encode(), {"Content-Type": "application/json"})


def count_tokens(url: str, text: str) -> int:
    with urllib.request.urlopen(create_request(url, "/v1/completions", {"prompt": text, "max_tokens": 1})) as response:
        return int(json.load(response)["usage"]["prompt_tokens"])


def record_token_times(url: str, times: list[float]) -> None:
    body = {"prompt": "Once", "stream": True, "ignore_eos": True, "seed": 1}
    with urllib.request.urlopen(create_request(url, "/v1/completions", body)) as response:
        times.extend(time.monotonic() for line in response if line.startswith(b"data:"))


def send_refused_request(request: urllib.request.Request) -> None:
    try:
        urllib.request.urlopen(request).close()
    except urllib.error.HTTPError as error:
        if json.load(error)["error"]["code"] == "context_length_exceeded":
            return
    raise RuntimeError("the prompt was not refused with context_length_exceeded")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="of a node without keys, such as http://127.0.0.1:8080")
    parser.add_argument("--repeat-count", type=int, default=5)
    args = parser.parse_args()
    with urllib.request.urlopen(f"{args.url}/v1/models") as response:
        context_length = json.load(response)["data"][0]["max_model_len"]
    sentence_token_count = count_tokens(args.url, SENTENCE * 2) - count_tokens(args.url, SENTENCE)
    requests: dict[int, urllib.request.Request | None] = {0: None}
    for token_count in (context_length, 10 * context_length):
        message = {"role": "user", "content": SENTENCE * (token_count // sentence_token_count + 1)}
        requests[token_count] = create_request(args.url, "/v1/chat/completions", {"messages": [message]})

    times: list[float] = []
    threading.Thread(target=record_token_times, args=(args.url, times), daemon=True).start()
    time.sleep(1)
    gaps: dict[int, list[str]] = {token_count: [] for token_count in requests}
    for _, (token_count, request) in itertools.product(range(args.repeat_count), requests.items()):
        first_index = len(times) - 1
        if request:
            send_refused_request(request)
        time.sleep(IDLE_WINDOW_S)
        window = [*times[first_index:], time.monotonic()]
        gaps[token_count].append(f"{1000 * max(end - start for start, end in itertools.pairwise(window)):.1f}")
    for token_count, values in gaps.items():
        print(f"{token_count:7} tokens: longest gaps of {', '.join(values)} ms")


if __name__ == "__main__":
    main()
