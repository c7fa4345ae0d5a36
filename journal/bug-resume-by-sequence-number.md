# A failed resume by sequence number named too low an index

## Symptom

Found by a model that tested the API. A client had index 5,900, resumed by sequence number, and lost the leader.
The error named index 255, and the documented resume repeated 5,645 indexes.

## Cause

The node counts events by replaying the tokens from index 0, which arrive in windows of 256. The error named the
position of that replay.

## Fix

Before it sends the headers, the node reads the saved tokens in one call and finds the index of the event. A failure
before that is a plain 503. If the event is beyond the saved tokens, as after a crash, the node holds
the headers until its token has been generated again, and answers 503 after 270 s. A sequence
number for a request of another API was ignored, which also repeated tokens; it now gets 400.

## Alternatives and costs

Holding the headers until the replay reaches the event needs no second read, but would leave a client without
keep-alives through a queue and a prefill. So only a resume beyond the saved tokens waits.
The first version sent a `null` index in that case, which broke the promise that an error names one. The fix decodes the saved tokens twice for each such resume.

A model that tested that wait found that its errors named no request or index. A final error now has the ID and the
index of the saved events, and its message calls that a lower bound.
`final_error_of_a_resume_beyond_the_saved_tokens_names_its_position` covers it. A 503 still has neither, which a
`known_issue_` test records: the manual tells clients to resume after the index of a 503 that has an ID, and too low an
index would repeat tokens.

## Test

`failed_resume_by_sequence_number_never_names_an_index_below_the_clients` got 255 instead of 19,999 before the fix.
