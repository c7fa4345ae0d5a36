# A constraint turned `\u00fc` into a control character

**Found by** a model that tested the clients. With `parallel_tool_calls: false` alone, Granite's "Jürgen" became "J\x1brgen". A second model
found that `\/` became `\\/`, and that U+007F was masked.

**Cause.** The tests checked that every reply inside the masks is valid, and never that every valid reply is inside the masks. A model has
written `\u00` before the mask forbids the rest, so a missing spelling changes the value. llguidance's schema compiler allows only the
escapes that its own encoder needs.

| Option | Result |
|---|---|
| `json_allow_general_unicode_escapes` | By its source, it misses `\/`, and every string with a `pattern`, a `format` or an `enum`, and all property names |
| Forbid `\u` altogether | The model has then written the backslash, so the value still changes |
| Rewrite the schema for llguidance | No keyword can add a spelling, for strings or for [numbers](constraint-changes-numbers.md) |
| Compile schemas to Lark ourselves | Chosen. llguidance still parses and computes the masks |

**Fix.** `grammar/src/json` turns a schema into a graph of shapes, and writes each character class with all its escapes. A node is a list of
conditions, and equal lists share one, so references need no copies. Saved requests keep their `%json` grammars and their masks.
DeepSeek V3.2 may now also write a restricted string without quotes, as it does unconstrained.

**A regression of that fix.** A model that reviewed it found that Granite selects a backslash when its preferred token is masked, and then spells
`thumbs_down` in escapes. A constant now has no escapes for ASCII letters, digits, spaces, `_`, `-` and `.`. An optional name keeps them where an additional
property may start, since that key allows the backslash anyway.

**Escapes outside ASCII.** Granite also answered `\u597d` (good) instead of 坏 (bad) if the prompt lacks the labels. We tried masking the escapes of a constant that starts outside ASCII.
Over Granite and SmolLM2-360M, correct classifications rose from 13 to 16 of 24, but correct copies of a value from `json.dumps` fell from 12 to 3 of 12. Those escapes therefore stay, but never replace a masked token:
where a backslash can only start `\u`, the sampler first draws from all tokens, and only that draw can select the backslash. In 48 other classifications, 5 replies had such an
escape, and 4 of them were wrong. Now none has one, 38 instead of 36 are correct, and all 12 copies still are. Test: `an_escape_in_a_constant_never_replaces_a_masked_token`.

The same rule applies in a `pattern`. A model that tested the clients found that `^[\w ]+$` turned "Müller" into "MYller" through an escape. Granite now writes "Mueller", as with 0.5.0.
It also found that the `duration` `PT2.25S` becomes `PT225S`. That value is invalid by RFC 3339, which defines the format, so allowing it would make invalid replies. The manual now says so.

**Cost.** One run on a busy machine, with SmolLM3's vocabulary. The first mask includes the compilation.

| Schema | Saved bytes, before and after | First mask, ms | Later masks, mean ms |
|---|---|---|---|
| Any object | 165, 972 | 2.6, 8.4 | 0.04, 0.04 |
| A string and a bounded integer | 272, 13,828 | 2.8, 11.3 | 0.05, 0.08 |
| `pattern` and `maxLength` | 216, 989 | 1.6, 2.6 | 3.0, 2.1 |
| An `enum` of 1,000 strings | 24,046, 89,661 | 6.4, 62 | 0.12, 0.57 |

**Tests.** `grammar/tests/masks/spellings.rs` compares the masks of random schemas with the `jsonschema` crate, for random values as three encoders
write them, as content and in every call format. `CALDERA_SCHEMA_SEED_COUNT` sets the number of schemas. Properties must still come in the
schema's order, as documented, so the test writes them in that order.

**Durations.** The mask now allows the sign and the fraction of a second that pydantic writes, since `PT2.25S` silently became `PT225S`. A strict RFC 3339 validator refuses those values.
Their expected failure passed after the change, and they are now cases of `multiples_formats_and_references_are_exact`. A `date-time` still needs an offset: a model that omits it
would break every client that expects one (`known_issue_date_time_may_lack_an_offset`). No mask can serve both: pydantic 2.14 gives `NaiveDatetime` and `AwareDatetime` the same schema,
`{"format": "date-time", "type": "string"}`, and each refuses the other's values. JSON Schema defines that format by RFC 3339, which requires the offset.
