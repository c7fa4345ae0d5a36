# A valid multiple that binary64 rounds failed the reply

**Found by** a model that [checked structured output](../structured-output-check.md). `123456789012345678901230` and `15e31` got `constraint_failed` under `multipleOf: 15`.

**Cause.** The masks use exact decimal arithmetic, but the validator receives parsed values.

**Fix.** Before a validation, `validation/multiples.rs` indexes the reply's numbers by their parsed values. Its `multipleOf` accepts a value if one of
those texts is an exact multiple, or if the crate's own keyword does. A request that 0.7.0 saved gets no index, and so keeps its result.

**Wrong guess.** Exact numbers seemed to need `arbitrary_precision` in every JSON parser of the workspace.

**Cost.** The keyword shares its arithmetic with the masks, so it is no independent check. Of two numbers with one parsed value, only the masks
decide which must be the multiple. A client that parses such a number as binary64 holds a value that is no multiple.

**Tests.** `multiple_that_binary64_rounds_is_a_valid_reply` and `multiple_that_binary64_rounds_still_fails_a_request_of_version_0_7_0`.
