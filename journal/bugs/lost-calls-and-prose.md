# Complete calls and prose were lost beside a cut call

## Symptom

Found by two models that tested the decoder. A cut or malformed Kimi call took its complete siblings with it. After
`<tool_call>` in prose, or after an unbalanced quote, the token limit dropped all later text. JSON content that quoted a
call was parsed as one. Text that a stop string held back came after the next call.

## Cause

The decoder treated everything after a start marker as one unit, and applied stop strings to the text without regard to
the calls in it.

## Fix

`DecodingVersion::V3` releases a marker as soon as no call can follow it. `output/recovery.rs` splits a block call by
call, also JSON arrays, and drops only a valid start of a call. Under a `response_format`, only a reply that starts with
a marker has calls, and a bare object is a call only if it names a tool. Each call records its position in the text, and
flushes what is held before it. Text on both sides of a call keeps a separator.

## Alternatives and costs

Simply searching a cut block for calls is unsafe: an example that the cut call quotes in a string would be executed. A
valid start of a call therefore ends the search. If it contains an end marker, it may also be a malformed call with
prose after it, so it is delivered as text. Taking any balanced object is unsafe too, since a surplus brace would drop
the later arguments. The old parser stays for saved requests.

The first version took any following brace for a next call, so `{"name": "f"} {"matter": 7}` became a call without
arguments. A model that tested the fix found that. The next object must now be a call, or start like the previous one.
The same model found "10" and "20" joined around a call in Responses input. A line feed now separates them there, and a
space in a reply. That space was [later limited to numbers](text-around-call-gains-space.md).

An equal first key was both too weak and too strict, as a model that tested that rule found. `{"name": "Ada", "b": 2}`
counted as a next call, and so did any text after `]`, so arguments were still lost. A call without arguments before a
cut call became content. The next object now needs a call's keys up to that of its arguments, or up to the cut, and only
prose may follow `]`. So a call is sent a few tokens later, and the last one of an array with the token after `]`. A cut
inside `{"name": "Ada` remains ambiguous, and keeps the call. `arguments_after_a_bracket_or_a_name_key_make_the_call_malformed`
and `a_call_survives_a_truncated_sibling_with_other_keys` failed before this change.

## Test

`complete_calls_survive_a_cut_or_malformed_sibling`, which cuts five formats at every byte,
`the_limit_drops_nothing_but_the_call_that_it_cuts`, `json_content_is_not_searched_for_calls` and
`text_and_calls_keep_their_order_beside_a_stop_string`. All failed before the fix. `old_stores.rs` replays such replies
of 0.5.0 with their faults.
