# A deletion by label missed a request that only the leader had deleted

**Found by** a model that tested the request service. A deletion by ID overlapped a deletion by label, which answered
200. The leader died, and the others served the request.

**Cause.** The first listing of an epoch read the leader's store, which already had the unconfirmed tombstone.

**Fix.** For a request with an unconfirmed end or tombstone, a listing has the last confirmed state. The second deletion
then waits for the first. The first version covered only tombstones, and a model that tested it saw a request vanish and
return; `first_listing_shows_no_unconfirmed_cancellation_or_deletion` covers that.

**Test.** `first_listing_has_a_request_whose_tombstone_is_not_confirmed`, in `crates/requests/src/tests/directory.rs`.
