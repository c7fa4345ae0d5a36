# A refused attempt erased the acknowledged call

**Found by** models that tested the clients, recorded histories and the store. Two attempts of a call with `n` shared an
`Idempotency-Key` at a nearly full queue. One got 429 and the other 200, and then every choice was 404. A model that
tested the request service later showed the same loss without an overlap, through a leader that returned with the
tombstone.

**Cause.** The server submitted each choice alone, and undid a refusal by deleting the choices that it had created. The
other attempt had already joined them.

**Fix.** `Operation::Submit` carries all choices. The leader validates them, checks the queue once, and saves all in one
write, so a refusal has nothing to undo. A task opens the later streams even if the client has left, because only a
closed stream interrupts a request.

**The queue.** Checking only choice 0 would let a call exceed a limit by 63. Requiring that all choices fit would refuse
a call above `queue_limit` for ever. So all must fit, except in an empty queue, which takes any call of at most
`--max-waiting` plus one choices. A larger call gets 429 `too_many_choices`, which is not retryable. Before, it passed
if its first choices started within the submission.

**Wrong guesses,** which a model that tested this fix found. The first version assumed that as many choices start at
once as the key may run, so 62 waited despite `--max-waiting=2`. It called a refusal retryable that no retry could
avoid. And it opened the later streams like any resume, so a saved call got 429 if another attempt had interrupted them
meanwhile; they now have `Admission::Granted`. The same model showed that [a merge could split a
call](merge-splits-call.md).

**Cost.** One message and one transaction hold all choices, which is why a call may save at most 48 MiB.

**Tests.** `concurrent_attempts_join_one_call_that_exceeds_the_limit_of_an_empty_queue`,
`refused_call_starts_no_choice_and_adds_no_usage` and `call_that_can_never_fit_the_limit_of_its_key_is_not_retryable`,
in `crates/server/tests/http/call_atomicity.rs`.

Two reproductions cannot see the fix. One sends `n = 4` with `--max-waiting=2`, which is now always refused; with `n =
3`, none of 3,624 acknowledged attempts was erased. The other waits for the tombstone of the undo, which is no longer
written.

## `too_many_choices` is the limit that 0.5.0 had

A model that compared the manuals read this error, from d464439, as a new limit below the 64 choices of a call. The
manual of 0.5.0 promised 429 beyond `--max-waiting`, and each choice was a request there too. That release submitted
choice 0 and then all others at once, so those counted as waiting until the next step. These are its answers to 20 calls
each, on two idle local ranks, with `--max-waiting=2` and no `--max-running`:

| Generated model | `n = 3` | `n = 4` | `n = 8` |
|---|---|---|---|
| `tiny` | 20 accepted | 2 accepted, 18 `queue_full` | 20 `queue_full` |
| `narrow-96` with 24 layers | 20 accepted | 20 `queue_full` | 20 `queue_full` |

So the bound and the status are unchanged, except that a larger call could win a race. That race needs an admission for
each choice, whose undo was the loss above. A call that is admitted whole puts all its choices in the queue before the
scheduler sees one, so accepting more would break the promise of `--max-waiting`, as the first wrong guess did. The
error's code has changed, and the changelog names it. A key without that option still takes 64 choices.
