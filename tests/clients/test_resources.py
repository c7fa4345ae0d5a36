"""A node's memory and disk, with a model of random weights."""

import contextlib
import json
import os
import re
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import openai
import pytest
from local_group import BINARY, Group, start_group, wait_until
from playwright.sync_api import Page, expect

MIB = 1 << 20
# A node refuses requests below 256 MiB of free space.
DISK_BYTE_COUNT = 384 * MIB
FILLER_BYTE_COUNT = 192 * MIB


@pytest.fixture(scope="module")
def tiny_model(tmp_path_factory: pytest.TempPathFactory) -> str:
    path = str(tmp_path_factory.mktemp("model") / "tiny.gguf")
    subprocess.run([BINARY, "generate-model", path, "--shape=tiny"], check=True)
    return path


def read_peak_memory(pid: int) -> int:
    [kib_count] = re.findall(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return int(kib_count) * 1024


def test_memory_of_a_logprobs_result_is_linear_in_its_size(tiny_model: str, tmp_path: Path) -> None:
    body = {"messages": [{"role": "user", "content": "a"}], "max_tokens": 8000, "ignore_eos": True, "seed": 1}
    with start_group(1, tmp_path, tiny_model) as group:

        def fetch_result(members: dict[str, object]) -> bytes:
            url, data = f"{group.get_url()}/v1/chat/completions", json.dumps(body | members).encode()
            with urllib.request.urlopen(url, data) as response:
                return bytes(response.read())

        pid = group.fetch_status()["nodes"][0]["pid"]
        # This makes the buffers resident that do not depend on log-probabilities.
        fetch_result({})
        initial_peak = read_peak_memory(pid)
        result = fetch_result({"logprobs": True, "top_logprobs": 20})
        growth = read_peak_memory(pid) - initial_peak
    assert len(json.loads(result)["choices"][0]["logprobs"]["content"]) == body["max_tokens"]
    assert len(result) > 10 * MIB
    assert growth < 5 * len(result)


@contextlib.contextmanager
def start_group_on_small_disk(directory: Path, model: str) -> Iterator[tuple[Group, Path]]:
    """Yields two ranks, and the data directory of the second, which is a tmpfs in a mount namespace of the group."""
    mount_point = directory / "node-1"
    mount_point.mkdir(parents=True)
    launcher = ["unshare", "--mount", *(["--map-root-user"] if os.getuid() else []), "sh", "-c"]
    launcher += [f'mount -t tmpfs -o size={DISK_BYTE_COUNT} tmpfs "$0" && exec "$@"', str(mount_point)]
    with start_group(2, directory, model, launcher=launcher) as group:
        yield group, Path(f"/proc/{group.fetch_status()['nodes'][1]['pid']}/root{mount_point}")


def test_every_status_names_a_full_disk(tiny_model: str, page: Page, tmp_path: Path) -> None:
    with start_group_on_small_disk(tmp_path / "data", tiny_model) as (group, disk_directory):
        status_command = [BINARY, "status", "--config", str(group.data_directory)]
        filler_path = disk_directory / "filler"
        filler_path.write_bytes(bytes(FILLER_BYTE_COUNT))
        wait_until(lambda: group.fetch_status()["nodes"][1]["is_disk_nearly_full"], "the leader sees the full disk")
        with pytest.raises(openai.InternalServerError, match="nearly full"):
            group.create_client().completions.create(model="caldera", prompt="a", max_tokens=1)

        problem = "new requests are refused, because the disk is nearly full on node-1"
        for status in map(group.fetch_status, range(2)):
            assert (status["state"], status["problem"]) == ("disk_full", problem)
        result = subprocess.run(status_command, capture_output=True, text=True, check=False)
        assert (result.returncode, result.stdout.split(":")[0]) == (1, "disk_full")
        assert problem in result.stdout
        page.goto(group.get_url())
        expect(page.get_by_role("alert")).to_contain_text(problem)
        expect(page.locator("#tiles .state")).to_have_text("disk full")
        expect(page.locator("#ranks .state")).to_have_text(["serving", "disk full"])
        page.screenshot(path=tmp_path / "disk-full.png")

        page.get_by_role("link", name="Chat").click()
        page.get_by_label("Message").fill("Say hello.")
        page.keyboard.press("Enter")
        expect(page.get_by_role("status")).to_contain_text("disk is full")
        filler_path.unlink()
        expect(page.get_by_role("status")).to_contain_text(re.compile("Writing|Complete"))
        wait_until(group.is_serving, "the group serves")
        subprocess.run(status_command, check=True)
