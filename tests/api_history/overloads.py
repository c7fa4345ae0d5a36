"""Measures, without the nodes' help, when the machine is too slow for the manual's failure detection."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator
from typing import TextIO

from checker import HALT_LIMIT_S
from client import Client
from entries import Overload, write_entry
from node_group import RANKS, NodeGroup

# A group tolerates pauses of 600 ms and syncs of 1.4 s. A node's delay can be a multiple of the probe's.
MAX_PROBE_DURATION_S = 0.3
PROBE_INTERVAL_S = 0.05


def sync_probe(descriptor: int) -> None:
    os.pwrite(descriptor, b"probe", 0)
    os.fsync(descriptor)


async def probe_machine(group: NodeGroup, history_file: TextIO) -> None:
    """A probe needs the event loop of the proxies, a thread, and the disk of the data directories."""
    client, overload_start, last_delay_at = Client(group, history_file), None, 0.0
    health_check: asyncio.Future[list[bool]] | None = None
    with (group.directory / "sync-probe").open("wb") as probe_file:
        try:
            while True:
                started_at = time.monotonic()
                await asyncio.sleep(PROBE_INTERVAL_S)
                await asyncio.to_thread(sync_probe, probe_file.fileno())
                if time.monotonic() > started_at + PROBE_INTERVAL_S + MAX_PROBE_DURATION_S:
                    overload_start, last_delay_at = overload_start or started_at, time.monotonic()
                if not overload_start or time.monotonic() < last_delay_at + HALT_LIMIT_S:
                    health_check = None
                elif not health_check or (health_check.done() and not all(health_check.result())):
                    health_check = asyncio.gather(*map(client.is_healthy, RANKS))
                elif health_check.done():
                    write_entry(history_file, Overload(overload_start, time.monotonic()))
                    overload_start = None
        finally:
            if overload_start:
                write_entry(history_file, Overload(overload_start, time.monotonic()))


@contextlib.asynccontextmanager
async def record_overloads(group: NodeGroup, history_file: TextIO) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as tasks:
        probes = tasks.create_task(probe_machine(group, history_file))
        yield
        probes.cancel()
