"""Measure tokens/s against link latency for each topology, and against the rank count.

Writes a plot, and prints both tables as Markdown. Requires matplotlib.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

from matplotlib.figure import Figure

TOPOLOGIES = ("mesh", "cliques", "cube", "ring")
LATENCIES_US = (0, 10, 50, 100, 300)
RANK_COUNTS = (1, 2, 4, 8, 16)


def write_workload(path: Path, output_token_count: int) -> None:
    """Write the sessions of `short-16`, with `output_token_count` tokens each."""
    turns = [{"new_tokens": 8, "max_tokens": output_token_count, "temperature": 0.7, "top_p": 0.95}]
    sessions = [{"document_id": index, "document_tokens": 64, "turns": turns} for index in range(16)]
    path.write_text(json.dumps({"name": "short-16", "seed": 1, "warm": True, "sessions": sessions}))


def measure_rate(command: list[str], rank_count: int, topology: str, latency_us: int) -> float:
    """Return the tokens/s of the slowest request on a new group."""
    options = f"--ranks {rank_count} --topology {topology} --link-latency-us {latency_us} --link-gbps 80"
    output = subprocess.run(command + options.split(), check=True, stdout=subprocess.PIPE, text=True).stdout
    return float(json.loads(output.splitlines()[-1])["slowest_tokens_per_s"])


def draw_plot(rates: dict[str, list[float]], path: Path) -> None:
    figure = Figure(figsize=(6.4, 3.8), layout="constrained")
    axes = figure.subplots()
    for topology, topology_rates in rates.items():
        axes.plot(LATENCIES_US, topology_rates, marker="o", label=topology)
    axes.axhline(25, color="gray", linestyle=":", label="25 tokens/s")
    axes.set(xlabel="One-way link latency (µs)", ylabel="Tokens/s of the slowest of 16 sessions", ylim=(0, None))
    axes.legend()
    figure.savefig(path)


def print_row(label: str, cells: list[str]) -> None:
    print("|", " | ".join([label, *cells]), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--caldera", default="target/release/caldera")
    parser.add_argument("--model", required=True)
    parser.add_argument("--plot", type=Path, default=Path("docs/latency.png"))
    parser.add_argument("--output-tokens", type=int, default=48)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        workload_path = Path(directory, "workload.json")
        write_workload(workload_path, arguments.output_tokens)
        command = [arguments.caldera, "bench", "workload", str(workload_path), "--json", "--model", arguments.model]
        command += ["--no-speculation", "--log-level", "error"]
        rates: dict[str, list[float]] = {}
        print_row("Topology", [f"{latency_us} µs" for latency_us in LATENCIES_US])
        for topology in TOPOLOGIES:
            rates[topology] = [measure_rate(command, 8, topology, latency_us) for latency_us in LATENCIES_US]
            print_row(topology, [f"{rate:.1f}" for rate in rates[topology]])
        draw_plot(rates, arguments.plot)
        print_row("Ranks", [str(rank_count) for rank_count in RANK_COUNTS])
        print_row("mesh", [f"{measure_rate(command, rank_count, 'mesh', 50):.1f}" for rank_count in RANK_COUNTS])


if __name__ == "__main__":
    main()
