# The systemd unit

## Problem

Two releases shipped a unit that had passed only `systemd-analyze verify` and a comparison of traced system calls with its
filter. No test machine runs systemd as process 1.

## Method

A Debian 12 guest from `debootstrap`, under QEMU's software emulation with one CPU and no network device. A script in the
guest extracts the commands from docs/install.md and runs them. Emulation is too slow for 1 s heartbeat timeouts, and the
host pauses the guest at times, so it ran with `-icount shift=0,sleep=off -rtc clock=vm`: guest time counts instructions.
With that option QEMU 7.2 hung in a guest reset, so a reboot is `-no-reboot` and a second start on the same disk.

## Findings

| Finding | Why the static checks missed it | Change |
|---|---|---|
| SIGABRT sent a core dump of 544 MB, with the canary prompt, to a `core_pattern` pipe | Linux ignores a core limit of 0 for pipes, and honours 1. The node knew that, but the unit's `LimitCORE=0` is a hard limit, so it fell back to 0 | Below |
| A `cache_directory` that does not exist is read-only under `ProtectSystem=strict`. The node only warns, and would hash the whole model at each start | `ReadWritePaths=-PATH` skips a missing path | `doctor --local` checks it |
| `doctor --local` passed a model in `/tmp`, which the unit hides | It runs outside the sandbox | It warns |
| Lowering `MemoryMax` kills the running node | | Documented |

## Core dumps

| Option | Outcome |
|---|---|
| `LimitCORE=1` in the unit | Leaves installed units exposed until they are replaced. Not used |
| Always clear the dumpable flag | Covers every case, but `/proc/PID/fd` then belongs to root, and the socket and descriptor tests would need root. Not used |
| A limit of 1 always, and the flag if the hard limit is 0 or dumps go to a socket | Used. A limit of 1 also covers a pipe that is configured after the start, which the old code missed. The socket case (Linux 6.16) was not run |

## The trace check

It accepted any loopback destination and any Unix socket, so a local resolver or proxy would have passed, and nothing showed
that it could fail. It now accepts only the cluster file's addresses, and each run plants one violation of each rule.
