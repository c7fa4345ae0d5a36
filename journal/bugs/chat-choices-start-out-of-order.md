# The choices of a chat stream started out of order

**Found by** a model that tested the clients. The stream helper of OpenAI's Python SDK raised `IndexError` if choice 1
had a chunk before choice 0.

**Cause.** The server sent each chunk when it was ready, and the scheduler does not give first tokens in index order.

**Fix.** A chat choice is read only after the previous one has sent a chunk or ended. Completions are unchanged, because
their prompts can differ in length.

**Test.** `chat_choices_start_in_the_order_of_their_indexes`, in `crates/server/tests/http/call_atomicity.rs`.
