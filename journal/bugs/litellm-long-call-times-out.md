# A call of over 600 s timed out through LiteLLM

**Found by** a model that tested the clients. Responses and Messages calls without `stream` were interrupted after 600 s, and LiteLLM submitted them again. 0.7.0 answered them.

**Cause.** [The fix for repeated calls](clients-repeat-deleted-call.md) sent LiteLLM no byte for 55 minutes, on the assumption of a read timeout of 6,000 s.
Its proxy has that default for chats and completions, where it also states it. For Responses, compactions and Messages, version 1.116.0 applied 600 s, and stated none.

**Fix.** Without a stated timeout, LiteLLM gets the headers after 570 s. The manual's configuration sets `timeout: 6000` and states it in `extra_headers`.
A mock server received that header on all five endpoints, and LiteLLM's HTTP client had that timeout on each.

**Cost.** Without those two settings, LiteLLM's clients can repeat a Responses or Messages call that is deleted after 570 s, instead of after 55 minutes.

**Test.** `litellm_gets_the_headers_before_its_default_read_timeout`.
