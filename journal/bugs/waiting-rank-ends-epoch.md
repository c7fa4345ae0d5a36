# A rank that waited for healthy ranks ended the epoch

**Found by** two models, which tested the engine and slow networks.

**Symptom.** "Saw no progress in a step" without a hang: with one cable at 0.3 Mbit/s, with a slow draft model, and on a
leader that the steps exclude. With the slow cable it repeated until an innocent request failed with
`request_crashed_group`.

**Cause.** A rank counted only its own work and its own received bytes as progress.

**Fix.** Each report carries the rank's progress count. While a rank polls the network, the work and the received bytes
of every other participant restart its timeout. A follower that the steps exclude neither gives nor gets that credit. A
peer's report can be one tick old, so it restarts the timeout from the previous tick, which keeps the refusal within 2
s. No timeout changed.

**Wrong guess.** The first version gave that credit to every rank. A hung rank was then found only after the others had
finished their layer. The check for missing frames also needed a detector of its own: after a long legitimate wait, the
first byte in flight would have counted as lost.

**Cost.** One thread-local increment for each poll.

**Tests.** `crates/cluster/tests/network/slow_work.rs`. The first test fails without the fix, and the second guards
against hidden hangs.
