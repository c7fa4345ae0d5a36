# A call lost all its choices if an early one expired

**Found by** a model that tested [the memory of results](results-and-connections-exceed-memory-limit.md), which had caused it. **Symptom:** under a tight
`memory_limit`, a call with 64 choices and no `stream` generated all tokens and then got 410.

**Cause.** The call had dropped the tokens that exceeded its optional charge, and read them again only after its last choice. By then the first had expired.

**Fix.** If others still run a quarter of the retention after such a choice has ended, or 225 s, the call reads it under a required charge, which one call at a time may exceed. Without room, it retries
until the last choice ends. Keeping the saved request instead would have kept text beyond its retention.

The same model found that the optional charges of 16 owners could take nearly the whole budget, so that a 17th got 429 or 503. Each left half of its
owner's share, but that is a fraction of what the others leave. They now also leave half of the node's budget.

**Wrong guess.** Reading a choice as soon as it ended filled the budget again, as a model that tested the fix showed.

**Cost.** One more read for each such choice. The call still fails if the node has no room for it during a whole retention.

**Tests.** `result_has_a_choice_that_exceeded_its_memory_and_expired_before_the_last_one_ended` and `optional_charges_of_many_owners_leave_half_of_the_budget`.

**Open.** A model that tested the API showed that cost: with `memory_limit` at 200 MiB, a retry beside its open first attempt got 410, since that attempt held the
only charge that may exceed a share. No fix was built. The tokens must stay somewhere: in memory, they let one key exceed `memory_limit` with each further call, and on disk, they
outlive their retention. A retryable status would not help, since the retry finds the choice expired. `known_issue_second_oversized_result_has_its_expired_choice` shows it.
