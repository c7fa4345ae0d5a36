# A schema changed a string that the model had begun

**Found by** a model that checked the stated limits. `AB-12345` arrived as `AB-123` under `^AB-[0-9]{3}$`, and `example.com.` as
`example.com.org` under `hostname`. With SmolLM2-360M, "15 July 2011" became the `date` `1571-07-11`, and `maxLength` cut sentences
inside a word. Each reply ended with `stop`.

**Cause.** [The rule against spliced values](schema-splices-values.md) covered only numbers and durations.

**Fix.** From the opening quote of a restricted string, the sampler first selects from all tokens, and a masked result fails the request.
The exception is a token that ends the string validly and is masked for what follows. Its substitute must end the string too. The grammar
names the lexemes of such strings, and the parser asks the lexer whether one is open. That replaces the probe for an open duration.
Grammars that 0.7.0 saved have no such name, and their `DecodingVersion` disables the rule. After a kill of 0.7.0 with ten running requests of a random model
under a `pattern`, two formats, bounds and `multipleOf`, both versions gave the same 401 events for each.

| Keyword | Decision | Reason |
|---|---|---|
| `pattern`, `format`, and a key under `patternProperties` | Fails | A substitute gives another identifier or date |
| The first token of such a string | Fails | Otherwise `US7654321` becomes `EP7654321`. The model chose the quote, so it has begun a string |
| `maxLength` | Ends the string, unless it has a `pattern` or `format`, or equals `minLength` | The first fix failed it too, which broke its ordinary use: see the last two rows below. The manual of 0.7.0 promises that a long string fails no reply, and its length shows the cut. A substitute can replace the token that crosses the limit. In a DSML call, any `minLength` makes it fail: protecting only the shortest strings let the start of the end tag complete a short value |
| `minLength` | Fails | The substitute invents text |
| `enum`, `const`, and property names | Substitute | The client asks for a selection from a list that is not in the prompt. After the first substitute, a mask cannot tell it from the model's own choice, so the rule would fail a selection that the model is completing |

**Cost.** `tools/measure_constraint_failures.py` asked SmolLM2-360M-Instruct to copy 40 strings, greedily and with three seeds at
temperature 0.7, under a `pattern`, three formats and bounds on the length:

| Value in the prompt | Version | Right | Another value, with `stop` | `constraint_failed` |
|---|---|---|---|---|
| Fits the schema (80 replies) | Before | 80 | 0 | 0 |
| | After | 76 | 0 | 4 |
| Does not fit (80 replies) | Before | | 68 | 12 |
| | After | | 12 | 68 |

In the four new failures, the model began prose or digits for a duration, and a substitute had led it to the right value. The twelve other values
were not examined singly. Without the keyword, the greedy model itself corrects two of the four host names. An `enum` gave the same counts before and after.
Both tables were measured with the first fix, in which `maxLength` failed. Prompts that leave the string to the model gave these replies, 12 for each row:

| Request | Before | After |
|---|---|---|
| A `date` from another notation, and the prompt names the form | 12 right | 12 right |
| The same without that hint | 5 right, 7 wrong | 4 right, 8 failed |
| "One sentence" under `maxLength: 100` | 12 at exactly 100 characters | 12 failed |
| The same under `maxLength: 400` | 6 shorter, 2 cut, 4 at the token limit | 6 shorter, 3 failed, 3 at the token limit |

So a prompt must state the form. A control character that the model does not escape also fails such a string.

**Limit.** If a masked token has punctuation before its valid closing quote, as in `.",`, the model's next choice among the closing tokens
decides about that punctuation, as it does in an unrestricted string.

## Patterns with a wildcard

Two reproductions of [the failure after a recovery](constraint-fails-after-recovery.md) use `^[A-Z].*\.$`. With 0.7.0 they complete, and now their
uninterrupted request gets `constraint_failed`. No rule completes both and keeps this fix, since each expects a spliced string:

| Model | Its own choice | 0.7.0 delivers | The same case |
|---|---|---|---|
| Random | ` gp` as the string's first token | `H` in its place | `US7654321` becomes `EP7654321` |
| Three biased tokens | After `A`, a token whose quote ends the string without a point | 1,600 more words | `AB-1` gets two more digits |

A mask sees only the schema and the tokens, so it cannot tell these models from one that means what it writes. Exempting patterns with `.*` would restore 0.7.0's
substitutes for them, and so for every pattern without both anchors, such as `^EP`. Asked to copy a sentence under that schema, the greedy SmolLM2-360M gave these results:

| Sentence | 0.7.0 | Now |
|---|---|---|
| Two that match | Unchanged | Unchanged |
| `12 valves surround the pump.` | `The claim is '12 valves surround the pump.' The exact value is 12.`, with `stop` | `constraint_failed` |
| `3D printers form the housing.` | Similar prose, up to the token limit | `constraint_failed` |
| `pH is below 7.` | `The pH is below 7.` | `constraint_failed` |
| `The pump has two valves` | The same with a point | `constraint_failed` |

The last two rows are the rule's cost. Both reproductions pass with biases under which the model's own choices are valid, and the random one with `[A-Za-z ]` as its first character.
In that form they still fail on 0.5.0 at the interruption, and pass there without it. Another model compared both with the originals, and found them as strict.

**Tests.** `max_length_ends_a_string_without_a_pattern_or_format`, `no_substitute_changes_a_string_that_the_model_has_begun`, `no_substitute_changes_a_string_argument_that_the_model_has_begun` and
`a_masked_token_fails_the_reply_only_if_its_forbidden_byte_is_in_a_restricted_string`.
