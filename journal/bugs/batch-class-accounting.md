# Two errors in the accounting of the batch class

**Found by** a model that tested the scheduler.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On an idle group, 16 batch requests with long prompts decoded one at a time, in 9 times as many steps | Batch prompts had a sixteenth of the prefill weight even beside batch streams alone | That weight applies only while an interactive request has a slot | `long_batch_prompts_use_an_idle_group_like_interactive_ones` |
| With `--max-waiting 3`, six requests waited if three were flex | The limit counted each class by itself | It counts the owner's requests | `a_key_limit_counts_the_requests_of_both_classes` |

Each class of an owner still has its own share of `queue_limit`. Without keys all clients are one owner, so one share would let a
batch lock out every interactive request.

**Cost.** Batch streams slow down for batch prompts as interactive ones do for theirs.
