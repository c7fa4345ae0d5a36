# A refused attempt erased the acknowledged call

**Found by** models that tested the clients, recorded histories and the store. Two attempts of a call with `n` shared an
`Idempotency-Key` at a nearly full queue. One got 429 and the other 200, and then every choice was 404. A model that
tested the core later showed the same loss without an overlap, through a leader that returned with the tombstone.

**Cause.** The server submitted each choice alone, and undid a refusal by deleting the choices that it had created. The
other attempt had already joined them.

**Fix.** `Operation::Submit` carries all choices. The leader validates them, checks the queue once, and saves all in one
write, so a refusal has nothing to undo. A task opens the later streams even if the client has left, because only a
closed stream interrupts a request.

**Options for the queue.** Checking only choice 0 would let a key exceed `--max-waiting` by 63. Requiring that all
choices fit would refuse a call above `queue_limit` for ever, even on an idle group. So all must fit, except that an
empty queue takes any call, and an owner with nothing waiting may add its `--max-running` count. A call above the sum of
both limits of its key is always refused, and the message names its choice count. Before, such a call passed when its
first choices ended within the submission.

**Cost.** One message and one transaction hold all choices, which is why a call may save at most 48 MiB.

**Tests.** `concurrent_attempts_join_one_call_that_exceeds_the_limit_of_an_empty_queue` and
`refused_call_starts_no_choice_and_adds_no_usage`, in `crates/server/tests/http/call_atomicity.rs`.
