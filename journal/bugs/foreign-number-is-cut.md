# A schema cut a number in a notation that JSON lacks

**Found by** a model that tested [the rule against spliced values](schema-splices-values.md). With SmolLM2-360M, `2/3` arrived as `2`,
`0x1F` as `0`, `-P3D` as `"P3D"` and `"-250"` as `250`, each with `stop`. By reading, `1,500` gave `1`.

**Cause.** Only JSON's own number bytes continued a number. A sign counted only after a duration's quote.

**Fix.** These masked tokens now fail the request:

| Position | Token |
|---|---|
| After a number | An operator such as `/`, `x`, `:` or `_`, alone or before a digit. A multiplier such as `k` or `million`. A comma or a space with a digit |
| After a number and a comma or a space | A digit |
| Where a number or a duration may start | A sign on the other side of a quote |

A masked comma is common, since models often want another property. It is therefore a tentative token, like a masked space: the model's next choice shows
whether a digit follows, and otherwise the substitute is released as before.

**Rejected.** Failing at every masked letter after a digit needs no list. But `15kg` keeps its value without the unit, and a random model
would fail nearly every reply with a number. A unit or any other word is still dropped, and `[1,500]` is two valid items.

**Wrong guesses.** A model that tested this fix showed that it failed `[1,2,3,4]` under `maxItems: 3`, so a comma in an array is now never a
group separator. The first version also missed the space that XML formats mask, `−500` and `1½`. The lists remain finite.

**Tests.** `a_masked_space_before_a_digit_fails_the_reply`, `a_number_in_a_notation_that_json_lacks_fails_the_reply`, `a_comma_after_a_number_fails_the_reply_only_before_a_masked_digit_outside_an_array`,
`a_sign_before_the_quote_of_a_duration_fails_the_reply` and `a_token_with_several_bytes_keeps_the_sign_and_the_magnitude_of_a_value`.

**Cost.** One more step for each masked comma after a number. Requests that 0.7.0 saved keep their substitutes.

**Ranges and other symbols.** A model that tested the limits showed that SmolLM2-360M's `3–5` still gave `3`, and a scripted `10⁶` gave `10`. Every
Unicode number, the dashes and a few multipliers now continue a number, also after a space, and so do the first two bytes of such a character.
A single leading byte still does not, since it also starts units and punctuation. The test is `a_range_or_a_numeric_symbol_after_a_number_fails_the_reply`.

**A comma and a point in one token.** `[7,.5]` still gave `[7]`, since every token that starts with a comma was exempt in an array. `,.` and `,+` now fail the request.
