# An interrupted deletion left an unacknowledged duplicate

**Found by** a model that tested the request service. A failover had left two requests with one idempotency key. A crash
fell between their tombstones, and the repeated deletion got 404.

**Cause.** The leader looked for the duplicate only after the first tombstone had erased the key. The duplicate's later
choices came last, in calls of the client's node.

**First fix.** A merge [rejects an unacknowledged submission](old-disk-erases-requests.md), so no new duplicate
arises. One that 0.5.0 had saved still survived such a crash.

**Second fix.** The order is reversed: the duplicate's later choices, the duplicate, and then the request that the client
named. After any crash, that request still leads to all that remains.

**Cost.** A deletion reads the leader's store once more, unless its request is in memory and has no key. If there is a
duplicate, the store reads all keyed requests of that owner once.

**Tests.** `deletion_of_a_retry_erases_every_choice_of_an_unacknowledged_attempt`, and
`deletion_that_is_repeated_after_a_crash_at_any_point_erases_every_choice_of_a_duplicate`. The latter replaces an expected
failure, which crashed at one point only.
