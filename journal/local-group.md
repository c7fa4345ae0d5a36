# Supervising a local group

## No node may outlive `caldera up`

A supervisor that gets SIGKILL cannot clean up, so the nodes must notice by themselves.

| Option | Result |
|---|---|
| Poll the parent's process ID | Wakes an idle node for ever. Not built |
| A pipe on standard input, read to its end | Portable and immediate, but a node under SIGSTOP cannot read |
| Linux's parent-death signal | Also ends a stopped node, but is Linux-only, and misses a parent that died before the call |

Nodes use the last two together. The test stops one node, and then sends SIGINT, SIGTERM or SIGKILL to the supervisor.

## Restart delay

Recovery time includes the restart, so the first restart has no delay. Only a node that fails by itself within 10 s of its
start is delayed, from 0.1 s to 5 s. SIGKILL never counts, because a fault test kills one node many times in a row.

## One error line

Eight nodes that fail alike would print eight lines. The supervisor reads their standard error, keeps the `error:` line of
each, and reports the first. Everything that headers can show is checked before a process starts.

## The demo on small and busy machines

Single runs on a machine that other builds were using, with the test profile:

| Set-up | Slowest session, tokens/s | Longest gap | Streams continue after the kill |
|---|---|---|---|
| 2 cores, 1 parking thread per rank, rate floor of 25 tokens/s | 2.6 | 13.0 s | 0.92 s |
| The same without the floor | 6.9 | 1.5 s | 0.67 s |
| 16 busy cores, 2 pinned spinning threads per rank | 3.3 | 0.9 s | 0.75 s |

With a floor that the machine cannot reach, the scheduler gave prefill only a few rows per step, so most sessions waited
for their recomputation after the crash. The demo disables the floor below 16 cores. The last row shows that spinning on
cores that others use is slower than parking on an eighth as many, which is why the tests pass `--wait park`.

## Installation checks

The archive from `scripts/release` and `cargo install --locked --git` each ran `caldera demo` outside the checkout. The
workspace passes `cargo check --target aarch64-apple-darwin` with Rust 1.94. There was no Apple SDK, so a stub compiler
replaced the dependencies' C code with empty objects: that check covers only the Rust code, and nothing ran on macOS.
