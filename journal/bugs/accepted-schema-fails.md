# An accepted schema ended a reply with `constraint_failed`

**Found by** a run of JSONSchemaBench (1 of 887 schemas, a `pattern` with 99 repetitions), and by a model that tested schemas: an integer with `multipleOf` 65536 and 31-bit bounds failed
after its acknowledgement.

**Cause and fix.** For the divisor, the lexer searched the product of the remainders and the bounds. Numbers are now [decided in arithmetic](constraint-changes-numbers.md), without
the lexer. Test: `a_large_divisor_with_wide_bounds_has_a_mask_for_every_prefix`.

**Open.** The limits on a reply's parser items and on the lexer's work remain, since they bound the leader's memory and CPU time. The parser keeps items for each alternative at each
token, so their number grows with the product of the two. To refuse at compilation every schema that some reply can drive to the limit would also refuse those that work at every usual length.

An array of objects with 100 optional properties still has a mask after 16,000 members, which `a_long_reply_to_an_ordinary_schema_stays_below_the_limit_on_work` checks. With 200 it has none.
With SmolLM3's vocabulary, two patterns with 99 repetitions of a word had a mask at each of 72 words. The benchmark's schema was not run again.

**Test.** `known_issue_accepted_schema_has_a_mask_for_every_valid_prefix`.
