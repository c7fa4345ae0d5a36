"""The concurrent clients of a run: sessions, probes, listings, deletions by label, and a final audit."""

import asyncio
import itertools
import random
import string
import time
from dataclasses import replace

from entries import API_PATHS, AUDITED_OWNER, Call, Json, Listing, Settings, write_entry
from node_group import RANKS
from recorder import Recorder
from session import MATTER_COUNT, Session
from several_groups import GROUP_RANKS

SESSION_COUNT = 12
MAX_PAGE_LIMIT = 1000


class Workload:
    def __init__(self, recorder: Recorder, settings: Settings) -> None:
        self.recorder = recorder
        self.group_count = len(GROUP_RANKS) if settings.has_several_groups else 1
        # A request can expire before its client has seen all its tokens, so no exact usage is known then.
        self.owners = ["alice", "bob"] if settings.has_expiry else ["alice", "bob", AUDITED_OWNER]
        # The owner whose key is revoked next.
        self.temporary_owner = "temporary"
        self.session_names = (f"s{number}" for number in itertools.count())
        self.acknowledged_session_count = 0
        self.fault_started = asyncio.Event()
        self.is_stopping = False

    async def run_clients(self, seed: str) -> None:
        """Returns when `is_stopping` is set and every session has ended."""
        clients = [self.run_sessions] * SESSION_COUNT + [self.run_cache_probes] * 2 + [self.run_listings]
        async with asyncio.TaskGroup() as tasks:
            for index, run_client in enumerate(clients):
                tasks.create_task(run_client(random.Random(f"{seed} {index}")))
            tasks.create_task(self.run_epoch_probes())
            for rank in RANKS:
                tasks.create_task(self.run_health_probes(rank))

    async def run_epoch_probes(self) -> None:
        while not self.is_stopping:
            await self.recorder.sample_epoch()
            await asyncio.sleep(0.2)

    async def run_health_probes(self, rank: int) -> None:
        while not self.is_stopping:
            if self.fault_started.is_set():
                await self.recorder.send_once(Call("health", "alice", "GET", "/health"), rank=rank)
            await asyncio.sleep(0.2)

    async def run_sessions(self, generator: random.Random) -> None:
        while not self.is_stopping:
            name, owner = next(self.session_names), generator.choice([*self.owners * 2, self.temporary_owner])
            session = Session(self.recorder, name, owner, random.Random(generator.random()), self.fault_started)
            await session.run_calls()
            self.acknowledged_session_count += bool(session.last_indexes)

    async def run_cache_probes(self, generator: random.Random) -> None:
        while not self.is_stopping:
            await self.probe_cache(generator)
            await asyncio.sleep(0.3)

    async def probe_cache(self, generator: random.Random) -> None:
        """Sends a unique prompt twice. Only in the variant `kept` may the second call get the KV pages of the first."""
        variant, api = (
            generator.choice(["kept", "kept", "deleted", "deleted", "owner", "salt"]),
            generator.choice(["completions", "chat"]),
        )
        prompt = "".join(generator.choices(string.ascii_uppercase, k=generator.choice([100, 300])))
        body: Json = {"max_tokens": generator.choice([1, 10]), "seed": 1, "stream": False}
        body |= {"prompt": prompt} if api == "completions" else {"messages": [{"role": "user", "content": prompt}]}

        def create_submission(owner: str) -> Call:
            name = next(self.session_names)
            return Call("submit", owner, "POST", API_PATHS[api], name, body | {"metadata": {"session": name}})

        first = await self.recorder.send_once(create_submission("alice"))
        if first.status != 200:
            return
        if variant == "kept":
            # Each miss adds a group that has the pages, so the last repetition must find them in any group.
            for cached_group_count in range(1, self.group_count + 1):
                second = create_submission("alice")
                second.cache_filled_at = first.started_at
                second.may_use_other_group = cached_group_count < self.group_count
                second = await self.recorder.send_once(second)
                if second.status != 200 or not second.is_answered or second.is_cache_hit:
                    break
            return
        await asyncio.sleep(generator.choice([0, 0, 1]))
        if variant == "deleted":
            path = f"/v1/requests/{first.request_id}"
            deletion = Call("delete", "alice", "DELETE", path, first.session, request_id=first.request_id)
            await self.recorder.send_until_answered(deletion)
        await asyncio.sleep(generator.choice([0, 0, 1]))
        second = create_submission("bob" if variant == "owner" else "alice")
        second.expects_cache_miss = True
        if variant == "salt":
            second.body["cache_salt"] = "other"
        await self.recorder.send_once(second)

    async def run_listings(self, generator: random.Random) -> None:
        while not self.is_stopping:
            await asyncio.sleep(0.5)
            owner, matter = generator.choice(self.owners), generator.randrange(MATTER_COUNT)
            await self.list_requests(owner, generator.choice([None, matter]), generator.choice([10, MAX_PAGE_LIMIT]))
            await self.recorder.send_once(Call("usage", owner, "GET", "/v1/usage"))
            if generator.random() < 0.2:
                path = f"/v1/requests?metadata[matter]={matter}"
                await self.recorder.send_until_answered(Call("delete_label", "bob", "DELETE", path, matter=matter))

    async def list_requests(self, owner: str, matter: int | None = None, limit: int = MAX_PAGE_LIMIT) -> list[Json]:
        """Reads all pages by `last_id`. After a 400, which the checker judges, it repeats the page by `next_after`."""
        path = f"/v1/requests?limit={limit}" + ("" if matter is None else f"&metadata[matter]={matter}")
        started_at, template = time.monotonic(), Call("list", owner, "GET", path, matter=matter, page_limit=limit)
        items: list[Json] = []
        call = await self.recorder.send_until_answered(template)
        while True:
            if call.status != 200:
                return items
            items += call.result["data"]
            if not call.result["has_more"]:
                listing = Listing(owner, matter, started_at, call.ended_at, [item["id"] for item in items])
                write_entry(self.recorder.history_file, listing)
                return items
            last_id, next_after = call.result["last_id"], call.result["next_after"]
            next_page = replace(template, path=f"{path}&after={last_id}", after_id=last_id)
            call = await self.recorder.send_until_answered(replace(next_page, previous_page_started_at=call.started_at))
            if call.status == 400:
                call = await self.recorder.send_until_answered(replace(template, path=f"{path}&after={next_after}"))

    async def audit_owner(self, owner: str) -> None:
        """Waits until no request of `owner` runs, and reads all of them and the usage."""
        while any(item["status"] in ("running", "cancelling") for item in await self.list_requests(owner)):
            await asyncio.sleep(0.2)
        for item in await self.list_requests(owner):
            path, session = f"/v1/requests/{item['id']}", item["metadata"]["session"]
            call = Call("get", owner, "GET", path, session, request_id=item["id"], is_final=True)
            await self.recorder.send_until_answered(call)
        await self.recorder.send_until_answered(Call("usage", owner, "GET", "/v1/usage", is_final=True))

    async def wait_for_expiry(self) -> None:
        for owner in [*self.owners, self.temporary_owner]:
            while await self.list_requests(owner):
                await self.recorder.sample_epoch()
                await asyncio.sleep(0.2)
