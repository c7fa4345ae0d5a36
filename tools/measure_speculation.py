"""Compare a real model's rate with and without speculation, for editing a given text and for writing from scratch.

Starts `caldera up` alternately with each setting, and fails if any text differs between them.
"""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

LICENCE_PATH = Path(__file__).parent.parent / "LICENSE"
START_TIMEOUT_S = 120


def create_prompts() -> dict[str, str]:
    licence = " ".join(LICENCE_PATH.read_text().split())
    clause = licence[licence.index("Subject to the terms") : licence.index("4. Redistribution")]
    return {
        "editing": f'Rewrite this text exactly, but replace "Contributor" with "Inventor".\n\n{clause}',
        "writing": "Write a long essay on the history of the bicycle and its effect on cities.",
    }


def wait_until_serving(url: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            urllib.request.urlopen(f"{url}/health").close()
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def stream_reply(url: str, prompt: str, temperature: float) -> tuple[list[int], float]:
    """Return the token IDs, and the tokens/s from the first token to the last."""
    messages = [{"role": "user", "content": prompt}]
    body = {"messages": messages, "max_tokens": 256, "temperature": temperature, "seed": 1, "stream": True}
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(f"{url}/v1/chat/completions", json.dumps(body).encode(), headers)
    token_ids: list[int] = []
    times: list[float] = []
    with urllib.request.urlopen(request) as response:
        for event in (json.loads(line[5:]) for line in response if line.startswith(b"data: {")):
            for choice in event["choices"]:
                if choice.get("token_id") is not None:
                    token_ids.append(choice["token_id"])
                    times.append(time.monotonic())
    return token_ids, (len(times) - 1) / (times[-1] - times[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--caldera", default="target/release/caldera")
    parser.add_argument("--model", required=True)
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    url = f"http://127.0.0.1:{arguments.port}"
    command = [arguments.caldera, "up", "--model", arguments.model, "--port", str(arguments.port)]
    command += ["--ranks", "8", "--link-latency-us", "50", "--link-gbps", "80", "--log-level", "error"]
    expected_token_ids: dict[str, list[int]] = {}
    rates: dict[str, list[float]] = {}
    with tempfile.TemporaryDirectory() as directory:
        for options in [["--no-speculation"], []] * arguments.repeats:
            group = subprocess.Popen([*command, "--data-dir", directory, *options], stdout=subprocess.DEVNULL)
            try:
                wait_until_serving(url)
                stream_reply(url, "Name three rivers.", 0.0)
                for (task, prompt), temperature in zip(create_prompts().items(), (0.0, 0.7), strict=True):
                    token_ids, rate = stream_reply(url, prompt, temperature)
                    if token_ids != expected_token_ids.setdefault(task, token_ids):
                        raise SystemExit(f"the {task} reply differs between runs")
                    label = f"{task}, {len(token_ids)} tokens, speculation {'off' if options else 'on'}"
                    rates.setdefault(label, []).append(round(rate, 1))
            finally:
                group.terminate()
                group.wait()
    for label, label_rates in sorted(rates.items()):
        print(f"{label}: {label_rates} tokens/s")


if __name__ == "__main__":
    main()
