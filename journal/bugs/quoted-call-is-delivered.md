# A call that an argument quoted was delivered instead of the real one

**Found by** a model that tested the [earlier fix](calls-with-several-readings.md). A `save_note` whose text quoted a `delete_files` call arrived as that call. With DSML this needed no mistake of the model, and with other formats a missing brace or an unescaped quote.

**Cause.** Recovery skipped a malformed call only if it could measure it. Otherwise it took the next start marker, also inside a value.

**Fix.** With `DecodingVersion::V4`, one check follows every recovery (`output/quoted_calls.rs`). If the text before a recovered call has more calls with a value than end markers, or ends inside a JSON string, that call and the rest of the reply are content.

**Wrong guess.** Holding back a GLM name with spaces until its key tag also held back prose that mentions the marker, which a test forbids. The parser now follows that text as content.

**Cost.** A valid call is content if it follows an unfinished one without an end marker.

**Limit.** Quoted text that closes the value and the call in their own syntax makes two valid calls, which no parser can tell from the model's. Only a grammar on the tokens could.

**Test.** `a_malformed_call_of_unknown_extent_is_content_with_every_call_that_it_quotes`, for six formats.

**Later find.** A model that tested this fix found eight more openings after which a quoted call was delivered, such as a code fence, Python syntax and a
JSON body under GLM. The check had followed only each format's own syntax. It now asks whether the marker is inside arguments of any syntax that follow a
name, and no longer withholds a call after prose such as `<tool_call>{...}` (`a_call_after_prose_that_shows_the_form_of_one_is_delivered`).

**Third find.** Another model got a quoted call delivered in 27 of 36 replies, with nine further syntaxes. No list of syntaxes can be complete, so one rule now needs
none: after a start marker that begins no valid call and has no end marker yet, calls are held, and count only if they end the turn. A quoting value always goes on
after its quote. The checks above stay, for a model that ends its turn at the quoted end marker. Applying the rule after a closed malformed call too lost a valid call
before `Done.`, which a test forbids. **Cost:** after prose that mentions the start marker, a call is content if more prose or the token limit follows it.
**Test:** `a_call_after_a_malformed_one_of_any_syntax_counts_only_if_it_ends_the_turn`.

**Fourth find.** With `</tool_call>` at the start of the quote, a model that tested that rule got the quoted call delivered in 32 of 36 replies, since that marker ended the rule.
Calls are now held after every malformed call. After its end marker they become content only if later text has a quote, a closing bracket or `>`, with which any
value or call ends. So a valid call before `Done.` is kept. Counting unmatched end markers would fail, since the quote can also supply a start marker.
**Cost:** after a malformed call, a valid one and the text behind it arrive only at the end of the turn. It is content if another malformed call or prose with such a character follows.

**Held text hid a stop string,** as a model that tested the hold found: generation went on, and later text could turn the valid call into content. A stop string in held content now
[ends the reply](stop-string-after-call.md) (`a_stop_string_after_a_held_call_ends_the_reply_with_that_call`).

**Open:** a quote with an end marker still releases its call if the reply ends before any such character
(`known_issue_a_call_after_a_quoted_end_marker_is_content_if_the_limit_cuts_the_quote`).

**Failed attempt.** Making every held call content at the token limit fixed that test, at every cut of the quote in three formats. But it lost the valid call of
`<tool_call>{"name":"f","arguments":{"k":"5" disk"}}</tool_call>CALL Done.`, which the manual promises and `the_limit_drops_nothing_but_the_call_that_it_cuts` requires, so it was undone.

**No parser meets both.** That reply is a malformed call, a valid one and prose. It is also the start of one call whose value has an unescaped quote and goes on with an end marker and `CALL`.
Both readings have the same tokens and the same end, whether that is the token limit, a stop string or the end of the turn.

## Ended by a rule in 0.9.0

Four fixes had each left a case, and the last open one had a proof that it was inherent. That proof assumed that a call after a malformed
one must count. `DecodingVersion::V5` drops the assumption: from the first start marker without a valid call, the reply is content.
It holds no call back, and asks no question about quotes. The rules above remain only to replay requests of 0.8.0.

**Rejected.** An exception for prose that mentions the marker. `<tool_call>find a="see` and `<tool_call> tags, like "this` differ only in
their words, so the exception would be the next heuristic.

**Cost.** A valid call after a malformed one, or after such prose, arrives as text, which nobody executes. That withdraws a part of
[an earlier fix](lost-calls-and-prose.md), which delivered such a call.

**Test.** `after_one_malformed_call_the_rest_of_the_reply_is_content`.
