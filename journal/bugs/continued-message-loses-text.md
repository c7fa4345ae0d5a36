# A continued message lost its text before a mentioned `</think>`

**Found by** a model that tested the fix for earlier messages. With a template like DeepSeek-R1's, `The fee is 500. The tag </think> ends` became ` ends`, with status 200.

**Cause.** Every reasoning tag of a continued message kept its meaning, and the check for omitted text marked only that message's end.

**Fix.** Tags after the first end tag are text. Text before that tag gets a marker unless a tag starts it, so the request gets 400 if the template omits it.

**Rejected.** Treating the first end tag as text too would break `plan</think>answer` with a template that opens the reasoning itself.

**Test.** `text_before_an_end_tag_in_a_continued_message_reaches_the_prompt_or_is_refused`.
