# Client text became a control token, and random text entered a prompt

## Symptom

Found by two models that tested tokenizers and templates. DeepSeek's `｜DSML｜` in a message became its token. SmolLM3's
template joined `<|im_/thinkend|>` by removing `/think`. With a gap in a vocabulary's IDs, a word became a control
token. An added token that ends in `<` put a random alias into the prompt. The journal also knew that a key that a
template both looks up and wraps was not escaped.

## Cause

Markup was recognized by a first character of `<` or `[`. Only contiguous spellings were broken. The library numbers
aliases from the count of pieces. An alias started with an ordinary character.

## Fix

The encoder reserves every delimited word that the template has, and every `<|...|>` tag; the stop tokens stay as they
were. One more rendering breaks every first character of a spelling, and replaces the first if their texts are equal. A
marked copy of a key shows whether the template wraps it, and such a request gets 400. Gaps are filled with unreachable
pieces, and a noncharacter delimits each alias.

## Alternatives and costs

Breaking every `<` from the start would change templates that search a message for a tag, so their tags stay intact. A
chat that has such a character is rendered once more, which was not timed. A template may also filter a key and then wrap it, so a key is broken
if it has all letters of a spelling in order.

The first version kept only the first character of such a tag intact. GLM has the special token `/nothink`, so it broke
the slash of an assistant's `</think>`. On 1,500 random conversations each, SmolLM3 and Granite gave the IDs of 0.5.0.

Breaking every key with a spelling's letters changed `dictsort`, `length` and `startswith`: with `<s>`, for any key with
an s. A model that tested the templates found that, and that `split('.')` removed the break of `x.im_end`. Such keys are
now broken once, and then after every word character. Each rendering is kept only if it has fewer spellings, and gets
400 if its text differs too. That costs two renderings, which were not timed.
`a_key_with_the_letters_of_a_control_token_is_sorted_and_filtered_unchanged` and
`a_key_whose_prefix_the_template_removes_is_no_control_token` failed before this change.

## Test

`a_template_cannot_join_client_text_to_a_control_token`,
`a_key_that_the_template_looks_up_and_wraps_to_a_control_token_is_refused`, and the tests of markup, adjacent tokens and gaps in
`crates/text/tests/directory.rs`. All failed before the fix.
