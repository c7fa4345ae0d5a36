# A deleted prompt that seemed to stay cached

## Problem

In one of 299 checks under faults, a prompt that was sent again after its confirmed deletion reported 314 of 315 tokens
as cached. That was 2 s after a restart of all nodes, and the call had seen no outage. 925 directed attempts did not repeat it.
Either deleted KV had survived, or the count was wrong.

## Search

The number was the first clue. Disks hold whole pages of 64 tokens, so after a restart they supply at most 256 of these
tokens. 314 needs a partial page in memory, which the new processes must have computed.

| Path | Finding, by reading |
|---|---|
| An erasure that a crash kept from the disk index | The next epoch lists the request, and purges it |
| A lost retention entry | The page's own entry names a request, which is purged the same way |
| A write in flight | It gets no index entry once its page is gone, and its file is removed |
| The leader's stale list of files | The release precedes the load on each node, so the read fails |
| Tails | One survives only if its request retains the parent page |
| Prefill of the next turn | A purge removes it, and a deleted request accepts no further call |
| A new request before the epoch's first purge | **Possible**, if the rank's thread reported its cache after the stores had merged. Not observed |
| A request that finds its own KV | **The cause** |

## Cause

After several epochs without progress, a request is [quarantined](../crashing-requests.md). Its trial begins after a control
period of **2 s**, stops all other requests, and starts them again afterwards. One that was in prefill, or whose first token
was under way, then finds the KV that it has just computed. The coordinator accepts a higher count until the first token,
because pages from disk arrive late.

This reproduces it without any deletion. Send one node a prompt of 1,500 tokens, and kill the node three times, each 0.15 s
after it serves. Then send new random prompts of 315 tokens from two clients, shortly before the trial.

| Version | Runs with a wrong count | `cached_tokens`, with `outage_ms` 0 |
|---|---|---|
| 0.6.0 | 6 of 6 | 314 three times, and 196 to 299 six times |
| Fixed | 0 of 6 | Below 20 |

The original history was not examined for a trial, but the time, the count and the absent outage all agree.

## Fix

Preemption, a resumed request and a new epoch can inflate the count in the same way.

| Option | Verdict |
|---|---|
| Count only the first start in the coordinator | That start's event can be lost in the cancellation or in a crash |
| Record who computed each page | 16 more bytes for each page in every report and inventory |
| **Count only KV that another request retains** | Chosen. The retention index already knows, also across epochs |

A deletion frees exactly the pages that do not count.

The leader does not know who retains a page on disk, so a request that started again before its count was saved at first reported no hit from
the disks. The leader now asks the nodes, whose indexes know, and their answer precedes the first token. That costs one operation in a plan and one walk
over the request's own pages on each node. A first attempt sent the page's first request with each file. It enlarged every inventory, and
missed a hit after the deletion of that request. The tests are `restarted_request_*` in `scheduler/tests/cache_hits.rs` and `tests/exactness/disk.rs`.

The rank now also reports its recovered cache before the coordinator exists. A submission passes the leader's store after
the query for deleted requests, so the purge precedes it. That query first followed the start of restored requests, which
could then share the pages of a request whose purge a fault had interrupted. A [later history](../store-check.md) showed
that, and the query now precedes formation's writes.

## Backups that a slow disk drops

A KV head with one holder gets a second file on another node, which drops it if its write queue is full. The leader waits
while any node reports a full queue, so a slow disk alone drops nothing. Three cases bypassed that rule:

- The first step of an epoch preceded every report.
- An excluded node sends no reports, and could return with a full queue.
- The backups of an abandoned step were never repeated.

No token was wrong: the page was recomputed if its only disk was lost too. Backups now wait for a report after each of
those events, and are repeated. Both tests in `scheduler/tests/backups.rs` failed before. A page that is evicted from
memory while its backup waits still gets none, since no step may wait for a disk.

A model that tested the disks found that this lost 20 of 40 evicted documents beside one slow disk, with one holder for each head. The slow node dropped
its own writes, and its backups to a healthy disk waited too. Each source now has its own queue, which waits only for its target. The test is
`backups_do_not_wait_for_a_congested_node_that_is_not_their_target`.
