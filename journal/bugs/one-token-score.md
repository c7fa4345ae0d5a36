# A prompt of one token could not be scored

## Symptom

Found by a model that tested the API. With `echo`, `logprobs` and `max_tokens: 0`, such a prompt got 400, and so
did its whole array.

## Cause

The tokens after the first are generated as forced output. There were none, and a request must end with a token.

## Fix

The request forces the prompt's own token as its output, and shows it without a log-probability.

## Alternatives and costs

A request without tokens would need a new final state in the store. The daily totals and the listing at first counted
that token twice, since the saved request equalled one for a prompt of two equal tokens. Its metadata now has
`has_forced_prompt_copy`.

## Test

`prompt_of_one_token_can_be_scored` and `scored_prompt_of_one_token_counts_once_in_the_daily_usage_and_the_listing`
failed before their fixes.
