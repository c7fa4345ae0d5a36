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

## Each readmission restarted the 10 s

**Found by** a model that measured calls beside [cables without data](cable-without-data.md).

**Cause.** The timer belonged to the node's wait for one epoch, so each attempt to readmit the node restarted it.

**Fix.** Each stream adds up the exclusions since its last new token. These are the longest streams on the faulty node,
each in one run of 60 streams:

| Nodes | Cables without data | Before | After |
|---|---|---|---|
| 3 | 0-1 and 0-2 | 43.9 s | 18.3 s |
| 4 | 1-2 | 41.3 s | 16.1 s |

The time in which the node is a member of a failing epoch, or in which no group serves, does not count.

**Cost.** A stream that is queued or in prefill during several short exclusions also ends, and its client must resume.

**Test.** `only_a_new_token_restarts_the_exclusion_timeout_of_a_stream`, which failed when each epoch reset the sum.

## The early error breaks another promise

A model that compared the manuals found that 16611cc and 0316357 had weakened two promises of 0.5.0. A stream waits for
`outage_grace_s`, and a client must resume earlier only if its own node fails.

| Behaviour on an excluded node | Consequence |
|---|---|
| Wait, as 0.5.0 did | The first symptom returns: by default, 300 s without a token of a request that has completed |
| End after 10 s | Kept. The error is retryable and names the last index, but a client that cannot resume loses its stream |
| Relay the tokens from a member | Keeps all promises. Not attempted |

A node knows of its exclusion only through a member, so a relay is possible. It would be a second path for tokens, outside
any epoch. A deletion, a cancellation and the halt after a lost rank would each have to stop it in time, and all three
now rely on the epoch. Reading the node's copy of the store instead could deliver unconfirmed states. Either risks a wrong
answer to avoid an explicit error.

So the manual has the promises again, and the README lists the gap. Its expected failure is
`known_issue_stream_on_an_excluded_machine_continues_without_a_resume`.
