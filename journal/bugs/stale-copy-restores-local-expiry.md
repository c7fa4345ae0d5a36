# A stale copy brought back an expired request without any restore

**Found by** a model that tested [the rule for runs on restored disks](../group-retention.md#a-run-on-restored-disks). No release had the bug.

**Symptom.** Three nodes restart without one. A client resumes and cancels a request, which expires. After a restart without another
node, the request returned for a whole retention. A raise before the first node's return brought back every such request too.

**Cause.** A restart without one node may lack writes, like restored disks. So the absent node's copy of the earlier run restored the local
expiry, although no disk had saved a longer retention. The cancellation then generated its tokens again, which is a new run with age 0.

**Fix.** Before the repairs, each store reports its local expiries of such runs that are due by the longest retention in any member's
markers. Every member applies them to a copy that has an earlier run or fewer tokens. The result is still a local expiry, so a
newer disk with a saved raise restores it later.

| Rejected | Why |
|---|---|
| The review clears `is_run_unproven` | After any restart of the restored group, its expiry would erase the newer disk's copy again |
| Each store decides after the repairs | The stores have different ages for the request, and would then differ |

**Cost.** One more command of protocol 8 for each batch of such expiries, in each merge until a group confirms them. It was not timed.

**Tests.** `copy_of_an_earlier_run_restores_no_local_expiry_that_is_due_by_every_known_retention`,
`later_raise_restores_no_local_expiry_from_a_copy_of_an_earlier_run` and
`copy_with_a_raised_retention_restores_a_local_expiry_in_a_group_that_may_lack_writes` in `crates/requests/src/tests/counterexamples.rs`.
