# A colleague could confirm a guess of a partial page

**Found by** a model that tested the clients. Bob sent each guess twice, and `cached_tokens` was lower only for Alice's question. Two `user` values that differed only in a session ID also shared a cache.

**Cause.** A released partial page was replaced by an equal cached one of any owner, which partial matches then hid from Bob. The removal of Claude Code's session ID applied to `user` and `safety_identifier` too.

**Fix.** The hash of a partial page includes its owner, also when it is restored in a new epoch. Only `metadata.user_id` loses its session ID.

**Cost.** One more page for each owner with an equal tail, and one more hash at each release. These hashes exist only in the leader's memory.

**Test.** `cached_count_does_not_depend_on_an_equal_partial_page_of_another_owner`, and the test of Claude Code's sessions in `protocols/agents.rs`.
