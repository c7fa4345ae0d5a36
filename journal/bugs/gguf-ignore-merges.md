# SmolLM3's GGUF file gave other token IDs than its directory

## Symptom

Found by a model that tested tokenizers. 588 words, such as Russian and Vietnamese ones, were split.

## Cause

Its `tokenizer.json` has `ignore_merges`, which the GGUF name `smaug-bpe` does not record.

## Fix

That name implies the flag for the architecture `smollm3`. `kimi-k2` gets it too, as Kimi's `tiktoken.model` already
did.

## Alternatives and costs

Other models use the same name, and their tokenizers could not be checked, so they are unchanged. Kimi's published GGUF
file was not compared.

## Test

`words_that_no_merge_reaches_are_tokens_as_in_the_published_tokenizer` failed before the fix.
