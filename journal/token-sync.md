# One synced copy of a token before its delivery

**Problem.** Tokens reached clients before any disk had synced them. After a power loss the same model generates them again,
but a changed one cannot. On a FUSE file system that drops a random part of the unsynced writes, 0.6.0 lost 4 of 3,281
delivered tokens in 4 power losses. This design lost none of 32,683 in 40.

**Decision.** The first two members group-commit the token log on a thread of its own. The first confirmation makes the
step's tokens visible to streams and reads. Generation does not wait, and the release limit is unchanged, because the one
synced copy may be on a disk that is lost. Groups of two or more [later got a second synced copy](bugs/lost-disk-loses-delivered-tokens.md).

- **Rejected: two synced copies, or the store itself.** One stalled disk would stall every stream.
- **Two segments.** Erasing saved runs by rewriting one file could tear confirmed ones. A rotation syncs the remaining runs
  in the other segment, and then overwrites the first. It shares the sync of the next step. A deletion also syncs the
  overwritten segment, outside the lock that appends take. The frames are unchanged, so earlier logs are a first segment.
- **Preallocation.** Both segments are filled with zeros at the start, so a sync changes no metadata, and a deletion needs
  no free space. Creating them at the first token delayed it by about 4 ms.
- **A failing log** confirms nothing. Its runs are confirmed by a later sync, or by the next save to that node's store.
- **Pacing.** If both disks are slower than a step, one sync confirms several steps. Each step then keeps the delay of its
  predecessor, less an eighth of the interval between them, and at most 1 s. A request's final write sends what is left.
- **The last token is logged too.** The plan left it to the final write, which needs every disk. That failed
  `slow_disk_delays_acknowledgement_and_final_event_but_not_prefill_or_last_token`. Formation already completes a running
  request that has its last token.

**Token gaps.** Release builds ran alternately, three times each, on 4 cores of a busy AMD EPYC virtual machine with ext4.
Three nodes served 4 streams for 10 s, with `tiny` and 2 ms of link latency. The slow disks were FUSE file systems with
serialized syncs. The KV case used 24 layers of `narrow-96` beside continuous prefills, which left 44 to 120 MiB of
pages on the leader. Times are in ms, from the best to the worst run.

| Case | 0.6.0: p50 | p99 | Maximum | Synced: p50 | p99 | Maximum |
|---|---|---|---|---|---|---|
| No fault | 12.7-13.0 | 14-18 | 16-21 | 12.9-13.6 | 15-20 | 21-27 |
| KV writes | 41-45 | 62-82 | 67-93 | 45-46 | 60-82 | 63-105 |
| The leader's syncs take 50 ms | 12.7 | 14 | 14-19 | 12.7 | 14-15 | 15-19 |
| The leader's syncs stall for 500 ms | 12.8-12.9 | 14-18 | 14-22 | 12.7-13.0 | 14-20 | 16-23 |
| All syncs take 50 ms | 13.1-13.4 | 17-20 | 20-33 | 11.5-12.2 | 50-51 | 65-71 |

At most 1.3% of the gaps were under 1 ms in any run of either version, so there were no bursts. With the data directories
on tmpfs, the KV case had medians of 48-50 and 46-48 ms. So the syncs may cost up to 10% there, where all nodes share
one disk and 4 cores. The builds also differ in other changes.

**Costs.** On a logging node with syncs of 50 ms, the log and the store take turns, so a call of one token took 305 ms
instead of 160 ms. A stall of over 1.4 s still ends the epoch, [as before](disk-fault-check.md#a-stalled-disk).

**Later.** A stall [no longer ends the epoch](bugs/slow-disk-ends-epoch.md) at once if no group can form without that node.

**Tests.** `power_loss_and_model_change_keep_delivered_tokens` runs 300 random schedules, and fails if visibility ignores
the sync. `power_loss_keeps_each_confirmed_run_and_no_deleted_one` tears the real files before each sync, and fails if a
rotation overwrites the active segment first.
