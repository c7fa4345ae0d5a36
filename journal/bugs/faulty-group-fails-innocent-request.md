# A faulty group kept a request until it failed, beside healthy groups

**Found by** a model that recorded histories of several groups.

**Symptom.** A cable of one group was reset by every prefill, and the group formed again at once. Its request ran there 7 to 12
times, and ended with `request_crashed_group`, while two groups were idle. 0.7.0 moved it after the first reset.

**Cause.** Since the [fix for absent groups](absent-group-loses-requests-and-capacity.md), a request waited for its previous
group and preferred it, after any number of faults and also in its trials.

**Fix.** A request returns to its KV once. If it meets a second fault without progress, it no longer waits for that group, and
prefers those that have not run it. In its trials, the groups with room for it take turns by name. Both rules read the saved crash history,
so they also hold if each fault ends the store's epoch.

**Cost.** Two handovers without a step's progress between them move a request, which costs its prefill. A request that does crash
groups now reaches up to four of them, as the manual says.

**Test.** `request_completes_in_the_only_group_that_does_not_fail_under_it` in `crates/requests/src/tests/several_groups/absences.rs`.
