"""Evaluates packaging/group-alerts.yml on the real metrics of three groups of one node. It needs `promtool` in PATH."""

import json
import os
import re
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

from test_alerts import BINARY, REPOSITORY, SAMPLE_COUNT, TIMEOUT_S

RULES_PATH = REPOSITORY / "packaging/group-alerts.yml"


def list_series(addresses: list[str]) -> list[dict[str, str]]:
    series = []
    for address in addresses:
        try:
            with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as response:
                samples = re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", response.read().decode(), re.MULTILINE)
        except urllib.error.URLError:
            samples = [("up", 'job="caldera"', "0")]
        series += [
            {"series": f'{name}{{instance="{address}",{labels}}}', "values": f"{float(value):f}x{SAMPLE_COUNT}"}
            for name, labels, value in samples
            if name in RULES_PATH.read_text()
        ]
    return series


def wait_for_alerts(addresses: list[str], expected_labels: list[str], directory: Path) -> None:
    check = {
        "expr": 'count by (alertname, node, group) (ALERTS{alertstate="firing"})',
        "eval_time": f"{SAMPLE_COUNT}m",
        "exp_samples": [{"labels": f"{{{labels}}}", "value": 1} for labels in expected_labels],
    }
    path, deadline = directory / "alerts-test.json", time.monotonic() + TIMEOUT_S
    while True:
        test = {"interval": "1m", "input_series": list_series(addresses), "promql_expr_test": [check]}
        path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
        result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
        if result.returncode == 0:
            return
        assert time.monotonic() < deadline, result.stdout + result.stderr
        time.sleep(0.2)


def test_each_fault_fires_exactly_its_alerts(tmp_path: Path) -> None:
    command = [str(BINARY), "up", "--model=generated:tiny", "--groups=3", "--ranks=1", "--port=0", "--no-restart"]
    command += ["--threads=1", "--wait=park", "--kv-memory=64MiB", "--kv-disk=0", f"--data-dir={tmp_path}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            assert b"is serving" in process.stdout.readline()
            addresses = [node["api"] for node in tomllib.loads((tmp_path / "cluster.toml").read_text())["node"]]
            nodes = json.load(urllib.request.urlopen(f"http://{addresses[0]}/v1/cluster", timeout=5))["nodes"]
            wait_for_alerts(addresses, [], tmp_path)
            subprocess.run([BINARY, "drain", f"--config={tmp_path}"], check=True)
            wait_for_alerts(addresses, ['alertname="CalderaStoreDraining"'], tmp_path)
            subprocess.run([BINARY, "drain", "--cancel", f"--config={tmp_path}"], check=True)
            os.kill(nodes[2]["pid"], signal.SIGKILL)
            expected_labels = [
                'alertname="CalderaStoreReduced",node="node-2"',
                'alertname="CalderaGroupNotComputing",group="group-2"',
            ]
            wait_for_alerts(addresses[:2], expected_labels, tmp_path)
            os.kill(nodes[1]["pid"], signal.SIGKILL)
            wait_for_alerts(addresses[:1], ['alertname="CalderaStoreDown"'], tmp_path)
            # With API keys, every scrape fails in that state, as these two do.
            wait_for_alerts(addresses[1:], ['alertname="CalderaStoreDown"'], tmp_path)
        finally:
            process.terminate()
