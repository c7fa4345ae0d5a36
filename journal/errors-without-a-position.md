# Two refusals that cannot name a token index

Version 0.6.0 listed both as known issues. They are limits of what an isolated node can know, and the manual states them.

## A resume by sequence number

A token causes no event, one or several, so the index of event N depends on the output. Event 5 belongs to token 1 of
`a b c`, and to token 2 if the first token is half of a character. Outside an epoch, a node has no tokens that it may trust.

| Option | Verdict |
|---|---|
| Read the local store | It may lack the tokens, which only two nodes log at once. It may also hold a deleted request, whose existence the answer would reveal |
| Name a lower bound | A resume from it repeats tokens. That was an earlier bug |
| Encode the index in the number | Clients expect consecutive numbers, and saved requests must replay the same events |
| Repeat the client's number | Chosen. It is exact, and the same call resumes from it |

A token is now synced on one node before its release, so a power loss no longer causes this case while a group serves.
The wait for a regenerated token stays, because that one node can be absent, and disks can be restored.

## A retry with an `Idempotency-Key`

An isolated node cannot tell whether the key is new, saved or deleted. An ID from its own store may name a request that
was erased, or that was never acknowledged. An ID derived from the key would name a request that may not exist, and would
repeat when an erased request's key is used again. The node cannot know what an earlier connection delivered, either.
A client that was acknowledged already has the ID. So the answer stays 503 without a position, and the same call joins
its request once a group serves.

## Tests

`same_sequence_number_belongs_to_different_indexes_in_different_outputs`,
`resume_by_sequence_number_during_an_outage_names_its_position` and
`retry_is_refused_without_an_id_during_an_outage_and_joins_its_request_afterwards`.
