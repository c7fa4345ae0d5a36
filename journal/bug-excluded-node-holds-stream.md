# A stream on an excluded node waited for the whole grace period

**Found by** a model that reproduced the documented limits.

**Symptom.** With one cable cut, the other nodes completed a request after 4 s. Its stream, on the excluded node, ended
only after `outage_grace_s`.

**Cause.** The request service could not tell an exclusion from an outage of the group.

**Fix.** When a group has served without the node for 10 s, the node ends its streams with the retryable error. A node
that was only paused rejoins sooner, and keeps its streams.

**Cost.** A client must resume after an exclusion of over 10 s, which it could have outwaited before.

**Test.** `stream_on_an_excluded_machine_ends_long_before_the_grace_period` in
`crates/caldera/tests/operations/failover.rs`.
