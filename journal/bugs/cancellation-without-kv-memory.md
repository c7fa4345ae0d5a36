# A cancellation dropped delivered tokens for lack of KV memory

**Found by** a model that tested the request service. After a power loss and a restart with too little `kv_memory`, a
cancelled request kept 20 to 87 of its 90 delivered tokens.

**Cause.** After `outage_grace_s`, the leader ended the cancellation without the lost tokens.

**Fix.** The request stops, but stays `cancelling`. Each formation reads such requests with the running ones, and a group
with enough memory generates the lost tokens.

The first version waited for a call about the request. A model that compared the manual with the promises of 0.5.0 found
that `cancelling` then no longer ended by itself. The test now makes no call until the end, and failed with that version.
A request that is being cancelled also ends as `cancelled` after a model change, whether or not it had stopped.

**Wrong guess.** A release limit could lie beyond the KV capacity, so the first version waited for memory that had never
existed. A model that tested it saw `cancelling` for ever after one kill. Limits now stay within the capacity, which
`cancellation_near_the_kv_capacity_finishes_after_a_crash` shows.

**Cost.** If the memory never returns, it is `cancelling` until it expires.

**Test.** `cancellation_waits_for_the_kv_memory_that_its_lost_tokens_need`, in `crates/requests/src/tests/waiting.rs`.
