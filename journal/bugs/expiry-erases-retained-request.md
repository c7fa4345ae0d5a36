# An expiry erased requests that were retained

**Found by.** A model that tested the limits which the manual admitted.

| Symptom | Cause |
|---|---|
| One request's expiry erased a quarantined file with the only copy of another | Each tombstone erased all such files |
| Only the leader synced an expiry. The others raised the retention and served the request, and the leader's return erased it | One write set `is_expired`, which wins every join |
| Restored disks resumed and expired a request, which erased it on the newer disk where it ran | Equal run counts were taken for one run |
| The same after more than 16 runs | A row kept only the last 16 run IDs |
| Restored disks that had missed a raise ran and expired a request, which erased the newer disk's copy | A later run outranked it |

**Fix.**

- The salvage records where each request's frames are, and an expiry overwrites only those. The file stays until a deletion, or
  until its own age reaches the retention.
- A group's expiry takes two writes. The first saves a `PendingExpiry` with the epoch's counter, and the second follows once
  every member has it. A merge proposes a pending expiry again and completes it, unless a member's retention markers show that a later
  epoch has served without it. Then no node has the second write, and the merge withdraws it.
- The first write of a run chooses an ID from its epoch, and the second adds it to the record. Before a join, a copy gets a
  higher run count than each expiry that has another ID for one of its runs. The runs of one epoch form one range. A row holds the
  last 10 ranges, and the table `runs` all earlier ones.
- A run in a group that may lack writes sets `is_run_unproven`. [Any copy then restores](../group-retention.md#a-run-on-restored-disks) its local expiry.

**Wrong guesses.** A plain local expiry as the first write is not enough: a group could restore the request from a node that had been
absent, while another absent node has the second write. An ID that the second write chooses revives requests without any restore, if
that write reaches one disk. The enumeration of fault sequences found two more errors. A stale pending expiry must not be copied to a
store that has served since. And raising the run count inside the join made a merge depend on the order of its ranks.
No bounded row can replace the table: an absent disk and a newer one differ only in the ID of a run that may be arbitrarily old, and
the expiry must erase the first and keep the second.

**Tests.** `expiry_erases_only_its_own_request_in_a_file_with_the_only_copy_of_another` in `store/tests/quarantine.rs`,
`return_of_a_node_with_a_partial_expiry_changes_no_answer_after_a_raise` in `tests/raised_retention.rs`, and rules 14 and 15 in
`tests/counterexamples.rs`, all in `crates/requests/src`. The oracle of `fault_sequences.rs` no longer excepts a partial expiry, a
resume in both histories, or a run on restored disks after a raise. Three tests that asserted the old limits are gone.
On real nodes, the last two symptoms each gave 404 before their fix and 200 after it, in one run each.

**Cost.** Store format 6. An expiry takes two synced writes instead of one, and a merge rewrites a local expiry twice. Each epoch with a run
after the first adds about 8 bytes to the state, in each write and in the tombstone. A request that outranks a foreign expiry restarts its retention. Expired text in the
damaged or unreadable part of a quarantined file stays until that file is erased.

**Limit.** For runs that an earlier release saved, which have no ID, an expiry cannot tell the histories apart.
