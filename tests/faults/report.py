"""Summarizes histories in Markdown, and checks them again without the reference. Usage: report.py HISTORY..."""

import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from checker import SHORT_PAUSE_S, check_history, list_live_ranks
from history import Fault, History, read_history
from measurements import Timeline, group_calls
from resources import Level, Part, measure_parts

TIME_COLUMNS = ["Last token", "Refusal", "Serving after healing", "Streams after healing", "Gap", "Rejoin gap"]


def measure_fault(fault: Fault, timeline: Timeline) -> Iterator[tuple[str, float]]:
    if fault.kind == "pause_200_ms":
        yield "Gap", SHORT_PAUSE_S + timeline.get_pause_overhead_s(fault)
    if fault.effect == "outage":
        yield "Last token", timeline.get_halt_s(fault)
        if ranks := list_live_ranks(fault):
            yield "Refusal", timeline.get_refusal_s(fault, ranks)
    if fault.effect in ("failover", "reroute"):
        yield "Gap", timeline.get_failover_s(fault)
        yield "Rejoin gap", timeline.get_rejoin_s(fault)
    elif fault.effect != "transient" and fault.serving_at:
        yield "Serving after healing", fault.serving_at - fault.healed_at
        yield "Streams after healing", timeline.get_resume_s(fault)


def format_distribution(values: list[float]) -> str:
    if not values:
        return ""
    percentile_90 = sorted(values)[len(values) * 9 // 10]
    return f"{statistics.median(values):.2f} / {percentile_90:.2f} / {max(values):.2f}"


def render_times(histories: list[History]) -> Iterator[str]:
    times: dict[tuple[str, str], list[float]] = defaultdict(list)
    for history in histories:
        timeline = Timeline(history)
        for fault in history.faults:
            for column, value in measure_fault(fault, timeline):
                times[fault.kind, column].append(value)
                times["all", column].append(value)
    counts = Counter(fault.kind for history in histories for fault in history.faults)
    yield "Seconds: median / 90th percentile / maximum\n"
    yield f"| Fault | Count | {' | '.join(TIME_COLUMNS)} |"
    yield "|---" * (len(TIME_COLUMNS) + 2) + "|"
    for kind, count in [*sorted(counts.items()), ("all", counts.total())]:
        yield f"| {kind} | {count} | {' | '.join(format_distribution(times[kind, name]) for name in TIME_COLUMNS)} |"


def format_level(level: Level, unit: int, digit_count: int) -> str:
    return " / ".join(f"{value / unit:.{digit_count}f}" for value in level)


def render_trend(parts: list[Part]) -> Iterator[str]:
    yield "\nFloor (10th percentile; minimum for descriptors) / median / maximum\n"
    yield f"| Rank {parts[0].rank}, until second | Requests | RSS, MiB | Descriptors | Store, MiB |"
    yield "|---|---|---|---|---|"
    for part in parts:
        levels = [(part.resident_bytes, 2**20, 1), (part.descriptors, 1, 0), (part.store_bytes, 2**20, 2)]
        cells = " | ".join(format_level(*level) for level in levels)
        yield f"| {part.elapsed_s:.0f} | {part.request_count} | {cells} |"


def render_report(histories: list[History]) -> str:
    calls = [call for history in histories for call in history.calls]
    request_count = sum(len(group_calls(history)) for history in histories)
    lines = [f"{request_count} requests, {len(calls)} calls, {sum(len(call.tokens) for call in calls)} tokens received"]
    answers = Counter(
        f"{call.purpose} {call.status} {(call.error or {}).get('code', call.request_status or call.ending)}"
        for call in calls
    )
    lines.append(", ".join(f"{answer}: {count}" for answer, count in sorted(answers.items())) + "\n")
    lines += render_times(histories)
    if len(histories) == 1 and (parts := measure_parts(histories[0])):
        lines += render_trend(parts)
    return "\n".join(lines)


if __name__ == "__main__":
    histories = [read_history(Path(path)) for path in sys.argv[1:]]
    print(render_report(histories))
    for path, history in zip(sys.argv[1:], histories, strict=True):
        for violation in check_history(history):
            print(f"VIOLATION {violation.rule} in {path}: {violation.description}")
