# Run counts, confirmed completions and tombstones with a state

## Problem

Seven known issues of 0.6.0 had one cause: a merge inferred which disk was current, or a tombstone had dropped what the
merge needed. A restored disk defeats every such inference.

- An expiry won every merge. Restored disks therefore erased a request that was resumed since their backup, and no node
  could expire anything outside a group.
- Token counts decided whether a completion beat a cancellation or failure, which failed within one release limit.
- Erased requests were summed in markers that merged by maximum. The totals x+y and y+z of two histories do not
  determine x+y+z.
- The order of an erased request, and the `respond-async` of a retry, existed only in memory.

Fixes for single cases had caused new cases. The principle now is that inference may decide whether to wait, and only
saved, confirmed facts decide a merge.

## The join

A tombstone is the whole state with a flag and a header, without the body and the tokens.

| Fields | Join |
|---|---|
| (`run_count`, `is_expired`) | Lexicographic maximum |
| `is_locally_expired` | AND among the copies with the greatest `run_count`. See [group-retention.md](group-retention.md) |
| `is_provisional`, version, phase, release limit, age | From the copy with the greatest (`run_count`, not provisional, version, tie-breaker) |
| `pending_expiry` | Maximum among those copies. It implies `is_locally_expired` |
| `run_ids` | Union |
| `is_run_unproven` | OR among the copies with the greatest `run_count` |
| Deletion, cancellation, confirmed completion, background | OR |
| `released_count` | Maximum |

## The rules

An abstract model of one request was checked before the code was written: 10.9 million states for three nodes with empty
or old disks, 1.9 million for five nodes, and 40.6 million with one restore. Each rule is there because the model fails
without it. `AB` is a group. `crates/requests/src/tests/counterexamples.rs` runs these histories on the production code.

| | Rule | Without it |
|---|---|---|
| 1 | `run_count` orders copies before the version | A later run inherits an earlier age, and expires early |
| 2 | An erasure is one write that sets a flag. Tombstones join every field, and usage is `released_count` | Only A syncs a deletion, BC completes, and usage loses those tokens |
| 3 | States join first. Unless the result is a tombstone, the longest tokens stay | A rerun on restored disks discards completed output |
| 4 | A run takes two writes: `Running`, then `run_count + 1`. Formation starts a run too | Only A syncs a resume, BC expires, and A revives. Or only A syncs an interruption, BC continues, and A's expiry erases |
| 5 | Both writes say `Running`. Any other phase is held | Only A syncs the second write, BC fails the request, and A revises that |
| 6 | Formation ends an expiry tombstone whose phase is `Running`, with `run_count + 1` | A expires its interruption, BC's second write reaches only B, AC answers 404, and B revives |
| 7 | The epoch marker is in formation's second write. A rejection is an expiry | Only A syncs a submission's second write, the others reject it, and A revives it |
| 8 | A completion's second write confirms it. It wins only if the record has its tokens | Restored disks override it, an unconfirmed one revises a failure, or a rerun is completed without tokens |
| 9 | The leader loads the saved `released_count` | A first write that only A syncs adds tokens to a cancelled request |
| 10 | A deletion by ID or owner marks expiry tombstones | DELETE gets 404, and a run on restored disks revives the text |
| 11 | A store expires locally only outside epochs, after it has served in format 5 | A stale interruption of format 4 erases a later run |
| 12 | With `may_lack_writes`, an expiry tombstone gives 503 | Restored BC answers 404 for A's later run |
| 13 | The first read of an epoch rewrites the state | Unconfirmed states revise final ones |
| 14 | A run has an ID, and outranks an expiry that has another ID for its count. This rule is [later than the model](bugs/expiry-erases-retained-request.md) | Restored BC resumes and expires a request that runs on A |
| 15 | [Any copy restores](group-retention.md#a-run-on-restored-disks) the local expiry of a run in a group that may lack writes. This rule is later too | Restored BC resumes and expires a request that A retains after a raise |

## Options that failed

| Option | Result |
|---|---|
| One count, raised in one write | Rule 4's first history |
| A started and a confirmed count, which was the first design | Three counterexamples without any disk fault: those of rules 6 and 7, and an unconfirmed resume whose started count lets a later expiry erase a running request |
| Tombstones that join the started count | The merge depends on its order, and a copy between the two writes erases an acknowledged run |
| Tokens from the latest run only | The whole record is then a semilattice, but rule 3's history loses output |
| Lineage IDs for disks | A backup copies them |
| Usage counters for each epoch | A repeated expiry counts twice |
| Raft | A majority's commit can be absent from the one surviving disk, and Raft truncates a divergent history that must be joined |

## What the model omitted

- **Rule 8's test.** The model compares the token count with `released_count`. The code asks whether the last token has a
  finish reason. An interruption also yields to an unconfirmed completion, and through a tombstone that could mark a
  shorter rerun as completed.
- **Old rows.** An acknowledged row of format 4 has one run. With none, a rejection on restored disks would beat it.
  An old tombstone absorbs a new one, since a usage marker already counts its request.
- **Damage.** A salvage corrected two flipped bits in an old tombstone, and corrects one in a row. A deleted request's row
  therefore embeds a frame of the old layout. A scan skips it in an intact row, and finds it in a damaged one.
- **Usage of an unread request.** If an epoch ends between a stop's two writes, `released_count` lags behind the output.
  The next formation rewrites such records, as a read would.
- **Digests.** They hash the saved MessagePack form, which omits defaults, so a later field changes no existing digest.

## What the tests found

- The scheduler reports its recovered cache during formation, and that event raised release limits. The extra write
  was taken for formation's first, and the group served one write early. Random schedules found it through rule 9.
- A header first held the output count at erasure. A property test showed that the join was then not associative. Only
  requests of format 3 or earlier, which have no `released_count`, still use that field.

`fault_sequences.rs` enumerates one request of two tokens on three production nodes. A fault is a power loss after any
sync of an epoch, a restore to any earlier state of that epoch, a local expiry or a partial copy. Three faults give 7,732
distinct systems from no request, 25,675 from a running one and 29,675 from an interrupted one. Systems that differ only
in crash counters or in the gaps between versions count as one, so the search is exhaustive only up to that abstraction.

Its first runs failed twice, both times because its oracle lacked an exception of the model. A cancellation under another
model cannot generate lost tokens, so a merge may add delivered ones. The oracle now allows growth only after a reply with
`may_have_lost_tokens`, and that flag only after a model change. The other was the first limit below.

Nineteen mutants each removed one rule or a part of one. The directed tests first missed two, because one test read only
the store that had the tokens, and the other's rerun had too low a count. They now catch all. The enumeration with only two
faults caught ten.

## Costs

| | 0.6.0 | Now |
|---|---|---|
| Synced writes of a resume, and of formation after the merge | 1 | 2 |
| Synced writes of a completion | 1, rarely 2 | 2 |
| Synced writes of a deletion or expiry | 2 | 1 |
| Key and value of a tombstone, without a key name | 24 bytes | 129 to 132 if expired, 157 to 160 if deleted |

A reference to a shared account row would save about 30 bytes. It was rejected because one damaged row would then lose a
day's usage and the owner of each of its tombstones. A deletion by owner scans all rows, about 2,048 for each command.

## Limits without a fix

- **Deletion by label after a restore.** It cannot reach an expired request that revives. A tombstone would have to keep
  the label or its hash, which confirms a guess.
- **A retry after a failover on stale disks.** A new idempotency key and one that only the absent node knows look equal,
  and refusing both would refuse every keyed call. The retry gets a new ID. The stale disks' epoch counters do not order
  the two requests, so deleting either erases both if their bodies are equal.
- **Completions of 0.6.0 and earlier.** A confirmed one on a newer disk and an unconfirmed one on an absent leader have the
  same bytes. The second must not revise a cancellation, and needs no restore, so the cancellation stays, with every token.
  A read in format 5 confirms such a completion.
- **Cancelled requests of 0.5.0 and earlier.** They have no `released_count`, so hiding a returning leader's tokens could
  hide delivered ones. No migration can recover the count, and the request keeps every token.

## Detailed rules

A group whose disks were all restored from a backup serves the backup's state. When a newer disk joins it, every
deletion and cancellation of either history holds, a completion wins over a cancellation or failure, a resume wins over
an expiry, and usage counts each request once. These limits remain:

- A full group on restored disks expires by its own retention.
- A request that the restored group has run returns even if it had expired on the newer disk. A deletion by ID or owner
  prevents that. A deletion by label does not, since an expired request has no labels.

Each **run** of a request, from a submission, a resume or a new
epoch, takes two writes, and so does a completion. The second proves that every member has the first, so a run wins over
an earlier expiry, and a completion over any other end. A submission that was never acknowledged can be erased.
