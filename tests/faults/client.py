"""An HTTP client that writes each call to the history. It validates nothing, so that the checker sees raw results."""

import asyncio
import contextlib
import json
import time
from collections.abc import AsyncIterator, Callable
from typing import Any, TextIO

from history import Call, Token, write_entry
from node_group import NodeGroup
from proxy import HOST

# Twice the keep-alive interval of a stream.
SILENCE_TIMEOUT_S = 4.0


class Response:
    def __init__(self, reader: asyncio.StreamReader, head: bytes) -> None:
        status_line, *header_lines = head.decode().strip().split("\r\n")
        self.reader = reader
        self.status = int(status_line.split()[1])
        self.headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in header_lines)}

    async def read_chunk(self) -> bytes:
        """Returns no bytes at the end of a chunked body."""
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            byte_count = int(await self.reader.readuntil(b"\r\n"), 16)
            return (await self.reader.readexactly(byte_count + 2))[:-2]

    async def read_json(self) -> Any:
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            return json.loads(await self.reader.readexactly(int(self.headers["content-length"])))

    async def read_events(self) -> AsyncIterator[bytes]:
        remainder = b""
        while chunk := await self.read_chunk():
            *events, remainder = (remainder + chunk).split(b"\n\n")
            for event in events:
                if event.startswith(b"data: "):
                    yield event.removeprefix(b"data: ")


class Client:
    def __init__(self, group: NodeGroup, history_file: TextIO) -> None:
        self.group = group
        self.history_file = history_file
        self.api_key: str | None = None

    @contextlib.asynccontextmanager
    async def send_request(
        self, rank: int, method: str, path: str, body: Any = None, key: str | None = None
    ) -> AsyncIterator[Response]:
        content = b"" if body is None else json.dumps(body).encode()
        lines = [f"{method} {path} HTTP/1.1", f"Host: {HOST}", f"Content-Length: {len(content)}"]
        if self.api_key:
            lines.append(f"Authorization: Bearer {self.api_key}")
        if key:
            lines += ["Content-Type: application/json", f"Idempotency-Key: {key}"]
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(HOST, self.group.get_api_port(rank))
        with contextlib.closing(writer):
            writer.write("\r\n".join([*lines, "", ""]).encode() + content)
            async with asyncio.timeout(SILENCE_TIMEOUT_S):
                head = await reader.readuntil(b"\r\n\r\n")
            yield Response(reader, head)

    async def fetch_cluster_status(self, rank: int) -> Any:
        """Returns an empty object if the node does not answer."""
        with contextlib.suppress(OSError, EOFError):
            async with self.send_request(rank, "GET", "/v1/cluster") as response:
                return await response.read_json()
        return {}

    async def is_healthy(self, rank: int) -> bool:
        with contextlib.suppress(OSError, EOFError):
            async with self.send_request(rank, "GET", "/health") as response:
                return response.status == 200
        return False

    async def execute_call(self, call: Call, should_close: Callable[[Call], bool] = lambda _: False) -> Call:
        """`should_close` is called after the headers of a stream and after each token."""
        request_path = f"/v1/requests/{call.request_id}"
        method, path = {
            "cancel": ("POST", f"{request_path}/cancel"),
            "delete": ("DELETE", request_path),
        }.get(call.purpose, ("GET", f"{request_path}/stream?starting_after={call.starting_after}"))
        if call.body:
            method, path = "POST", "/v1/completions"
        try:
            async with self.send_request(
                call.rank, method, path, call.body, call.body and call.key or None
            ) as response:
                call.status, call.answered_at = response.status, time.monotonic()
                call.has_retry_after = "retry-after" in response.headers
                if response.status >= 300:
                    call.error, call.ending = (await response.read_json())["error"], "error"
                elif call.purpose == "cancel":
                    call.request_status, call.ending = (await response.read_json())["status"], "done"
                elif call.purpose == "delete":
                    call.ending = "done"
                else:
                    call.request_id = response.headers.get("x-request-id", call.request_id)
                    if not should_close(call):
                        await read_stream(response, call, should_close)
        except TimeoutError:
            call.ending = "timeout"
        except (OSError, EOFError):
            call.ending = "broken"
        finally:
            call.ended_at = time.monotonic()
            write_entry(self.history_file, call)
        return call


async def read_stream(response: Response, call: Call, should_close: Callable[[Call], bool]) -> None:
    async for data in response.read_events():
        if data == b"[DONE]":
            call.ending = "done"
            return
        event = json.loads(data)
        if "error" in event:
            call.error, call.ending = event["error"], "error"
            return
        for choice in event["choices"]:
            call.finish_reason = choice["finish_reason"]
            if "token_index" in choice:
                call.tokens.append(Token(choice["token_index"], choice["token_id"], choice["text"], time.monotonic()))
                if should_close(call):
                    return
    call.ending = "broken"
