# A failing node returned without backoff, and another never returned

**Found by** a model that tested formation under network faults.

**Symptom.** A node whose cable failed during each calibration was readmitted 28 times in 45 s, and streams stalled for
33 s. A node that could not dial the last rank stayed excluded.

**Cause.** An exclusion counted only if the node had served since the previous one. The copy of the store had only the
last member as its source.

**Fix.** A node counts as admitted when its epoch starts. Streams then stalled for 7 of 45 s. The copy tries every
member, the leader last. It also has no size limit of its own any more, since 0.5.0 could save larger records than that
limit.

**Cost.** None.

**Tests.** `node_that_fails_while_joining_and_cable_that_loses_data_are_retried_ever_later` in
`crates/cluster/tests/formation/simulation.rs`, and `machine_rejoins_although_it_cannot_dial_the_last_member` in
`crates/caldera/tests/operations/failover.rs`.
