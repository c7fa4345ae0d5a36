# An import undid a confirmed deletion

**Found by** a model that tested the store.

**Symptoms.**

1. After a new `caldera init` and an import of every directory, a request that was deleted in one node's absence came back.
2. An interrupted review left a copy of the store in `requests.import`, which no deletion reached.

**Cause.** The [previous fix](import-changes-own-requests.md) dropped every tombstone to protect the group's own
requests. Only the next import erased the copy.

**Fix.** An import turns each deletion into a `Marker::ImportedDeletion`. At each formation, the leader deletes the request
that such a marker names if it is imported: its body is in epoch 0, and no epoch of the group has admitted it. So the order
of the imports does not matter. A node erases `requests.import` before it opens its store.

**Rejected.** A tombstone in epoch 0 that loses to later versions. A read raises the version of an imported copy, and the
group's own deletion of an imported request can be in epoch 0 too.

**Remains.** Expiries are not imported, so a stale copy stays until the group's retention ends. A request that the group got
by an import is erased by the deletion in any later import, also one from a test installation.

**Tests.** `crates/caldera/tests/procedures/import.rs`.

**Cost.** Store format 6 has one more marker. Each imported deletion keeps a row, and costs one lookup per formation.
