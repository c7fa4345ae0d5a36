# A DSML key with the marker turned a required call into content

**Found by** a model that tested schemas with scripted and random models. With `tool_choice: "required"`, the reply had no call.

**Cause.** The grammar allowed `｜DSML｜` in the key of an additional argument, and the decoder refuses such a call.

**Fix.** The grammar excludes the marker from keys, as it did from values. A strict tool with the marker in a property's name gets `unsupported_schema`. Saved requests keep their grammar.

**Test.** `a_dsml_key_cannot_contain_the_marker` failed without the fix.
