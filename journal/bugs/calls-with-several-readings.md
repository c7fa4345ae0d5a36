# Tool calls and replies with several readings were delivered with one

**Found by** models that tested clients and stated limits, with scripted replies. Each case had status 200.

| The model wrote | The client got | Cause |
|---|---|---|
| A GLM string that quotes the tags of another `to`, under a grammar | The quoted address | Under a grammar, the last value of a repeated key counted |
| `{"amount":100,"id":"a","amount":999}` under a schema | That text, with `stop` | The validator's parser keeps the last value, and other parsers the first |
| `"arguments": {"path": "/matters"}, "dry_run": true` | A call without `dry_run` | Other members of the call were ignored |
| `"build\x64"` | `buildd` | Python's escapes applied to JSON strings too |
| Two GLM or Qwen3-Coder calls, the first without `</tool_call>` | One call with the arguments of both | The test for a next call needed that marker |
| `<tool_call>` in Chinese prose, with GLM's format | A call whose name is the prose | Only whitespace told prose from a name |
| `1.10` for a string of a deferred tool that was not loaded | The number 1.1 | The server dropped that tool's schema with its prompt text |

**Fix.** With `DecodingVersion::V4`, each of these calls is malformed, so it is content, or `constraint_failed` under a grammar. A
repeated key also fails a structured reply. Saved requests keep their version, and replay as they were sent. A deferred tool's schema now
reaches the decoder at once, and the grammar after its `tool_reference`.

**Wrong guesses.** The decoder first rejected a repeated JSON key under a grammar too. It then delivered the next call of the array before
the reply failed, so there the validator decides. The first test for a missing marker rejected any value with `<tool_call>` and a later key tag,
which a property test showed to be too wide.

**Regressions.** A model that tested this fix found two. Recovery searched a newly malformed call for start markers, and so delivered a call that
one of its strings quoted. It now skips the whole call, also a JSON object that was malformed before
(`a_call_that_an_argument_quotes_is_never_delivered`). And the first version gave unloaded tools to the grammar too, so 3,000 of them beside
a strict tool got `unsupported_schema`.

**Tests.** `a_call_with_several_readings_is_content_unless_version_0_7_0_has_saved_the_request` and
`a_property_that_appears_twice_fails_the_reply_unless_version_0_7_0_has_saved_the_request` check both versions.
`call_of_a_deferred_tool_that_is_not_loaded_keeps_its_strings` covers the last row. `call_with_a_repeated_key_is_never_delivered` replaces two
tests that demanded the last value.

**Cost.** `\'` in a JSON string was usually meant as a quote, and such a call is now content.
