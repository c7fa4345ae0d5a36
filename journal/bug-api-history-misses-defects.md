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
