# An unacknowledged resume brings an expired request back

**Open. Found by** a model that tested the store, also on 0.7.0. **Symptom:** with three nodes and `max_missing_nodes = 1`, the power failed during a
resume, whose first write reached only A. The client got 503. B and C restarted and expired the request. After a restart without C, it was `running`,
with a new retention. If all three restart instead, it gets 404. A deletion by ID or owner still holds.

**Cause.** Both groups may lack writes, so the expiry is local, and any copy of its run restores it. `expire_stale_copies`
[first erases such copies](expired-request-returns-by-slower-clock.md), but spares one that is running and has a later version.

Two fixes were built. Each kept the request expired in the simulation, and each erased a request that the present code keeps running.

| Attempt | Counterexample |
|---|---|
| The running copy becomes a local expiry too | Its phase is `Running`, so formation counts the run (rule 6 of [run-counts.md](../run-counts.md)). B is restored from between the two writes of a resume, and C from before it. Their expiry then erases that run on A, which has both writes |
| Only a copy with `next_run_id` is erased, and takes the tombstone's phase with a later version, so no run is counted | A formation's first write looks the same. Only A syncs an interruption and expires it, and only B syncs the first write of BC. AB then erases a request that no client saw stop |

The second attempt passed `fault_sequences.rs` and the tests of retention and of old disks. Their model permits an expiry once any disk has saved a stop, and a group
that lacks no write does erase that request. It was still rejected, because it adds a way to lose a running request, which is worse than this bug.

**Not tried.** The first write of a resume could save the version of the stop that it ends, and only an expiry of that version would erase it.
That needs a new field in the store format and the join, and would not cover the writes of 0.7.0.

**Tests.** `known_issue_unconfirmed_resume_restores_no_local_expiry_that_is_due`. The first attempt fails
`local_expiry_beside_the_first_write_of_a_resume_erases_no_run_of_the_newer_disk`, and both fail
`local_expiry_of_an_unconfirmed_interruption_erases_no_running_copy_with_a_later_write`.
