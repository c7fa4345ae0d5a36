"""Rules for the events of one stream."""

import itertools
import math

from bodies import count_choices, extract_event_text, is_final_event, list_choices, remove_members
from entries import Call, Event, Json
from error_rules import check_error, observe_failed_request
from observations import CLIENT_DELAY_S, KEEP_ALIVE_S, Observations, Request, State
from result_rules import check_timings
from rules import Rule

HEARTBEAT_TYPES = {"messages": "ping", "responses": "response.in_progress"}


def count_token_events(events: list[Event]) -> int:
    return sum("token_index" in choice for event in events if event.data for choice in list_choices(event.data))


class StreamChecker:
    def __init__(self, observations: Observations, call: Call) -> None:
        self.observations = observations
        self.call = call
        self.submission = observations.observe_request(call.request_id, call).submission
        self.has_choices = self.submission.api in ("completions", "chat")
        self.has_event_ids = call.headers.get("Accept") == "text/event-stream"
        # A resume by sequence number has an unknown token index, and vice versa.
        self.start_index = call.after_index if call.after_sequence_number is None else None
        self.sequence_number = -1 if self.start_index == -1 else call.after_sequence_number
        self.last_indexes: dict[str, int] = {}
        self.finished_ids: set[str] = set()
        self.failed_ids: set[str] = set()
        self.started_ids: set[str] = set()
        self.text = ""
        self.has_usage = False
        self.is_done = False

    def check_rule(self, rule: Rule, condition: object, *details: object) -> None:
        self.observations.check_rule(rule, condition, self.call, *details)

    def check_stream(self) -> None:
        for event in self.call.events:
            is_error = event.data and "error" in event.data
            self.check_rule(Rule.EVENT_AFTER_END, not self.is_done and (is_error or not self.failed_ids), event)
            if event.data is None:
                self.is_done = True
                self.check_rule(Rule.WRONG_EVENT_ID, not self.has_event_ids or event.event_id == "end", event)
            elif is_error:
                self.check_error_event(event.data["error"], event.received_at)
            elif event.data.get("choices") == []:
                self.has_usage = bool(event.data["usage"])
            elif event.data.get("type") == "ping" or event.data.get("heartbeat"):
                self.check_heartbeat(event)
            else:
                self.check_output_event(event)
        self.check_end()
        self.check_silence()

    def check_error_event(self, error: Json, received_at: float) -> None:
        observations, call = self.observations, self.call
        check_error(observations, error, call)
        request = observe_failed_request(observations, error, call)
        is_first_end = request.request_id not in self.finished_ids | self.failed_ids
        self.check_rule(Rule.WRONG_FINAL_EVENTS, is_first_end, "a second end:", error)
        self.failed_ids.add(request.request_id)
        index = self.last_indexes.get(request.request_id, self.start_index)
        self.check_rule(Rule.WRONG_LAST_INDEX, index in (None, error["last_delivered_index"]), "expected", index, error)
        if error["code"] == "request_cancelled":
            # In Responses and Messages, the last tokens may have caused no event.
            is_count_known = self.has_choices and request.request_id in self.last_indexes
            token_count = error["last_delivered_index"] + 1 if is_count_known else None
            request.states.append(State(call.started_at, received_at, "cancelled", token_count))
        elif error["code"] in ("request_deleted", "request_not_found"):
            request.absences.append(call)
        elif error["code"] == "group_unavailable" and not self.has_own_fault("terminate", call.started_at, received_at):
            outage_at = received_at - observations.settings.outage_grace_s + CLIENT_DELAY_S
            if not observations.is_near_fault(outage_at - 1, outage_at):
                observations.report_outage(
                    outage_at - 1, received_at, call, "no fault began outage_grace_s before", error
                )
            faults = observations.list_faults(call.started_at, received_at)
            is_maintenance = bool(faults) and all(fault.is_maintenance for fault in faults)
            self.check_rule(Rule.UNEXPECTED_ERROR, not is_maintenance, "maintenance ended the stream with", error)

    def check_heartbeat(self, event: Event) -> None:
        """A heartbeat precedes the end, delivers no token, and repeats the last sequence number and the text so far."""
        data = event.data
        is_own_type = HEARTBEAT_TYPES.get(self.submission.api, "") == data.get("type")
        self.check_rule(Rule.REVISED_EVENT, is_own_type, "a heartbeat in", self.submission.api, "is", data)
        self.check_rule(Rule.EVENT_AFTER_END, not self.finished_ids, event)
        self.check_rule(Rule.WRONG_TOKEN_INDEX, not {"token_index", "token_ids"} & data.keys(), data)
        self.check_rule(Rule.WRONG_EVENT_ID, event.event_id is None, event)
        if is_own_type and self.submission.api == "responses":
            messages = [item for item in data["response"]["output"] if item["type"] == "message"]
            text = "".join(part["text"] for message in messages for part in message["content"])
            self.check_rule(Rule.REVISED_EVENT, self.start_index != -1 or text == self.text, data, "after", self.text)
            is_repeated = self.sequence_number in (None, data["sequence_number"])
            self.check_rule(Rule.WRONG_SEQUENCE_NUMBER, is_repeated, "after", self.sequence_number, data)

    def take_opening_chunk(self, request: Request, choice: Json) -> bool:
        """Returns whether `choice` is the chunk without a token that starts a chat with log-probabilities."""
        is_first = request.request_id not in self.started_ids and self.start_index == -1
        self.started_ids.add(request.request_id)
        is_opening = is_first and self.submission.body.get("logprobs") is True and not is_final_event(choice)
        if is_opening:
            has_only_role = choice["delta"] == {"role": "assistant", "content": ""} and not choice["logprobs"]
            self.check_rule(Rule.REVISED_EVENT, has_only_role, "the opening chunk is", choice)
        return is_opening

    def check_output_event(self, event: Event) -> None:
        data, call = event.data, self.call
        choice = list_choices(data)[0]
        request = self.observations.observe_request(choice.get("request_id", call.request_id), call)
        if self.has_choices:
            request.choice_index, request.first_choice_id = choice["index"], data["id"]
            has_token = not self.take_opening_chunk(request, choice) and not is_final_event(choice)
            self.check_rule(Rule.WRONG_TOKEN_INDEX, ("token_index" in choice) == has_token, data)
        if "sequence_number" in data:
            is_next = self.sequence_number in (None, data["sequence_number"] - 1)
            self.check_rule(Rule.WRONG_SEQUENCE_NUMBER, is_next, "after", self.sequence_number, data)
            self.sequence_number = data["sequence_number"]
        if (position := data.get("sequence_number", choice.get("token_index"))) is not None:
            actual = data if self.has_choices else remove_members(data, {"timings", "token_ids", "token_index"})
            expected = request.events.setdefault(position, actual)
            self.check_rule(Rule.REVISED_EVENT, actual == expected, actual, "!=", expected)
            request.texts[position] = extract_event_text(choice)
            self.text += request.texts[position]
        if "token_index" in choice:
            self.check_tokens(request, choice, event)
        if is_final_event(choice):
            self.check_rule(Rule.WRONG_FINAL_EVENTS, request.request_id not in self.finished_ids, "a second end:", data)
            self.finished_ids.add(request.request_id)
            request.has_complete_stream |= self.start_index == -1
            index = self.last_indexes.get(request.request_id)
            token_count = None if index is None else index + 1
            request.states.append(State(call.started_at, event.received_at, "completed", token_count))
            if "timings" in data:
                check_timings(self.observations, data["timings"], call, event.received_at)

    def check_tokens(self, request: Request, choice: Json, event: Event) -> None:
        index, token_ids = choice["token_index"], [choice["token_id"]] if self.has_choices else choice["token_ids"]
        previous = self.last_indexes.get(request.request_id, self.start_index)
        self.check_rule(Rule.WRONG_TOKEN_INDEX, previous in (None, index - len(token_ids)), "after", previous, choice)
        self.last_indexes[request.request_id] = index
        if self.has_event_ids and self.submission.api != "responses":
            self.check_rule(Rule.WRONG_EVENT_ID, event.event_id in (str(index), "end"), event)
        self.observations.add_tokens(request, index + 1 - len(token_ids), token_ids, self.call)
        request.first_delivery_times[index] = min(event.received_at, request.first_delivery_times.get(index, math.inf))

    def has_own_fault(self, action: str, start: float, end: float) -> bool:
        faults = self.observations.list_faults(start, end)
        return any(fault.action == action and self.call.rank in fault.ranks for fault in faults)

    def check_end(self) -> None:
        call = self.call
        choice_count = count_choices(call.body)
        summary = f"of {choice_count} choices, {len(self.finished_ids)} finish and {len(self.failed_ids)} fail"
        if self.is_done or self.submission.api == "messages" and self.finished_ids:
            has_usage = bool(self.submission.body.get("stream_options"))
            is_complete = len(self.finished_ids) == choice_count and self.has_usage == has_usage
            self.check_rule(Rule.WRONG_FINAL_EVENTS, is_complete or not self.has_choices, summary, f"{self.has_usage=}")
        elif self.failed_ids:
            is_complete = len(self.finished_ids | self.failed_ids) == choice_count
            self.check_rule(Rule.CHOICE_WITHOUT_ERROR, is_complete, summary)
        elif call.ending != "closed":
            is_killed = self.has_own_fault("kill", call.started_at, call.ended_at)
            self.check_rule(Rule.NO_EXPLICIT_END, is_killed, f"{call.ending} without [DONE] or an error")

    def check_silence(self) -> None:
        call = self.call
        times = [event.received_at for event in call.events] + [time for time, _ in call.comments]
        for start, end in itertools.pairwise(sorted([call.answered_at, call.ended_at, *times])):
            if end - start > KEEP_ALIVE_S + 2 * CLIENT_DELAY_S:
                self.check_rule(Rule.SILENT_STREAM, self.has_own_fault("pause", start, end), f"for {end - start:.1f} s")
