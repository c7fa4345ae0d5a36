# A constraint turned `2.5e-9` into 2.5, and rounded large integers

**Found by** a model that tested the clients, with Granite and `"minimum": 0`. An `enum` with 1234567890123456789 forced 1234567890123456768.

**Cause.** llguidance's expression for a range has no exponent, and it holds bounds and constants as binary64. It also masked `1.5` for
`"multipleOf": 0.25`, and `1e6` for an integer. `serde_json` could parse a constant as its neighbour without `float_roundtrip`.

**Fix.** The [new schema compiler](constraint-changes-escapes.md) compares decimal digits. The numbers of a range are no regular language, since
an exponent can offset any number of zeros, so a mantissa before an exponent has at most 21 digits on each side. An exclusive bound moves to the next
binary64 value, because a client parses `1e-999` as 0. A constant beyond 64 bits is refused: the request's parser has already rounded it.

**Wrong guess.** The first version allowed every spelling of a large constant. A random model wrote one with an exponent, which Python parsed as
a float and rounded. An integer that binary64 cannot hold now has only its plain digits.

**A part that was undone.** That version also allowed `1.5e1` for an integer. A mask cannot know whether `2.5` starts `2.5e3`, so a model that tried the invalid 2.5
had to go on. SmolLM2-360M then wrote zeros up to its token limit, in 4 of 9 prompts. That is worse than losing `1.5e6`, which no test
has seen for an integer. An integer now has no point, a fraction must be a multiple without its exponent, and at most 8 zeros follow where no other digit can.
Those spellings had also made small bounded multiples "too complex".

**Saved requests.** `float_roundtrip` also changed how llguidance reads the constants of saved grammars, such as `1e-24`.
`saved_schemas.rs` gives it the numbers that the earlier parser produced.

**Large divisors.** The automaton for a multiple grows with the divisor, so 4096 and 199.99 were at first refused. Above 256 in its significant digits, llguidance
computes the remainder, as before, and no exponent is available.

**A regression of that fix.** It allowed any mantissa that an exponent could bring into the range. A model that reviewed the fix found that Granite then
started `95` for "95 percent" between 0 and 1, and had to add an exponent. A mantissa must now satisfy the bounds itself, except below a minimum and in a range of small values.
Granite 3.1 1B at temperature 0, with values rounded:

| Prompt and range | 0.5.0 | Any mantissa | That fix |
|---|---|---|---|
| 95 percent, 0 to 1 | 0.95 | 9.5e-9 | 0.95 |
| 25%, 0 to 1 | 0.25 | 2.5e-4 | 0.25 |
| 8 out of 10, 0 to 1 | 0.8 | 8e-7 | 0.8 |
| -40%, -1 to 1 | -0.4 | -4e-4 | -0.4 |
| 1e-6, 0 to 1 | Zeros up to the token limit | 1e-6 | 1e-6 |
| 2.5e-9, 0 to 100 | 2.5 | 2.5e-9 | 2.5e-9 |
| 2.5e-9, 0 to 1 | 2.5e-14 | 2.5e-9 | 2.5e-14 |
| 1.5e-7, 0 to 1 | Zeros up to the token limit | 1.5e-7 | Zeros up to the token limit |
| 25%, 1e-9 to 1 | 0.25 | 2.5e-4 | 2.5e-5 |

**What that left.** The last three rows. A mask cannot tell whether `2` starts 25 or `2.5e-9`. The last row shows that it is not enough to allow only an encoder's
one digit before the point. We judged scores and percentages to be the common use of 0 to 1.

**Constants under a large divisor.** llguidance matches a fraction only with all digits of the divisor's, so `multipleOf` 0.0625 removed 0.25 from an `enum`, as a
model that tested schemas found. A constant is now also tried with zeros appended. `multiples_formats_and_references_are_exact` failed without that. Other numbers
still needed those zeros and had no exponent.

## Arithmetic instead of regular expressions

The fixes above gave up valid spellings to protect models that intend an invalid value. Also, `multipleOf` 65536 with 31-bit bounds was accepted and then ended in
`constraint_failed`, because the lexer searched the product of the remainders and the bounds.

**Fix.** `grammar/src/numbers` decides in decimal arithmetic whether a prefix can become valid. The parser reads only a number's first byte, and then a tag that lists the
rules which it satisfies, so unions stay exact. Four rules serve a model that intends an invalid value:

1. A token that needs an exponent is available only if the model prefers it to the masked tokens. It never replaces one. The sampler draws twice for this (`Fallback`).
2. If the model tries to end a mantissa above the maximum, the sampler writes `E`, and the masks force the highest exponent that fits: `95E-2`. The model's own `E` becomes
   `e` there, so the tokens record which case it was, and a restored request has the same masks.
3. If it tries to end a mantissa that needs a positive exponent, the request fails. 25 is no answer for 2.5.
4. An integer has a point only where scientific notation for at least 1,000 may follow. Elsewhere a selected point ends the number, so `15.0` becomes 15 and 98.6 becomes 98.

Granite 3.1 1B and SmolLM2-360M together, Q8_0, temperature 0, with the schema absent from the prompt. A model wrote the prompts, and several of the ordinary ones ask for
an integer where a fraction is natural.

| Replies | Before | Any mantissa before a positive exponent | Now |
|---|---|---|---|
| Correct copies of a valid number, of 28 | 12 | 25 | 25 |
| 95%, 25% (two ranges), 8 out of 10 and -40% become the fraction, of 10 | 5 | 10 | 10 |
| `constraint_failed` for ordinary questions, of 60 | 0 | 11 | 2 |
| Integers with a point, such as `8.0`, of 36 | 0 | 3 | 0 |

The three wrong copies are the same with any mantissa. Both failures rate a film with an unbounded integer.

**Cost.** Those failures, and `5.0` for an integer that may be `5.05e6`, which is valid but which typed clients may refuse. Between 0 and 1, an intended 1.5 becomes
0.15 instead of 1.0. Each mask walks a second trie of the tokens with digits or backslashes, and one with a fallback sends up to two more token sets. In one run on a busy machine with SmolLM3's
vocabulary, a mask took 0.17 ms in a string, 0.47 ms in an array of numbers, 0.79 ms with bounds and `multipleOf`, and 7 ms for an `enum` of 1,000 numbers.

**Wrong guesses.** Without rule 4, 11 of the 36 integers had a point. Without the maximum to stop it, SmolLM2 wrote `3000000000E-7`. Such a mantissa now has at most 8 digits before its point.

**Open at that time.** Spellings that no JSON encoder writes: `12.5e6` or `0.5e6` for an integer, and `2.5e1` or `500e-1` for an integer up to 100. When the model selects the 5 of `12.5`, nothing shows whether `e6` or the
end follows, and a token is final once it is sent. Allowing it is the middle column, in which 18% of ordinary questions fail. Dropping the fraction afterwards would need a decoder
that holds back and rewrites text, so that it no longer spells the tokens.

**Tests.** `spellings.rs`, `prefixes.rs`, `substitutes.rs` and `known_issues.rs` in `grammar/tests/masks`. The property test has no exclusions for Python's and JavaScript's numbers any more. The spellings in
`a_valid_number_keeps_its_value` include those of four former expected failures. The build before this fix also failed the first case of
`a_large_divisor_with_wide_bounds_has_a_mask_for_every_prefix` over HTTP, with both models.

## Rules 2 and 3 were undone

**Found by** a model that tested schemas with Granite. Rule 2 guessed the scale: 7.5% between 0 and 1 became `7.5E-1`, in 5 of 5 prompts that 0.5.0 gets right. We had measured
only percentages with two digits. Rule 3 failed 35 of 112 requests with ordinary pydantic models, against none in 0.5.0. Both are worse than the bug.

**Fix.** A prefix that only an exponent can make valid is masked again, with the earlier exceptions for small ranges and below a minimum. Rule 1 still applies in those. An
integer has no point, and a selected point ends it. The arithmetic stays, and the sampler's `E` is gone.

**Open at that time.** `2.5e-9` between 0 and 1, `1.5e6` and `12.5e6` for an integer, and the arbitrary exponent in the exceptions. Tentative tokens, below, fixed these.

**Tests.** `prefixes.rs` has its earlier assertions again, which would have shown the first regression. `is_text_allowed` no longer counts a dropped `.0` as allowed, and
`sample_reply` alternates between the substitutes and all allowed tokens.

**Message size.** The limit on a step's sampled rows counted two token sets for each row, although a fallback adds two. We found that by reading, and did not reproduce it. It now counts four.

## Lookahead

A mask cannot know whether `7.5` continues with `e-05`, but the engine can find out. [Tentative tokens](../../docs/numerics.md#tentative-tokens) replace the exceptions for small and large ranges.

**Design.** A row yields both the masked token and a tentative one, so no logits are kept. `Lookahead` holds the run for the scheduler and for the reference. Each step
computes the run again as drafts and samples only the last row. That takes up to 300 extra rows for a run of 24. Keeping its KV would have changed erasure and replication, which treat
every slot after the committed tokens as stale. Nothing about a run is saved: the rest of a released run resolves again from any index.

**Limits.** A run may pass `max_tokens`, so a shorter limit still gives a prefix, which `caldera reference` relies on. The KV capacity differs between groups, so it interrupts the request and never
selects a token. If runs exceed the rows of a step, the sequences that have waited longest go first.

Granite 3.1 1B and SmolLM2-360M together, Q8_0, temperature 0, one run of the prompts above:

| Replies | Masked | Lookahead |
|---|---|---|
| Correct copies of a valid number, of 28 | 15 | 25 |
| 25% between 1e-9 and 1 is 0.25, of 2 | 1 | 2 |
| Percentages below 10 become the fraction, of Granite's 5 | 5 | 5 |
| `constraint_failed` for ordinary questions, of 60 | 0 | 0 |

The other 82 replies to invalid and ordinary prompts were equal. Neither model copies `12.5e6`: both write `125` and zeros. Granite writes `4.7e-10` for `470e-9`.

**Wrong guesses.** The first version let a tentative `5.0` end, since it is a valid integer. The coordinator derived a lack of KV memory from the released tokens, so a stream ended without its cause.

**Cost.** A discarded run delays a token by its length in steps, and a run makes a draft model prefill its context again. A mask with tentative tokens takes another walk of the trie, token set and
selection. None of that was timed.

**Tests.** `exactness/lookahead.rs`, a third of the differential test's requests, `substitutes.rs`, and `spellings.rs` without its exclusions. Those of the KV capacity, the reservation and the
coordinator's refusal failed when their part was removed, and that of late masks did not end.

## Two faults of the first lookahead

**Found by** a model that tested it above temperature 0 and with Granite.

**Independent draws.** One draw decided whether a run starts, and another whether a point ends the integer. A scripted model that writes `1.5e6` or `1500000` got `1` in 52 of 200 replies.
One draw now decides both, and the same seeds give `1` in none.

**A discarded fraction ended the integer**, so "$4.5 billion" gave 4. Now only a fraction of zeros does, since that value is valid. After any other, the model gets its next choice, as in 0.5.0.
Granite 3.1 1B, Q8_0, an unbounded `integer`, one run:

| Prompt | Temperature | 0.5.0 | Now |
|---|---|---|---|
| 8 amounts such as "$4.5 billion" | 0 | 5 correct | The same 8 replies |
| 15.0 kg | 0 | 15000 | 15 |
| 98.6 F, 2.5 hours, $19.99 | 0 | 98, 2, 1999 | The same |
| 8.5 of 10 | 0 | 85 and 22 zeros | 85 |
| $4.5 billion, 12 seeds | 0.7 and 1 | 11 correct | 11 correct |
| 1.5e6 steps, 12 seeds | 0.7 and 1 | 10 correct | 11 correct |
| 8.5 of 10, 12 seeds | 0.7 and 1 | 8 in 1 | 8 in 2 |

**Cost.** The earlier rule gave 8 for that rating in 20 of 20 replies. The digits do not show whether a fraction is a rating or a scaled amount.

**Regression.** Tentative tokens [needed KV memory](tentative-tokens-exceed-kv-capacity.md).

**Tests.** `valid_integers_keep_their_probabilities` and `a_discarded_run_gives_its_probability_to_the_whole_mask`. Both [failed without their fixes](../disabled-fixes.md).

## The limit of 24 tokens

A mantissa of over 24 tokens is discarded although an exponent might follow (`known_issue_mantissa_may_exceed_the_limit_on_tentative_tokens`). Some limit is necessary: the models above
wrote zeros up to their token limit, and after any N tokens such a run equals one whose next token is `e`. Without a limit, the first would deliver nothing until the context is full.
The limit cannot be `max_tokens` or the KV capacity, for the reasons above, and a larger constant only moves the case. An encoder writes a binary64 value with at most 24 characters,
as in `-2.2250738585072014e-308`.
