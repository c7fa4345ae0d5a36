"""Sixteen sessions that follow the documented client protocol, and the probes and audits around a fault."""

import asyncio
import itertools
import random
import time
from collections import deque
from dataclasses import dataclass, field
from typing import Any, Literal

from client import Client
from history import Call
from node_group import RANKS

SESSION_COUNT = 16
TOKEN_IDS = range(300, 2000)
MAX_CONTEXT_TOKEN_COUNT = 900
RETRY_DELAY_S = 0.1
# Only requests that ended this recently are audited. `request_retention_s` must be at least 60.
AUDIT_WINDOW_S = 20.0


@dataclass
class Request:
    """A client's state for one request, across all of its connections."""

    key: str
    body: dict[str, Any]
    request_id: str | None = None
    rank: int = 0
    token_ids: list[int] = field(default_factory=list)
    advanced_at: float = 0.0
    ended_at: float = 0.0


def is_final(call: Call) -> bool:
    return call.ending == "done" or (call.error is not None and not call.error.get("retryable"))


def create_body(prompt: list[int], max_token_count: int, generator: random.Random) -> dict[str, Any]:
    body = {"prompt": prompt, "max_tokens": max_token_count, "stream": True, "ignore_eos": generator.random() < 0.8}
    seed = generator.getrandbits(63)
    samplers: list[dict[str, Any]] = [
        {"temperature": 0},
        {"temperature": 0, "frequency_penalty": 0.5},
        {"temperature": 0.8, "top_p": 0.95, "seed": seed},
        {"temperature": 1.0, "top_k": 40, "presence_penalty": 0.4, "seed": seed},
        {"temperature": 1.0},
    ]
    return body | generator.choices(samplers, weights=[3, 2, 3, 2, 1])[0]


class Load:
    def __init__(self, client: Client, seed: int) -> None:
        self.client = client
        self.seed = seed
        self.is_stopping = False
        self.open_requests: dict[str, Request] = {}
        self.ended_requests: deque[Request] = deque(maxlen=64)
        self.key_numbers = itertools.count()
        shared_generator = random.Random(seed)
        self.shared_documents = [shared_generator.choices(TOKEN_IDS, k=length) for length in (130, 300, 520)]

    def create_key(self) -> str:
        return f"key-{next(self.key_numbers)}"

    async def run_session(self, session_index: int) -> None:
        generator = random.Random(f"{self.seed}/{session_index}")
        context: list[int] = []
        while not self.is_stopping:
            if not context or len(context) > MAX_CONTEXT_TOKEN_COUNT or generator.random() < 0.2:
                own_document = generator.choices(TOKEN_IDS, k=generator.randint(1, 200))
                context = generator.choice([own_document, generator.choice(self.shared_documents)])
            prompt = context + generator.choices(TOKEN_IDS, k=generator.randint(1, 24))
            request = Request(self.create_key(), create_body(prompt, generator.randint(16, 200), generator))
            # The number of retries depends on timing, so each request has its own generator.
            await self.run_request(request, random.Random(generator.random()))
            context = prompt + request.token_ids

    async def run_request(self, request: Request, generator: random.Random) -> None:
        """Retries and resumes on random nodes until the request ends. Some clients disconnect, cancel or delete."""
        self.open_requests[request.key] = request
        disconnect_index = generator.randrange(request.body["max_tokens"] * 3)

        def should_close(call: Call) -> bool:
            request.request_id = call.request_id
            if not call.tokens or call.tokens[-1].token_index < len(request.token_ids):
                return False
            request.token_ids.append(call.tokens[-1].token_id)
            request.advanced_at = time.monotonic()
            return len(request.token_ids) == disconnect_index

        while True:
            request.rank = generator.choice(RANKS)
            if request.request_id is None or generator.random() < 0.2:
                call = Call("submit", request.key, request.rank, time.monotonic(), request.body)
            else:
                call = Call("resume", request.key, request.rank, time.monotonic(), request_id=request.request_id)
                call.starting_after = len(request.token_ids) - 1
            if is_final(await self.client.execute_call(call, should_close)):
                break
            if call.ending != "closed":
                await asyncio.sleep(RETRY_DELAY_S)
            elif generator.random() < 0.2:
                await self.repeat_call("cancel", request, generator)
        request.ended_at = time.monotonic()
        del self.open_requests[request.key]
        if request.request_id:
            if generator.random() < 0.1:
                await self.repeat_call("delete", request, generator)
            self.ended_requests.append(request)

    async def run_cancelled_request(self, request: Request, stop: asyncio.Event, generator: random.Random) -> None:
        """Streams until `stop` is set, then cancels as soon as the group serves, and replays the request."""
        self.open_requests[request.key] = request

        def record_token(call: Call) -> bool:
            request.request_id, request.token_ids = call.request_id, [token.token_id for token in call.tokens]
            return False

        async def read_tokens() -> None:
            while request.request_id is None:
                call = Call("submit", request.key, generator.choice(RANKS), time.monotonic(), request.body)
                await self.client.execute_call(call, record_token)
                await asyncio.sleep(RETRY_DELAY_S)

        stream = asyncio.create_task(read_tokens())
        await stop.wait()
        stream.cancel()
        await self.repeat_call("cancel", request, generator)
        await self.repeat_call("resume", request, generator)
        request.ended_at = time.monotonic()
        del self.open_requests[request.key]
        self.ended_requests.append(request)

    async def repeat_call(
        self, purpose: Literal["cancel", "delete", "resume"], request: Request, generator: random.Random
    ) -> None:
        while True:
            call = Call(purpose, request.key, generator.choice(RANKS), time.monotonic(), request_id=request.request_id)
            if is_final(await self.client.execute_call(call)):
                return
            await asyncio.sleep(RETRY_DELAY_S)

    async def probe_node(self, rank: int, deadline: float) -> None:
        """Submits new requests to `rank` until one has been sent after `deadline`."""
        body = {"prompt": [TOKEN_IDS[0]], "max_tokens": 1, "temperature": 0, "stream": True, "background": True}
        while True:
            call = Call("probe", self.create_key(), rank, time.monotonic(), body)
            await self.client.execute_call(call, lambda _: True)
            if call.sent_at > deadline:
                return
            await asyncio.sleep(0.05 if call.status == 200 else 0.2)

    async def audit_requests(self, preferred_ranks: list[int], generator: random.Random) -> None:
        """Replays requests that ended recently, deleted ones included, mostly on the nodes that have just failed."""
        requests = [request for request in self.ended_requests if request.ended_at > time.monotonic() - AUDIT_WINDOW_S]
        for request in generator.sample(requests, min(len(requests), 12)):
            rank = generator.choice([*preferred_ranks, generator.choice(RANKS)])
            call = Call("audit", request.key, rank, time.monotonic(), request_id=request.request_id)
            call.starting_after = generator.randint(-1, len(request.token_ids) - 1)
            await self.client.execute_call(call)
