# A deletion by label missed a request that only the leader had deleted

**Found by** a model that tested the core. A deletion by ID overlapped a deletion by label, which answered 200. The
leader died, and the others served the request.

**Cause.** The first listing of an epoch read the leader's store, which already had the unconfirmed tombstone.

**Fix.** The leader adds a request to the directory before it writes the tombstone, and removes it when that is
confirmed. The second deletion then waits for the first.

**Test.** `first_listing_has_a_request_whose_tombstone_is_not_confirmed`, in `crates/requests/src/tests/directory.rs`.
