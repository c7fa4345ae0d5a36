# A cable that carried only heartbeats stopped a group with failover

**Found by** a model that reproduced the documented limits.

**Symptom.** With an MTU black hole on one cable and `max_missing_nodes = 1`, no request succeeded, although cutting
that cable restored service.

**Cause.** Formation judged a cable only by its heartbeats, so it tried the full group again and again.

**Fix.** After a lost frame or a failed data connection, a node reports that peer as disconnected for 2 s, if a group
can form without one of the two. The existing member choice forms that group, and the backoff of readmission spaces the
further attempts.

**Wrong guess.** The first version waited for a second fault. The two `*_inside_frame` kinds of `tests/faults` then
found no failover within 3.4 s in 4 of 6 runs.

**Cost.** One lost frame makes the group reduced for at least 2 s. Each later attempt pauses the streams until the fault
is detected again, finally once in 5 minutes.

**Tests.** `node_that_fails_while_joining_and_cable_that_loses_data_are_retried_ever_later` in
`crates/cluster/tests/formation/simulation.rs`, and those two kinds, which now also run with `max_missing_nodes = 1`.

## Several such cables of one node

**Found by** a model that tested the core. An epoch reveals one cable, and the suspension had ended before the next one
revealed another. So healthy peers were left out in turn, and no group served.

**Fix.** A node announces such a cable for 120 s, and among the valid reduced groups, the one with the fewest of them is
preferred. A longer suspension was rejected: faults of two unrelated cables would then forbid every group.

**Cost.** One more failed epoch before the second cable is known.

**Test.** `others_serve_without_a_node_whose_cables_lose_data` in the same file.

The first test failed without the suspension, with about 700 failed epochs in 60 s. The second one at first passed
without its fix, because its failures were only 1.5 s apart. At 2.1 s it failed. On eight processes, the first reply now
came 3.6 s after the fault, in one run.

A model that tested this fix found the same cycle with control links that stall on large segments. A channel that times out
during an epoch is now announced too. The longest interval between replies was then 4.6 s, in one run of 40 s. The test
is `node_whose_links_time_out_in_turn_is_excluded_instead_of_its_peers`.

That test failed without the change.

## A healed cable prevented the failover

**Found by** the same model, which measured 117 s without service. A cable that had healed stayed suspected, and tied with
the faulty node's cables.

**Fix.** Each suspicion has the counter of the epoch that it ended, and a reduced group avoids the latest ones first. Two
failures thus identify the node, however many older suspicions exist. Clearing a suspicion in a serving epoch was rejected,
because an idle epoch can serve on a cable that loses large segments. The first reply now came after 5.1 s, in one run.

**Test.** `healed_cables_do_not_hide_a_node_whose_cables_lose_data`, which replaces the expected failure. It failed
when only the number of suspected cables counted.

## Calls that seemed to wait without a 503

That model also saw calls last over 3 s on three and four nodes with stalled cables. In one run of 60 streams on each size,
every call had its response headers within 0.06 s, so the slow ones had been acknowledged. On members they waited up to 3.3 s for
the failover. Those on the faulty node took up to 44 s, because each attempt to readmit it restarted the 10 s after which an
excluded node ends its streams. That is [fixed](excluded-node-holds-stream.md).
