# The checker of API histories passed histories with defects

**Found by** a model that reviewed the tests. Six synthetic histories gave no violation: three with a faulty drain, a late
expiry, a 503 without a fault, and a command that failed 50 times. A 200 during an outage could fail no run either.

**Cause.** To pass on a busy machine, every rule with a time limit was only reported, and the rule against new requests
began when `drain` returned. The validation hid this, because it counted a reported limit as a detected defect.

**Fix.** Speed limits fail unless `--no-speed-limits` is given. The rules for drains, outages, revocations and expiry use
the order of events, or a bound that a delay cannot break, and fail every run. Each planted defect must fail a run.

**Wrong guess.** The first `group_draining` of any node does not start a drain for all: the command reaches each node
separately, so another may still accept. It starts the drain for that node, and the command's first line for the others.

**Cost.** The clients poll the epoch, because a drain's 5 s for a resume end with the leader's epoch, and overload can
end an epoch. The rule does not apply across that.

**Test.** `DEFECTS` and `SPEED_DEFECTS` in `tests/api_history/planted_defects.py`.

## Detailed rules

With `--no-speed-limits`, as in CI, the limits in the last column are only reported:

| Subject | Fails every run | Speed limit |
|---|---|---|
| Outage | From 2 s after the fault, a node without a group serves a call or `/health`, or keeps streaming tokens. A call gets 503 without a fault | Any token arrives after those 2 s; a late refusal, error, comment or failover; a 503 during maintenance or a [measured overload](checks-that-cannot-fail.md) |
| Revocation | A call is served after `keys revoke` returns, or a stream keeps getting tokens 1 s later | A stream's last event arrives after 1.4 s |
| Drain | A node accepts a request after the drain's first line of output, or after its own `group_draining`. A retry or resume is refused while a request runs, or within 5 s of its stream's close in the same drain and epoch | A request is accepted 0.5 s after the command starts |
| Expiry | It is early, or over 60 s late, not counting outages and 5 s for each crash | |
| Prefix cache | A forbidden hit. Most repeated prompts of a scenario miss, and at least 3 | One repeated prompt misses |
| Other | An operator's command fails, or near a fault or an overload fails for 60 s | A command succeeds only when repeated there; a late interruption or keep-alive; `timings` that omit over 1 s |

A stream keeps getting tokens if one arrives after the limit and two further round trips to its node, so a slow client
does not cause that violation.

Without `--scenario`, the tool also plants defects in copies of the histories, at least one for each rule. Each must fail
a run: those in `DEFECTS` even with `--no-speed-limits`, and those in `SPEED_DEFECTS` without it.
