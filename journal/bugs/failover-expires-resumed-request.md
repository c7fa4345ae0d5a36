# A failover on restored disks expired a request early

**Found by** a model that tested the operator commands. A request was interrupted, backed up, resumed and completed. Two
nodes were restored and served after `caldera failover`. When the third returned, the result was gone after 13 s of a
retention of 40 s.

**Cause.** The group expired the request by the age of its interruption, although it knew that it might lack writes. A
tombstone wins every merge.

**Fix.** Any write that such a group lacks precedes its epoch. So a request that has not completed counts as at most as
old as the epoch. That includes a cancelled one, which keeps the age of its interruption. Suspending expiry altogether
would have kept client text for as long as a machine is absent.

**Second fix.** A model that compared the manual with the promises of 0.5.0 found that each new epoch started the period
again, so client text could stay without a bound. Every group contains one of any two nodes. So a missing write also
precedes the time since which two members have been caught up. Each member now reports how long ago it completed the first
such merge, and the leader counts from the second longest duration. A restart or a damaged store resets a member's
duration, because its disk may then be another one.

**Cost.** After a restart of all nodes and a failover, such requests stay for up to one more retention period. That starts
again if fewer than two members keep running, as in a group with one member.

**Wrong guess.** The first fix limited the age only in the check for expiry. A model that tested the store read the request
once on the restored disks. That read saves the state again with its old age, and the new state supersedes the completion,
so the next full group erased the result at 11 s. Such a write now limits the age in the same way. An interruption that has
superseded a completion is also listed as completed. The test is
`call_on_restored_disks_does_not_shorten_the_retention_of_a_completion_that_they_lack`.

**What remains.** If all disks are restored, the full group looks like one after a restart, and expires by the old ages.

**Test.** `group_that_may_lack_writes_starts_the_retention_of_an_interrupted_request_again`, in
`crates/requests/src/tests/retention.rs`.
`later_epoch_that_may_lack_writes_restarts_the_retention_only_without_two_running_members` failed without the second fix.

Store format 5 has replaced this design. See [run-counts.md](../run-counts.md).
