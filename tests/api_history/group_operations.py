"""The faults of a cluster of several groups."""

import asyncio
import time
from functools import partial

from entries import Fault
from node_group import RANKS
from operations import Operator
from several_groups import GROUP_RANKS, STORE_RANKS, SeveralGroups

FAULT_DURATION_S = 4.0


async def kill_group(operator: Operator) -> None:
    await operator.restart_nodes(operator.generator.choice(GROUP_RANKS), FAULT_DURATION_S)


async def kill_one_node_of_each_group(operator: Operator) -> None:
    await operator.restart_nodes([ranks[-1] for ranks in GROUP_RANKS], FAULT_DURATION_S)


async def erase_group_disks(operator: Operator) -> None:
    ranks = operator.generator.choice(GROUP_RANKS)
    await operator.restart_nodes(ranks, FAULT_DURATION_S, *(partial(operator.group.erase_disk, rank) for rank in ranks))


async def erase_two_store_disks(operator: Operator) -> None:
    ranks = operator.generator.sample(STORE_RANKS, 2)
    await operator.restart_nodes(ranks, 0, *(partial(operator.group.erase_disk, rank) for rank in ranks))


async def return_stale_store_majority(operator: Operator) -> None:
    """An old and an empty store must not serve while the only current one is absent."""
    group, (old_rank, empty_rank, current_rank) = operator.group, operator.generator.sample(STORE_RANKS, 3)
    with operator.record_fault(Fault("kill", [old_rank], time.monotonic())):
        await group.kill_nodes([old_rank])
        await asyncio.sleep(FAULT_DURATION_S)
    with operator.record_fault(Fault("kill", [empty_rank, current_rank], time.monotonic())):
        await group.kill_nodes([empty_rank, current_rank])
        await group.erase_disk(empty_rank)
        group.start_nodes([old_rank, empty_rank])
        # This exceeds the 10 s for which restarted nodes wait for an absent one.
        await asyncio.sleep(12)
    group.start_nodes([current_rank])


async def isolate_group(operator: Operator) -> None:
    await operator.isolate_nodes(operator.generator.choice(GROUP_RANKS), FAULT_DURATION_S)


async def isolate_first_group(operator: Operator) -> None:
    """Its store node usually leads the store."""
    await operator.isolate_nodes(GROUP_RANKS[0], FAULT_DURATION_S)


async def cut_storeless_node_from_store(operator: Operator) -> None:
    """It keeps computing in its group."""
    assert isinstance(operator.group, SeveralGroups)
    rank = operator.generator.choice([rank for rank in RANKS if rank not in STORE_RANKS])
    links = [operator.group.store_links[store_rank, rank] for store_rank in STORE_RANKS]
    await operator.cut_links(links, [rank], FAULT_DURATION_S)


async def pause_store_node(operator: Operator) -> None:
    await operator.pause_rank(operator.generator.choice(STORE_RANKS), FAULT_DURATION_S)


async def drain_one_group(operator: Operator) -> None:
    option = f"--group=group-{operator.generator.randrange(len(GROUP_RANKS))}"
    with operator.record_fault(Fault("drain", [], time.monotonic())):
        await operator.run_command("drain_one_group", "", "drain", option)
        await asyncio.sleep(1.0)
        await operator.run_command("cancel_group_drain", "", "drain", option, "--cancel")
