# Tokens for each owner and day

## Problem

A firm wants to know who uses the group, for longer than requests are saved. A total must survive crashes and lost disks, and
must not count a retry, a replay or a regenerated token twice.

## Options

| Option | Why not |
|---|---|
| Count token events on the leader, and save the counters | Tokens that a crash loses are generated again. Either they count twice, or the counter must be saved with each record |
| Keep the counts in each tombstone | Exact under every merge, but a tombstone would grow from 33 to about 57 bytes, and would tell for ever who sent a deleted request, when, and of what size |
| One grow-only counter for each epoch, added up | An absent node can return with an unconfirmed expiry that the others have repeated, which then counts twice |
| **The saved requests, plus one marker for the deleted ones** | Chosen |

None of the rejected options was built.

A saved request already is its own count, and the merge makes it exact. So each row names its account, and the store keeps the sums in memory
beside its digests. The write that deletes a request also adds its counts to the account's marker, in the same transaction. A merge
takes the larger marker and never adds, so nothing counts twice.

## Limits

- The totals of two unrelated groups are not added when their disks are merged.
- Days are in UTC, since a total must not move when a setting changes.

Store format 5 has replaced this design. See [run-counts.md](run-counts.md).
