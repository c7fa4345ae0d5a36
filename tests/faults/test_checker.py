"""Plants one defect at a time in a history, and expects the checker to name it."""

import asyncio
import dataclasses
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from checker import check_growth, check_history
from history import Call, Fault, History, Sample, Token, read_history
from injector import wait_until_streams_continue
from load import Request
from reference import check_reference

BINARY = Path(os.environ.get("CALDERA_BINARY", Path(__file__).resolve().parents[2] / "target/release/caldera"))
REFUSAL = {"code": "group_unavailable", "retryable": True}


def create_tokens(indexes: range, first_time: float) -> list[Token]:
    return [Token(index, 500 + index, "x", first_time + 0.02 * (index - indexes.start)) for index in indexes]


def create_history() -> History:
    """A stream on rank 1 ends with an error while rank 7 is dead, and is resumed on rank 2 and audited on rank 7."""
    error = REFUSAL | {"request_id": "req-1", "last_delivered_index": 3}
    submit = Call("submit", "key", 1, 9.8, {"temperature": 0}, -1, 200, 9.85, "req-1", error=error, ending="error")
    submit.tokens, submit.ended_at = create_tokens(range(4), 9.9), 12.0
    resume = Call("resume", "key", 2, 13.5, None, 3, 200, 13.5, "req-1", finish_reason="length", ending="done")
    resume.tokens, resume.ended_at = create_tokens(range(4, 8), 13.6), 13.7
    audit = dataclasses.replace(resume, purpose="audit", rank=7, sent_at=14.0, ended_at=14.2, starting_after=-1)
    audit.tokens = create_tokens(range(8), 14.0)
    probes = [
        Call("probe", "probe", rank, time, {}, -1, 503, time, None, True, [], None, REFUSAL, "error", time)
        for time in (10.1, 12.5)
        for rank in range(7)
    ]
    fault = Fault("kill_worker", "outage", "", 10.0, 13.0, [7], [], 13.4, 13.6, 1, 2)
    return History([submit, resume, audit, *probes], [fault])


def inject_duplicate_index(history: History) -> None:
    history.calls[1].tokens.insert(0, history.calls[0].tokens[-1])


def inject_index_gap(history: History) -> None:
    del history.calls[0].tokens[1]


def inject_revised_token(history: History) -> None:
    history.calls[2].tokens[2] = history.calls[2].tokens[2]._replace(token_id=7)


def inject_unknown_request(history: History) -> None:
    history.calls[2] = Call("audit", "key", 7, 14.0, status=404, error={"code": "request_not_found"}, ending="error")


def inject_unfinished_request(history: History) -> None:
    del history.calls[1:3]


def inject_second_request_id(history: History) -> None:
    history.calls[1].request_id = "req-2"


def inject_wrong_last_index(history: History) -> None:
    history.calls[0].error = REFUSAL | {"request_id": "req-1", "last_delivered_index": 2}


def inject_broken_connection(history: History) -> None:
    history.calls[0].error, history.calls[0].ending = None, "broken"


def inject_truncated_replay(history: History) -> None:
    history.calls[2].tokens.pop()


def inject_shortened_cancellation(history: History) -> None:
    """The replay must have the 4 delivered tokens, even after all nodes were killed."""
    history.faults[0].killed_ranks = list(range(8))
    history.calls[1] = Call("cancel", "key", 2, 13.5, status=200, ending="done", ended_at=13.6)
    audit = history.calls[2]
    audit.tokens, audit.finish_reason, audit.ending = audit.tokens[:2], None, "error"
    audit.error = {"code": "request_cancelled", "request_id": "req-1", "last_delivered_index": 1}


def inject_undone_cancellation(history: History, request_status: str = "cancelling") -> None:
    history.calls.insert(1, Call("cancel", "key", 2, 13.4, status=200, ending="done", request_status=request_status))


def inject_ignored_cancellation(history: History) -> None:
    inject_undone_cancellation(history, "running")


def inject_undone_deletion(history: History) -> None:
    history.calls.insert(2, Call("delete", "key", 0, 13.9, status=200, ending="done"))


def inject_late_token(history: History) -> None:
    history.calls[0].tokens[3] = history.calls[0].tokens[3]._replace(received_at=12.01)


def inject_late_acknowledgement(history: History) -> None:
    history.calls[-1].status = 200


def inject_late_refusal(history: History) -> None:
    history.calls[3].ended_at = 12.01


def inject_missing_retry_after(history: History) -> None:
    history.calls[-1].has_retry_after = False


def inject_epoch_change_after_pause(history: History) -> None:
    history.faults.append(Fault("pause_200_ms", "transient", "", 20.0, 20.2, [], [1], 21.2, 21.3, 2, 3))


def inject_error_during_pause(history: History) -> None:
    history.faults[0] = Fault("pause_200_ms", "transient", "", 11.0, 11.2, [], [7], 12.2, 12.3, 1, 1)
    del history.calls[3:]


def inject_long_gap(history: History) -> None:
    history.faults.append(Fault("pause_200_ms", "transient", "", 13.67, 13.87, [], [1], 14.9, 15.0, 2, 2))
    history.calls[1].tokens[-1] = history.calls[1].tokens[-1]._replace(received_at=13.99)


def inject_slow_recovery(history: History) -> None:
    history.faults[0].effect = "restart"


def inject_slow_recovery_beside_earlier_gap(history: History) -> None:
    """Another stream has a longer gap, which began before the fault and ended in time."""
    inject_slow_recovery(history)
    history.faults[0].healed_at = 10.1
    tokens = create_tokens(range(1), 5.0) + create_tokens(range(1, 2), 10.5)
    history.calls.append(
        Call("submit", "other", 3, 4.9, {}, -1, 200, 4.9, "req-2", False, tokens, "length", None, "done")
    )


def test_correct_history_has_no_violations() -> None:
    assert check_history(create_history()) == []


@pytest.mark.parametrize(
    ("inject_defect", "expected_rule"),
    [
        (inject_duplicate_index, "duplicate_index"),
        (inject_index_gap, "index_gap"),
        (inject_revised_token, "revised_token"),
        (inject_unknown_request, "lost_request"),
        (inject_unfinished_request, "lost_request"),
        (inject_second_request_id, "lost_request"),
        (inject_wrong_last_index, "wrong_last_index"),
        (inject_broken_connection, "no_explicit_error"),
        (inject_truncated_replay, "revised_outcome"),
        (inject_shortened_cancellation, "revised_outcome"),
        (inject_undone_cancellation, "cancellation_undone"),
        (inject_ignored_cancellation, "cancellation_undone"),
        (inject_undone_deletion, "deletion_undone"),
        (inject_late_token, "late_halt"),
        (inject_late_acknowledgement, "late_refusal"),
        (inject_late_refusal, "late_refusal"),
        (inject_missing_retry_after, "refusal_not_retryable"),
        (inject_epoch_change_after_pause, "spurious_outage"),
        (inject_error_during_pause, "spurious_outage"),
        (inject_long_gap, "long_gap"),
        (inject_slow_recovery, "slow_recovery"),
        (inject_slow_recovery_beside_earlier_gap, "slow_recovery"),
    ],
)
def test_injected_defect_is_reported(inject_defect: Callable[[History], None], expected_rule: str) -> None:
    history = create_history()
    inject_defect(history)
    assert expected_rule in {violation.rule for violation in check_history(history)}


def create_failover_history() -> History:
    """Rank 7 is cut off from second 10 to 14. A stream on rank 1 pauses for 1.2 s then, and for 0.4 s at its return."""
    stream = Call("submit", "key", 1, 9.8, {}, -1, 200, 9.85, "req-1", finish_reason="length", ending="done")
    times = [9.9, 11.1, 12.0, 13.0, 13.9, 14.3, 14.4]
    stream.tokens, stream.ended_at = [Token(index, 500, "x", time) for index, time in enumerate(times)], 14.4
    probes = [Call("probe", "probe", rank, 13.2, {}, -1, 200, 13.2) for rank in range(7)]
    refusal = Call("probe", "probe", 7, 13.2, {}, -1, 503, 13.2, None, True, [], None, REFUSAL, "error", 13.2)
    fault = Fault("isolate_worker", "failover", "", 10.0, 14.0, [], [], 14.3, 14.4, 1, 3, [7])
    return History([stream, *probes, refusal], [fault])


def inject_refusing_member(history: History) -> None:
    history.calls[3] = dataclasses.replace(history.calls[-1], rank=2)


def inject_answering_isolated_node(history: History) -> None:
    history.calls[-1] = dataclasses.replace(history.calls[1], rank=7)


def delay_tokens(history: History, indexes: range, time: float) -> None:
    for index in indexes:
        history.calls[0].tokens[index] = history.calls[0].tokens[index]._replace(received_at=time)


@pytest.mark.parametrize(
    ("inject_defect", "expected_rules"),
    [
        (lambda _: None, []),
        (inject_refusing_member, ["no_failover"]),
        (inject_answering_isolated_node, ["split_group"]),
        (lambda history: delay_tokens(history, range(1, 3), 13.0), ["slow_failover"]),
        (lambda history: delay_tokens(history, range(5, 7), 15.0), ["slow_rejoin"]),
    ],
)
def test_injected_failover_defect_is_reported(
    inject_defect: Callable[[History], None], expected_rules: list[str]
) -> None:
    history = create_failover_history()
    inject_defect(history)
    assert [violation.rule for violation in check_history(history)] == expected_rules


def test_stream_that_freezes_for_a_whole_failover_is_reported() -> None:
    fault = Fault("kill_worker", "failover", "rank 3", started_at=10.0, affected_ranks=[3])
    requests = [Request("continued", {}, rank=0, advanced_at=12.5), Request("affected", {}, rank=3, advanced_at=9.0)]
    asyncio.run(wait_until_streams_continue(requests, fault))
    requests.append(Request("frozen", {}, rank=1, advanced_at=10.5))
    with pytest.raises(TimeoutError, match="every stream continues"):
        asyncio.run(wait_until_streams_continue(requests, fault, timeout_s=0.1))


@pytest.mark.parametrize(
    ("growth_per_s", "expected_rules"),
    [
        ((0, 0, 0), []),
        ((0, 0, 300), []),
        ((700, 0, 0), ["memory_growth"]),
        ((0, 0.004, 0), ["descriptor_growth"]),
        ((0, 0, 700), ["store_growth"]),
    ],
)
def test_slow_leak_is_reported_despite_larger_peaks(growth_per_s: tuple[float, ...], expected_rules: list[str]) -> None:
    """There are 10 requests a second, and the process uses much more of everything in every other minute."""
    history = History()
    for time in range(0, 1800, 2):
        peak_factor = 1 + time // 60 % 2
        levels = zip((40 << 20, 30, 1 << 20), growth_per_s, strict=True)
        history.samples.append(Sample(time, 0, 1, *(int(level * peak_factor + rate * time) for level, rate in levels)))
        history.calls += [Call("probe", "key", 0, time, request_id=f"{time}-{index}") for index in range(20)]
    assert [violation.rule for violation in check_growth(history)] == expected_rules


def test_token_from_partial_reduction_is_reported(tmp_path: Path) -> None:
    """Replaces one token of a real history in every delivery, so that only the reference can detect it."""
    directory = tmp_path / "run"
    options = [f"--binary={BINARY}", f"--output-directory={directory}", "--kind=kill_worker", "--no-speed-limits"]
    subprocess.run([sys.executable, Path(__file__).with_name("run_faults.py"), *options], check=True)
    history = read_history(directory / "history.jsonl")
    key = next(call.key for call in history.calls if call.body and "seed" in call.body and len(call.tokens) > 5)
    for call in history.calls:
        if call.key == key:
            call.tokens = [
                token._replace(token_id=token.token_id ^ 1) if token.token_index == 5 else token
                for token in call.tokens
            ]
    assert check_history(history, has_speed_limits=False) == []
    [violation] = check_reference(history, BINARY, directory / "model.gguf", tmp_path / "records.jsonl")
    assert violation.rule == "wrong_token"
    assert "the token at index 5 differs" in violation.description


def test_reroute_needs_every_node_and_exactly_the_faulty_cables() -> None:
    history = create_failover_history()
    fault = history.faults[0]
    fault.effect, fault.affected_ranks, fault.faulty_cables = "reroute", [], [[2, 7]]
    assert [violation.rule for violation in check_history(history)] == ["wrong_cables", "no_reroute"]
    fault.disabled_cables = [[2, 7]]
    refusal = dataclasses.replace(history.calls[-1], sent_at=13.5, ended_at=13.5)
    inject_answering_isolated_node(history)
    assert check_history(history) == []
    assert [violation.rule for violation in check_history(History([*history.calls, refusal], [fault]))] == [
        "no_reroute"
    ]
    delay_tokens(history, range(3, 5), 14.1)
    assert [violation.rule for violation in check_history(history, has_speed_limits=False)] == ["no_reroute"]


@pytest.mark.parametrize(
    ("epoch_after", "leader_rank_after", "expected_rules"),
    [(4, 1, []), (5, 1, ["spurious_outage"]), (2, 0, ["no_handover"]), (3, 0, ["no_handover", "spurious_outage"])],
)
def test_pauses_end_epochs_only_for_a_handover(
    epoch_after: int, leader_rank_after: int, expected_rules: list[str]
) -> None:
    fault = Fault("stalling_leader", "transient", "", 20.0, 23.0, [], [0], 24.0, 24.1, 2, epoch_after)
    fault.paused_leader_rank, fault.leader_rank_after = 0, leader_rank_after
    assert [violation.rule for violation in check_history(History([], [fault]))] == expected_rules


@pytest.mark.parametrize(("leader_ranks", "expected_rules"), [([0, 1, 2], []), ([0, 2], ["spurious_outage"])])
def test_second_paused_node_ends_epochs_only_if_it_has_led(leader_ranks: list[int], expected_rules: list[str]) -> None:
    fault = Fault("overlapping_pauses", "transient", "", 20.0, 21.0, [], [0, 1], 22.0, 22.1, 2, 5)
    fault.paused_leader_rank, fault.leader_rank_after, fault.observed_leader_ranks = 0, 2, leader_ranks
    assert [violation.rule for violation in check_history(History([], [fault]))] == expected_rules


def test_fault_ends_a_bounded_number_of_epochs() -> None:
    history = create_history()
    history.faults[0].epoch_after = 18
    assert [violation.rule for violation in check_history(history)] == ["epoch_churn"]
