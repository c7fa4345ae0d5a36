# The first installation on separate machines

## Problem

Every earlier test ran on one machine, over loopback, with one disk and one clock. The product was installed from the docs alone
on 2, 4, 8 and 16 virtual machines, and a second history checker was written from
`docs/guarantees.md` and `docs/api.md`. [fault-runs-0.4.0.md](fault-runs-0.4.0.md#separate-machines) has the figures of 0.4.0.

The one-machine injector starts its own processes and proxies, so it cannot drive a remote group. A separate client also
keeps the check independent. The fault runs use `tiny`: `narrow-96` gives about 2 tokens/s on these links, which would
leave few tokens between faults and make the halt time uncertain by a 500 ms step.

## What was wrong

| Finding | How it showed | Change |
|---|---|---|
| Prefill starved when `min_tokens_per_s` was unattainable | 16 prompts of 8 new tokens took 57 extra steps on 8 machines, with a median first token of 21.2 s (7.7 s on 2, 8.0 s on 4) | Prefill chunks are sized differently where the cost model has no data. Then 4 extra steps and 2.25 s on 8 other machines, and 2.36 s on 16 |
| `/health` stayed 200 while every new request got `disk_full` | The first fault run's only violation: 16 s without a token, with 8 nodes reporting health | Nodes report low disk space in heartbeats. `/health` gives 503, and `status` names the machine |
| The unit could write only `/var/lib/caldera` | Reading it after `init --data-dir` | `init` adds `ReadWritePaths`. Not run under systemd |
| Without systemd, nothing created the data directory | Reading the steps; the test machines' mount was writable by all | An install step, and a check in `doctor --local` |
| The default cable network overlapped the site's | Comparing the addresses | Another default. Any default can overlap |
| A connection error appeared twice in one log line | The log under 20% loss | One copy |

For `/health`, the other option was to narrow the documented meaning to "a group is serving". That keeps resumes and
deletions reachable through a load balancer while a disk is full. But draining already gives 503, and nothing else told
the operator that the group accepted no work. The checker was not changed, and the same faults ran again with the same seed,
and gave no violation. The first run had 4,440 requests and 285,446 tokens, all equal to the reference. Its slowest refusal
took 1.37 s, under 20% loss. There, 2% loss cut the total rate from 873 to 309 tokens/s, with gaps of up to 0.45 s.

The rates for 2 and 4 machines and the slower of the two runs on 8 predate the prefill change. They count from the
first token to the last. The runs on 2 and 4 machines ran at the same time, on disjoint machines.

## Wrong guesses, and what is left

- Fewer machines were expected to be faster on slow links. 2 were slower than 4, because that pair's link was among the slowest.
- On 8 machines, `status` kept naming one as the straggler (27-30 ms against a median of 16) that ran a Python loop twice as
  fast as most others. The cause was not found; the tunnel's work on the same cores is a guess.
- `status --cables` showed 196 and 393 Gbps for two links of about 1 Gbps. The estimate is the difference between the times
  of a 48 KiB frame and an empty one, which jitter can erase. Schedules use the median of all links, so only the docs changed.
- A leader that wakes from a pause logs that it heard nothing from a peer, which points at the wrong machine. Since fixed.
- Under 20% loss in the first run, 11 epochs ended in 12 s, and no token was generated. Nothing was lost.
- With no free space, the running requests had already finished, so the release of the disk reserve was not shown.

## Rates of 0.4.0

On 8 machines `short-16` gave 1.50 to 2.03 tokens/s, against 2.12 to 3.16 for 0.3.0 on other machines. The suspect was the new binding of
a cable's sockets to its interface. So both versions ran alternately on the same 8 machines, with 16 sessions of 64 tokens:

| Version | Tokens/s of the slowest session |
|---|---|
| 0.3.0 | 1.29, 1.98, 1.95 |
| 0.4.0 | 1.59, 1.83, 2.01 |

The difference is in the machines. A first attempt, beside the fault runs, was discarded: 0.3.0 fell to 0.28 and 0.62 tokens/s,
and 0.4.0 did not finish its warm-up, before the script's next restart.
