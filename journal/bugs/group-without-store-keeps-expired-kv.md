# A group kept expired KV while the store had no majority

**Found by** a model that fixed [expiry beside failing epochs](failing-epochs-stop-expiry.md), by reading. A live test reproduced it.

**Symptom.** With several groups, the remaining store node erased an expired request. A group that was still formed kept its files in
`kv-pages` until the store served again.

**Cause.** Only the store's leader, and a [node between epochs](expired-kv-outside-a-group.md), started a purge.

**Fix.** A group's leader without a session asks any store every 5 s which of its cached requests are erased, and purges those. It
purges all if none has answered for `request_retention_s`.

**Test.** `group_erases_the_pages_of_an_expired_request_while_the_store_has_no_majority`.

**Cost.** If a stale store answers, the KV of the requests that it lacks is recomputed.
