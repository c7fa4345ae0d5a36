# The manual's rollback lost requests and the model

**Found by** a model that tested the operator's tools.

**Symptom.** The steps copied one node's data directory, and emptied the others. If that node had no store or had been absent, requests
from before the copy were lost. A model that existed only as slices was erased in every case.

**Cause.** The steps were older than reduced groups, several groups and slices.

**Fix.** Every machine keeps a copy of its own directory, and the rollback leaves `slices` in place.

**Tests.** `crates/caldera/tests/procedures/rollback.rs` follows the new steps.

**Cost.** One copy of the store for each node.
