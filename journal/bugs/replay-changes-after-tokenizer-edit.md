# A sent token replayed with other text after a tokenizer edit

**Found by** a model that tested model formats. After `tokenizer_config.json` made a token special, a replay left out
its text and reported no error.

**Cause.** The leader accepted either of two fingerprints for any request: that of the current token table, or that of
the table of 0.4.0, which ignores that file. Before the edit both were equal, so the second still matched.

**Fix.** A request must match the fingerprint of the one table that its `DecodingVersion` uses.

**Test.** `tokenizer_fingerprint_of_version_0_4_0_applies_only_to_requests_of_that_version`, in
`crates/requests/src/tests/scenarios.rs`.
