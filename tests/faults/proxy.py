"""A TCP proxy for the connections between two nodes.

A cut buffers the bytes and the close of a direction, and healing delivers them late, as TCP retransmission does.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from typing import cast

HOST = "127.0.0.1"


class Endpoint(asyncio.Protocol):
    """One socket of a proxied connection. It forwards what it receives from `source_rank` to `peer`."""

    peer: "Endpoint"

    def __init__(self, link: "Link", source_rank: int) -> None:
        self.link = link
        self.source_rank = source_rank
        self.transport: asyncio.Transport | None = None
        self.buffer = bytearray()
        self.delayed_chunks: deque[bytes] = deque()
        # When the chunks so far have passed `Link.bits_per_s`.
        self.idle_at = 0.0
        self.is_closed = False
        self.is_stalled = link.stalls_new_connections
        self.read_count = 0
        self.on_truncation: Callable[[Endpoint], None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.link.endpoints.add(self)
        if self.source_rank == self.link.dialing_rank:
            self.peer = Endpoint(self.link, self.link.listening_rank)
            self.peer.peer = self
            self.dial_task = asyncio.create_task(self.peer.dial())
        else:
            self.peer.flush()

    async def dial(self) -> None:
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, HOST, self.link.target_port)
        except OSError:
            self.link.endpoints.add(self)
            self.connection_lost(None)

    def data_received(self, data: bytes) -> None:
        if self.link.delay_s or self.link.bits_per_s or self.delayed_chunks:
            loop = asyncio.get_running_loop()
            self.idle_at = max(self.idle_at, loop.time()) + 8 * len(data) / (self.link.bits_per_s or float("inf"))
            self.delayed_chunks.append(data)
            loop.call_at(self.idle_at + self.link.delay_s, lambda: self.forward_data(self.delayed_chunks.popleft()))
        else:
            self.forward_data(data)

    def forward_data(self, data: bytes) -> None:
        self.read_count += 1
        self.buffer += data
        if self.on_truncation and len(self.buffer) > 1:
            # An odd offset is never a boundary of frames whose lengths are even.
            forwarded_count = min(len(self.buffer) // 2 | 1, len(self.buffer) - 1)
            remainder = self.buffer[forwarded_count:]
            del self.buffer[forwarded_count:]
            self.flush()
            self.buffer, self.is_stalled = remainder, True
            on_truncation, self.on_truncation = self.on_truncation, None
            on_truncation(self)
        self.flush()

    def connection_lost(self, error: Exception | None) -> None:
        self.is_closed = True
        self.flush()

    def flush(self) -> None:
        if self.is_stalled or self.source_rank in self.link.cut_source_ranks:
            return
        destination = self.peer.transport
        if destination is None and not self.peer.is_closed:
            return
        if destination and self.buffer and not destination.is_closing():
            destination.write(bytes(self.buffer))
        self.buffer.clear()
        if self.is_closed:
            self.link.endpoints.discard(self)
            if destination:
                destination.close()

    def abort(self) -> None:
        self.buffer.clear()
        self.is_stalled = False
        if self.transport:
            self.transport.close()


class Link:
    """One cable, or the control connection of one pair of nodes."""

    def __init__(self, ranks: tuple[int, int], port: int, target_port: int) -> None:
        self.ranks = ranks
        self.listening_rank, self.dialing_rank = ranks
        self.port = port
        self.target_port = target_port
        self.endpoints: set[Endpoint] = set()
        self.cut_source_ranks: set[int] = set()
        self.stalls_new_connections = False
        # Both apply to each direction of each connection.
        self.delay_s = 0.0
        self.bits_per_s: float | None = None

    async def listen(self) -> None:
        loop = asyncio.get_running_loop()
        self.server = await loop.create_server(lambda: Endpoint(self, self.dialing_rank), HOST, self.port)

    def cut(self, source_ranks: Iterable[int]) -> None:
        self.cut_source_ranks.update(source_ranks)

    def reset_traffic(self) -> None:
        for endpoint in self.endpoints:
            endpoint.read_count = 0

    def get_traffic(self) -> int:
        """Counts reads and not bytes, because a probe of the cable has more bytes than many frames."""
        return sum(endpoint.read_count for endpoint in self.endpoints)

    async def cut_inside_frame(self, closes_connection: bool) -> None:
        """Forwards half of the next write on the busiest connection, and nothing after it.

        Other connections, such as a cable's heartbeat, continue. New connections stall until `heal`.
        """
        truncated: asyncio.Future[Endpoint] = asyncio.get_running_loop().create_future()
        max(self.endpoints, key=lambda endpoint: endpoint.read_count).on_truncation = truncated.set_result
        endpoint = await truncated
        self.stalls_new_connections = True
        if closes_connection:
            endpoint.abort()

    def heal(self) -> None:
        self.cut_source_ranks.clear()
        self.stalls_new_connections, self.delay_s, self.bits_per_s = False, 0.0, None
        for endpoint in list(self.endpoints):
            endpoint.is_stalled = False
            endpoint.flush()
