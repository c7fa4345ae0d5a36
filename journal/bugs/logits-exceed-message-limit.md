# The logits of `echo` ended the epoch

**Found by** a model that tested the engine, with one rank and a vocabulary of 262,144.

**Cause.** A rank sends the logits of a step in one message of at most 256 MiB, and the limits on rows ignored the vocabulary. Drafts and many sessions
could reach it too.

**Fix.** The scheduler derives the most sampled rows from the vocabulary: 381 for 151,936 tokens, and 221 for 262,144. Drafts and forced tokens get
what the slots leave. The bound assumes the worst division among ranks, so it also applies to groups whose messages would be smaller.

**Wrong guesses.** The fix at first limited the slots by that count too, which [weakened two promises](vocabulary-limits-slots.md). Only the rows that
fit in memory limit them now. The first version also gave the batch class a fixed quarter. A model that compared the manual with the promises of 0.5.0 found that
this class then no longer used an idle group fully. It now gets as many slots as the interactive class, and returns them down to a quarter when that
needs the rows. A bound from each rank's real share of the vocabulary was not built: the share changes from step to step with the assignment, and the
memory plan would need larger buffers for the additional rows.

**Tests.** `the_logits_of_a_step_fit_into_one_message` and `batch_class_gets_the_slots_of_an_idle_group_and_yields_them_at_the_row_limit`, which failed with
the fixed quarter.

**A regression of that change.** Prompts got only the rows that decode left of half a step. A model that tested steps of 32 rows found that 24 batch requests
left an interactive prompt one row per step. Prompts may now also use up to a quarter of a step beyond the decode rows, within the whole step that the
memory plan covers. The test is `batch_slots_leave_a_quarter_of_a_small_step_to_an_interactive_prompt`.
