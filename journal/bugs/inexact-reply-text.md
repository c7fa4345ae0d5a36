# A continuation, an echo and their offsets were not exact

## Symptom

Found by two models that tested the decoder. "The bell is" was continued by "made", without its space. `echo` dropped
control tokens and added SentencePiece's space. A partial character before the end of the turn vanished. `text_offset`
stood still while a stop string held text back.

## Cause

The first space of every chat reply was removed. The echo was decoded like a reply. A stop token did not flush the
pending bytes. Offsets counted delivered characters.

## Fix

A continuation keeps the space, a stop token turns pending bytes into U+FFFD, and offsets count decoded characters. The
echo's text is saved, and `output/echo.rs` divides it among the tokens.

## Alternatives and costs

Decoding the tokens with their control spellings would still differ from the prompt after a BOS token or Unicode
normalization. A request with `echo` now saves its prompt as text too.

## Test

`continuation_keeps_the_leading_space_of_sentencepiece`, `echo_starts_with_the_prompt_as_it_was_sent`,
`partial_character_before_the_end_of_the_turn_is_replaced` and `text_offset_counts_text_that_is_held_back` failed before
the fix.
