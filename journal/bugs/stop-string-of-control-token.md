# A stop string that spelled a control token never matched

**Symptom.** With `stop: ["<|file_sep|>"]`, a completion ran on into the next file.

**Cause.** The decoder removed control tokens before it searched the text. The parser did the same with `</think>` and `</tool_call>`.

**Fix.** A stop string that contains such a spelling is matched before parsing. It cuts the reply like the token limit, so no call is
delivered that a grammar has not validated. Only a call's own end marker completes that call first. `stop_token_ids` uses the same path.

**Rejected.** Matching every stop string before parsing: `>` or `end` would match inside markup, and a line feed would end reasoning.

**Ends in model files.** `stop_strings` of `generation_config.json`, `eos_token_id` of a `text_config`, and GGUF's `fim_pad`, `fim_rep`,
`fim_sep` and `eos_token_ids` were ignored too. As stop tokens of the model they would change its fingerprint and fail saved requests, so
each new request saves them like its own.

**Tests.** `crates/text/tests/output/markup_stops.rs`.
