"""One random submission with its retries, resumes, cancellation and deletion."""

import asyncio
import contextlib
import random

from bodies import count_choices, create_body, is_final_event, list_choices
from entries import API_PATHS, AUDITED_OWNER, FOREIGN_OWNER, Call
from recorder import EventHandler, Recorder

MATTER_COUNT = 6
ROUTES = {"get": ("GET", ""), "delete": ("DELETE", ""), "cancel": ("POST", "/cancel"), "resume": ("GET", "/stream")}
ACTIONS = ["none", "cancel", "cancel", "cancel", "follow", "get", "retry", "retry", "conflict", "foreign", "delete"]


def close_after(event_count: int | None) -> EventHandler:
    return lambda call: event_count is not None and len(call.events) >= event_count


class Session:
    def __init__(
        self, recorder: Recorder, name: str, owner: str, generator: random.Random, fault_started: asyncio.Event
    ) -> None:
        self.recorder = recorder
        self.name = name
        self.owner = owner
        self.generator = generator
        self.fault_started = fault_started
        self.api = generator.choice(["completions", "completions", "chat", "chat", "responses", "messages"])
        self.body = create_body(generator, self.api, {"session": name, "matter": generator.randrange(MATTER_COUNT)})
        self.has_key = owner == AUDITED_OWNER or generator.random() < 0.7
        self.headers = {"Idempotency-Key": name} if self.has_key else {}
        if not self.body["stream"] and count_choices(self.body) == 1 and generator.random() < 0.3:
            self.headers["Prefer"] = "respond-async"
        # By request ID, for each choice that the client knows.
        self.last_indexes: dict[str, int] = {}
        self.last_sequence_number: int | None = None
        self.ended_ids: set[str] = set()

    async def submit_request(self, on_event: EventHandler | None = None) -> Call:
        call = Call("submit", self.owner, "POST", API_PATHS[self.api], self.name, self.body, self.headers)
        return await (self.recorder.send_until_answered if self.has_key else self.recorder.send_once)(call, on_event)

    def create_call(self, operation: str, request_id: str) -> Call:
        method, suffix = ROUTES[operation]
        is_response = self.api == "responses" and operation != "resume" and self.generator.random() < 0.4
        path = f"/v1/{'responses' if is_response else 'requests'}/{request_id}{suffix}"
        return Call(operation, self.owner, method, path, self.name, request_id=request_id)

    async def send_operation(self, operation: str, request_id: str) -> Call:
        return await self.recorder.send_until_answered(self.create_call(operation, request_id))

    async def resume_stream(
        self, request_id: str, index: int, sequence_number: int | None, max_event_count: int | None
    ) -> Call:
        call, style = self.create_call("resume", request_id), self.generator.choice(["index", "event_id", "sequence"])
        if style == "sequence" and sequence_number is not None:
            call.path = f"/v1/responses/{request_id}?stream=true&starting_after={sequence_number}"
            call.after_sequence_number = sequence_number
        elif style == "event_id":
            call.headers = {"Accept": "text/event-stream"} | ({"Last-Event-ID": str(index)} if index >= 0 else {})
            call.after_index = index
        else:
            call.path += f"?starting_after={index}"
            call.after_index = index
        return await self.recorder.send_until_answered(call, close_after(max_event_count))

    def update_positions(self, call: Call) -> None:
        self.last_indexes.setdefault(call.request_id, -1)
        for choice in call.result.get("choices", []):
            self.last_indexes[choice.get("request_id", call.request_id)] = -1
        for event in (event.data for event in call.events if event.data):
            if error := event.get("error"):
                self.last_indexes.setdefault(error["request_id"], -1)
                if not error["retryable"]:
                    self.ended_ids.add(error["request_id"])
                continue
            self.last_sequence_number = event.get("sequence_number", self.last_sequence_number)
            for choice in list_choices(event):
                request_id = choice.get("request_id", call.request_id)
                self.last_indexes[request_id] = choice.get("token_index", self.last_indexes.get(request_id, -1))
                if is_final_event(choice):
                    self.ended_ids.add(request_id)

    async def read_to_end(self, request_id: str) -> None:
        while request_id not in self.ended_ids:
            max_event_count = self.generator.randint(1, 40) if self.generator.random() < 0.25 else None
            index = self.last_indexes[request_id]
            call = await self.resume_stream(request_id, index, self.last_sequence_number, max_event_count)
            if call.status != 200:
                return
            self.update_positions(call)

    async def run_action(self, request_id: str) -> None:
        """Sends one random call concurrently with the session's stream."""
        action = self.generator.choice(ACTIONS)
        await asyncio.sleep(self.generator.choice([0, 0, 0.01, 0.3]))
        if request_id not in self.ended_ids and self.generator.random() < 0.4:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.fault_started.wait(), 1.5)
        if action in ("cancel", "get") or action == "delete" and self.owner != AUDITED_OWNER:
            await self.send_operation(action, request_id)
        elif action == "follow":
            await self.resume_stream(request_id, -1, None, self.generator.choice([None, 5, 50]))
        elif action == "retry" and self.has_key:
            await self.submit_request()
        elif action == "conflict" and self.owner == AUDITED_OWNER:
            body = self.body | {"seed": 1}
            call = Call("conflict", self.owner, "POST", API_PATHS[self.api], self.name, body, self.headers)
            await self.recorder.send_until_answered(call)
        elif action == "foreign":
            call = self.create_call(self.generator.choice(list(ROUTES)), request_id)
            call.owner = FOREIGN_OWNER
            await self.recorder.send_until_answered(call)

    async def submit_duplicate(self) -> None:
        await asyncio.sleep(self.generator.choice([0, self.generator.uniform(0, 0.03)]))
        await self.submit_request()

    async def audit_choices(self, first_id: str) -> None:
        """Reads each choice again, replays some, and may delete them all."""
        generator, statuses = self.generator, []
        for request_id, index in self.last_indexes.items():
            statuses.append((await self.send_operation("get", request_id)).result.get("status"))
            if request_id in self.ended_ids and generator.random() < 0.4:
                sequence_number = self.last_sequence_number and generator.randint(0, self.last_sequence_number)
                await self.resume_stream(request_id, generator.randint(-1, index), sequence_number, None)
        has_ended = len(statuses) == count_choices(self.body) and set(statuses) <= {"completed", "cancelled"}
        if generator.random() < 0.25 and (has_ended or self.owner != AUDITED_OWNER):
            await self.send_operation("delete", first_id)
            for request_id in self.last_indexes:
                await self.send_operation("get", request_id)

    async def run_calls(self) -> None:
        generator, has_action = self.generator, False
        action_event_count = generator.choice([1, 3, 10, 30, 100])
        should_close = close_after(generator.randint(1, 40) if generator.random() < 0.3 else None)

        def handle_event(call: Call) -> bool:
            nonlocal has_action
            if not has_action and len(call.events) >= action_event_count:
                has_action = True
                tasks.create_task(self.run_action(call.request_id))
            return should_close(call)

        async with asyncio.TaskGroup() as tasks:
            if self.has_key and generator.random() < 0.2:
                tasks.create_task(self.submit_duplicate())
            call = await self.submit_request(handle_event)
            if call.status not in (200, 202):
                await asyncio.sleep(0.3)
                return
            self.update_positions(call)
            if call.ending == "closed":
                await asyncio.sleep(0.6)
                await self.send_operation("get", call.request_id)
            if not has_action:
                tasks.create_task(self.run_action(call.request_id))
            if generator.random() < 0.93:
                for request_id in self.last_indexes:
                    tasks.create_task(self.read_to_end(request_id))
        await self.audit_choices(call.request_id)
