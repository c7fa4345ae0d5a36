# A compaction ignored the context that KV memory allows

## Symptom

Found by a model that tested clients. With a `max_model_len` of 8,064, a compaction retained 5,640 tokens instead of at
most half. `/tokenize` reported the model's context too. A compaction also skipped a long user message and kept older
ones.

## Cause

Only `/v1/models` took the KV capacity into account. The skipping was deliberate, but the manual promises the latest
messages.

## Fix

All three use one function. Retention stops at the first message that does not fit.

## Alternatives and costs

If the latest user message alone exceeds half of the context, only the summary remains. That is better than an
instruction that the missing message may have superseded.

## Test

`usable_context.rs`, and `retained_user_messages_take_at_most_half_of_the_context`, whose expectation changed.
