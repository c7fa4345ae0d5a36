# A growth put the store on empty machines

**Found by** a model that tested the operator's tools.

**Symptom.** Two machines were added to the old group's file just before `caldera init --group`. The store went to them and to
a machine of the new group. It served, empty, and the manual's last step deleted the only requests and keys.

**Cause.** `caldera init` preferred each group's last nodes. A machine that has never run has no record of the store's nodes, so
formation saw a first start.

**Fix.** In the old group, `caldera init` prefers the original machines, and then the added ones in the file's order. Those bring
their record, so the [check of the store's nodes](../../docs/groups.md#changing-the-stores-nodes) applies. The manual's last step
now compares the requests and keys.

A store of only added, empty machines also waits, with `Obstacle::OnlyAddedMachines`.

**A related find** needed no further change. With `max_missing_nodes = 2`, four old nodes outside the store confirmed a deletion,
which the last step erased. The store now keeps `max_missing_nodes` + 1 old nodes, so every old group includes one.

**Tests.** `crates/caldera/tests/procedures/growth.rs`.

**Cost.** The old group's leader may also hold a store.
