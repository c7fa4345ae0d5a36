# A returning disk erased acknowledged requests

**Found by.** Models that tested old disks and the operator's procedures.

**Symptom.** After any deletion by label or of a request with an idempotency key, a disk returned with an acknowledged
request in the state `running`. That request was erased on every node. Separately, a reduced group's store held a hash
that confirmed a deleted label among 100,000 guesses in a second.

**Cause.** A deletion must reach a submission that only an absent node has. `Marker::Unconfirmed` took every running
request with an old version for such a one, and `Marker::Deletion` saved hashes to select it. Nothing recorded whether a
request had been acknowledged.

**Fix.** A request is provisional in its first write. A second write clears that, and the acknowledgement waits for it.
A merge erases a request only if it is still provisional and a later epoch exists, which must have lacked it. It does so
in two writes, like an expiry, because a tombstone that reaches one node would later erase a copy whose retry was
acknowledged. Deletions save no markers any more. Saved deletion markers still apply, saved `Unconfirmed` markers do
not, and a salvage clears the flag.

**Rejected designs, cost and limits.** Acknowledging before the second write would save a sync, but a crash in between
would leave an acknowledged request provisional. A keyed hash protects a label only if the key is on no disk. A
submission and its first token wait for two rounds of syncs instead of one; prefill runs meanwhile. An unacknowledged
submission that version 0.5.0 saved is kept, unless a deletion of that version selects it.

**Tests.** `crates/requests/src/tests/old_disks.rs`. Their helper `sync_only_on` used to let the other disks confirm
writes that they then lost, which now reaches the second write. It stops at the leader's first write instead.

**Second attempt.** A model that tested this fix found two regressions. Clearing the flag in a salvage revived a
submission whose label was deleted, so a salvage keeps it. Two restored backups could reject a request that a newer disk
had as acknowledged. A rejection's tombstone is now provisional itself, and every provisional state loses a join to
every other (`rejection_by_a_restored_group_loses_to_the_acknowledged_copy`). One case stays: a full group of version
0.5.0 kept no condition of a deletion, and its rows do not say whether they were acknowledged. So a disk that was
removed under that version returns its unacknowledged submissions, which only a guess could erase.

**Third attempt: disks from before 0.6.0.** The store cannot tell whether their requests were acknowledged, so it keeps
one unless a confirmed deletion selects it. The deletion of a keyed request now saves `Marker::DeletedRetry`, whose ID is
a hash of the owner, the key and the body together. It selects only a running request of an old format from an earlier
epoch, and only an installation with an upgraded store saves it. A first version saved it before the duplicates were
erased. A crash then let the merge erase a duplicate before its later choices.
`deletion_of_a_retry_reaches_only_its_own_submission_on_a_disk_of_format_3` replaces the expected failure.
A model that tested this fix found a later choice that only the old disk had, since 0.5.0 wrote each choice separately. The
deletion of an old choice 0 now also saves a marker for its ID (`deletion_of_choice_0_reaches_a_later_choice_on_a_disk_of_format_3`).

A deletion by label or owner needs no marker while the old node is merely absent. An upgrade restarts all nodes, so that
group answers such a deletion with 503 until the node returns or is removed.

**What stays open.** The old disk was replaced, a full group confirmed a deletion by label, and the disk returns. Consider
two histories. In one, only that disk saved the submission. In the other, it was acknowledged, and the other disks were
restored from just before it. The files are equal in both, so only the deletion's condition may decide. Stores that can
decide it for any disk that may ever return also decide it for a forged disk, and so confirm a guessed label for ever.
Version 0.5.0 erased every such request instead, which was the loss that this file starts with. A deletion by owner could
keep its condition, since the usage totals already have that hash; that is not implemented. See [the later verdict](../upgrade-completion.md).

## Why the hash of a deleted retry is permanent

A model that compared the manuals found that `Marker::DeletedRetry`, from cc0d388, breaks a promise of 0.5.0, and that
the manual had lost its warning about guesses. For a disk from before 0.6.0, these three cannot all hold:

1. A deletion leaves only a tombstone with a random ID, and the usage totals.
2. A removed disk that returns does not bring back the unacknowledged first attempt of a deleted retry.
3. A returning disk never loses an acknowledged request that no deletion selects.

Let only that disk have a running request R. In one history, R was never acknowledged, and its retry was deleted. In the
other, R was acknowledged, the other disks were restored from just before it, and another request of the same owner and
size was deleted. Under 1, no file distinguishes them, since the old format has no flag for an acknowledgement. But 2
erases R in the first, and 3 keeps it in the second. The disk may return at any time, so the hash cannot expire either.

Version 0.5.0 gave up 3, and lost requests. Giving up 2 would return the whole text to every disk. We gave up 1, only for
upgraded installations: the hash confirms a guess only if the owner, the key and every byte of the body are right. A
random key makes that infeasible. The manual has the promise and the warning again, and the README lists the exception.
See [the later verdict](../upgrade-completion.md).
