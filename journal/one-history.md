# One history, final expiry and committed membership

## Problem

Release 0.8.0 listed 13 kinds of lost data and wrong answers. Its fixes had added cases and weakened 15 promises, and a record's state
no longer had a true join. An [independent check](check-of-0.8.0.md) traced most entries to three features: histories that merge by
themselves, expiry that can be undone, and machines that are recognized by heuristics. These rules remove the causes.

## The rules

| Rule | State |
|---|---|
| 1. Two histories never merge by themselves | Model-checked, not built |
| 2. Expiry is a deletion | Model-checked, not built |
| 3. Membership is committed, never inferred | Model-checked. Built: [a move keeps the machine](bugs/second-restore-after-move.md), and [applied settings stay](applied-settings.md) |
| 4. [A model is its hash](model-versions.md) | Built |
| 5. [No wall clock causes an irreversible step](wall-clocks.md) | Built |
| 6. Old formats are migrated off the live path, in one module | Not built |

The first three follow in their checked form. **Bold** clauses are corrections of the first draft.

**Rule 1.** A store has a random history ID. After all members have merged, and before any write is confirmed, each saves a marker in
its bundle, with that ID and **the epoch's ID**.

- The members serve only if their stores have one history, and have together merged **the epoch of every member's marker**.
- **A store that its own marker does not confirm counts as empty, and adds nothing to a merge.** It then catches up without a command.
- Otherwise they wait for one command, which draws a new history ID and lists the earlier ones that it has seen. A machine whose marker has one of those may join with an empty disk.
- A disk of another history is refused and kept. `store import` adds its holds, then its requests, and then its deletions unless they are held. It never applies an expiry.
- **An import restores a held request that the importing history has expired.** It raises that request's `import_count`, and nothing else does.

**Rule 2.** Only an epoch that lacks no write expires a request, and never a held one. No node expires anything by itself.

- **An expiry has two writes.** The first is a phase, `Expiring`, which keeps the content, refuses a resume, and loses to a later version like any
  phase. **An epoch that completes it first writes it again, with its own counter.** The tombstone follows once every member has that.
- The join is the maximum of (`is_deleted`, `import_count`, `is_expired`, version). Nothing withdraws a state.
- Only a full epoch confirms a hold.

**Rule 3.** The configuration names each machine by an ID in its bundle. Only `apply` or rule 1's command admits one.

- **An admission has two writes,** as `apply` has today. An epoch that finds the first completes it, and does not serve.
- Unused bundles with empty disks authorize one first start. **A node without a store also marks its bundle as used.**

## The model

`crates/cluster/tests/formation/history_rules` runs the rules in stateright. One transition is an epoch with one operation, which a crash can
end after the merge, the markers or any write, on any subset of the members. The operations are a resume, an expiry, a deletion, a hold, an
import and an admission. Faults empty any disks, exchange any with a backup or a newer disk, copy a store to another machine, or restore a bundle too.

It checks that a serving epoch has every confirmed write of its history, that histories stay apart, that no resumed or held request is erased, that
no deletion is undone, and that one disk of the latest epoch restores the group without a command.

Removing any clause gives a violation, and CI checks each. A, B and C are a group of three.

| Without | Shortest violation |
|---|---|
| Separate histories | A and C are emptied and accepted. B then merges with A |
| The check of markers, or of every member's | A and C confirm a write and are emptied. B has reached its own marker, and the full group serves its old store |
| Epoch IDs in markers | A and B merge epoch 1, crash and get empty disks. The full group also takes counter 1, and writes. The first disks return, and seem current |
| Unconfirmed stores count as empty | A disk has an unconfirmed erasure, and is replaced. The full group confirms a hold. The disk returns, and erases the request |
| The epoch lacks no write | A and B acknowledge a resume. A's whole image is restored, and A and C expire the request |
| Two writes of an expiry | A crash leaves the tombstone only on B. A and C acknowledge a resume, and B returns |
| The repeated first write | A has an `Expiring`, and B a later, unconfirmed resume. A and C erase the request on C only. A and B then acknowledge a resume |
| Imports skip expiries | The other history's expiry erases a request that this one has resumed |
| Imports restore held requests | A restore loses a hold, the new history expires the request, and the import cannot bring it back |
| Holds need a full epoch | A crash leaves a deletion only on B. A and C confirm a hold, and B returns |
| Admission | B and C write. A forms a full group with two new machines of their names |
| Two writes of an admission | A alone has B's replacement, and serves with it. A alone then has B's return, and serves with B while C serves with the replacement |
| Marks on nodes without a store | The store moves to machines that have only computed, and they start an empty one |

### Larger runs

With all clauses, no run found a violation. `CALDERA_ALL_ACTIONS` repeats them. The command counts as a fault, and the last epoch only reads and imports.

| Machines | Operations | Epochs | Faults | States |
|---|---|---|---|---|
| 3, and 2 further | Admissions | 6 | 0 | 6,534,828 |
| 3, and 2 further | Admissions | 4 | 1 | 2,031,847 |
| 3, and 3 further | Admissions | 3 | 1 | 1,325,101 |
| 3, and 1 further | Admissions | 3 | 2 | 330,402 |
| 5 with up to 2 absent, and 1 further | Admissions | 3 | 1 | 5,502,143 |
| 3 | Admissions | 4 | 3 | 7,915,309 |
| 3 | All | 5 | 0 | 563,006 |
| 3 | All | 4 | 1 | 1,716,678 |
| 3 | All | 3 | 2 | 534,407 |
| 2 | All | 4 | 3 | 933,531 |
| 3 | All | 4 | 1 image | 1,085,950 |
| 3, and 1 of another group | All | 3 | 2 | 2,479,962 |

A run with three further machines, three epochs and two faults was stopped after 11 minutes and 6.7 GB.

**Wrong guess.** The first model admitted a machine in one write, and passed every run of three epochs. The violation needs four, with two
interrupted admissions. The bounds are small, so the builder should check the real state machine too.

### What the model leaves open

- A restore of a bundle with its disk, or of a snapshot from the current epoch, leaves no trace. Reduced groups therefore keep `may_lack_writes`.
  One such restore is tolerated, except that an expiry on the absent node can erase a request that such a group has resumed.
- An online backup must not count as having merged its epoch. A read-only bundle has no marker, so it needs another place for one.
- A command beside machines that still serve, a second installation of unused bundles, and exact clones give two groups. The first two have
  different histories, and never merge.
- A crash during the command's merge can leave disks of both histories. The newer ones have everything, and the others are refused until they are emptied.
- Not modelled: API keys, several requests, clocks, changes of the node count, damaged stores, and the migration, in which the stores of one cluster derive one ID.

## Procedures that have changed

Reproductions of earlier bugs that follow these procedures of 0.8.0 now end with a refusal that names the new step.

| Reproduction | New step |
|---|---|
| `apply_loads_new_tokenizer_beside_old_weights`, `digest_cache_serves_old_weights_from_new_image` and `replay_changes_after_tokenizer_edit` restart with other files at the same path | `model_version` |
| `deleted_refs_main_keeps_old_hub_revision` expects the new revision to serve by itself | `model_version` |
