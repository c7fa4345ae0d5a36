# Calls and streams waited without a reason or a bound

**Found by** a model that tested the documented limits. A stream on an excluded node waited for all of `outage_grace_s`
while the others served. With one disk at 20 IOPS, submissions waited for 9 s, and nothing bounded that.

**Cause.** A node ended its streams only by the grace period, and a call only by the end of its epoch.

**Fix.** A node ends its waiting streams with a retryable error once a group has served without it for 10 s. A call gets
503 after 30 s, and a listing after 240 s, since it may scan the store.

**Tests.** `call_that_waits_for_a_disk_has_a_deadline` and `exclusion_ends_a_stream_only_outside_an_epoch`, in
`crates/requests/src/tests/stalls.rs`.

## Where the 10 s went

That disk still delayed an acknowledgement by 10.5 s at the median. A log of its operations, with 16 clients and
requests of 15 KB, showed that syncs were 3% of them. SQLite writes each frame of its log with two system calls.

**Fix.** The store's VFS keeps up to 124 KiB of writes until the next sync, read or truncation, and merges adjacent
ones. No sync is omitted or moved. Each figure is of one run of 45 s:

| | Log writes | Log syncs | Acknowledged | Median wait | Longest wait |
|---|---|---|---|---|---|
| Separate writes | 1,016 | 31 | 32 | 10.8 s | 11.8 s |
| Merged | 532 | 220 | 445 | 0.83 s | 3.8 s |

**Wrong guess.** Merging only ascending writes changed nothing, because SQLite writes a page before its frame header.
That order matters: after a kill, a header before an incomplete page looks like damage. So each run of frames is written
twice, first with zeros for its headers.

**Rejected.** A deadline of 5 s would refuse calls that are saved anyway. A call with 64 choices of 60,000 tokens needs
20 s at 100 Mbit/s.

With the merged writes, one commit with a checkpoint still took over 1.4 s, and ended an epoch. Checkpoints of 256 pages
instead of 1,000 did not prevent that, and were dropped.

**A slower disk, with failover.** At 2.5 IOPS, the doubled stall timeout kept the node a member, and submissions waited
for 6.3 s at the median. Now a node leaves after a stall of 1.8 s, if no other member stalls and the others can serve
without it. The median was then 0.01 s, and the longest wait 5.3 s, for a 503. Readmission spaces its returns.

**Wrong guess.** No node was expected to leave if all disks are slow. A model that tested the store gave three disks equal
sync delays of 2 or 3 s, and nodes left in 3 of 3 runs. Nothing was lost. The rule sees only the peers that stall at the
same moment. That is open: a fix would compare the members' recent stalls, and was not attempted.
`known_issue_no_node_leaves_if_all_stores_stall_at_different_times` shows it.

**What remains.** Every member syncs before an acknowledgement, since nothing may be lost with all disks but one. So a
disk that is slower still delays calls up to their deadline, unless it stalls and a group can form without it.

**Tests.** `batch_of_16_requests_of_15_kb_makes_at_most_60_write_calls`, and those in `store/vfs/pending_writes.rs`.

The first failed with 208 calls without the merging. `others_serve_without_the_only_node_whose_store_keeps_stalling`
failed without its rule.
