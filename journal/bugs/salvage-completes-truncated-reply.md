# A salvage could show a truncated reply as completed

**Found by** a model that read the store's code. A test of the store reproduced it. It was not run on real processes.

**Symptom.** A running request lost its last tokens in a salvage. An interruption before it had generated them again
showed it as `completed`, with 2 of 9 tokens.

**Cause.** A join with a completed copy had set `superseded_completion`, which implies that the record has every token.
The salvage accepts a running row without its tokens, and kept that field.

**Fix.** The salvage clears the field if tokens are missing. A join with an intact copy restores both. It costs nothing.

**Test.** `request_that_lost_its_last_tokens_is_not_completed_by_an_interruption` failed without the fix.
