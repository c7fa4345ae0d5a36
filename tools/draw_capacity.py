#!/usr/bin/env python3
"""Draws the sessions and context lengths that hold a token rate, from the predictions of `caldera plan`.

Usage: draw_capacity.py OUTPUT.png --variant 'LABEL=PLAN OPTIONS' ... -- SHARED PLAN OPTIONS

Each variant is one line. docs/performance.md has the command that draws its chart.
"""

import argparse
import json
import shlex
import subprocess
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

MARKERS = "os^Dv"


def run_plan(executable: str, options: list[str]) -> dict[str, Any]:
    process = subprocess.run([executable, "plan", "--json", *options], stdout=subprocess.PIPE, text=True)
    if process.returncode != 0:
        raise SystemExit(process.returncode)
    prediction: dict[str, Any] = json.loads(process.stdout)
    return prediction


def draw_chart(predictions: dict[str, dict[str, Any]], output_path: Path) -> None:
    figure = Figure(figsize=(8, 4.2), layout="constrained")
    axes = figure.subplots()
    target = next(iter(predictions.values()))["target"]
    max_session_count = target["session_count"] + 2
    for index, (label, prediction) in enumerate(predictions.items()):
        rows = prediction["capacity"][:max_session_count]
        last_count = max((row["session_count"] for row in rows if row["max_context_length"] > 0), default=0)
        rows = rows[: last_count + 1]
        session_counts = [row["session_count"] for row in rows]
        context_lengths = [row["max_context_length"] / 1000 for row in rows]
        axes.plot(session_counts, context_lengths, marker=MARKERS[index % len(MARKERS)], markersize=4, label=label)
    axes.plot(target["session_count"], target["context_length"] / 1000, "k*", markersize=12, label="Target")
    axes.set_title(f"Predicted longest context at which every session holds {target['tokens_per_s']:g} tokens/s")
    axes.set(xlabel="Sessions that decode at once", ylabel="Context per session, thousands of tokens")
    axes.set_xticks(range(1, max_session_count + 1))
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.25)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(loc="center right", frameon=False)
    figure.savefig(output_path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--caldera", default="caldera", help="the executable")
    parser.add_argument("--variant", action="append", required=True, metavar="LABEL=OPTIONS")
    parser.add_argument("shared_options", nargs="*")
    arguments = parser.parse_intermixed_args()
    predictions = {}
    for variant in arguments.variant:
        label, _, options = variant.partition("=")
        predictions[label] = run_plan(arguments.caldera, arguments.shared_options + shlex.split(options))
    draw_chart(predictions, arguments.output_path)


if __name__ == "__main__":
    main()
