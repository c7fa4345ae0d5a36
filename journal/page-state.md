# One owner of page state

## Problem

In 0.4.0 the leader's page pool and each rank's page table both recorded which hash a page had. Eviction was never sent to the
ranks, which inferred it from writes. One write was missed: a request took over an evicted page for a partial match, got no
row, and a purge then zeroed the page's other slots without clearing its hash. The next epoch recovered the page as valid, and
31 of 32 tokens of a follow-up were wrong, on all ranks alike, so no checksum noticed.

Two more faults had the same root. Deletion erased every page of a request's prefix, also when newer requests contained it: with
20 s of retention, 13 of 14 follow-ups had no cached token. And a partial match scanned all children of a prefix, so the leader
slowed down as the cache grew.

## Decision

The block manager alone decides what a page holds. Its cached pages form a forest, only leaves are evicted, and every change
reaches the ranks as an operation: `Seal`, `Evict`, `Retain`, `Release`, `Copy` or `Erase`. A rank's table is a replica, and
each of its writes passes one method that first marks the page as absent. An epoch starts by replacing every table with the
merged one, so a replaced rank knows the whole forest before it has any of its pages.

## How long a page lives

| Option | Assessment |
|---|---|
| Purge by the tag of the last user only | One line. But deleting the newest turn erases a document that older saved turns contain |
| A set of requests on every page | Exact. 100 turns on a document of 1,000 pages are 100,000 entries on every rank |
| Ask the store which saved requests contain a page | It would read and hash every saved prompt at each deletion and formation |
| Each request retains its last page, and a page lives while it is retained or has a child | Chosen. One entry per request. Evicting a leaf moves its entries to the parent |

A waiting request has shared no page yet, so an erasure first lets every sequence in the scheduler retain what it contains.

## The leader's cost per request

Partial matches now use an ordered map, in which the longest match is a neighbour of the searched tokens. Distinct prompts of 20
tokens per second, from 32 Python clients, on `tiny` with one rank on an 8-core virtual machine, in three alternating runs:

| Cached prompts | 0.4.0 | With the ordered map |
|---|---|---|
| 0 to 6,000 | 1,574, 1,846, 1,460 | 1,613, 1,757, 1,929 |
| 30,000 to 36,000 | 1,123, 968, 1,127 | 1,606, 1,817, 1,729 |
| 60,000 to 66,000 | 320, 434, 236 | 1,634, 1,640, 1,652 |

## Recovery at the real size

A full cache of the 1T model has about 165,000 pages, and each of eight ranks reports 12.5 MB. The first merge kept maps keyed
by hash and took 1.04 s. Ranks nearly always agree on a page, so the merge now finds an entry by page number first, and takes
0.23 s. Decoding the reports adds 0.2 s, and building the pool 0.1 s. These are single runs of a development build on a busy machine.

## Checks, and what else they found

The scheduler's simulation drives the real page tables of four nodes. It interrupts steps on some of them, replaces nodes and
changes the memory size. After every step it recomputes each hash from the page's contents and compares every table with the leader's.
At the end it deletes all requests, and no slot may hold a token.

The rewrite closed two smaller gaps in erasure, both found by reading. A page that was copied from one still waiting for its
erasure was not queued itself. And pages beyond the smallest rank's memory were never erased on the larger ranks.

A first version exempted a chunk's pages from erasure from its allocation on. Stale slots then outlived the deletion for as long as
one chunk followed another, which seed 97 of the erasure test showed. They are exempt only once a layer has run.

## A shortage of KV memory

A saved request that did not fit a smaller group was failed, and a final state wins every merge. Leaving it running for ever
would keep its text beyond the retention time and never end its streams. Interrupting it at once would stop background requests
for a shortage of seconds. So it waits for the outage grace period and then becomes interrupted, which needs no new stored state.

## The resulting recovery

A page holds 64 tokens. A full page is **sealed** with a hash of its owner and all tokens up to its end, and is then
immutable and shared. Each plan also tells the ranks what the unsealed last page of each stream holds. When an epoch
starts, the ranks report both kinds of page, and a page survives if every KV head has a copy. The leader tracks which
ranks lack each page. They never read it, and receive it in the background. So after a rank or the leader is replaced, a
stream recomputes about two rows. If all replicas of a head are lost, it loads its pages from disk or recomputes them.
