# An independent check of run counts, tombstones and the retention

The model of [run counts](run-counts.md) omitted time, differing retentions, idempotency keys, choices, damage and old
tombstones. This check compared the code with its 13 rules, tried those subjects on three running nodes, and recorded
client histories on eight. The code follows the 13 rules. All four findings lie outside the model.

## Findings

| Finding | Source | Result |
|---|---|---|
| A node that had missed a raised retention copied requests before the markers, and expired them for all nodes | Reading; a simulated merge then lost 33 of 80 | Fixed: [markers are copied first](group-retention.md) |
| A request that was submitted after a confirmed deletion reused 896 of the deleted prompt's 900 tokens of KV. A stalled cable had kept the purge from running, and the next epoch restored the request before its own purge | A history; a directed case then failed 3 of 3 times | Fixed: the purge precedes formation's writes. 0 of 3 |
| A formation during a drain generated the lost tokens of a pending cancellation | Reading, then running nodes | Fixed: it waits for the drain's end |
| A cut-off node, or one old disk, expires a request that stopped before a raise, and its return erases every copy | Running nodes | Not fixed. The manual now states [this limit](group-retention.md) |

Each fix has a test that fails without it.

## Histories

Nineteen histories with random seeds had 125,196 calls, 18,496 requests, 941,421 tokens and 507 faults. They covered both
values of `max_missing_nodes`, unequal retentions from 1 to 15 s, and cuts that outlast the retention. One ran on ext4
images whose power losses discard unsynced data. Rules for the four guarantees, cancellation, deletion, listings and keys
existed. New rules require that usage never falls and survives expiry, that no file keeps the label of an erased request,
and that a deleted prompt is not cached even after a fault. The checker detected all 24 planted defects.

One violation was the reused KV above. Each other one was a fault of the checker:

- Four rules predated documented behaviour: an error event for each choice, one prompt count for all choices,
  `choice_not_found`, and the 5 s for which a request runs on during a drain.
- Usage differed twice, after a conflicting body had reused an expired key. The rule first omitted those requests, and then
  counted a listed one twice. The product's totals matched the calls exactly.
- 24 streams were silent for 3 to 5 s. Each was on a killed process that a busy machine took that long to remove.
- Three calls got 503 during a readmission that the recorder had not counted as part of its fault.

`run_faults.py`, with both values of `max_missing_nodes`, and `run_histories.py` had no violation. They ran before the
fix of the purge.

## Directed cases that passed

| Subject | Cases |
|---|---|
| Local expiry | After a kill, a cut and a restart, no file has the text, the token logs are empty and the next group has no KV. Usage and cursors stay, and the key is free |
| Retention | Lowered with an absent node; a current disk with a shorter setting; `store: false`, also after `previous_response_id`, was erased after 901 s in a group and on its isolated node |
| A resume after a local expiry | One of three choices returns, and replays from that disk alone. A retry gets `choice_not_found`, and deleting choice 0 erases it |
| Deletion after expiry, then a restore | ID, first choice, owner and `--all` hold. A label does not, as documented. Another owner's deletion has no effect |
| Format 4 | Deletions before and after the upgrade merge with exact usage. `last_id` of a request that 0.6.0 erased gets 400 |
| Damage | Destroyed rows and tombstones on two nodes change no status or usage |
| Calls during a run's writes | 1,033 requests with concurrent resumes, closes and cancellations beside a paused member had one final state each, and exact usage |
| Synced tokens | 24 streams replayed every delivered event after all nodes were killed and the model was changed |
| `respond-async` in a retry | It holds after a restart of all nodes |

## Verdicts

- **A retry after a failover on stale disks gets a new ID: confirmed, no fix.** The stale disks have no trace of the key.
  Deleting either call erased both, with their later choices.
- **Completions of 0.6.0 and earlier: confirmed, old versions only.** A completion of 250 tokens lost to a cancellation on
  restored disks and kept all its tokens. In format 5, the same history ended as `completed`.
- **Cancelled requests of 0.5.0 and earlier: confirmed by reading and in the simulation.** No byte says which tokens were released.

The changed assertions in the store's tests and in `tests/faults` follow from the new behaviour, and the former expected
failures of the store have ordinary tests. One assertion accepted an expiry where it meant a deletion, and is strict again.
`tests/api_history` and `tools/history` were unchanged.
