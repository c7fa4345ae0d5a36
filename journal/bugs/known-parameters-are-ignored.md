# Known parameters were ignored

**Found by** a model that collected the limits in this journal. `/v1/completions` accepted every reasoning switch without an effect, and all endpoints accepted `repeat_last_n` and `nvext`.

**Cause.** `verdicts.toml` is open at the top level, and did not list them.

**Fix.** They get 400, unless their value has no effect.

**Unchanged.** A schema's `description`, `phase` and the `name` of an assistant or a tool result stay accepted. The SDKs send the first by default, and agents return the others from earlier replies, so a refusal would block those clients. The manual names them.

**Test.** `known_parameter_without_an_effect_on_its_endpoint_is_refused`.
