# Text around a tool call gained a space

**Found by** a model that tested the [fix for lost prose](lost-calls-and-prose.md). A Responses `output` that was
sent back as input had a space that the model had not written, also in Chinese.

**Cause.** To keep "10" and "20" apart, the decoder put a space between any two texts around a call that had no
whitespace. Reading showed that the Messages API also put a line feed between such blocks of its input.

**Fix.** The decoder adds the space only where a digit would continue a number. In the input, a message item or a
text block after a call is appended to the text before it, if it starts with whitespace or the call's ID shows that this
decoder wrote it.

**Alternatives and costs.** Removing only the space would have turned it into the line feed between text parts. Chat
content and templates have no position for text after a call, so without any separator the model's 10 and 20 would
become 1020.

The first version joined all such texts. A model that tested it found "EP1234567A copy" in the prompt after a reply of
0.5.0, which trimmed both sides of a call. The texts alone do not show whether they were trimmed, so a call ID of decoding
V3 now starts with `call_v3`, at the same length. Saved requests keep their IDs. A client that replaces the IDs gets the
line feed of 0.5.0.

**Tests.** `text_around_a_call_returns_to_the_prompt_as_the_model_wrote_it` and
`words_around_a_call_of_another_release_or_server_stay_separate` failed before their fixes.

## Detailed rules

When a reply returns as input, its texts around a call are joined as they were delivered.
A reply gains a space there only if two numbers would otherwise touch. If the call has the ID of another server, a line feed precedes a text that does not start with whitespace.
