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
