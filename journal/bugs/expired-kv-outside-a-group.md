# A node in no group kept the KV of expired requests

**Found by** two models, which tested the operator's tools and the record of clients' requests.

**Symptom.** During an outage, a running node erased an expired request from its store, and kept all its files in `kv-pages`.

**Cause.** Only a leader planned purges.

**Fix.** Between epochs, a node asks a store every 5 s which of the requests in its KV are erased, and erases their pages on disk and in
memory. A node without a store asks a store node, and erases all pages if none has answered for `request_retention_s`. Unsealed pages
name no request, so all of them are overwritten after 60 s.

**Rejected.** A timer from each page's last use needs no store, but would ignore `store: false` and cache hints.

**Tests.** `crates/caldera/tests/procedures/outage.rs`, and `erasure_between_epochs_removes_only_the_pages_of_its_requests`.

**Cost.** One more query in the protocol. After an outage of over 60 s, a request recomputes its last partial page. A stale store takes
the requests that it lacks for erased, so their pages are recomputed too.
