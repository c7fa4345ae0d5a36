"""Runs sessions on several groups, optionally stops the group of the store's leader, and checks every token."""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

DOCUMENT_COUNT = 16
DOCUMENT_TOKEN_COUNT = 1024
REPLY_TOKEN_COUNT = 100
TURN_COUNT = 3
TIMEOUT_S = 60


@dataclass
class Turn:
    index: int
    body: dict[str, Any]
    token_ids: list[int] = field(default_factory=list)
    cached_token_count: int = 0
    refusal_count: int = 0
    max_gap_s: float = 0.0
    duration_s: float = 0.0
    decode_s: float = 0.0


def run_turn(url: str, turn: Turn, has_token: threading.Event) -> None:
    """Repeats a submission that gets 503. Any other error, and any error within a stream, is raised."""
    request = urllib.request.Request(url, json.dumps(turn.body).encode(), {"content-type": "application/json"})
    start = token_time = time.monotonic()
    while True:
        try:
            response = urllib.request.urlopen(request, timeout=TIMEOUT_S)
            break
        except urllib.error.HTTPError as error:
            if error.code != 503 or time.monotonic() > start + TIMEOUT_S:
                raise
            turn.refusal_count += 1
            time.sleep(0.2)
    for event in (json.loads(line[5:]) for line in response if line.startswith(b"data: {")):
        assert "error" not in event, event
        if event.get("usage"):
            turn.cached_token_count = event["usage"]["prompt_tokens_details"]["cached_tokens"]
        for choice in (choice for choice in event["choices"] if choice.get("token_id") is not None):
            assert choice["token_index"] == len(turn.token_ids)
            if turn.token_ids:
                turn.max_gap_s = max(turn.max_gap_s, time.monotonic() - token_time)
                turn.decode_s += time.monotonic() - token_time
            token_time = time.monotonic()
            turn.token_ids.append(choice["token_id"])
            has_token.set()
    assert len(turn.token_ids) == REPLY_TOKEN_COUNT
    turn.duration_s = time.monotonic() - start


def run_session(port: int, seed: int, token_events: list[threading.Event]) -> list[Turn]:
    """The documents have a Zipf distribution. `token_events` has one entry for each turn."""
    generator = random.Random(seed)
    [document] = generator.choices(range(DOCUMENT_COUNT), [1 / (rank + 1) for rank in range(DOCUMENT_COUNT)])
    prompt = random.Random(f"document {document}").choices(range(1000, 2000), k=DOCUMENT_TOKEN_COUNT)
    options = {"max_tokens": REPLY_TOKEN_COUNT, "seed": seed, "ignore_eos": True, "stream": True}
    turns = []
    for index, has_token in enumerate(token_events):
        prompt = prompt + generator.choices(range(1000, 2000), k=generator.randint(16, 128))
        turn = Turn(index, {"prompt": prompt, "stream_options": {"include_usage": True}, **options})
        run_turn(f"http://127.0.0.1:{port}/v1/completions", turn, has_token)
        prompt = prompt + turn.token_ids
        turns.append(turn)
    return turns


def run_sessions(arguments: argparse.Namespace) -> list[Turn]:
    status = json.load(urllib.request.urlopen(f"http://127.0.0.1:{arguments.port}/v1/cluster", timeout=TIMEOUT_S))
    victims = []
    if arguments.signal:
        group = next(node["group"] for node in status["nodes"] if node["name"] == status["store"]["leader"])
        victims = [node for node in status["nodes"] if node["group"] == group]
    ports = [arguments.port + node["rank"] for node in status["nodes"] if node not in victims]
    token_events = [threading.Event() for _ in range(TURN_COUNT)]
    with ThreadPoolExecutor(arguments.sessions) as pool:
        seeds = range(arguments.sessions)
        sessions = [pool.submit(run_session, ports[seed % len(ports)], seed, token_events) for seed in seeds]
        assert token_events[1].wait(TIMEOUT_S)
        for node in victims:
            os.kill(node["pid"], signal.Signals[arguments.signal])
        return [turn for session in sessions for turn in session.result()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--model", default="generated:tiny")
    parser.add_argument("--signal", choices=["SIGKILL", "SIGSTOP"])
    for name, default in {"--groups": 5, "--ranks": 8, "--sessions": 64, "--port": 8080}.items():
        parser.add_argument(name, type=int, default=default)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    command = [arguments.binary, "up", "--threads=1", "--wait=park", "--kv-memory=64MiB", "--kv-disk=0", "--no-restart"]
    command += [f"--{name}={getattr(arguments, name)}" for name in ("model", "ranks", "port")]
    command += [f"--groups={arguments.groups}"] if arguments.groups > 1 else []
    with (
        (directory / "up.log").open("w") as log,
        subprocess.Popen([*command, "--data-dir", directory / "data"], stdout=subprocess.PIPE, stderr=log) as process,
    ):
        try:
            assert process.stdout is not None
            assert b"is serving" in process.stdout.readline()
            turns = run_sessions(arguments)
        finally:
            process.terminate()
    later_turns = [turn for turn in turns if turn.index > 0]
    prompt_token_count = sum(len(turn.body["prompt"]) for turn in later_turns)
    summary = {
        "cached_fraction": sum(turn.cached_token_count for turn in later_turns) / prompt_token_count,
        "mean_turn_s": statistics.mean(turn.duration_s for turn in turns),
        "slowest_tokens_per_s": (REPLY_TOKEN_COUNT - 1) / max(turn.decode_s for turn in turns),
        "median_tokens_per_s": (REPLY_TOKEN_COUNT - 1) / statistics.median(turn.decode_s for turn in turns),
        "max_gap_s": max(turn.max_gap_s for turn in turns),
        "refusal_count": sum(turn.refusal_count for turn in turns),
    }
    print(json.dumps({name: round(value, 3) for name, value in summary.items()}), flush=True)
    records = directory / "records.jsonl"
    records.write_text("".join(json.dumps({"body": turn.body, "token_ids": turn.token_ids}) + "\n" for turn in turns))
    subprocess.run([arguments.binary, "reference", "--model", arguments.model, "--records", records], check=True)


if __name__ == "__main__":
    main()
