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
the rest. A model that tested it saw delivered tokens hidden after a restore. An unknown count now disables the limit, a
final write counts all tokens, and the token log holds only released ones. So an output can still grow if the absent
leader had ended the request, or if 0.5.0 saved it. By reading, a restore can still hide tokens that a stalled write
released just before its disk left the group.

**The second case has no fix.** Clients were told two different final states, and one of them must change. Preferring
`completed` would be worse: a leader that dies with an unconfirmed completion leaves the same record, so an ordinary
failover would then undo a confirmed cancellation. The merged request keeps all delivered tokens.

**Tests.** `cancelled_request_gains_no_token_that_the_absent_leader_never_released` and
`cancellation_on_a_restored_disk_hides_no_token_that_a_newer_disk_delivered`, in
`crates/requests/src/tests/final_counts.rs`.
