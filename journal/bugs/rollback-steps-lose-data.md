# The manual's rollback lost requests and the model

**Found by** a model that tested the operator's tools.

**Symptom.** The steps copied one node's data directory, and emptied the others. If that node had no store or had been absent, requests
from before the copy were lost. A model that existed only as slices was erased in every case.

**Cause.** The steps were older than reduced groups, several groups and slices.

**Fix.** Every machine keeps a copy of its own directory, and the rollback leaves `slices` in place.

**Tests.** `crates/caldera/tests/procedures/rollback.rs` follows the new steps.

**Cost.** One copy of the store for each node.

**Later find.** A model that tested the store rolled back to the real 0.7.0. That release merged the copy's older
`configuration` with the current file, so a removed short retention returned and erased requests. The steps now keep each
node's current `configuration`. Only a run with both releases shows this, so it has no test here.

**Removed machines.** The steps did not place the copy of a removed machine. In a run with both releases, the only remaining
machine had been absent at the upgrade. It served none of 3 requests without the removed machines' copies, and all with them on
the added machines.

**Certificates and moved stores.** A model that tested the operator's tools found two more gaps. The steps deleted
`applied-certificates`, to which `configuration` refers, so a node with a read-only bundle served an old certificate and later refused
to start. With several groups, they discarded the only copies of the store if it had moved since. The steps now keep that directory,
and give the copies of the store's nodes to the machines that hold the store now.
