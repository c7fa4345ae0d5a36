# The manual's LiteLLM configuration dropped the documents of the Messages API

**Found by** a model that tested the clients. A `document`, a `search_result` and `is_error` had no effect, with status 200.

**Cause.** LiteLLM translated Messages to Responses, and omitted those blocks.

**Fix.** The manual prints a configuration with `supported_endpoints`, with which LiteLLM forwards the body. The tests use that block.

**Cost.** A forwarded Messages call keeps only the label `user_id`. None of four configurations (translation by `openai/` or `hosted_vllm/`, `anthropic/`, and a pass-through route) delivered both documents and labels. The manual prefers the documents, since a label needed a body that no SDK sends by itself, and names the alternative.

**Open.** LiteLLM also forwards no label of a compaction, and only 16 of a chat. The server cannot detect that, and the manual states it.

**Test.** `test_litellm_forwards_the_documents_of_the_messages_api`.
