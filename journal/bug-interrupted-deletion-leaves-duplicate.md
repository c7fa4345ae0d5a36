# An interrupted deletion left an unacknowledged duplicate

**Found by** a model that tested the request service. A failover had left two requests with one idempotency key. A crash
fell between their tombstones, and the repeated deletion got 404.

**Cause.** The leader looks for the duplicate only after the first tombstone has erased the key.

**Fix.** A merge now [rejects an unacknowledged submission](bug-old-disk-erases-requests.md), so no new duplicate
arises. One that 0.5.0 saved can still survive such a crash until it expires.

**Tests.** `deletion_of_a_retry_erases_every_choice_of_an_unacknowledged_attempt`, in
`crates/requests/src/tests/absences.rs`. `known_issue_interrupted_deletion_erases_a_duplicate_of_version_0_5_0` shows
what remains.
