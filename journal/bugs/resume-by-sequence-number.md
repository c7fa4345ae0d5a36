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

## Errors during that wait

A model that tested the wait found that its errors named no request or index. The second version gave a final error the
index of the saved events as a lower bound. That was wrong too: `kv_capacity_exceeded` and `invalid_api_key` are final
errors after which a client does resume, and it would have repeated tokens.

Every error of the wait now has `request_id` and `last_sequence_number`, which is the client's exact position, and no
`last_delivered_index`. The member is omitted and not `null`, because Python's `requests` drops a parameter whose value
is `None`, which would silently resume from index 0.

No node can name the index there. A token causes no event, one, or several, so the index of event N depends on the lost
tokens, and the error means precisely that they cannot be computed now. Two designs would make the index a function of N
and the saved tokens, and neither was built:

- Numbers with gaps that encode the index. Clients that check for consecutive numbers would report lost events.
- A sync before each event that changes the difference between number and index. That is the first event, and each one
  after a partial character, so Responses streams would wait for the slowest disk.

Neither could cover a request that 0.5.0 saved. The second would not help during an outage either, when the node can read
no saved token. It would also need the leader to encode every Responses event before it releases a token, although only
the client's node has that codec. [errors-without-a-position.md](../errors-without-a-position.md) has the verdict.
A client that needs an index in every error resumes by `token_index`.

## Test

`failed_resume_by_sequence_number_never_names_an_index_below_the_clients` got 255 instead of 19,999 before the fix.
The three tests of a `resume_beyond_the_saved_tokens` in `crates/server/tests/http/protocols/errors.rs` cover the wait.

**Later.** A token is now [synced before it leaves](../token-sync.md), so only a lost disk loses one.

## Detailed rules

A node needs
the saved tokens to map that number to an index. So during an outage, or while the group generates again a token that no
member has, the refusal of a resume has `last_sequence_number` instead of `last_delivered_index`. In the second case, the
headers wait for that token for up to 270 s.
To resume, repeat the same call. A resume by `token_index`, at `/v1/requests/{id}/stream`, never waits for its headers.
