"""Runs two nodes from the bundles of `caldera init`, with TLS and a key, as on separate machines."""

import contextlib
import json
import shutil
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_group import BINARY, run_process, wait_until
from ports import reserve_port

API_NAME = "localhost"
NODE_ADDRESSES = {"ws1": "127.0.0.1", "ws2": "127.0.0.2"}
SETTINGS = '[api]\ntls = true\n[settings]\nthreads = 1\nwait = "park"\nkv_memory = "256MiB"\nkv_disk = 0'


@dataclass
class InstalledGroup:
    port: int
    authority_path: Path
    key: str = "none"

    def get_url(self, host_name: str = API_NAME) -> str:
        return f"https://{host_name}:{self.port}"

    def fetch_json(self, path: str) -> Any:
        request = urllib.request.Request(self.get_url() + path, headers={"Authorization": f"Bearer {self.key}"})
        with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=self.authority_path)) as reply:
            return json.load(reply)

    def is_serving(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.fetch_json("/v1/cluster")["state"] == "serving")
        return False


@contextlib.contextmanager
def start_installed_group(directory: Path, model: str) -> Iterator[InstalledGroup]:
    """The second node is added after clients have got the group's `authority_path`."""
    site, (first_node, second_node) = directory / "site", map("=".join, NODE_ADDRESSES.items())
    group = InstalledGroup(reserve_port(), directory / "api-ca.crt")
    command = [BINARY, "init", f"--output={site}", f"--data-dir={directory}", f"--model={model}", "--shared-network"]
    command += [
        f"--node={first_node}",
        f"--api-name={API_NAME}",
        f"--api-port={group.port}",
        f"--cluster-port={reserve_port()}",
    ]
    subprocess.run(command, check=True)
    shutil.copy(site / "authority/api-ca.crt", group.authority_path)
    subprocess.run([BINARY, "init", f"--output={site}", f"--add={second_node}"], check=True)
    with contextlib.ExitStack() as stack:
        for name in NODE_ADDRESSES:
            path = site / f"bundles/{name}/cluster.toml"
            path.write_text(path.read_text().replace("[settings]", SETTINGS))
            node_options = [f"--config={path}", f"--name={name}"]
            stack.enter_context(run_process([BINARY, "node", *node_options]))
        wait_until(group.is_serving, "the group serves")
        group.key = subprocess.check_output([BINARY, "keys", "create", "alice", *node_options], text=True).strip()
        yield group
