# A schema spliced a value that the model had begun

**Found by** a model that tested the manual's stated limits. Under `integer`, SmolLM2-360M's `149.99` arrived as `14999`. Under
`minimum: 0`, `-250` became `-0.0`, and the duration `PT1.5H` became `PT1H5M`. Each reply ended with `stop`.

**Cause.** The [earlier rule](../structured-output-rule.md) accepted any valid substitute for a masked token, also in the middle of a value.

**Fix.** In a number or a duration, and where a masked token could start one, the sampler first selects from all tokens. The mask lists
the results that fail the request: those that start or continue the value invalidly, and all masked ones while the value cannot end.
Any other masked result is replaced by a token that ends the value. A run of tentative tokens is dropped only if it is a fraction of
zeros after a valid integer. A duration is a plain pattern in the grammar, so the parser is probed at each `P`.

The request's `DecodingVersion` selects the rule, so a request that 0.7.0 saved continues with its substitutes.

**Wrong guesses.**

- Failing every discarded run whose text does not end in `.0` was not enough. Under `maximum: 100`, the run of `150.0` starts at the
  first `0`, and dropping it gives `15`.
- The rule first covered only continuations. But `15` under `minimum: 1000` became `1599`, and an unsigned integer lost its `-`.

**Tests.** `no_substitute_changes_a_value_that_the_model_has_begun` and `a_fraction_that_the_context_cuts_is_not_dropped`. The earlier
tests of substitutes now run on definitions of 0.7.0, and show what these inputs gave before.

**Cost.** `tools/measure_constraint_failures.py` asked SmolLM2-360M-Instruct to copy 48 values, greedily and with three seeds at
temperature 0.7, under six schemas with integers, bounds and durations:

| Value in the prompt | Version | Right | Another value, with `stop` | `length` | `constraint_failed` |
|---|---|---|---|---|---|
| Fits the schema (96 replies) | 0.7.0 | 96 | 0 | 0 | 0 |
| | 0.8.0 | 96 | 0 | 0 | 0 |
| Does not fit (96 replies) | 0.7.0 | | 90 | 6 | 0 |
| | 0.8.0 | | 9 | 0 | 87 |

Eight of those nine are what the model also writes without the bounds, such as `2024` for "filed in 24". In the ninth it began a word,
whose token was replaced.

A mask depends only on the tokens, so it cannot tell whether a substitute began the value. A model that wanted a word where the schema
has a duration therefore usually fails too. Asked to invent a train trip, the same model failed 6 of 6 replies at a duration or a price.
With 0.7.0, three of those had a duration such as `P15000000000000D`. The client tests' prompt now states both values. Failures also affect random
models under numeric bounds, so two tests that used them had to change. The API
histories' schema now has strings in place of numbers, since no request of a history may fail.

[Notations that JSON lacks](foreign-number-is-cut.md) needed a second fix, and [strings](schema-changes-strings.md) a third, which now covers durations.
