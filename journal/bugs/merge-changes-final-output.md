# A merge changed a cancelled or completed request

**Found by** a model that tested the request service: a cancelled request grew from 7 to 15 tokens when the old leader
returned. A model that tested the documented limits showed a second case: a request completed, all disks were restored
from an earlier snapshot, it was cancelled there, and it stayed `cancelled` when the newer disk returned.

**Cause.** A join takes the longest output and the latest state.

**Fix of the first case.** A state records how many tokens a leader has released, and a join takes the maximum. The
output of a cancelled or failed request ends at the larger of that and its own final release limit. Using the limit
alone would have hidden delivered tokens in the second case. The extra tokens stay in the record, so the join is
unchanged.

**Wrong guess.** The first version took a missing count for 0, and saved the count before the final write had released
the rest. A model that tested it saw delivered tokens hidden after a restore. An unknown count now disables the limit, and
the token log holds only released tokens.

**An unconfirmed completion.** The second version let a final write count all tokens as released. If only the leader
synced that write, the others cancelled at their release limit, and its return added the rest: 256 tokens became 300. Now
no write counts a token unless every member has synced it or a limit above it. A request that stops beyond its confirmed
limit therefore takes a second write, which only raises the count. That costs one sync when generation has outrun the
disks, as it can for a scored prompt of over 256 tokens. An output can still grow if 0.5.0 saved the request, since it has
no count. By reading, a restore can still hide tokens that a stalled write released just before its disk left the group.

**The second case.** The merged request was `cancelled` with all tokens, which contradicted both answers. The invariant
above gives a proof of staleness: a final release limit below the released count is impossible on current disks. A join
now remembers a completion that loses, and with that proof clients see `completed`, the first answer. The stored phase
still follows the version, so the join stays associative.

A model that tested the store returned the newer disk while the request was still `cancelling`. Formation then ended it as
cancelled with a new limit, which erased the proof. It now applies the proof first.

That caused a regression, which another such model found: one read on restored disks turned a confirmed cancellation that
had its last token into a completion. The proof now applies only if some copy had completed.
`read_on_restored_disks_keeps_a_cancellation_that_has_the_last_token` failed without that condition.

**What has no fix.** The restored group cannot avoid its contradicting answer. Its disks are bit for bit the same in three
histories: power failed at the moment of the snapshot, the request completed afterwards, or it was cancelled afterwards.
The first requires a final answer without waiting for another disk, since there is none. `cancelled` contradicts the
second history, and `completed` the third. So one of two answers must change at the merge.

A request that completed within the restored release limit leaves no proof, and stays `cancelled`, with the same tokens
in both answers. A leader that dies with an unconfirmed completion leaves exactly those records, so preferring `completed`
would let an ordinary failover undo a confirmed cancellation. Saving each confirmation would cost every request a write,
and would only select the other answer to contradict.

Restored disks that serve another model fail such a short request with `model_changed`, and likewise leave no proof. No fix
was attempted. `known_issue_model_change_on_restored_disks_keeps_a_completion_within_their_release_limit` shows it.

**Tests.** `cancelled_request_gains_no_token_that_the_absent_leader_never_released`,
`cancelled_request_gains_no_token_of_an_unconfirmed_completion` and those of a `cancellation_on_a_restored_disk`, in
`crates/requests/src/tests/final_counts.rs`.

Store format 5 has replaced this design. See [run-counts.md](../run-counts.md).
