# The logits of `echo` ended the epoch

**Found by** a model that tested the engine, with one rank and a vocabulary of 262,144.

**Cause.** A rank sends the logits of a step in one message of at most 256 MiB, and the limits on rows ignored the vocabulary. Drafts and many sessions
could reach it too.

**Fix.** The scheduler derives the most sampled rows from the vocabulary: 415 for 151,936 tokens, and 240 for 262,144. Interactive requests may hold
three quarters of that many slots, and batch requests one quarter. Drafts and forced tokens get the rest. The bound assumes the worst division among
ranks, so it also applies to groups whose messages would be smaller. The default of 16 sessions is far below it.

**Test.** `the_logits_of_a_step_fit_into_one_message`.
