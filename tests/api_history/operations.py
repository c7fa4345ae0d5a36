"""The faults and the operator's commands that a scenario runs while its clients send requests."""

import asyncio
import contextlib
import random
import subprocess
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import partial

from client import Client
from entries import REVOKED_OWNER, Call, Command, Fault, Settings, write_entry
from injector import MAX_READMISSION_DELAY_S, OUTAGE_S, RECOVERY_TIMEOUT_S, limit_time
from node_group import RANKS
from proxy import Link
from several_groups import STORE_RANKS
from workload import Workload


class Operator:
    def __init__(self, workload: Workload, settings: Settings, generator: random.Random) -> None:
        self.workload = workload
        self.recorder = workload.recorder
        self.group = workload.recorder.group
        self.settings = settings
        self.generator = generator
        # The faults since all nodes last served.
        self.faults: list[Fault] = []

    async def wait_until_serving(self) -> None:
        client = Client(self.group, self.recorder.history_file)
        async with limit_time("all nodes serve", RECOVERY_TIMEOUT_S + MAX_READMISSION_DELAY_S):
            while not all(await asyncio.gather(*map(client.is_healthy, RANKS))):
                if exited_ranks := [rank for rank in RANKS if self.group.processes[rank].poll() is not None]:
                    raise ChildProcessError(f"ranks {exited_ranks} exited; see their logs in {self.group.directory}")
                await asyncio.sleep(0.05)
        while self.faults:
            self.faults[0].serving_at = time.monotonic()
            write_entry(self.recorder.history_file, self.faults.pop(0))

    @contextlib.contextmanager
    def record_fault(self, fault: Fault) -> Iterator[Fault]:
        """The body starts the fault, sets `injected_at` and waits. The caller must heal it directly after the body."""
        self.faults.append(fault)
        self.workload.fault_started.set()
        yield fault
        self.workload.fault_started.clear()
        fault.healed_at = time.monotonic()

    def choose_duration(self) -> float:
        """A reduced group needs time to form and to serve."""
        return 4.0 if self.settings.max_missing_nodes else self.generator.choice([0, 0.3, 1.2, OUTAGE_S])

    async def restart_nodes(
        self, ranks: Iterable[int], duration_s: float, *disk_changes: Callable[[], Awaitable[None]]
    ) -> None:
        ranks = list(ranks)
        with self.record_fault(Fault("kill", ranks, time.monotonic())) as fault:
            await self.group.kill_nodes(ranks)
            fault.injected_at = time.monotonic()
            for change_disk in disk_changes:
                await change_disk()
            await asyncio.sleep(duration_s)
        self.group.start_nodes(ranks)

    async def kill_leader(self) -> None:
        await self.restart_nodes([0], self.choose_duration())

    async def kill_worker(self) -> None:
        await self.restart_nodes([self.generator.choice(RANKS[1:])], self.choose_duration())

    async def kill_all(self) -> None:
        await self.restart_nodes(RANKS, 0)

    async def exceed_outage_grace(self) -> None:
        await self.restart_nodes(self.generator.sample(RANKS, 2), self.settings.outage_grace_s + OUTAGE_S + 0.2)

    async def erase_one_disk(self) -> None:
        rank = self.generator.choice(RANKS)
        await self.restart_nodes([rank], self.choose_duration(), partial(self.group.erase_disk, rank))

    async def erase_seven_disks(self) -> None:
        ranks = self.generator.sample(RANKS, len(RANKS) - 1)
        await self.restart_nodes(RANKS, 0, *(partial(self.group.erase_disk, rank) for rank in ranks))

    async def save_leader_disk(self) -> None:
        await self.restart_nodes([0], 0, partial(self.group.save_snapshot, 0))

    async def restore_leader_disk(self) -> None:
        await self.restart_nodes([0], 0, partial(self.group.restore_snapshot, 0))

    async def terminate_node(self) -> None:
        rank = self.generator.choice(RANKS)
        with self.record_fault(Fault("terminate", [rank], time.monotonic())) as fault:
            fault.injected_at = time.monotonic()
            await self.stop_node(rank)
        self.group.start_nodes([rank])

    async def stop_node(self, rank: int) -> None:
        self.group.processes[rank].terminate()
        await asyncio.to_thread(self.group.processes[rank].wait, RECOVERY_TIMEOUT_S)
        await self.group.kill_nodes([rank])

    async def restart_two_nodes_by_sigterm(self) -> None:
        """The leader and a worker get the signal together, so one of them must wait for the other's return."""

        async def restart_node(rank: int) -> None:
            await self.stop_node(rank)
            self.group.start_nodes([rank])

        ranks = [0, self.generator.choice(RANKS[1:])]
        with self.record_fault(Fault("handover", ranks, time.monotonic())):
            await asyncio.gather(*map(restart_node, ranks))

    async def start_node_drain(self, rank: int) -> None:
        """Returns when the node refuses calls. The command is killed, and its drain continues."""
        arguments = ["drain", f"--node=node-{rank}", f"--config={self.group.directory}/node-{rank}.toml"]
        client = Client(self.group, self.recorder.history_file)
        process = await asyncio.create_subprocess_exec(self.group.binary, *arguments, stdout=subprocess.DEVNULL)
        async with limit_time(f"rank {rank} hands over"):
            while await client.is_healthy(rank):
                await asyncio.sleep(0.01)
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()

    async def cancel_node_drain(self, rank: int) -> None:
        await self.run_command("cancel_node_drain", "", "drain", f"--node=node-{rank}", "--cancel")

    async def drain_node_and_cancel(self) -> None:
        rank = self.generator.choice(RANKS)
        with self.record_fault(Fault("drain", [rank], time.monotonic())):
            await self.start_node_drain(rank)
            await asyncio.sleep(self.generator.choice([0, 0.2, 1.0]))
        await self.cancel_node_drain(rank)

    async def kill_node_during_drain(self) -> None:
        """Kills the drained node or another one, during the handover or the relay."""
        rank, other_rank = self.generator.sample(RANKS, 2)
        # A drained node replaces a member that fails, which takes longer than a failover. So the restart is immediate.
        self.faults.append(fault := Fault("drain", [rank], time.monotonic()))
        await self.start_node_drain(rank)
        await asyncio.sleep(self.generator.choice([0, 0.3]))
        await self.restart_nodes([self.generator.choice([rank, other_rank])], 0)
        await self.cancel_node_drain(rank)
        fault.healed_at = time.monotonic()

    async def pause_node(self) -> None:
        await self.pause_rank(self.generator.choice(RANKS), max(OUTAGE_S, self.choose_duration()))

    async def pause_rank(self, rank: int, duration_s: float) -> None:
        fault = Fault("pause", [rank], time.monotonic())
        with self.group.pause_node(rank), self.record_fault(fault):
            fault.injected_at = time.monotonic()
            await asyncio.sleep(duration_s)

    async def isolate_node(self) -> None:
        await self.isolate_nodes([self.generator.choice(RANKS)], max(OUTAGE_S, self.choose_duration()))

    async def isolate_nodes(self, ranks: list[int], duration_s: float) -> None:
        links = [link for link in self.group.list_links() if len(set(link.ranks) & set(ranks)) == 1]
        await self.cut_links(links, ranks, duration_s)

    async def cut_links(self, links: list[Link], ranks: list[int], duration_s: float) -> None:
        """`ranks` are the nodes that cannot serve without `links`."""
        with self.record_fault(Fault("cut", ranks, time.monotonic())) as fault:
            for link in links:
                link.cut(RANKS)
            fault.injected_at = time.monotonic()
            await asyncio.sleep(duration_s)
        for link in links:
            link.heal()

    async def cut_cable(self) -> None:
        """The cable stays cut during the following steps."""
        cable = self.generator.choice(self.group.cables)
        with self.record_fault(Fault("reroute", [], time.monotonic())):
            cable.cut(cable.ranks)
            await asyncio.sleep(OUTAGE_S)

    async def repair_cables(self) -> None:
        with self.record_fault(Fault("reroute", [], time.monotonic())):
            for cable in self.group.cables:
                cable.heal()
            await asyncio.sleep(OUTAGE_S)

    async def apply_setting(self) -> None:
        with self.record_fault(Fault("apply", [], time.monotonic())):
            if status := await (await self.group.start_apply()).wait():
                raise ChildProcessError(f"caldera apply exited with status {status}")

    async def run_command(self, purpose: str, owner: str, *arguments: str) -> str:
        """Runs `caldera` on a random node until it succeeds, because an overloaded group can be unavailable."""
        ranks = STORE_RANKS if self.settings.has_several_groups and arguments[0] == "keys" else RANKS
        command, rank = Command(purpose, owner, time.monotonic()), self.generator.choice(ranks)
        command_line = [str(self.group.binary), *arguments, f"--config={self.group.directory}/node-{rank}.toml"]
        if arguments[0] == "keys":
            command_line.append(f"--name=node-{rank}")
        while True:
            process = await asyncio.create_subprocess_exec(
                *command_line, stdout=subprocess.PIPE, stderr=subprocess.PIPE
            )
            assert process.stdout
            if first_line := await process.stdout.readline():
                command.first_output_at = command.first_output_at or time.monotonic()
            output, error_output = await process.communicate()
            if process.returncode == 0:
                break
            command.failures.append(error_output.decode())
            if time.monotonic() > command.started_at + RECOVERY_TIMEOUT_S:
                raise ChildProcessError(f"{command_line} failed for {RECOVERY_TIMEOUT_S} s: {command.failures[-1]}")
            await asyncio.sleep(0.5)
        command.output, command.ended_at = (first_line + output).decode(), time.monotonic()
        write_entry(self.recorder.history_file, command)
        return command.output

    async def drain_group(self) -> None:
        await self.run_command("drain", "", "drain", "--timeout-s=300")
        await asyncio.sleep(1.0)
        await self.run_command("cancel_drain", "", "drain", "--cancel")

    async def create_key(self, owner: str) -> None:
        output = await self.run_command("create_key", owner, "keys", "create", owner)
        self.recorder.api_keys[owner] = output.split()[-1]

    async def probe_revoked_key(self, api_key: str) -> None:
        self.recorder.api_keys[REVOKED_OWNER] = api_key
        call = Call("list", REVOKED_OWNER, "GET", "/v1/requests")
        await asyncio.gather(*(self.recorder.send_once(call, rank=rank) for rank in RANKS))

    async def rotate_key(self) -> None:
        rows = [line.split() for line in (await self.run_command("list_keys", "", "keys", "list")).splitlines()]
        old_ids = [row[0] for row in rows if row[1:3] == ["bob", "active"]]
        if not old_ids:
            raise ValueError(f"caldera keys list has no active key of bob: {rows}")
        old_key = self.recorder.api_keys["bob"]
        await self.create_key("bob")
        for key_id in old_ids:
            await self.run_command("revoke_old_key", "bob", "keys", "revoke", key_id)
        await self.probe_revoked_key(old_key)

    async def revoke_owner(self) -> None:
        owner, next_owner = self.workload.temporary_owner, f"temporary{len(self.recorder.api_keys)}"
        await self.run_command("revoke_owner", owner, "keys", "revoke", owner)
        await self.kill_worker()
        await self.wait_until_serving()
        await self.probe_revoked_key(self.recorder.api_keys[owner])
        async with limit_time(f"the unfinished requests of the revoked owner {owner} are cancelled"):
            while True:
                output = await self.run_command("list_revoked", owner, "requests", "list", f"--owner={owner}")
                if "running" not in output and "interrupted" not in output:
                    break
                await asyncio.sleep(0.2)
        await self.create_key(next_owner)
        self.workload.temporary_owner = next_owner
