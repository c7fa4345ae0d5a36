# `doctor` passed a node that could not start, and an incomplete group

**Found by** a model that tested the operator's runbooks.

**Symptom.** `doctor --local` exited with 0 without the API key file, with a wrong `model_sha256` and without the
template file. `doctor` printed "all nodes are in one epoch" for a reduced group, and exited with 0 while no group could
form.

**Cause.** The local check ran only the memory plan. The group check read only `problem`, and made it a warning.

**Fix.** The local check calls the node's own functions for the certificate, the hashes and the tokenizer. A missing or
reduced group is a failure, unless a node is loading or joining.

A model that tested this fix added a store of a newer format, whose header the local check now reads.

**Cost.** With `model_sha256`, `doctor --local` reads the whole model.

**Tests.** `crates/caldera/tests/operations/doctor.rs`.
