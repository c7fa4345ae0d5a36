# Errors through LiteLLM lacked the request ID

**Found by** a model that tested the specifications. If the node behind LiteLLM 1.116.0 dies, a chat's exception has no request ID, and a Responses stream ends with `response.failed` and no exception.

**No fix in the server.** A dead node sends nothing, so LiteLLM writes both errors itself. The manual promised more than that, and now states both cases. Every earlier chunk has the ID, and a label finds the request too.

`test_known_issue_litellm_names_the_request_of_a_dead_node` shows the chat's case, and `test_known_issue_litellm_raises_for_a_responses_stream_of_a_dead_node` the other.
