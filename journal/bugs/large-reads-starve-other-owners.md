# Reads of one large response starved other owners, and cancellations exceeded `memory_limit`

**Found by** a model that tested clients under a memory limit. **Symptom:** while one owner read a response with 5 MiB of settings on 500 connections, every
read, resume and deletion of another owner got 503 after 30 s. 200 concurrent cancellations of such a response took a node with a limit of 400 MiB to 1,699 MiB.

**Cause.** After 4 MiB of replies, the leader held all further reads for the next barrier, in no order, and the one whose request loaded first used up the limit again.
A cancellation's reply has the same snapshot, but was not held at all. On the node, one owner could take all 16 slots for loading snapshots.

**Fix.** Reads beyond the limit wait in one queue for each owner, and the queues take turns. A read keeps its turn while its request loads. A cancellation takes
effect at once, and its reply waits as a read. One owner gets half of the slots.

**Wrong guess.** Preferring the owners that were held in the last round fails, because a load can outlast many rounds.

**Regression.** The first fix gave each owner one read for each turn. A model that tested it saw 282 of 300 small deletions get 503 beside the large reads of
eight owners. A turn now has 1 MiB, and replies of at most 16 KiB have a limit of their own.

**Cost.** Up to 8 MiB of replies, and one more, can precede a barrier.

**Tests.** `reads_of_a_large_request_take_turns_with_those_of_another_owner`, `read_keeps_its_turn_while_its_request_loads` and
`concurrent_cancellations_of_one_large_response_stay_within_the_memory_limit`.

**Open.** Beside 40 owners that read 8 MiB each, reads above 16 KiB [still time out](deletions-wait-for-large-reads.md).
