# An expired request was readable again for some seconds

**Found by** a model that tested random restarts, also on 0.7.0. **Symptom:** four nodes with `max_missing_nodes = 1` restarted three times, each without another node, and
a request expired. After a restart without the node whose clock had expired it, it was readable for 6 to 12 s more, in 5 of 8 runs.

**Cause.** Each store kept its own age of the request in the tombstone, and a node's clock stands still while it is down. So the expiry was not yet due on the
other members, and the returning node's copy restored the request. A group that may lack writes also restored a due tombstone from a whole copy of the same run,
and served the request until its first check for expiries.

**Fix.** A group's expiry carries the age of the store by whose clock it was due, and each tombstone takes at least that age. Before its repairs, a group that
may lack writes applies each local expiry that is due by every member's retention to the copies of its run. The result is still a local expiry, so a disk
with a raised retention restores it.

**Wrong guess.** The age alone seemed to suffice, but leaves the second cause. The next version spared a copy with a later write, which an unconfirmed read leaves.
Only a copy with the first write of a resume is now spared, since a newer disk may have acknowledged that run. That leaves [an open bug](unacknowledged-resume-restores-expiry.md).

**A second bug,** found by reading this change and shown in the simulation. A copy that outranks the local expiry of another history took that tombstone's age,
so a request that a newer disk had completed was due at once. It now keeps its own age.

**Cost.** A merge that may lack writes sends every due local expiry to each member, until a full group confirms them. It was not timed. No format changed.

**Tests.** `expiry_by_the_clock_of_one_member_holds_in_a_group_without_that_member`, `copy_of_the_same_run_restores_no_local_expiry_that_is_due`,
`later_unconfirmed_write_of_the_same_run_restores_no_local_expiry_that_is_due` and `run_of_the_newer_disk_inherits_no_age_from_an_expiry_on_restored_disks`.
