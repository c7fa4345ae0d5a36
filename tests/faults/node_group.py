"""Eight `caldera node` processes on loopback, with a proxy on every cable and control connection."""

import asyncio
import contextlib
import itertools
import json
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

from history import Sample
from ports import reserve_port
from proxy import HOST, Link

RANKS = range(8)
DEFAULT_SETTINGS = {
    "threads": "1",
    "wait": '"park"',
    "kv_memory": '"8MiB"',
    # Shorter than the long pause, so that streams also end with an error event.
    "outage_grace_s": "6",
}


class NodeGroup:
    def __init__(self, binary: Path, model: Path, directory: Path, settings: dict[str, str]) -> None:
        self.binary = binary
        self.directory = directory
        self.api_ports = [reserve_port() for _ in RANKS]
        self.control_ports = [reserve_port() for _ in RANKS]
        self.settings = {"model": json.dumps(str(model))} | DEFAULT_SETTINGS | settings
        # Rank `r` has the value at index `r` modulo the value count.
        self.node_settings: dict[str, list[str]] = {}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        # The arguments before the binary in the command of each node that starts later.
        self.command_prefix: list[str] = []
        self.apply_count = 0
        self.written_files: dict[str, str] = {}
        self.cables: list[Link] = []
        self.control_links: list[Link] = []

    def add_draft_model(self, shape: str) -> None:
        """`shape` may be followed by further options of `caldera generate-model`."""
        path = self.directory / "draft.gguf"
        subprocess.run([self.binary, "generate-model", path, "--shape", *shape.split()], check=True)
        self.settings["draft_model"] = json.dumps(str(path))

    def restrict_model_files(self, source_ranks: Collection[int]) -> None:
        """The other ranks have nothing at their paths of the models, so they fetch slices."""
        for key in self.settings.keys() & {"model", "draft_model"}:
            absent_path = self.directory / "absent" / Path(json.loads(self.settings[key])).name
            values = [json.dumps(str(absent_path)), self.settings[key]]
            self.node_settings[key] = [values[rank in source_ranks] for rank in RANKS]

    def get_api_port(self, rank: int) -> int:
        return self.api_ports[rank]

    def get_control_port(self, rank: int) -> int:
        return self.control_ports[rank]

    def get_data_directory(self, rank: int) -> Path:
        return self.directory / f"data-{rank}"

    async def start(self, topology: str) -> None:
        """Takes the certificates and the cable graph from `caldera init`."""
        command = [
            self.binary,
            "init",
            "--output",
            self.directory / "init",
            "--model",
            "/model",
            "--topology",
            topology,
        ]
        command += [f"--node=node-{rank}=127.0.0.{rank + 1}" for rank in RANKS]
        subprocess.run([str(argument) for argument in command], check=True, stdout=subprocess.DEVNULL)
        cluster = tomllib.loads((self.directory / "init/cluster.toml").read_text())
        self.create_links([{cable["a"]["node"], cable["b"]["node"]} for cable in cluster["cable"]])
        for link in self.list_links():
            await link.listen()
        self.start_nodes(RANKS)

    def create_links(self, cabled_names: list[set[str]]) -> None:
        for low, high in itertools.combinations(RANKS, 2):
            self.control_links.append(Link((low, high), reserve_port(), self.get_control_port(low)))
            if {f"node-{low}", f"node-{high}"} in cabled_names:
                self.cables.append(Link((low, high), reserve_port(), self.get_control_port(low)))

    def list_links(self) -> list[Link]:
        return self.cables + self.control_links

    def list_node_keys(self, own_rank: int, rank: int) -> list[str]:
        """Returns further lines for the table of `rank` in the cluster file of `own_rank`."""
        return [f"settings.{key} = {values[rank % len(values)]}" for key, values in self.node_settings.items()]

    def render_cluster_file(self, own_rank: int, data_directory: Path, api_port: int, control_port: int) -> str:
        settings = self.settings | {
            "data_directory": json.dumps(str(data_directory)),
            "certificate_directory": f'"init/bundles/node-{own_rank}/certificates"',
        }
        api_ports = {rank: self.get_api_port(rank) for rank in RANKS} | {own_rank: api_port}
        control_ports = {rank: self.get_control_port(rank) for rank in RANKS} | {own_rank: control_port}
        dial_ports = {link.listening_rank: link.port for link in self.control_links if link.dialing_rank == own_rank}
        lines = ["[settings]", *(f"{key} = {value}" for key, value in settings.items())]
        for rank in RANKS:
            lines += ["[[node]]", f'name = "node-{rank}"', f'api = "{HOST}:{api_ports[rank]}"']
            lines.append(f'control = "{HOST}:{control_ports[rank]}"')
            if rank in dial_ports:
                lines.append(f'control_dial = "{HOST}:{dial_ports[rank]}"')
            lines += self.list_node_keys(own_rank, rank)
        for cable in self.cables:
            low, high = (f'node = "node-{rank}", address = "{HOST}:{control_ports[rank]}"' for rank in cable.ranks)
            lines += ["[[cable]]", f'a = {{ {low}, dial = "{HOST}:{cable.port}" }}', f"b = {{ {high} }}"]
        return "\n".join(lines) + "\n"

    def spawn_process(self, rank: int, label: str, cluster_file: str) -> subprocess.Popen[bytes]:
        path = self.directory / f"{label}.toml"
        # A node keeps the file that `caldera apply` has rewritten, since the earlier text would count as an edit.
        if self.written_files.get(label) != cluster_file:
            path.write_text(cluster_file)
            self.written_files[label] = cluster_file
        command = [str(self.binary), "node", f"--config={path}", f"--name=node-{rank}", "--exit-with-parent"]
        with (self.directory / f"{label}.log").open("ab") as log:
            return subprocess.Popen(self.command_prefix + command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def start_nodes(self, ranks: Iterable[int]) -> None:
        for rank in ranks:
            ports = self.get_api_port(rank), self.get_control_port(rank)
            cluster_file = self.render_cluster_file(rank, self.get_data_directory(rank), *ports)
            self.processes[rank] = self.spawn_process(rank, f"node-{rank}", cluster_file)

    def get_max_missing_count(self) -> int:
        return int(self.settings.get("max_missing_nodes", "0"))

    def permits_reduced_groups(self) -> bool:
        return self.get_max_missing_count() > 0

    async def run_failover(self, absent_rank: int) -> None:
        cluster_file = self.directory / f"node-{(absent_rank + 1) % len(RANKS)}.toml"
        options = [f"--config={cluster_file}", f"--without=node-{absent_rank}"]
        process = await asyncio.create_subprocess_exec(self.binary, "failover", *options, stdout=subprocess.DEVNULL)
        if status := await process.wait():
            raise ChildProcessError(f"caldera failover exited with status {status}")

    async def start_apply(self) -> asyncio.subprocess.Process:
        """Each call shortens the keep-alive interval by a further microsecond, which leaves the load as it is."""
        self.apply_count += 1
        node_file, path = self.directory / "node-0.toml", self.directory / "applied.toml"
        # After an earlier change, the node has rewritten `node_file`, which then has its own `[api]` table.
        text = self.render_cluster_file(0, self.get_data_directory(0), self.get_api_port(0), self.get_control_port(0))
        path.write_text(f"{text}[api]\nkeep_alive_s = {2 - self.apply_count / 1e6}\n")
        options = [str(path), f"--config={node_file}", "--yes"]
        return await asyncio.create_subprocess_exec(self.binary, "apply", *options, stdout=subprocess.DEVNULL)

    def start_duplicates(self, rank: int) -> list[subprocess.Popen[bytes]]:
        """Starts two more processes with the name and certificate of `rank`: with its files, and with other ones."""
        directory = self.get_data_directory(rank)
        same_files = self.render_cluster_file(rank, directory, 0, self.get_control_port(rank))
        other_files = self.render_cluster_file(rank, self.directory / "data-duplicate", 0, reserve_port())
        return [
            self.spawn_process(rank, "duplicate-a", same_files),
            self.spawn_process(rank, "duplicate-b", other_files),
        ]

    async def kill_nodes(self, ranks: Iterable[int]) -> None:
        await kill_processes([self.processes.pop(rank) for rank in ranks])

    @contextlib.contextmanager
    def pause_node(self, rank: int) -> Iterator[None]:
        process = self.processes[rank]
        process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            process.send_signal(signal.SIGCONT)

    async def erase_disk(self, rank: int) -> None:
        await asyncio.to_thread(shutil.rmtree, self.get_data_directory(rank))

    def get_snapshot_directory(self, rank: int) -> Path:
        return self.directory / f"snapshot-{rank}"

    async def save_snapshot(self, rank: int) -> None:
        """The node must not be running."""
        snapshot_directory = self.get_snapshot_directory(rank)
        await asyncio.to_thread(shutil.rmtree, snapshot_directory, ignore_errors=True)
        await asyncio.to_thread(shutil.copytree, self.get_data_directory(rank), snapshot_directory)

    async def restore_snapshot(self, rank: int) -> None:
        await self.erase_disk(rank)
        await asyncio.to_thread(shutil.copytree, self.get_snapshot_directory(rank), self.get_data_directory(rank))

    def sample_resources(self) -> Iterator[Sample]:
        for rank, process in self.processes.items():
            process_directory = Path(f"/proc/{process.pid}")
            # A file can disappear between the listing and the `stat` call, and an exited process has no VmRSS.
            with contextlib.suppress(FileNotFoundError, IndexError):
                resident_kib = int((process_directory / "status").read_text().split("VmRSS:")[1].split()[0])
                descriptor_count = len(list((process_directory / "fd").iterdir()))
                store_size = sum(
                    path.stat().st_size for path in self.get_data_directory(rank).glob("requests.sqlite3*")
                )
                yield Sample(time.monotonic(), rank, process.pid, resident_kib * 1024, descriptor_count, store_size)


async def kill_processes(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        while process.poll() is None:
            await asyncio.sleep(0.002)
        if process.stdin:
            process.stdin.close()
