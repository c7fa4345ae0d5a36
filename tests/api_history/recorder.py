"""An HTTP client that writes each call to the history. It validates nothing, so that the checker sees raw results."""

import asyncio
import contextlib
import dataclasses
import json
import random
import time
from collections.abc import Callable
from typing import TextIO

import aiohttp
from entries import Call, EpochSample, Event, Json, write_entry
from node_group import RANKS, NodeGroup
from proxy import HOST

CALL_TIMEOUT_S = 300
# Called after each event. If it returns true, the client closes the stream after the next complete token.
EventHandler = Callable[[Call], bool]


def create_http_client() -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(total=CALL_TIMEOUT_S))


async def prevent_retry(request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
    """aiohttp would repeat a DELETE whose connection breaks, and hide an attempt that may have taken effect."""
    try:
        return await handler(request)
    except aiohttp.ClientConnectorError:
        raise
    except aiohttp.ClientConnectionError as error:
        raise aiohttp.ClientError from error


async def read_events(response: aiohttp.ClientResponse, call: Call, on_event: EventHandler | None) -> None:
    event_id = None
    async for line in response.content:
        if not line.endswith(b"\n"):
            return
        name, _, value = line.decode().rstrip("\n").partition(": ")
        if name == "id":
            event_id = value
        elif name == "data":
            call.events.append(Event(time.monotonic(), event_id, None if value == "[DONE]" else json.loads(value)))
            event_id = None
            # A Responses or Messages token has several events, of which the last has the index.
            if on_event and on_event(call) and '"token_index"' in value:
                call.ending = "closed"
                response.close()
                return
        elif value and not name:
            call.comments.append((time.monotonic(), value))


def get_serving_epoch(status: Json) -> int | None:
    """Returns `EpochSample.epoch`, or None if the node, the store or one of several groups is in no epoch."""
    if not status["store"]:
        return None if status["state"] == "forming" else int(status["epoch"])
    counters = [part["epoch"] for part in (status["store"], *status["groups"])]
    return None if None in counters else int(sum(counters))


class Recorder:
    def __init__(self, group: NodeGroup, http_client: aiohttp.ClientSession, history_file: TextIO) -> None:
        self.group = group
        self.http_client = http_client
        self.history_file = history_file
        self.api_keys: dict[str, str] = {}

    async def send_once(self, template: Call, on_event: EventHandler | None = None, rank: int | None = None) -> Call:
        """Sends a copy of `template` to `rank`, by default to a random one."""
        rank = random.choice(RANKS) if rank is None else rank
        call = dataclasses.replace(template, rank=rank, started_at=time.monotonic(), events=[], comments=[])
        url = f"http://{HOST}:{self.group.get_api_port(rank)}{call.path}"
        headers = call.headers | {"Authorization": f"Bearer {self.api_keys[call.owner]}"}
        try:
            async with self.http_client.request(
                call.method, url, json=call.body or None, headers=headers, middlewares=[prevent_retry]
            ) as response:
                call.status, call.answered_at = response.status, time.monotonic()
                call.response_headers = {name.lower(): value for name, value in response.headers.items()}
                call.request_id = call.request_id or call.response_headers.get("x-request-id", "")
                if call.is_stream:
                    await read_events(response, call, on_event)
                else:
                    call.result = json.loads(await response.read())
        except aiohttp.ClientConnectorError:
            call.ending = "refused"
        except TimeoutError:
            call.ending = "timeout"
        except (aiohttp.ClientError, OSError):
            call.ending = "broken"
        call.ended_at = time.monotonic()
        write_entry(self.history_file, call)
        return call

    async def sample_epoch(self) -> None:
        """Records nothing if the chosen node does not serve."""
        url, started_at = f"http://{HOST}:{self.group.get_api_port(random.choice(RANKS))}/v1/cluster", time.monotonic()
        headers = {"Authorization": f"Bearer {self.api_keys['alice']}"}
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with self.http_client.get(url, headers=headers) as response:
                if response.ok and (epoch := get_serving_epoch(await response.json())) is not None:
                    write_entry(self.history_file, EpochSample(started_at, time.monotonic(), epoch))

    async def send_until_answered(self, template: Call, on_event: EventHandler | None = None) -> Call:
        while True:
            call = await self.send_once(template, on_event)
            if call.is_answered and call.status not in (429, 503):
                return call
            await asyncio.sleep(random.uniform(0.02, 0.4))
