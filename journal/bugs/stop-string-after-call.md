# A stop string after a tool call was ignored or misjudged

**Found by** a model that tested the clients. With `stop: ["\nObservation:"]`, a reply went on after its call, and delivered an invented result and a second call.
After a [held call](quoted-call-is-delivered.md), `"\n\n"` released a quoted call without stopping, and `"<tool_response>"` turned a valid one into content.

**Cause.** Stop strings were matched after the parser, which drops the whitespace beside a call and judges held calls by later text.
A second check of the held text assumed that the later match would agree with it.

**Fix.** From `DecodingVersion::V4`, the parser scans the content after a call before it trims or holds it, and ignores all text after a match.
A stop string of only whitespace does not apply directly after a call, or `"\n"` would cut parallel calls. Whitespace before a call still matches nothing,
since templates put it between text and the call.

**Limit.** While a malformed call has no end marker, a stop string makes the held calls content, as a quoted transcript requires.

**Tests.** `a_stop_string_with_leading_whitespace_ends_the_reply_after_a_call`, `only_the_text_before_a_stop_string_decides_about_a_held_call` and
`a_stop_string_beside_calls_changes_only_a_reply_that_it_ends`.

**Regression.** A model that tested this fix found that a token with both a stop string and a start marker was never sent, since the decoder still counted as inside a call.
`a_start_marker_in_the_token_of_a_stop_string_opens_no_call` failed without the correction.

**Open.** That model also found that a call without an end marker, as in Granite and Llama 3, buffers all later text. A stop string there is found only when the turn or the token limit ends
the reply, and the text behind it can make the call content. 0.7.0 does the same. Scanning the buffer after its last complete object should fix it, and was not attempted.
`known_issue_a_stop_string_after_a_call_without_an_end_marker_ends_generation` shows it.

## Fixed in 0.9.0

A block of JSON calls now ends at the first character after its last object that can start no further call. The text from there is
ordinary content, so stop strings apply. A stop string that follows the object directly ends the block as the end of the turn would.
The test is `a_stop_string_after_a_call_without_an_end_marker_ends_generation`.
