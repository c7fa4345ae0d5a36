# Requests of earlier releases replayed with other floats

**Found by** a model that tested the clients across an upgrade.

**Symptom.** A tool call that 0.4.0 had sent with `1.3799999999999998e-23` replayed with `1.38e-23` at the same token
index. The `tools` and `text.format` that a response of 0.5.0 repeats changed likewise.

**Cause.** [Exact numbers in schemas](constraint-changes-numbers.md) enabled `serde_json`'s `float_roundtrip`, which
applies to the whole workspace. Both places parse JSON again at each replay.

**Fix.** `restore_parsed_floats` rewrites each float of a JSON text to the value that the earlier parser read. Saved
grammars, the calls of `DecodingVersion::V1` and the settings of responses before `V3` use it. On 5 million random number
literals, with long digits, extreme exponents and invalid forms, it agreed with `serde_json` 1.0.158 without that feature.
That parser read 555,132 of them inexactly.

**Wrong guess.** The earlier fix covered only grammars. It also started from parsed values, which would not do for a
call: the old result depends on the digits that the model wrote, and those need not be the shortest form.

**Other readers.** Sampling parameters are saved in binary, and later calls copy their literals. A model's `config.json`
is now read exactly. A float there with over 15 digits, or a decimal scale beyond 22 places, can move by a rounding error
of binary64. We did not measure whether that changes a logit of any model.

**Cost.** One more pass over such an old call or setting.

**Tests.** Both tests in `crates/server/tests/http/protocols/saved_floats.rs` failed without the fix.
