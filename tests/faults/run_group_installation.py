"""Follows docs/groups.md on separate loopback addresses: a new cluster of two groups, and the growth of one group.

Each machine has only its own bundle, and only one machine of each group has the model.
"""

import argparse
import json
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from run_reconfigurations import TIMEOUT_S, Site, get_address, wait_until

SETTINGS = 'threads = 1\nwait = "park"\nkv_memory = "64MiB"\nkv_disk = "0"'
BODY = {"prompt": list(range(1000, 1100)), "max_tokens": 20, "seed": 1}


class GroupSite(Site):
    def __init__(self, binary: Path, directory: Path, first_port: int) -> None:
        super().__init__(binary, directory)
        directory.mkdir(parents=True)
        self.first_port = self.api_port = first_port
        self.key = ""

    def create_cluster(self, node_count: int, *options: str) -> None:
        self.run_init(
            *options,
            *(f"--node=ws{index}={get_address(index)}" for index in range(node_count)),
            *(f"--model={self.directory}/absent.gguf", f"--data-dir={self.directory}/data", "--shared-network"),
            *(f"--api-port={self.api_port}", f"--cluster-port={self.first_port + 1}", "--max-missing-nodes=1"),
        )
        self.replace_text("[settings]", f"[api]\ntls = true\n\n[settings]\n{SETTINGS}")

    def set_source(self, index: int, model: Path) -> None:
        self.replace_text(f'/data/ws{index}"', f'/data/ws{index}"\nmodel = "{model}"')
        self.run_init()

    def copy_bundle(self, index: int) -> None:
        name = f"ws{index}"
        shutil.copytree(self.directory / "cluster/bundles" / name, self.directory / name, dirs_exist_ok=True)

    def stop_node(self, index: int) -> None:
        self.processes[index].terminate()
        self.wait_for_exit(index)

    def run_on_node(self, index: int, *arguments: str) -> str:
        return self.run_command(*arguments, f"--config=ws{index}")

    def expect_refusal(self, index: int, expected_text: str, *arguments: str) -> None:
        command = [str(self.binary), *arguments, f"--config=ws{index}"]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1 and expected_text in result.stderr, result

    def call_api(self, index: int, path: str, body: object = None, key: str | None = None) -> tuple[int, Any]:
        key = self.key if key is None else key
        headers = {"content-type": "application/json", **({"authorization": f"Bearer {key}"} if key else {})}
        url = f"https://{get_address(index)}:{self.api_port}{path}"
        request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers)
        context = ssl.create_default_context(cafile=self.directory / "cluster/authority/api-ca.crt")
        try:
            return 200, json.load(urllib.request.urlopen(request, timeout=TIMEOUT_S, context=context))
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def wait_for_all_groups(self) -> None:
        def is_complete(index: int) -> bool:
            store = self.get_status(index).get("store")
            return bool(store and store["leader"] and not store["unreached_nodes"])

        wait_until(lambda: all(map(is_complete, self.processes)), "every node reports all groups and stores")

    def check_every_node(self, expected_reply: dict[str, Any]) -> None:
        for index in self.processes:
            assert self.call_api(index, "/v1/completions", BODY, key="")[0] == 401
            status_code, reply = self.call_api(index, "/v1/completions", BODY)
            assert status_code == 200 and reply["choices"] == expected_reply["choices"], reply
            assert self.call_api(index, f"/v1/requests/{expected_reply['id']}")[0] == 200


def run_installation(site: GroupSite, model: Path) -> None:
    """The store is on ws1, ws2 and ws5."""
    site.create_cluster(6, "--groups=2")
    for index in (0, 3):
        site.set_source(index, model)
    for index in range(6):
        site.copy_bundle(index)
        site.run_on_node(index, "doctor", "--local")
        site.start_node(index)
    site.wait_for_all_groups()
    site.expect_refusal(0, "run this on one of ws1, ws2, ws5", "keys", "create", "alice")
    site.expect_refusal(0, "needs a cluster of one group", "apply")
    site.expect_refusal(0, "use --group", "drain", "--node=ws1")
    site.key = site.run_on_node(5, "keys", "create", "alice").strip()
    site.check_every_node(site.call_api(0, "/v1/completions", BODY)[1])
    for command in (["status"], ["doctor"], ["requests", "list"], ["usage"], ["drain"], ["drain", "--cancel"]):
        print(site.run_on_node(3, *command))


def run_growth(site: GroupSite, model: Path) -> None:
    """ws0 to ws3 get a second group, of three machines. The store is then on ws2, ws3 and ws6."""
    site.create_cluster(4)
    site.set_source(0, model)
    for index in range(4):
        site.install_machine(index)
    site.wait_for_full_group()
    site.key = site.run_on_node(0, "keys", "create", "alice").strip()
    revoked_key = site.run_on_node(0, "keys", "create", "bob").strip()
    site.run_on_node(0, "keys", "revoke", "bob")
    _, reply = site.call_api(0, "/v1/completions", BODY)
    site.replace_text("[settings]", "[settings]\npeak_sessions = 9")
    site.run_on_node(0, "apply", "--yes", "cluster/cluster.toml")
    site.wait_for_full_group()

    site.run_init("--group=group-1", *(f"--add=ws{index}={get_address(index)}" for index in range(4, 7)))
    site.set_source(4, model)
    site.run_on_node(0, "drain")
    for index in range(4):
        site.processes[index].terminate()
    for index in range(4):
        site.wait_for_exit(index)
    for index in range(7):
        site.copy_bundle(index)
    for index in range(2, 7):
        site.start_node(index)
    wait_until(lambda: (site.get_status(2).get("store") or {}).get("leader"), "the store serves")
    assert reply["id"] in site.run_on_node(6, "requests", "list") and "alice" in site.run_on_node(6, "keys", "list")
    for index in range(2):
        site.expect_refusal(index, "has saved requests or API keys", "node", f"--name=ws{index}")
        for pattern in ("requests.*", "api-keys.*", "merged-epoch"):
            for path in (site.directory / f"data/ws{index}").glob(pattern):
                path.unlink()
        site.start_node(index)
    site.wait_for_all_groups()
    site.check_every_node(reply)
    assert all(site.call_api(index, "/v1/requests", key=revoked_key)[0] == 401 for index in range(7))
    print(site.run_on_node(0, "status"), site.run_on_node(0, "doctor"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--model", type=Path, required=True, help="a file, as from `caldera generate-model`")
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--first-port", type=int, default=8443, help="of three consecutive ports")
    arguments = parser.parse_args()
    for run_scenario in (run_installation, run_growth):
        directory = arguments.output_directory.resolve() / run_scenario.__name__
        site = GroupSite(arguments.binary.resolve(), directory, arguments.first_port)
        try:
            run_scenario(site, arguments.model.resolve())
        finally:
            for index in list(site.processes):
                site.kill_node(index)
        print(f"{run_scenario.__name__} passed", flush=True)


if __name__ == "__main__":
    main()
