# An expiring request was listed as failed

**Found by** a model that recorded histories. Completed requests of an earlier epoch were `failed` for a moment before
they disappeared.

**Cause.** The first write of an expiry is the state `Failed(Deleted)`, which the listing showed.

**Fix.** Listings omit it. A deletion still selects it, so that it waits for the erasure.

**Test.** `expired_request_is_deleted_but_not_listed`, in `crates/requests/src/tests/directory.rs`.
