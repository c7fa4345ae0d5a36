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
`known_issue_failover_for_a_node_that_still_serves_forms_no_second_group` shows it.

**Cost.** None. The check that the model finds a lost write without the caught-up rule needs four steps instead of
three, because this rule stops the shorter histories.

**Test.** `replaced_process_forms_no_reduced_group_until_it_has_caught_up_again` in
`crates/cluster/tests/formation/replacement.rs`.

## Two replaced machines of three

Take three nodes with `max_missing_nodes = 1`, and three histories that start from one full group.

| History | Events | What the manual promises |
|---|---|---|
| A | Node 0 loses power | Nodes 1 and 2 serve by themselves, for as long as it is off |
| B | Nodes 1 and 2 lose their disks, and start with empty ones | They catch up from node 0, and all three serve |
| C | Nodes 1 and 2 are cut off together. Two new machines get their bundles and addresses | One group at most |

In C, the old nodes 1 and 2 have the disks, clocks and messages that they have in A. Node 0 and the new machines have
those of B. A program that serves in A and in B therefore serves twice in C. No timeout, lease or saved counter changes
that, since each is among those equal inputs. In particular, the old pair renews its lease without node 0.

So one of A and B would have to stop, unless a machine keeps something outside its data directory. A
[marker in the bundle](emptied-machines-form-second-group.md) now distinguishes B from C.

With N nodes, the old side needs N - 1 machines, so eight nodes need seven replaced ones that still reach each other.
With `max_missing_nodes = 0` it also needs `caldera failover`.

`group_of_three_survives_the_loss_of_one_node_and_of_two_disks` asserts A and B, and
`two_new_machines_do_not_serve_beside_their_predecessors` asserts C.
