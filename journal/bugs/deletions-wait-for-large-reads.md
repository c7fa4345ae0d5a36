# Deletions timed out beside other owners' large reads

**Found by** a model that tested [the turns of reads](large-reads-starve-other-owners.md), which had made it worse. **Symptom:** in a run of all the actions that had exceeded
`memory_limit`, by 140 keys, 43 of 2,000 deletions succeeded, against 961 before the turns.

**Cause.** A deletion first read its whole request, only to learn whether the call has later choices. That read took turns with those of 40 owners that read 8 MiB each.
A cancellation waited in the same way before it reached the later choices. The leader also served reads whose callers had timed out.

**Fix.** The leader answers that question from the request's metadata, without text or tokens. Under load, it confirms a cancellation without content above 16 KiB, and only the HTTP response
then waits for a read. It drops a read that has waited for 30 s, unless the request is running.

Each column is one run of 5,420 calls on two nodes and 4 cores, which also ran tests or compilers. The machine's load was about 150 before, and between 45 and 130 after.

| | Before | After |
|---|---|---|
| Deletions with 200 | 3 | 1,588 |
| Deletions with 503 | 1,583 | 0 |
| Deletions with 429 `too_many_connections` | 414 | 412 |
| Streams of 8 MiB with 503 `group_unavailable`, of 400 | 263 | 244 |
| Follow-ups with that 503, of 1,200 | 16 | 16 |
| Peak memory of the nodes during the calls, of 400 MiB | 256 and 237 MiB | 242 and 238 MiB |

**Cost.** Store format 3 and earlier did not save the number of choices, so the deletion or cancellation of such a request waits for the first listing of an epoch.

**Tests.** `cancellation_and_check_for_later_choices_transfer_no_large_text_and_wait_for_no_read` and `read_whose_timeout_has_elapsed_takes_no_turn_unless_its_request_runs`.

**Open.** Dropping the expired reads did not reduce the other 503s of this run. By reading, each turn of 8 MiB waits for its load behind those of all other calls, and most of those
streams would get 503 `too_many_results` in any case, since only one fits at a time. Opening streams within the node's slots for snapshots was not built: small resumes would wait behind large reads.
`known_issue_read_above_16_kib_succeeds_beside_the_large_reads_of_many_owners` shows the wait for one turn of every other owner, with a simulated time for each
large reply. It covers neither slow loads nor the response to a cancellation.

**Regressions.** A model that tested the fix found three in cancellations. The response to one of 20 kB waited 13 to 15 s, behind 500 reads of its owner. With
`request_retention_s = 0`, 18 of 600 got 404 from their second read. And 350 at once took a node to 357 MiB of 250, since each confirmation still had all tokens,
as it did for small texts in 0.7.0. A confirmation now has its content unless the leader's replies have filled a turn, and its tokens count towards that.
With a small text, that is the separate limit of small replies: at first, others' large reads gave such cancellations the 404 and the wait
(`cancellation_with_a_small_text_has_its_tokens_beside_large_reads`). The second read has slots of its own. It can still follow an expiry, but only beside other large replies. The tests are
`response_to_a_large_cancellation_overtakes_the_queued_reads_of_its_owner` and `large_cancellations_have_their_content_only_until_the_replies_fill_a_turn`.

**Open.** That separate limit caused another regression, which a further model found. A dozen cancellations with many tokens fill it, and another owner's small read then waits for
one round of large reads: 0.6 s instead of 0.07 s. Every call succeeds, so the change stays. A third limit for those tokens was not built.
`known_issue_small_read_waits_for_no_large_one_beside_cancellations_with_many_tokens` shows it.
