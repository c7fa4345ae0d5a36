# Overlapping pauses of 600 ms gave 503

**Found by** the fault tests, whose checker then got an exemption.

**Symptom.** Two nodes paused one after the other. No epoch ended, but they refused calls for a moment.

**Cause.** The channel's timeout excluded the node's own pause, and the lease did not. The two pauses together made the
latest echo older than 1.4 s.

**Fix.** The lease excludes up to 500 ms of a pause of under 1 s, also before the first tick after it. It thus ends at
most 1.9 s after the echoed heartbeat was sent. The exemption is removed.

**Wrong guess.** With that credit for a pause of any length, the simulation found frozen nodes with a lease 2 s after a
cut.

**Cost.** A node that is cut off during its own pause holds calls for up to 1.9 s instead of 1.4 s.

**Test.** `overlapping_pauses_of_600_ms_end_no_epoch_and_no_lease` in `crates/cluster/tests/formation/simulation.rs`.

## Repeated pauses of 620 ms

**Found by** a model that tested API keys. Its script gave no 503 in one later run of 25 s, with or without the fix, so the
cause below is that of the simulation.

**Cause.** A node that woke echoed its queued heartbeats only at its next tick. If it paused again before that, even a peer that
never paused had no new echo for two pauses.

**Fix.** A heartbeat that was sent over 300 ms after the last echoed one is echoed at once. No timeout is longer.

**Wrong guess.** Echoing only the first heartbeat after a silence returned the oldest one of the queue.

**Another find.** The added heartbeats changed the simulation's schedules, and seed 227 found a lease 2 s after a cut: a third
node froze 960 ms after it, before it heard of the epoch's end. A node that has not run for 1 s now has no lease until a
later heartbeat is echoed.

**Still open.** If less than a round trip separates the pauses, a node has no recent echo, as after a cut, and must refuse within 2 s.

**Tests.** `repeated_overlapping_pauses_of_620_ms_end_no_epoch_and_no_lease`, which failed without the fix, and
`known_issue_pauses_without_a_round_trip_between_them_end_no_lease`.
