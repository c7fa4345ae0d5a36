# Two numeric `user` values shared a cache

**Found by** a model that tested the fix for shared caches. Two numbers of 21 digits that round to one binary64 value had the same `cached_tokens`.

**Cause.** The partition hashed the parsed value. So did `cache_salt`.

**Fix.** A value that is no string is hashed as its text.

**Cost.** Prompts that were cached under such a value before the upgrade are computed once more.

**Test.** `numbers_that_round_to_one_value_select_different_caches`.
