# One rule for structured output

## Problem

0.6.0 listed eleven wrong answers under schemas, and each earlier fix had caused another. The fixes aimed at the value that the model
intended, which no test can decide. They also used three definitions of validity: JSON Schema's, pydantic's and the decoder's `ToolTypes`.
Nothing checked the result, so four unlisted invalid replies ended with `stop`: `{"a":1,"a":2}` under `minProperties: 2`, the time
`10:30:60Z`, the duration `PT1H5S`, and a host name of 304 characters.

## Rule

An independent validator defines validity. The masks allow every valid reply in the documented layout. A reply ends its turn only if the
validator accepts what the client receives. Where both cannot hold, the result is `unsupported_schema` or `constraint_failed`. If the model's
own choice is invalid, any valid substitute is right. A bug is therefore a valid reply that changed, or an invalid one that completed.

## The validator

It runs whenever a mask allows a stop token, on a clone of the request's decoder. A failed mask already gives `constraint_failed` with the
last index, repeats after a crash, and agrees with `caldera reference`. A check in the server would have needed all three again. Removing
the stop token instead of failing would force a model to write further calls after an invalid one.

The `jsonschema` crate gets a rewritten schema: known keywords only, in draft 2020-12, with every reference pointing into its own `$defs`.
It has no URL to fetch, and is built without the features that fetch. Only `is_valid` is called, so no message holds client text.

| Risk | Bound | Measured |
|---|---|---|
| Free text may end after each token | A checkpoint of the decoder stays 32 tokens behind | See the costs below |
| A GLM call could end after each argument, which is quadratic | The grammar now requires its `</tool_call>` | |
| A long reply | It is validated at its end, in time of at most schema size times reply size | 21 ms for 950 KB; 3.4 s for 30,000 items against an `anyOf` of 10,000 |
| Shared definitions | The crate memoizes references | A test has 2^60 paths |
| Recursion | Nesting depth times applicator depth is below 16,384 | 4,000 levels pass, and 100,000 fail |
| A pattern of an alternative that the masks have left | 64 MiB of new states for each value | Fails after 0.5 s; `^.{1,100000}$` passes in 0.14 s |

`pattern` is matched with the compiler's own lazy automaton, since the crate's engines expand counted repetitions and cannot select a
dialect. That keyword is therefore not independent, and a property test compares it with `regress`, an ECMAScript engine.

The validator reads numbers beyond 64-bit integers as binary64. Only `multipleOf` [also reads their digits](bugs/rounded-multiple-fails.md).

## Verdicts

| Known issue of 0.6.0 | Verdict | Argument |
|---|---|---|
| An exponent after more than 24 tokens | Error | The number is undecided, so a substitute could replace a valid value. An endless invalid fraction now fails too |
| A late optional property gets another name | Fixed | It is an alternative of the additional member. It can then repeat, and the validator counts it once |
| A time gets an offset | No defect | RFC 3339 requires it. `NaiveDatetime` sends a schema that contradicts its type |
| Durations outside RFC 3339 | Fixed | The cost is that `PT1.5H` gets a substitute, as `4.5` does under `integer`. This reverses [an earlier fix](bugs/duration-changes-unit.md) |
| An array with tags is split | Fixed | The grammar gives the decoder a table of the values that may be JSON |
| A pattern has Rust's meaning | Error | `^[^]]$` matches `a]` in JavaScript and `a` in Rust. `\p{Han}` stays accepted, since nobody means the text `p{Han}` |
| A float constant cannot end in plain digits | Fixed | The digits equal the constant. Python's exact comparison rejects them, which is better than a value 1,000 times larger |
| `-0` for a negative number | No defect | It equals 0. Masking the sign would change a valid `-0.0` |
| A required call becomes content | Fixed | If the tool's types leave text outside the calls, the decoder reads it again as the grammar did |
| Markup under `tool_choice: "none"` | No defect | The reply has no calls. The only measured remedy, omitting the tools, loses the cached prefix |
| A string ends at an end tag before any tag | Fixed, except before a key tag or the call's end | Those bytes are also two arguments, so an error would reject every ordinary call |
| Parts of two quantizations load | No fix exists | They have the bytes of a valid mixed model. Its content hash differs, and `model_sha256` refuses it |
| `/think` after a URL and Chinese text | Error | The text is one IRI, and also a URL, prose and a switch |
| An expensive schema fails a reply | No defect | Work grows with alternatives times length, so a refusal in advance would reject schemas that work |
| MiMo's FP8 scales | Still refused and listed | The file does not say which rows its scales cover |

A new test found one more case. Beside an array, the constant `["` masked a valid array that started with those bytes, because the lexer
does not backtrack. The plan was to refuse only constants with an open quote. All that shared more than a bracket with JSON were refused, which
[an independent check](structured-output-check.md) narrowed to the values of the union.

### The end of an unquoted string

A string's lexeme now includes its terminator. If the schema forbids one terminator, its start is still valid text, so those tokens are
tentative. The first version replaced a discarded run with the start of the allowed terminator, and passed every scripted test. A real model
showed the fault. SmolLM2-135M saw three calls with two arguments, and then had a tool with only `city`, for four seeds in each of two formats:

| Substitute | `city` is `Paris` | Otherwise |
|---|---|---|
| The start of the allowed terminator | 1 of 8 | The model continued `</` as another tag, as in `Paris\n</parameter>` |
| A form feed, after which the grammar allows only a terminator | 8 of 8 | |

A mask depends only on the tokens, so it cannot tell a substitute from the model's own choice unless they are different tokens. Forbidding the
format's own tags after an end tag would instead truncate a value such as `<parameter>1</parameter>`. A token that spells a whole terminator
is a substitute too. The form feed may distract a model: in one further greedy run, the small one then added an argument, wrote a stray tag
after it, and reached its token limit, whereas 0.6.0 ended the call. No published GLM or Qwen3-Coder weights were run.

## Saved requests

`MASK_VERSION` stays 1. A request holds its grammar, and the new behaviour depends on two new optional fields, `validation` and
`argument_table`. For each of three tool formats, 0.6.0 was killed with 256 constrained requests, 469 of the 768 still running. Both
versions then served a copy of its data directories. All events were equal, for 186,945 tokens. As new submissions, 75 of the 192 distinct
bodies gave other tokens, so the comparison could have failed.

## Cost

The machine had a load average of 45 to 55 on 32 cores, so small differences are noise. Each version ran three times, alternately, on 3 cores.

| Measurement | 0.6.0 | With the rule |
|---|---|---|
| `tools/measure_mask_cost.py`, 8 of 12 constrained, 20 rounds, `tiny` with 152,576 tokens: mean rate of the others (±3 to 6) | 100.0, 92.8, 95.3% | 102.7, 93.6, 100.2% |
| CPU time of the mask threads for each token of SmolLM2-135M: JSON | 128, 147, 128 µs | 163, 155, 127 µs |
| Free text beside a strict GLM tool | 184, 122, 95 µs | 197, 172, 172 µs |
| A GLM string argument | 224, 227, 172 µs | 247, 209, 212 µs |
| A request with 500 strict tools of 10 strings and 60 tokens, one run | 1.24 s | 1.50 s |

The first and last rows are of the first version, which examined all tokens with parts of tags for every mask. Its two GLM rows were 54 to
104 µs above 0.6.0, so it now does that only near an end tag.

The fuzz target `schema` ran 7,000 inputs on the first version, in 6 minutes of CPU time without a finding.

## Detailed rules

Numbers may have an exponent. Digits that only an exponent can make valid are held back, and sent only if the model itself
completes a valid number. Otherwise it selects again without them. A number that is still undecided after 24 such tokens
gets `constraint_failed`. The validator reads any number other than a 64-bit integer as binary64, as most clients do.

| Schema | The model starts | Reply |
|---|---|---|
| Between 0 and 1 | `2.5e-9` | `2.5e-9` |
| Between 0 and 1 | `7.5` for 7.5% | Its choice within the range, such as `0.075` |
| `number` from 0 | `-5` | `-0`, which equals 0 |
| `duration` | `PT1.5H` | Its next choice after the `1`, such as `PT1H30M` or `PT15H` |
| `integer` | `12.5e6` | `12.5e6` |
| `integer` | `15.0` | `15` |
| `integer` | `4.5` | Its next choice after the `4`, such as `4`, `45` or `4500000000`. Use `number` if a fraction is possible |

| Part | Layout |
|---|---|
| Properties | In the schema's order. If additional properties are allowed, an optional one may also follow the required ones |
| Strings | Any JSON escape except a lone surrogate. In `const`, `enum` and the schema's property names, ASCII letters, digits, spaces, `_`, `-` and `.` are written as themselves |
| Dates, times and durations | RFC 3339. A `date-time` or `time` needs an offset, so omit that `format` for pydantic's `NaiveDatetime`. A `duration` has whole, consecutive units, as in `PT1H0M5S` |
| Whitespace | Up to 64 characters in a row between JSON tokens, and 8 around tags. A GLM call needs its `</tool_call>` |
| Integers | No `-0` without negative values, and a point only before an exponent |
| String arguments of GLM, Qwen3-Coder and MiMo | Any text without the [tags that end a value](../docs/models.md#tool-call-formats) |
