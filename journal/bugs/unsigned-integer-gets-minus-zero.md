# An integer with `minimum: 0` could be `-0`

**Found by** a model that tested schemas, as a lead. A scripted model that intends -5 reproduces it. No published model was run.

**Cause.** `-0` is valid, so the mask allowed the sign and then only a zero. `serde_json` refuses that text for a `u64`.

**Fix.** A range of integers without a negative one has no minus sign, so the model gets its next choice, as under `minimum: 1`.
A `number` keeps `-0.0`, which Python writes and clients read as zero.

**Cost.** The next choice need not be 0, which is the nearest valid value.

**Test.** `an_unsigned_integer_has_no_minus_sign` failed without the fix.
