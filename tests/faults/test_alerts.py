"""Injects each fault of the runbook, and evaluates packaging/alerts.yml on the nodes' real metrics with `promtool`.

It needs `promtool` in PATH, and root or unprivileged user namespaces.
"""

import asyncio
import contextlib
import itertools
import json
import os
import re
import shlex
import subprocess
import time
import urllib.request
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import pytest
from node_group import RANKS, NodeGroup, kill_processes
from proxy import HOST

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("CALDERA_BINARY", REPOSITORY / "target/release/caldera"))
RULES_PATH = REPOSITORY / "packaging/alerts.yml"
TIMEOUT_S = 60
# Each sample is repeated for longer than the longest `for` of a rule.
SAMPLE_COUNT = 65
FAULTY_RANK = 5
FAULTY_NODE = f"node-{FAULTY_RANK}"

# The value of each series, in the notation of promtool.
Samples = dict[str, str]
# An alert's name, followed by the values of the labels that its summary uses.
Alert = tuple[str, ...]

# The labels that each alert's summary uses, by the alert's name.
SUMMARY_LABELS = {
    rule.split()[0]: re.findall(r"\$labels\.(\w+)", rule) for rule in RULES_PATH.read_text().split("- alert: ")[1:]
}


def fetch_samples(group: NodeGroup, rank: int) -> Samples:
    target_labels = f'job="caldera",instance="node-{rank}"'
    try:
        with urllib.request.urlopen(f"http://{HOST}:{group.get_api_port(rank)}/metrics", timeout=5) as response:
            text = response.read().decode()
    except OSError:
        return {f"up{{{target_labels}}}": f"0x{SAMPLE_COUNT}"}
    samples = {f"up{{{target_labels}}}": f"1x{SAMPLE_COUNT}"}
    for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", text, re.MULTILINE):
        # The other metrics only slow promtool down.
        if name in RULES_PATH.read_text():
            samples[f"{name}{{{target_labels},{labels}}}"] = f"{float(value):f}x{SAMPLE_COUNT}"
    return samples


def find_alert_mismatch(samples: Samples, expected_alerts: set[Alert], directory: Path) -> str | None:
    """Returns the output of promtool, unless exactly `expected_alerts` fire."""
    checks = []
    for name, label_names in SUMMARY_LABELS.items():
        label_sets = [zip(label_names, alert[1:], strict=True) for alert in expected_alerts if alert[0] == name]
        selectors = [",".join(f'{label}="{value}"' for label, value in labels) for labels in label_sets]
        checks.append(
            {
                "expr": f'count by ({",".join(label_names)}) (ALERTS{{alertname="{name}",alertstate="firing"}})',
                "eval_time": f"{SAMPLE_COUNT}m",
                "exp_samples": [{"labels": f"{{{selector}}}", "value": 1} for selector in selectors],
            }
        )
    series = [{"series": name, "values": values} for name, values in samples.items()]
    test = {"interval": "1m", "input_series": series, "promql_expr_test": checks}
    path = directory / "alerts-test.json"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    return result.stdout + result.stderr if result.returncode else None


async def wait_for_alerts(group: NodeGroup, expected_alerts: set[Alert]) -> Samples:
    """Returns the first samples that would fire exactly `expected_alerts` if they persisted."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        await asyncio.sleep(0.5)
        node_samples = await asyncio.gather(*(asyncio.to_thread(fetch_samples, group, rank) for rank in RANKS))
        samples = {series: values for samples in node_samples for series, values in samples.items()}
        mismatch = await asyncio.to_thread(find_alert_mismatch, samples, expected_alerts, group.directory)
        if mismatch is None:
            return samples
        assert time.monotonic() < deadline, mismatch


@contextlib.asynccontextmanager
async def start_group(directory: Path, max_missing_count: int) -> AsyncIterator[NodeGroup]:
    model = directory / "model.gguf"
    subprocess.run([BINARY, "generate-model", model, "--shape", "tiny"], check=True)
    group = NodeGroup(BINARY, model, directory, {"max_missing_nodes": str(max_missing_count)})
    try:
        await group.start("mesh")
        await wait_for_alerts(group, set())
        yield group
    finally:
        await group.kill_nodes(list(group.processes))


async def kill_node(group: NodeGroup) -> None:
    await group.kill_nodes([FAULTY_RANK])


async def kill_all_nodes(group: NodeGroup) -> None:
    await group.kill_nodes(RANKS)


async def isolate_node(group: NodeGroup) -> None:
    for link in group.cables + group.control_links:
        if FAULTY_RANK in link.ranks:
            link.cut(link.ranks)


async def cut_cable(group: NodeGroup) -> None:
    next(link for link in group.cables if link.ranks == (2, FAULTY_RANK)).cut([2, FAULTY_RANK])


async def cut_node_cables(group: NodeGroup) -> None:
    for link in group.cables:
        if FAULTY_RANK in link.ranks:
            link.cut(link.ranks)


async def cut_control_link(group: NodeGroup) -> None:
    next(link for link in group.control_links if link.ranks == (2, FAULTY_RANK)).cut([2, FAULTY_RANK])


async def delay_links(group: NodeGroup) -> None:
    """Adds 100 ms to each round trip of one node."""
    for link in group.cables + group.control_links:
        if FAULTY_RANK in link.ranks:
            link.delay_s = 0.05


async def change_precision(group: NodeGroup) -> None:
    await kill_node(group)
    group.settings["precision"] = '"high"'
    group.start_nodes([FAULTY_RANK])


async def fill_disk(group: NodeGroup) -> None:
    """Restarts one node with its data directory on a volume of 64 MiB."""
    await kill_node(group)
    data_directory = shlex.quote(str(group.get_data_directory(FAULTY_RANK)))
    script = f'mount -t tmpfs -o size=64m,mode=700 tmpfs {data_directory} && exec "$@"'
    group.command_prefix = ["unshare", "--mount", "--map-root-user", "sh", "-c", script, "sh"]
    group.start_nodes([FAULTY_RANK])


async def start_duplicate(group: NodeGroup) -> None:
    same_files, other_files = group.start_duplicates(FAULTY_RANK)
    await kill_processes([same_files])
    group.processes[len(RANKS)] = other_files


async def drain_group(group: NodeGroup) -> None:
    process = await asyncio.create_subprocess_exec(BINARY, "drain", f"--config={group.directory / 'node-0.toml'}")
    assert await process.wait() == 0


GROUP_DOWN = ("CalderaGroupDown",)
NODE_MISSING = ("CalderaNodeMissing", FAULTY_NODE)
SCRAPE_FAILED = ("CalderaScrapeFailed", FAULTY_NODE)
SLOW_CABLES: set[Alert] = {
    ("CalderaCableSlow", *sorted([f"node-{rank}", FAULTY_NODE])) for rank in RANKS if rank != FAULTY_RANK
}
# The fault, `max_missing_nodes`, and the expected alerts.
FAULT_CASES: list[tuple[Callable[[NodeGroup], Awaitable[None]], int, set[Alert]]] = [
    (kill_node, 0, {GROUP_DOWN, NODE_MISSING, SCRAPE_FAILED}),
    (kill_node, 1, {("CalderaGroupReduced", FAULTY_NODE), NODE_MISSING, SCRAPE_FAILED}),
    (kill_all_nodes, 0, {GROUP_DOWN} | {("CalderaScrapeFailed", f"node-{rank}") for rank in RANKS}),
    (isolate_node, 1, {("CalderaGroupReduced", FAULTY_NODE), NODE_MISSING}),
    (cut_cable, 0, {("CalderaCableDown", "node-2", FAULTY_NODE)}),
    (cut_node_cables, 0, {GROUP_DOWN} | {("CalderaCableDown", *alert[1:]) for alert in SLOW_CABLES}),
    (
        cut_control_link,
        0,
        {
            GROUP_DOWN,
            ("CalderaNodesNotConnected", "node-2", FAULTY_NODE),
            ("CalderaNodesNotConnected", FAULTY_NODE, "node-2"),
        },
    ),
    (delay_links, 0, {("CalderaNetworkSlow", FAULTY_NODE)} | SLOW_CABLES),
    (change_precision, 0, {GROUP_DOWN, ("CalderaNodeRefused", FAULTY_NODE)}),
    (fill_disk, 0, {GROUP_DOWN, ("CalderaDiskFull", FAULTY_NODE)}),
    (start_duplicate, 0, {("CalderaNodeDuplicate", FAULTY_NODE)}),
    (drain_group, 0, {("CalderaGroupDraining",)}),
]
# Conditions that depend on the speed of the machine: a pattern of real series, their values, and the expected alert.
NODE_PATTERN = f'.*node="{FAULTY_NODE}"'
EDITED_CASES: list[tuple[str, str, Alert]] = [
    (f'caldera_node_state{NODE_PATTERN}.*"loading"', "1", ("CalderaNodeLoading", FAULTY_NODE)),
    (f'caldera_node_state{NODE_PATTERN}.*"stopping"', "1", ("CalderaNodeStuck", FAULTY_NODE)),
    (f"caldera_node_excluded_from_steps{NODE_PATTERN}", "1", ("CalderaNodeStalling", FAULTY_NODE)),
    (f"caldera_node_straggler{NODE_PATTERN}", "1", ("CalderaNodeStraggler", FAULTY_NODE)),
    (f"caldera_node_covered{NODE_PATTERN}", "0", ("CalderaNodeNotCovered", FAULTY_NODE)),
    (f"caldera_memory_errors{NODE_PATTERN}", "1", ("CalderaMemoryErrors", FAULTY_NODE)),
    (f"caldera_memory_faulty{NODE_PATTERN}", "1", ("CalderaMemoryFaulty", FAULTY_NODE)),
    (f"caldera_sum_mismatches{NODE_PATTERN}", "0+1", ("CalderaSumMismatches",)),
    (f'caldera_link_disabled.*a="node-2",b="{FAULTY_NODE}"', "1", ("CalderaCableUnstable", "node-2", FAULTY_NODE)),
    ("caldera_failed_epochs_total", "0+1", ("CalderaGroupUnstable",)),
    ("caldera_start_time_seconds", "0+1", ("CalderaGroupUnstable",)),
]


@pytest.mark.parametrize(("inject_fault", "max_missing_count", "expected_alerts"), FAULT_CASES)
def test_fault_fires_exactly_its_alerts(
    inject_fault: Callable[[NodeGroup], Awaitable[None]],
    max_missing_count: int,
    expected_alerts: set[Alert],
    tmp_path: Path,
) -> None:
    async def run_case() -> None:
        async with start_group(tmp_path, max_missing_count) as group:
            await inject_fault(group)
            await wait_for_alerts(group, expected_alerts)

    asyncio.run(run_case())


def test_rules_use_real_metrics_and_fire_on_edited_values(tmp_path: Path) -> None:
    async def fetch_healthy_samples() -> Samples:
        async with start_group(tmp_path, 1) as group:
            return await wait_for_alerts(group, set())

    samples = asyncio.run(fetch_healthy_samples())
    assert set(re.findall(r"caldera_\w+", RULES_PATH.read_text())) <= {series.split("{")[0] for series in samples}
    for pattern, value, expected_alert in EDITED_CASES:
        edits = {series: f"{value}x{SAMPLE_COUNT}" for series in samples if re.match(pattern, series)}
        assert find_alert_mismatch(samples | edits, {expected_alert}, tmp_path) is None
    pattern = f'caldera_node_(excluded|disk_full|straggler).*instance="node-2"{NODE_PATTERN}'
    one_view = {series: f"1x{SAMPLE_COUNT}" for series in samples if re.match(pattern, series)}
    assert len(one_view) == 4
    assert find_alert_mismatch(samples | one_view, set(), tmp_path) is None


def test_false_slow_link_that_moves_between_scrapes_fails_the_wait(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    peer_ranks = itertools.count(1)

    def fetch_moving_samples(_: NodeGroup, rank: int) -> Samples:
        slow_rank = next(peer_ranks) if rank == 0 else None
        labels = f'job="caldera",instance="node-{rank}",a="node-0"'
        return {
            f'caldera_link_slow{{{labels},b="node-{peer}"}}': f"{int(peer == slow_rank)}x{SAMPLE_COUNT}"
            for peer in RANKS[1:]
        } | {f"caldera_group_serving{{{labels}}}": f"1x{SAMPLE_COUNT}"}

    monkeypatch.setitem(globals(), "fetch_samples", fetch_moving_samples)
    monkeypatch.setitem(globals(), "TIMEOUT_S", 2)
    group = NodeGroup(BINARY, tmp_path, tmp_path, {})
    with pytest.raises(AssertionError, match="CalderaCableSlow"):
        asyncio.run(wait_for_alerts(group, set()))
    peer_ranks = itertools.count(len(RANKS))
    asyncio.run(wait_for_alerts(group, set()))


def test_every_alert_has_a_case() -> None:
    alerts = [alert for *_, alerts in FAULT_CASES for alert in alerts] + [alert for *_, alert in EDITED_CASES]
    assert {alert[0] for alert in alerts} == set(SUMMARY_LABELS)


@pytest.mark.parametrize(
    ("failure_count", "restart_count", "is_unstable"),
    [(4, 0, False), (5, 0, True), (0, 4, False), (0, 5, True), (2, 2, False), (3, 2, True)],
)
def test_unstable_alert_needs_five_failures_or_restarts(
    failure_count: int, restart_count: int, is_unstable: bool, tmp_path: Path
) -> None:
    labels = 'job="caldera",instance="node-0"'
    start_times = " ".join(str(min(index, restart_count)) for index in range(9))
    samples = {
        f"caldera_group_serving{{{labels}}}": f"1x{SAMPLE_COUNT}",
        f"caldera_ended_epochs_total{{{labels}}}": f"0+1x{SAMPLE_COUNT}",
        f"caldera_failed_epochs_total{{{labels}}}": f"_x{SAMPLE_COUNT - 8} 10x2 {10 + failure_count}x5",
        f"caldera_start_time_seconds{{{labels}}}": f"_x{SAMPLE_COUNT - 8} {start_times}",
    }
    assert find_alert_mismatch(samples, {("CalderaGroupUnstable",)} if is_unstable else set(), tmp_path) is None
