# A replaced machine formed a second group

**Found by** a model that reproduced the documented limits.

**Symptom.** In a group of three, a replaced machine still ran. During a partition it served with one node, and its
successor with the other. One idempotency key got two texts.

**Cause.** The old process still counted as caught up, and a node refused a second process only while the first was
connected.

**Fix.** A node remembers the process of each peer in their latest common epoch. It treats another process that claims
to be caught up from an earlier epoch as disconnected, and tells it so. That process withdraws its claim, and can then
return like any restarted node. A successor becomes caught up only in an epoch that its members have all joined, so they
all know of it.

**Rejected.** Refusing the old process for good would keep a machine out that the operator puts back. A list of
superseded processes misses a node that has restarted since.

**Limit.** `caldera failover` for a node that is cut off but still serves with the old process still makes two groups.
No node can observe that. The new group then answers 503 for unknown IDs.

**Cost.** None. The check that the model finds a lost write without the caught-up rule needs four steps instead of
three, because this rule stops the shorter histories.

**Test.** `replaced_process_forms_no_reduced_group_until_it_has_caught_up_again` in
`crates/cluster/tests/formation/replacement.rs`.
