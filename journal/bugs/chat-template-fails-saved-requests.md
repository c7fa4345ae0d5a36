# Setting a chat template failed saved requests

**Found by** a model that tested the operator commands, on a tokenizer whose `<|im_end|>` is not special. Every read
gave `model_changed`.

**Cause.** Such a token is a stop token only if the template spells it, and the tokenizer's fingerprint covers the stop
tokens.

**Fix.** A node computes the fingerprints that other templates would give, at most 63 and usually none. A request with
one of them is decoded with its own stop tokens. Merely accepting the fingerprint would have changed the text of that
token, and leaving the template out of the fingerprint would have invalidated saved requests.

**Grammars.** Masks depend on the stop tokens, so an unfinished request with a grammar at first still ended with
`model_changed`. It now gets a compiler with its own stop tokens. That costs a second set of token tries on a leader that
has continued such a request, until its process ends.

**Tests.** `request_continues_with_the_same_text_after_a_template_adds_or_removes_a_stop_token` and
`request_with_a_grammar_keeps_its_masks_after_a_template_adds_or_removes_a_stop_token`, in
`crates/requests/src/tests/chat_templates.rs`.
