# A valid number beyond binary64 failed the reply

**Found by** a model that checked the stated limits. `[1e999]` got `constraint_failed` under `{"type": "array"}`.

**Cause.** The validator's JSON parser refuses such a number.

**Fix.** The validator reads it as the largest binary64 value of its sign. The masks still apply the bounds to its exact value, and the client gets its digits.

`multipleOf` needed [its own fix](rounded-multiple-fails.md). Under `integer`, `1e999` is masked on purpose, since clients parse it as infinity.

**Tests.** `number_beyond_binary64_is_a_valid_reply` and `argument_beyond_binary64_keeps_its_digits`.
