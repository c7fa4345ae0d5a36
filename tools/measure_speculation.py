"""Compare a real model's rate without speculation, with prompt lookup, and with a draft model as well.

Starts `caldera up` alternately with each drafter, and fails if any reply differs between them. Options that this
program does not know go to `caldera up`.
"""

import argparse
import itertools
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LICENCE_PATH = Path(__file__).parent.parent / "LICENSE"
START_TIMEOUT_S = 300
EDITED_WORD_COUNT = 140
PRODUCTS = "bicycle brake,heat pump,insulin pen,solar inverter,door hinge,water filter,hearing aid,wind turbine,printer"
FEATURES = (
    "a strain sensor,a ceramic coating,a magnetic coupling,a wireless controller,a replaceable cartridge,a damper"
)
SECTIONS = "background section,detailed description,summary of the invention,description of the embodiments"
# The task and the temperature of each case.
CASES = {"greedy": ("writing", 0.0), "sampled": ("writing", 0.7), "editing": ("editing", 0.0)}
DRAFTERS = ["none", "lookup", "model"]


def create_prompt(task: str, words: list[str], rng: random.Random) -> str:
    if task == "writing":
        product, feature, section = (rng.choice(choices.split(",")) for choices in (PRODUCTS, FEATURES, SECTIONS))
        return (
            f"Write the {section} of a patent application for a {product} with {feature}. Use several long paragraphs."
        )
    start = rng.randrange(len(words) - EDITED_WORD_COUNT)
    text = " ".join(words[start : start + EDITED_WORD_COUNT])
    return f'Copy the following text word for word, but replace "may" with "can".\n\n{text}'


def is_group_ready(url: str) -> bool:
    """Return whether the group serves and has loaded its standby copies, which disturb the steps until then."""
    try:
        urllib.request.urlopen(f"{url}/health").close()
        with urllib.request.urlopen(f"{url}/v1/cluster") as response:
            ranks = [node["statistics"] for node in json.load(response)["nodes"]]
    except OSError:
        return False
    return all(rank and (rank["standby"]["byte_count"] == 0 or rank["standby"]["covered_absences"]) for rank in ranks)


def wait_until_ready(url: str, group: subprocess.Popen[bytes]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while group.poll() is None and time.monotonic() < deadline:
        if is_group_ready(url):
            return
        time.sleep(0.1)
    if group.returncode is None:
        raise SystemExit(f"caldera up is not ready after {START_TIMEOUT_S} s")
    raise SystemExit(f"caldera up exited with status {group.returncode}")


def stream_reply(url: str, prompt: str, temperature: float, max_token_count: int) -> tuple[list[int], float]:
    """Return the token IDs, and the seconds from the first token to the last."""
    messages = [{"role": "user", "content": prompt}]
    body = {"messages": messages, "max_tokens": max_token_count, "temperature": temperature, "top_p": 0.95, "seed": 1}
    data, headers = json.dumps(body | {"stream": True}).encode(), {"Content-Type": "application/json"}
    token_ids: list[int] = []
    times: list[float] = []
    with urllib.request.urlopen(urllib.request.Request(f"{url}/v1/chat/completions", data, headers)) as response:
        for event in (json.loads(line[5:]) for line in response if line.startswith(b"data: {")):
            for choice in event["choices"]:
                if choice.get("token_id") is not None:
                    token_ids.append(choice["token_id"])
                    times.append(time.monotonic())
    return token_ids, times[-1] - times[0]


def run_case(url: str, case: str, session_count: int, arguments: argparse.Namespace) -> tuple[list[list[int]], float]:
    """Return the replies, and the tokens/s of one session over all of them."""
    task, temperature = CASES[case]
    rng = random.Random(f"{arguments.seed} {case} {session_count}")
    words = arguments.document.read_text().split()
    prompts = [create_prompt(task, words, rng) for _ in range(max(session_count, arguments.min_requests))]
    with ThreadPoolExecutor(session_count) as executor:
        # The prompts are cached first, so that no request's rate includes the prefill of the others.
        list(executor.map(lambda prompt: stream_reply(url, prompt, 0.0, 1), prompts))
        replies = list(
            executor.map(lambda prompt: stream_reply(url, prompt, temperature, arguments.max_tokens), prompts)
        )
    rate = sum(len(token_ids) - 1 for token_ids, _ in replies) / sum(seconds for _, seconds in replies)
    return [token_ids for token_ids, _ in replies], rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--caldera", default="target/release/caldera")
    parser.add_argument("--draft-model", required=True)
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--sessions", type=int, nargs="+", default=[1, 4, 16])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--drafters", nargs="+", choices=DRAFTERS, default=DRAFTERS)
    parser.add_argument("--document", type=Path, default=LICENCE_PATH, help="the text of the editing task")
    parser.add_argument("--min-requests", type=int, default=2)
    parser.add_argument("--max-tokens", type=int, default=128)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 16), help="selects the prompts")
    arguments, up_options = parser.parse_known_args()
    url = f"http://127.0.0.1:{arguments.port}"
    command = [arguments.caldera, "up", "--port", str(arguments.port), "--log-level", "error", *up_options]
    drafter_options = {"none": ["--no-speculation"], "lookup": [], "model": ["--draft-model", arguments.draft_model]}
    cases = list(itertools.product(arguments.sessions, arguments.cases))
    expected_replies: dict[tuple[int, str], list[list[int]]] = {}
    rates: dict[tuple[int, str, str], list[float]] = {}
    with tempfile.TemporaryDirectory() as directory:
        command += ["--data-dir", directory]
        for drafter in arguments.drafters * arguments.repeats:
            group = subprocess.Popen([*command, *drafter_options[drafter]], stdout=subprocess.DEVNULL)
            try:
                wait_until_ready(url, group)
                stream_reply(url, "Describe three rivers.", 0.0, 32)
                for session_count, case in cases:
                    replies, rate = run_case(url, case, session_count, arguments)
                    if replies != expected_replies.setdefault((session_count, case), replies):
                        raise SystemExit(f"a {case} reply of {session_count} sessions differs with drafter {drafter}")
                    rates.setdefault((session_count, case, drafter), []).append(rate)
                    print(f"{session_count} {case}, {drafter}: {rate:.1f}", file=sys.stderr)
            finally:
                group.terminate()
                group.wait()
    print(f"Tokens/s of a session with seed {arguments.seed}, as median (worst-best):")
    for session_count, case in cases:
        runs = {drafter: rates[session_count, case, drafter] for drafter in arguments.drafters}
        cells = (f"{name} {statistics.median(run):.1f} ({min(run):.1f}-{max(run):.1f})" for name, run in runs.items())
        print(f"{session_count} {case}: {', '.join(cells)}")


if __name__ == "__main__":
    main()
