#!/usr/bin/env python3
"""Stream a chat reply, and resume it by token index on another node if the connection fails.

    python3 examples/resume.py "Write a claim for a bicycle bell." http://127.0.0.1:8081 http://127.0.0.1:8082

Kill the first node while it runs. The reply goes to standard output, and its reasoning to standard error. It uses only
the standard library. If the group needs a key, set CALDERA_API_KEY; for a private certificate authority, set
SSL_CERT_FILE.
"""

import argparse
import http.client
import itertools
import json
import os
import sys
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator
from typing import Any

# `keep_alive_s` is at most 20, so a longer silence means that the node is unreachable.
READ_TIMEOUT_S = 30
RETRY_DELAY_S = 0.5
MAX_OUTAGE_S = 600


def stream_reply(urls: list[str], body: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """Yields the `delta` of each token once."""
    # With an idempotency key, repeating a POST whose acknowledgement was lost joins the saved request.
    headers = {
        "Authorization": f"Bearer {os.environ.get('CALDERA_API_KEY', 'none')}",
        "Content-Type": "application/json",
        "Idempotency-Key": str(uuid.uuid4()),
    }
    request_id, last_index = None, -1
    deadline = time.monotonic() + MAX_OUTAGE_S
    for url in itertools.cycle(urls):
        if request_id is None:
            request = urllib.request.Request(f"{url}/v1/chat/completions", json.dumps(body).encode(), headers)
        else:
            path = f"/v1/requests/{request_id}/stream?starting_after={last_index}"
            request = urllib.request.Request(url + path, headers=headers)
        try:
            with urllib.request.urlopen(request, timeout=READ_TIMEOUT_S) as response:
                request_id = response.headers["x-request-id"]
                for line in response:
                    if line == b"data: [DONE]\n":
                        return
                    # Skips comments, and an event that a closed connection cut short.
                    if not (line.startswith(b"data: ") and line.endswith(b"\n")):
                        continue
                    event = json.loads(line.removeprefix(b"data: "))
                    if "error" in event:
                        exit_unless_retryable(event["error"])
                        break
                    choice = event["choices"][0]
                    last_index = choice.get("token_index", last_index)
                    deadline = time.monotonic() + MAX_OUTAGE_S
                    yield choice["delta"]
        except urllib.error.HTTPError as error:
            exit_unless_retryable(read_error(error))
        except (OSError, http.client.HTTPException) as error:
            print(f"\n[{url} failed after index {last_index}: {error}]", file=sys.stderr)
        if time.monotonic() > deadline:
            sys.exit(f"no token for {MAX_OUTAGE_S} s; resume {request_id} after index {last_index} later")
        time.sleep(RETRY_DELAY_S)


def read_error(response: urllib.error.HTTPError) -> dict[str, Any]:
    try:
        error = json.load(response)["error"]
        return {"message": error["message"], "retryable": error["retryable"]}
    except (ValueError, LookupError, TypeError, OSError, http.client.HTTPException):
        # A proxy has answered, or the connection broke inside the body.
        return {"message": str(response), "retryable": response.code in (408, 429, 502, 503, 504)}


def exit_unless_retryable(error: dict[str, Any]) -> None:
    if not error["retryable"]:
        sys.exit(f"\nerror: {error['message']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("prompt")
    parser.add_argument("urls", nargs="+", metavar="url", help="the base URL of a node")
    parser.add_argument("--max-tokens", type=int)
    args = parser.parse_args()
    messages = [{"role": "user", "content": args.prompt}]
    body = {"messages": messages, "temperature": 0, "max_tokens": args.max_tokens, "stream": True}
    for delta in stream_reply([url.rstrip("/") for url in args.urls], body):
        print(delta.get("reasoning_content", ""), end="", file=sys.stderr, flush=True)
        print(delta["content"], end="", flush=True)
    print()


if __name__ == "__main__":
    main()
