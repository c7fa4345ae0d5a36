# A change of the store's nodes lost confirmed writes

**Found by** models that tested several groups.

**Symptom.** After `init --remove` of a group, acknowledged requests got 404, and deleted ones returned. The remaining store
was empty or stale, or it served beside the old majority during a rolling restart.

**Cause.** Formation never checked a full group, and a data directory did not record with which nodes it had served.

**Fix.** Each merge saves `store-nodes`: the names and IDs, and the witness count f + 1. A node without a store saves it
when it first reaches the store. If the newest member's record differs from the cluster file, an epoch needs all previous
nodes, or f + 1 of their merged stores. Those have every confirmed write, and the remaining previous nodes cannot serve
without them. `init` refuses a change that keeps fewer, and `status` and `doctor` print the store's obstacle. The rule also
covers a single group whose machines are removed or replaced without `apply`.

**Rejected.** A check in `init` alone sees neither stale disks nor bundles that were never installed. One of three stores
cannot prove that the other two have stopped, so that change needs `failover --accept-stale-stores`.

**Cost.** That command, after a change that keeps too few nodes. One synced file at the first merge of a configuration, and
one more field in the announcement. A directory of 0.7.0 has no record until its first merge, so only `init` checks a
change that is made together with the upgrade.

**Later find.** A model that tested the store filled a disk for 3 s. The node without a store never repeated its failed save, and answered 404 after
the store was moved to it. A store node repeated it only at its next merge. Both now retry after 0.5 to 16 s, until the file is saved.

**Tests.** `crates/caldera/tests/operations/store_nodes.rs`.
