"""The fault kinds. Each `inject_*` method starts a fault, probes the group during it, and heals it.

- `kill_*`: SIGKILL of a worker, the leader, the node with the most clients, both replicas of a KV head, or all nodes;
  with an immediate restart; during a 4,000-token prefill; and again during recovery, or while an empty disk catches
  up.
- `kill_and_cancel`: The leader or all nodes die while three more clients have up to about 400 tokens. These cancel as
  soon as the group serves, and replay.
- `pause_*`: SIGSTOP for 200 ms or 10 s. The second outlasts `outage_grace_s`, so streams end with an error event.
- `stalling_leader`: The leader pauses for 200 ms, five times within 4 s.
- `overlapping_pauses`: Two nodes pause for 600 ms each, and the second begins before the first ends.
- `cut_*`: One or both directions of a cable, or of the control network: one pair, one node, or four nodes against
  four.
- `cut_two_cables`, `cut_node_cables`: Any two cables, or all of one node's.
- `*_cable`: A cable has 50 ms of latency or 2 Mbit/s, or delivers nothing for 0.6 s of each second.
- `*_inside_frame`: A data connection forwards half of a write, and then stalls or closes, while the cable's
  heartbeats continue.
- `stall_last_cable`: The same stall on the only cable that one node has left, so that there is no detour.
- `*_disk`, `*_disks`: A node returns with an empty or old disk, or all die and seven return empty.
- `isolate_*`, `partition_4_4`: Every cable and control connection between the leader, a worker or four nodes and the
  others.
- `seven_stale_disks_without_eighth`: All die. Seven return on empty or old disks, and the eighth returns later.
- `failover_command`: A node dies, the group refuses, and `caldera failover` forms a group without it.
- `kill_in_turn`: With `max_missing_nodes=1`: a second node dies as soon as the first has returned.
- `apply`, `apply_and_kill`: `caldera apply` changes a setting. In the second, one or all nodes die at its commit.
- `duplicate_process`: Two more processes with a member's name and certificate, one of them on its data directory.

With `max_missing_nodes=1`, a fault of one node or one connection lasts 3.4 s, and the others must serve.
It is healed only when their streams have continued.
With `max_missing_nodes=2`, so does one of two nodes, and these kinds are added:

- `kill_two`, `kill_two_leaders`, `two_empty_disks`: Any two die at once, or the two that log tokens.
- `kill_during_failover`: The second node dies within 150 ms of the first.
- `kill_during_absence`: The second dies later, and the first returns before it. A third then dies.
- `isolate_two`: Two nodes reach only each other.
- `kill_three`: The others must refuse.
"""

import asyncio
import contextlib
import functools
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable

from checker import FAILOVER_LIMIT_S, HALT_LIMIT_S, SHORT_PAUSE_S
from client import Client
from history import Effect, Fault, write_entry
from load import TOKEN_IDS, Load, Request, create_body
from node_group import RANKS, NodeGroup, kill_processes
from proxy import Link

# An outage lasts beyond the halt limit, so that a late token or acknowledgement would be recorded.
OUTAGE_S = HALT_LIMIT_S + 0.4
FAILOVER_S = FAILOVER_LIMIT_S + 0.4
OVERLAPPING_PAUSE_S = 0.6
FLAP_S = 0.6
LEADER_PAUSE_COUNT = 5
LONG_PAUSE_S = 10.0
MAX_READMISSION_DELAY_S = 300.0
RECOVERY_TIMEOUT_S = 60.0
LONG_PROMPT_TOKEN_COUNT = 4000
CANCELLED_REQUEST_COUNT = 3


@contextlib.asynccontextmanager
async def limit_time(description: str, timeout_s: float = RECOVERY_TIMEOUT_S) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise TimeoutError(f"waited {timeout_s} s until {description}") from None


async def wait_until_streams_continue(
    requests: Iterable[Request], fault: Fault, timeout_s: float = RECOVERY_TIMEOUT_S
) -> None:
    """Prolongs a failover until each stream on an unaffected node has a token that was generated without the others."""
    halted_at = fault.started_at + HALT_LIMIT_S
    streams = [request for request in requests if request.advanced_at]
    async with limit_time(f"every stream continues without ranks {fault.affected_ranks}", timeout_s):
        while any(
            request.rank not in fault.affected_ranks and max(request.advanced_at, request.ended_at) < halted_at
            for request in streams
        ):
            await asyncio.sleep(0.01)


class Injector:
    def __init__(
        self, group: NodeGroup, client: Client, load: Load, tasks: asyncio.TaskGroup, surviving_rank: int | None
    ) -> None:
        self.group = group
        self.client = client
        self.load = load
        self.tasks = tasks
        self.killable_ranks = [rank for rank in RANKS if rank != surviving_rank]
        self.generator = random.Random()
        self.faults: list[Fault] = []
        self.epoch: int | None = None
        self.leader_rank = 0
        self.methods: dict[str, Callable[[], Awaitable[None]]] = {
            "kill_worker": lambda: self.inject_kill([self.choose_worker()]),
            "kill_leader": lambda: self.inject_kill([self.choose_leader()]),
            "kill_client_node": lambda: self.inject_kill([self.find_busiest_rank()]),
            "kill_kv_replicas": self.inject_replica_loss,
            "kill_all": lambda: self.inject_kill(self.killable_ranks),
            "kill_and_restart": lambda: self.inject_restart(self.choose_rank()),
            "kill_during_prefill": self.inject_kill_during_prefill,
            "kill_during_recovery": self.inject_kill_during_recovery,
            "kill_during_catch_up": self.inject_kill_during_catch_up,
            "kill_and_cancel": self.inject_kill_and_cancel,
            "pause_200_ms": self.inject_short_pause,
            "overlapping_pauses": self.inject_overlapping_pauses,
            "stalling_leader": self.inject_leader_pauses,
            "pause_10_s": self.inject_long_pause,
            "cut_cable_one_way": functools.partial(self.inject_cable_cut, 1),
            "cut_cable_two_way": functools.partial(self.inject_cable_cut, 2),
            "cut_two_cables": lambda: self.cut_cables(self.generator.sample(self.group.cables, 2), RANKS),
            "cut_node_cables": lambda: self.inject_node_cable_cut(self.generator.choice(RANKS)),
            "delayed_cable": functools.partial(self.inject_degraded_cable, delay_s=0.05),
            "throttled_cable": functools.partial(self.inject_degraded_cable, bits_per_s=2e6),
            "flapping_cable": functools.partial(self.inject_degraded_cable, is_flapping=True),
            "cut_control_one_way": functools.partial(self.inject_control_cut, 1),
            "cut_control_two_way": functools.partial(self.inject_control_cut, 2),
            "stall_inside_frame": functools.partial(self.inject_frame_cut, False),
            "close_inside_frame": functools.partial(self.inject_frame_cut, True),
            "stall_last_cable": self.inject_last_cable_stall,
            "empty_disk": self.inject_empty_disk,
            "seven_empty_disks": self.inject_seven_empty_disks,
            "old_disk": self.inject_old_disk,
            "seven_stale_disks_without_eighth": self.inject_stale_disks_without_eighth,
            "duplicate_process": self.inject_duplicate_process,
            "isolate_leader": lambda: self.inject_partition([self.leader_rank]),
            "isolate_worker": lambda: self.inject_partition([self.generator.choice(self.list_workers(RANKS))]),
            "partition_4_4": lambda: self.inject_partition(self.generator.sample(RANKS, len(RANKS) // 2)),
            "failover_command": self.inject_failover_command,
            "apply": self.inject_apply,
            "apply_and_kill": self.inject_kill_during_apply,
            "kill_in_turn": self.inject_kills_in_turn,
        }
        del self.methods["failover_command" if group.permits_reduced_groups() else "kill_in_turn"]
        if group.get_max_missing_count() == 2:
            self.methods |= {
                "kill_two": lambda: self.inject_kill(self.choose_ranks(2)),
                "kill_two_leaders": lambda: self.inject_kill(self.choose_logging_ranks()),
                "kill_three": lambda: self.inject_kill(self.choose_ranks(3)),
                "kill_during_failover": self.inject_kill_during_failover,
                "kill_during_absence": self.inject_kill_during_absence,
                "two_empty_disks": self.inject_two_empty_disks,
                "isolate_two": lambda: self.inject_partition(self.generator.sample(RANKS, 2)),
            }
        if surviving_rank == 0:
            del self.methods["kill_leader"]
        if surviving_rank is not None:
            del self.methods["seven_stale_disks_without_eighth"]

    async def inject_fault(self, kind: str, seed: float) -> None:
        self.kind, self.generator = kind, random.Random(seed)
        await asyncio.sleep(self.generator.uniform(0.1, 0.7))
        if self.group.permits_reduced_groups():
            await self.wait_until_covered()
        self.epoch, self.leader_rank = await self.fetch_epoch(), await self.fetch_leader_rank()
        try:
            await self.methods[kind]()
            await self.wait_for_recovery()
            fault = self.faults[-1]
            await self.load.audit_requests(fault.killed_ranks + fault.paused_ranks, self.generator)
        finally:
            while self.faults:
                write_entry(self.client.history_file, self.faults.pop(0))

    async def fetch_epoch(self) -> int | None:
        epoch: int | None = (await self.client.fetch_cluster_status(0)).get("epoch")
        return epoch

    async def fetch_leader_rank(self) -> int:
        async with limit_time("the group has a leader"):
            while (leader_rank := (await self.client.fetch_cluster_status(0)).get("leader_rank")) is None:
                await asyncio.sleep(0.02)
        return int(leader_rank)

    async def wait_until_serving(self) -> None:
        delay_s = MAX_READMISSION_DELAY_S if self.group.permits_reduced_groups() else 0.0
        async with limit_time("all nodes serve", RECOVERY_TIMEOUT_S + delay_s):
            while not all(await asyncio.gather(*map(self.client.is_healthy, RANKS))):
                await asyncio.sleep(0.02)
        if await self.fetch_disabled_cables():
            async with limit_time("all cables are enabled", RECOVERY_TIMEOUT_S + MAX_READMISSION_DELAY_S):
                while await self.fetch_disabled_cables():
                    await asyncio.sleep(0.02)
            await self.wait_until_serving()

    async def wait_until_covered(self) -> None:
        async with limit_time("any node can be lost"):
            while (await self.client.fetch_cluster_status(0)).get("covered_ranks") != list(RANKS):
                await asyncio.sleep(0.02)

    async def wait_until_requests_advance(self) -> None:
        started_at, requests = time.monotonic(), list(self.load.open_requests.values())
        async with limit_time("every open request advances"):
            while any(max(request.advanced_at, request.ended_at) < started_at for request in requests):
                await asyncio.sleep(0.01)

    async def wait_for_recovery(self) -> None:
        fault = self.faults[-1]
        await self.wait_until_serving()
        fault.serving_at = time.monotonic()
        await self.wait_until_requests_advance()
        fault.settled_at = time.monotonic()
        fault.epoch_after, fault.leader_rank_after = await self.fetch_epoch(), await self.fetch_leader_rank()

    @contextlib.asynccontextmanager
    async def record_fault(
        self,
        effect: Effect,
        description: str,
        killed_ranks: Iterable[int] = (),
        paused_ranks: Iterable[int] = (),
        cut_ranks: Iterable[int] = (),
    ) -> AsyncIterator[None]:
        """The body starts the fault and waits. The caller must heal it directly after the body.

        The others can serve without any one of `cut_ranks`.
        """
        fault = Fault(self.kind, effect, description, time.monotonic(), epoch_before=self.epoch)
        fault.killed_ranks, fault.paused_ranks = list(killed_ranks), list(paused_ranks)
        down_ranks = fault.killed_ranks + fault.paused_ranks
        fault.affected_ranks = (
            down_ranks if 0 < len(down_ranks) <= max(1, self.group.get_max_missing_count()) else list(cut_ranks)
        )
        if effect == "outage" and fault.affected_ranks and self.group.permits_reduced_groups():
            fault.effect = "failover"
        may_hand_over = self.group.permits_reduced_groups() or self.kind == "stalling_leader"
        if may_hand_over and self.leader_rank in fault.paused_ranks:
            fault.paused_leader_rank = self.leader_rank
        self.faults.append(fault)
        try:
            yield
        finally:
            fault.healed_at = time.monotonic()

    async def probe_outage(self, duration_s: float = OUTAGE_S) -> None:
        fault = self.faults[-1]
        deadline = fault.started_at + max(duration_s, FAILOVER_S if fault.effect == "failover" else 0.0)
        ranks = [rank for rank in RANKS if rank not in fault.killed_ranks + fault.paused_ranks]
        probes = [self.load.probe_node(rank, deadline) for rank in ranks]
        await asyncio.gather(asyncio.sleep(deadline - time.monotonic()), *probes)
        if fault.effect == "failover":
            await wait_until_streams_continue(self.load.open_requests.values(), fault)

    def choose_rank(self) -> int:
        return self.generator.choice(self.killable_ranks)

    def choose_ranks(self, rank_count: int) -> list[int]:
        return self.generator.sample(self.killable_ranks, rank_count)

    def choose_logging_ranks(self) -> list[int]:
        leader_rank = self.choose_leader()
        return [leader_rank, min(set(self.killable_ranks) - {leader_rank})]

    def choose_worker(self) -> int:
        return self.generator.choice(self.list_workers(self.killable_ranks))

    def list_workers(self, ranks: Iterable[int]) -> list[int]:
        return [rank for rank in ranks if rank != self.leader_rank]

    def choose_leader(self) -> int:
        """Returns another node if the leader must survive."""
        return self.leader_rank if self.leader_rank in self.killable_ranks else self.killable_ranks[0]

    def find_busiest_rank(self) -> int:
        return max(self.killable_ranks, key=[request.rank for request in self.load.open_requests.values()].count)

    async def inject_kill(self, ranks: list[int], *disk_changes: Callable[[], Awaitable[None]]) -> None:
        async with self.record_fault("outage", f"ranks {ranks}", killed_ranks=ranks):
            await asyncio.gather(self.group.kill_nodes(ranks), self.probe_outage())
            for change_disk in disk_changes:
                await change_disk()
        self.group.start_nodes(self.generator.sample(ranks, len(ranks)))

    async def inject_restart(self, rank: int, *disk_changes: Callable[[], Awaitable[None]]) -> None:
        async with self.record_fault("restart", f"rank {rank}", killed_ranks=[rank]):
            await self.group.kill_nodes([rank])
            for change_disk in disk_changes:
                await change_disk()
        self.group.start_nodes([rank])

    async def inject_replica_loss(self) -> None:
        """With 4 KV heads on 8 ranks, ranks 2h and 2h + 1 hold head h."""
        pairs = [[rank, rank + 1] for rank in RANKS[::2] if {rank, rank + 1} <= set(self.killable_ranks)]
        await self.inject_kill(self.generator.choice(pairs))

    async def inject_kill_during_prefill(self) -> None:
        prompt = self.generator.choices(TOKEN_IDS, k=LONG_PROMPT_TOKEN_COUNT)
        request = Request(self.load.create_key(), create_body(prompt, 16, self.generator))
        self.tasks.create_task(self.load.run_request(request, random.Random(self.generator.random())))
        async with limit_time("the long prompt is acknowledged"):
            while request.request_id is None:
                await asyncio.sleep(0.002)
        await asyncio.sleep(self.generator.uniform(0.03, 0.1))
        if request.token_ids:
            self.kind = "kill_after_prefill"
        await self.inject_kill([self.choose_rank()])

    async def inject_kill_during_recovery(self) -> None:
        """The second kill comes during formation, or within 50 ms of it."""
        first_rank, second_rank = self.choose_rank(), self.choose_rank()
        await self.inject_restart(first_rank)
        await self.wait_for_formation(first_rank)
        await self.inject_kill([second_rank])

    async def inject_kill_during_catch_up(self) -> None:
        """The second kill hits the node that fills its empty disk, another one, or all."""
        rank = self.choose_rank()
        await self.inject_restart(rank, lambda: self.group.erase_disk(rank))
        await self.wait_for_formation(rank)
        await self.inject_kill(self.generator.choice([[rank], [self.choose_rank()], self.killable_ranks]))

    async def wait_for_formation(self, rank: int) -> None:
        """Returns within 50 ms after `rank` has begun to join an epoch."""
        async with limit_time("the restarted node joins an epoch"):
            while True:
                nodes = (await self.client.fetch_cluster_status(rank)).get("nodes")
                if nodes and nodes[rank]["state"] in ("joining", "serving"):
                    break
                await asyncio.sleep(0.002)
        await asyncio.sleep(self.generator.uniform(0, 0.05))

    async def inject_kill_and_cancel(self) -> None:
        """Clients that have received unsaved tokens cancel before the group can generate those again."""
        stop, requests = asyncio.Event(), []
        for _ in range(CANCELLED_REQUEST_COUNT):
            prompt = self.generator.choices(TOKEN_IDS, k=self.generator.randint(1, 1500))
            body = create_body(prompt, 2000, self.generator) | {"ignore_eos": True}
            requests.append(Request(self.load.create_key(), body))
            generator = random.Random(self.generator.random())
            self.tasks.create_task(self.load.run_cancelled_request(requests[-1], stop, generator))
        # The range exceeds the first release limit of 256 tokens.
        token_count = self.generator.randint(1, 400)
        async with limit_time(f"a request has {token_count} tokens"):
            while not all(request.request_id for request in requests) or all(
                len(request.token_ids) < token_count for request in requests
            ):
                await asyncio.sleep(0.002)
        asyncio.get_running_loop().call_later(0.5, stop.set)
        await self.inject_kill(self.generator.choice([[self.choose_leader()], self.killable_ranks]))

    async def inject_short_pause(self) -> None:
        rank = self.generator.choice(RANKS)
        with self.group.pause_node(rank):
            async with self.record_fault("transient", f"rank {rank}", paused_ranks=[rank]):
                await asyncio.sleep(SHORT_PAUSE_S)
        # A wrongly expired timeout would end the epoch within this time.
        await asyncio.sleep(1.0)

    async def inject_leader_pauses(self) -> None:
        await self.wait_until_covered()
        async with self.record_fault("transient", f"rank {self.leader_rank}", paused_ranks=[self.leader_rank]):
            for _ in range(LEADER_PAUSE_COUNT):
                with self.group.pause_node(self.leader_rank):
                    await asyncio.sleep(SHORT_PAUSE_S)
                await asyncio.sleep(3 * SHORT_PAUSE_S)
        await asyncio.sleep(1.0)

    async def inject_overlapping_pauses(self) -> None:
        async def pause_node(rank: int, delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            with self.group.pause_node(rank):
                await asyncio.sleep(OVERLAPPING_PAUSE_S)

        async def observe_leaders() -> None:
            while not pauses.done():
                status = await self.client.fetch_cluster_status(min(set(RANKS) - set(ranks)))
                if status.get("leader_rank") not in (None, *self.faults[-1].observed_leader_ranks):
                    self.faults[-1].observed_leader_ranks.append(status["leader_rank"])
                await asyncio.sleep(0.02)

        ranks, delay_s = self.generator.sample(RANKS, 2), self.generator.uniform(0.3, OVERLAPPING_PAUSE_S)
        async with self.record_fault("transient", f"ranks {ranks}", paused_ranks=ranks):
            pauses = asyncio.gather(pause_node(ranks[0], 0.0), pause_node(ranks[1], delay_s))
            await asyncio.gather(pauses, observe_leaders())
        await asyncio.sleep(1.0)

    async def inject_long_pause(self) -> None:
        rank = self.generator.choice(RANKS)
        with self.group.pause_node(rank):
            async with self.record_fault("outage", f"rank {rank}", paused_ranks=[rank]):
                await self.probe_outage(LONG_PAUSE_S)

    async def cut_links(self, links: list[Link], source_ranks: Iterable[int], side: Collection[int] = ()) -> None:
        source_ranks = sorted(source_ranks)
        description = f"from ranks {source_ranks} on {[link.ranks for link in links]}"
        cut_ranks = set.intersection(*(set(link.ranks) for link in links))
        if len(side) <= self.group.get_max_missing_count():
            cut_ranks |= set(side)
        async with self.record_fault("outage", description, cut_ranks=cut_ranks):
            for link in links:
                link.cut(source_ranks)
            await self.probe_outage()
        for link in links:
            link.heal()

    async def inject_cable_cut(self, direction_count: int) -> None:
        cable = self.generator.choice(self.group.cables)
        await self.cut_cables([cable], self.generator.sample(cable.ranks, direction_count))

    async def inject_node_cable_cut(self, rank: int) -> None:
        await self.cut_cables([cable for cable in self.group.cables if rank in cable.ranks], RANKS)

    def has_detour(self, cables: list[Link]) -> bool:
        """Returns whether the other cables connect all nodes."""
        pairs, reached = [set(cable.ranks) for cable in self.group.cables if cable not in cables], {0}
        for _ in RANKS:
            reached = reached.union(*(pair for pair in pairs if pair & reached))
        return len(reached) == len(RANKS)

    async def fetch_disabled_cables(self) -> list[list[int]]:
        links = (await self.client.fetch_cluster_status(0)).get("links", [])
        return sorted(sorted(link["ranks"]) for link in links if link["is_disabled"])

    @contextlib.asynccontextmanager
    async def record_cable_fault(
        self, cables: list[Link], is_lasting: bool = True, heals_cables: bool = True
    ) -> AsyncIterator[None]:
        """The body starts the fault and waits."""
        async with self.record_fault("reroute", f"cables {[cable.ranks for cable in cables]}"):
            self.faults[-1].faulty_cables = sorted(list(cable.ranks) for cable in cables if is_lasting)
            yield
            disabled_cables = await self.fetch_disabled_cables()
            optional_cables = [list(cable.ranks) for cable in cables if not is_lasting]
            self.faults[-1].disabled_cables = [cable for cable in disabled_cables if cable not in optional_cables]
        for cable in cables if heals_cables else []:
            cable.heal()

    async def cut_cables(self, cables: list[Link], source_ranks: Collection[int]) -> None:
        if not self.has_detour(cables):
            return await self.cut_links(cables, source_ranks)
        async with self.record_cable_fault(cables):
            for cable in cables:
                cable.cut(source_ranks)
            await self.probe_outage(FAILOVER_S)

    async def inject_degraded_cable(
        self, delay_s: float = 0.0, bits_per_s: float | None = None, is_flapping: bool = False
    ) -> None:
        async def flap_cable() -> None:
            while is_flapping:
                cable.cut(cable.ranks)
                await asyncio.sleep(FLAP_S)
                cable.heal()
                await asyncio.sleep(1 - FLAP_S)

        cable = self.generator.choice(self.group.cables)
        async with self.record_cable_fault([cable]), limit_time(f"cable {cable.ranks} is disabled"):
            cable.delay_s, cable.bits_per_s = delay_s, bits_per_s
            flapping = self.tasks.create_task(flap_cable())
            while not await self.fetch_disabled_cables():
                await asyncio.sleep(0.1)
            await self.probe_outage(max(OUTAGE_S, time.monotonic() - self.faults[-1].started_at + 1.0))
            flapping.cancel()

    async def inject_control_cut(self, direction_count: int) -> None:
        """Cuts one pair, one node from the others, or one half from the other."""
        ranks = self.generator.sample(RANKS, len(RANKS))
        sides = self.generator.choice([(ranks[:1], ranks[1:2]), (ranks[:1], ranks[1:]), (ranks[:4], ranks[4:])])
        links = [link for link in self.group.control_links if all(set(link.ranks) & set(side) for side in sides)]
        await self.cut_links(links, [rank for side in self.generator.sample(sides, direction_count) for rank in side])

    async def inject_partition(self, side: list[int]) -> None:
        """Cuts every cable and control connection between `side` and the other nodes."""
        links = self.group.cables + self.group.control_links
        await self.cut_links([link for link in links if len(set(link.ranks) & set(side)) == 1], RANKS, side)

    async def inject_failover_command(self) -> None:
        rank = self.choose_rank()
        await self.wait_until_covered()
        async with self.record_fault("outage", f"rank {rank}", killed_ranks=[rank]):
            await asyncio.gather(self.group.kill_nodes([rank]), self.probe_outage())
        # The node stays dead. The gaps of the last part must not include the outage.
        async with self.record_fault("restart", f"rank {rank}", killed_ranks=[rank]):
            await self.group.run_failover(rank)
            await self.wait_until_requests_advance()
        async with self.record_fault("failover", f"rank {rank}", killed_ranks=[rank]):
            await self.probe_outage()
        self.group.start_nodes([rank])

    async def inject_apply(self) -> None:
        async with self.record_fault("restart", "no rank"):
            if status := await (await self.group.start_apply()).wait():
                raise ChildProcessError(f"caldera apply exited with status {status}")

    async def inject_kill_during_apply(self) -> None:
        ranks = self.generator.choice([self.killable_ranks[:1], [self.choose_rank()], self.killable_ranks])
        path, started_ns = self.group.get_data_directory(ranks[0]) / "configuration", time.time_ns()
        command = await self.group.start_apply()
        async with limit_time("the node has saved the change"):
            while not path.exists() or path.stat().st_mtime_ns < started_ns:
                await asyncio.sleep(0)
        await self.inject_kill(ranks)
        with contextlib.suppress(ProcessLookupError):
            command.kill()
        await command.wait()

    async def inject_kills_in_turn(self) -> None:
        """A second node dies as soon as the first has returned, so consecutive groups lack different nodes."""
        first_rank, second_rank = self.generator.sample(self.killable_ranks, 2)
        await self.inject_kill([first_rank])
        await self.wait_until_serving()
        self.faults[-1].serving_at = time.monotonic()
        await self.wait_until_covered()
        await self.inject_kill([second_rank])

    async def inject_kill_during_failover(self) -> None:
        async def kill_nodes() -> None:
            await self.group.kill_nodes(ranks[:1])
            await asyncio.sleep(self.generator.uniform(0, 0.15))
            await self.group.kill_nodes(ranks[1:])

        ranks = self.choose_ranks(2)
        async with self.record_fault("outage", f"ranks {ranks}", killed_ranks=ranks):
            await asyncio.gather(kill_nodes(), self.probe_outage())
        self.group.start_nodes(ranks)

    async def inject_kill_during_absence(self) -> None:
        async def kill_last_node(ranks: list[int]) -> None:
            async with self.record_fault("outage", f"ranks {ranks}", killed_ranks=ranks):
                await asyncio.gather(self.group.kill_nodes(ranks[-1:]), self.probe_outage())

        first_rank, *later_ranks = self.choose_ranks(3)
        await kill_last_node([first_rank])
        await kill_last_node([first_rank, later_ranks[0]])
        self.group.start_nodes([first_rank])
        async with limit_time("one node returns without the other", RECOVERY_TIMEOUT_S + MAX_READMISSION_DELAY_S):
            while later_ranks[1] not in (await self.client.fetch_cluster_status(first_rank)).get(
                "covered_ranks", []
            ) or not await self.client.is_healthy(first_rank):
                await asyncio.sleep(0.02)
        self.faults[-1].serving_at = time.monotonic()
        await kill_last_node(later_ranks)
        self.group.start_nodes(later_ranks)

    async def inject_two_empty_disks(self) -> None:
        ranks = self.choose_ranks(2)
        await self.inject_kill(ranks, *(functools.partial(self.group.erase_disk, rank) for rank in ranks))

    async def inject_stale_disks_without_eighth(self) -> None:
        """All nodes die. Seven return on empty or old disks, and must refuse until the eighth has returned too."""
        *ranks, eighth_rank = self.generator.sample(RANKS, len(RANKS))
        async with self.record_fault("outage", "all ranks", killed_ranks=RANKS):
            await self.group.kill_nodes(RANKS)
            for rank in ranks:
                has_snapshot = self.group.get_snapshot_directory(rank).exists()
                await (self.group.restore_snapshot if has_snapshot else self.group.erase_disk)(rank)
            self.group.start_nodes(ranks)
            await asyncio.sleep(2 * OUTAGE_S)
        self.group.start_nodes([eighth_rank])

    async def inject_frame_cut(self, closes_connection: bool) -> None:
        for cable in self.group.cables:
            cable.reset_traffic()
        await asyncio.sleep(0.5)
        # A schedule need not use every cable.
        cables = sorted(self.group.cables, key=Link.get_traffic)[len(self.group.cables) // 2 :]
        cable = self.generator.choice(cables)
        async with limit_time(f"cable {cable.ranks} carries a frame"):
            await cable.cut_inside_frame(closes_connection)
        # A spare connection can replace a closed one.
        async with self.record_cable_fault([cable], is_lasting=not closes_connection):
            await self.probe_outage(FAILOVER_S)

    async def inject_last_cable_stall(self) -> None:
        rank = self.generator.choice(RANKS)
        cables = [cable for cable in self.group.cables if rank in cable.ranks]
        last_cable, *cut_cables = self.generator.sample(cables, len(cables))
        async with self.record_cable_fault(cut_cables, heals_cables=False):
            for cable in cut_cables:
                cable.cut(cable.ranks)
            await self.probe_outage(FAILOVER_S)
        last_cable.reset_traffic()
        await self.wait_until_requests_advance()
        async with limit_time(f"cable {last_cable.ranks} carries a frame"):
            await last_cable.cut_inside_frame(closes_connection=False)
        async with self.record_fault("outage", f"cable {last_cable.ranks}", cut_ranks=[rank]):
            await self.probe_outage()
        for cable in cables:
            cable.heal()

    async def inject_empty_disk(self) -> None:
        rank = self.choose_rank()
        await self.inject_kill([rank], lambda: self.group.erase_disk(rank))

    async def inject_seven_empty_disks(self) -> None:
        ranks = self.generator.sample(self.killable_ranks, len(RANKS) - 1)
        await self.inject_kill(self.killable_ranks, *(functools.partial(self.group.erase_disk, rank) for rank in ranks))

    async def inject_old_disk(self) -> None:
        """Restores the disk of a moment ago, or that of an earlier fault of this kind."""
        rank = self.choose_rank()
        if self.generator.random() < 0.5 or not self.group.get_snapshot_directory(rank).exists():
            await self.inject_restart(rank, lambda: self.group.save_snapshot(rank))
            await self.wait_for_recovery()
            await asyncio.sleep(1.0)
            self.epoch = await self.fetch_epoch()
        await self.inject_kill([rank], lambda: self.group.restore_snapshot(rank))

    async def inject_duplicate_process(self) -> None:
        rank = self.generator.choice(RANKS)
        async with self.record_fault("transient", f"rank {rank}"):
            processes = self.group.start_duplicates(rank)
            try:
                await asyncio.sleep(OUTAGE_S)
            finally:
                await kill_processes(processes)
