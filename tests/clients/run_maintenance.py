"""Restarts eight nodes in turn, changes a setting and adds a ninth node, under 16 OpenAI SDK streams behind nginx.

The clients never retry. It exits with 1 after a client error, a wrong reply or a gap of over 1 s.
It needs PYTHONPATH=tests/faults.
"""

import argparse
import random
import sys
import time
from collections.abc import Iterator

from local_group import start_nginx
from run_reconfigurations import (
    NODE_COUNT,
    Load,
    Site,
    create_parser,
    get_address,
    report_results,
    start_site,
)

MAX_GAP_S = 1.0


def run_steps(site: Site) -> Iterator[str]:
    """Yields the name of each step when it has ended. A restart does not wait for the previous node's return."""
    for index in range(NODE_COUNT):
        site.processes[index].terminate()
        site.wait_for_exit(index)
        site.start_node(index)
        yield f"the restart of ws{index}"
    site.wait_for_full_group()
    yield "the last return"
    for operation in ("add", "setting"):
        site.run_operation(operation, "none", random.Random())
        yield operation


def check_gaps(site: Site, load: Load, has_speed_limits: bool) -> Iterator[str]:
    load.wait_for_tokens()
    started_at = time.monotonic()
    for step in run_steps(site):
        load.wait_for_tokens()
        started_at, gap_s = time.monotonic(), load.get_longest_gap_s(started_at)
        print(f"{step}: longest gap {gap_s:.3f} s, {len(load.errors)} errors so far", flush=True)
        if has_speed_limits and gap_s > MAX_GAP_S:
            yield f"{step} caused a gap of {gap_s:.3f} s"


def main(arguments: argparse.Namespace) -> int:
    with start_site(arguments) as site:
        node_urls = [f"http://{get_address(index)}:{site.api_port}" for index in range(NODE_COUNT + 1)]
        with start_nginx(site.directory, *node_urls) as url:
            load = Load(site, arguments.prompt_tokens, [url])
            with load.run_streams():
                violations = list(check_gaps(site, load, has_speed_limits=not arguments.no_speed_limits))
    return report_results(load, arguments.model, violations)


if __name__ == "__main__":
    sys.exit(main(create_parser(__doc__).parse_args()))
