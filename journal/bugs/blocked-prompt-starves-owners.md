# One owner's blocked prompt starved other owners

**Found by** a model that tested the limits. An owner without any request waited 53 s behind another owner who held all KV memory.

**Cause.** Only the first long prompt of the prefill queue was a candidate for admission, even while it was blocked by memory.

**Fix.** A blocked prompt passes its turn to the next account. The rule for bypassing it, which short prompts already followed, keeps it from
starving. Making every account's prompt a candidate would fill the memory with prompts whose turn has not come.

**Test.** `a_prompt_that_waits_for_memory_does_not_block_the_longer_prompt_of_another_account`, which also covers a blocked batch prompt.
