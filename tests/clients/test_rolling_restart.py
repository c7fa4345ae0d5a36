"""All eight nodes restart in turn behind nginx, while 16 clients of the stock OpenAI SDK stream.

CALDERA_TEST_ROUND_COUNT sets how often each node restarts.
"""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
from local_group import BINARY, Group, start_group, start_nginx, wait_until

RANK_COUNT, STREAM_COUNT, TOKEN_COUNT = 8, 16, 60
ROUND_COUNT = int(os.environ.get("CALDERA_TEST_ROUND_COUNT", "1"))
MAX_GAP_S = 1.0


def stream_reply(client: openai.OpenAI, seed: int) -> tuple[str, float]:
    """Returns the text, and the longest wait for a chunk, including the first."""
    pieces, max_gap_s, received_s = [], 0.0, time.monotonic()
    for chunk in client.chat.completions.create(
        model="caldera",
        messages=[{"role": "user", "content": f"Draft claim {seed}."}],
        seed=seed,
        max_tokens=TOKEN_COUNT + 3 * seed,
        stream=True,
        # nginx must be able to send a large body to a second node.
        user="x" * (1 + 20_000 * seed),
        extra_body={"ignore_eos": True},
    ):
        max_gap_s, received_s = max(max_gap_s, time.monotonic() - received_s), time.monotonic()
        pieces.append(chunk.choices[0].delta.content or "")
    assert chunk.choices[0].finish_reason == "length"
    return "".join(pieces), max_gap_s


def has_exited(pid: int) -> bool:
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return True
    return False


def restart_node(group: Group, rank: int, pid: int, is_drained_first: bool) -> None:
    """Returns when the process has exited, and so before its successor has rejoined."""
    if is_drained_first:
        subprocess.run([BINARY, "drain", f"--node=node-{rank}", "--config", group.data_directory], check=True)
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: has_exited(pid), f"node-{rank} exits")


def test_rolling_restart_gives_no_error_and_no_long_gap(tmp_path: Path) -> None:
    arguments = ["--max-missing-nodes=1", "--link-latency-us=500"]
    with (
        start_group(RANK_COUNT, tmp_path / "group", "generated:tiny", arguments) as group,
        start_nginx(tmp_path, *map(group.get_url, range(RANK_COUNT))) as url,
        ThreadPoolExecutor(STREAM_COUNT) as executor,
    ):
        client, is_stopping = openai.OpenAI(base_url=f"{url}/v1", api_key="none"), threading.Event()
        expected_texts = [text for text, _ in executor.map(stream_reply, [client] * STREAM_COUNT, range(STREAM_COUNT))]

        def run_client(seed: int) -> list[float]:
            gaps_s = []
            while not is_stopping.is_set():
                text, gap_s = stream_reply(client, seed)
                assert text == expected_texts[seed]
                gaps_s.append(gap_s)
            return gaps_s

        clients = [executor.submit(run_client, seed) for seed in range(STREAM_COUNT)]
        try:
            for round_index in range(ROUND_COUNT):
                for rank, node in enumerate(group.fetch_status()["nodes"]):
                    restart_node(group, rank, node["pid"], is_drained_first=(rank // 2 + round_index) % 2 == 1)
                wait_until(group.is_serving, "all nodes serve")
        finally:
            is_stopping.set()
        gaps_s = sorted(gap_s for future in clients for gap_s in future.result())
    print(f"{len(gaps_s)} replies, whose longest gaps are {[round(gap_s, 3) for gap_s in gaps_s[-5:]]} s")
    assert gaps_s[-1] <= MAX_GAP_S
