# KV pages on disk

## Problem

A document of 64,000 tokens takes about 8 minutes to prefill on the 1T model, and its KV is 2 GB on each machine, which an SSD reads in a second.
Yet every restart lost all KV, and so did the crash of one node if no other held its KV head. After SIGKILL of all nodes during `patents-16`,
the streams waited over 5 minutes. KV is client text, so whatever reaches a disk must also leave it with its request.

## Decisions

None of the rejected options was built.

**Each node owns its disk, and the leader mirrors it.** Nodes apply the page operations that they already get, and report each file that they
add or remove.

| Option | Why not |
|---|---|
| The leader decides each write and eviction, as for memory | Disks differ in size, fill up and fail alone, so the leader's catalog would need reports anyway, and a second recovery protocol |
| No catalog: ask the nodes for each new prompt | One more step before every first token, and admission could not tell a document on disk from a cold one |

A stale mirror only makes a read fail. The load then commits the pages before that one, and continues from the other copy or by prefill.

**Keys come from the tokens.** Erasing a stored key in the deletion's transaction would need the keys in the request store, with a table
of which requests share which page, and a write there for each sealed page. But the page hash already is a secret that only the saved requests
can produce. So it is an input of the key, and the disk holds only a one-way hash of it. The deletion's transaction thereby removes the
means to derive the key, also for a write that is still queued. A guess of the text could still be confirmed, so each file also has a random secret
in the index, which is overwritten one step later.

**One file for each head of a page, and one index.** A slab would be faster for small pages, but would need hole punching to return space, and a
damaged file system block would be harder to isolate. Metadata in the files' headers would make a start open every file. The index has
128-byte slots with their own checksums, and is never synced except after a deletion. After a power loss a page may therefore lack the entry of the
request that retains it, so each page also names the request that created it; such a request contains the page, so keeping it is always right.

**Loads go into the sequence's own pages.** Reader threads decrypt into buffers, and the rank's thread copies at most 64 MiB a step into the cache,
which no other thread touches. The sequence is not ready meanwhile, as during a transfer. Pages are sealed as they arrive, so a second request that
shares the beginning does not wait for the end.

**Tokens are saved twice a second.** With the KV on disk, the wait after a crash became the up to 10 s of tokens that were generated again one
step at a time. A log of tokens without a sync would remove that for SIGKILL, but not for a power loss or a lost leader, and would be a second file with
client text. Unsynced commits in the store would make each power loss look like a damaged log. So the synced save became frequent, and backs off on a slow disk.
The first factor was 20 times the last save's duration; on a busy machine one slow sync then cost over a second of tokens, so it is 5.

**Two nodes also log each step's tokens, without a sync.** That was first rejected, as above, but every crash still cost up to half a second of steps. The log
holds no state, and a node joins it into its store when the next epoch begins, as it does with the backups in its memory. So a stale, damaged or missing log
changes nothing but the time. Each save overwrites what it supersedes, and a deletion also syncs that. After a power loss the tokens are still generated again.

**Interrupted streams come first.** A trace of a restart showed the first stream continue after a few steps, and the others then recompute their last pages at 16 rows a
step, to protect its gaps. Such a stream now gets its rows at once. While the disks deliver more than a step takes, steps that only load may also fill 120 ms of each gap.

## Measurements

The times until streams continue are in the docs. With a wiped disk or 7 ranks they miss 5 s on virtual machines whose links carry about 0.5 Gbit/s.

**Loading.** One rank of `narrow-96` with 6 threads on 8 vCPUs loaded 3.2 GB in files of 0.5 MB, none of them in the kernel's cache. The time includes the
requests' first token. "Disk" is four threads that only read the same files. Rates are in GB/s, for 2 or 3 runs.

| Guest memory | Disk | Load | Disk, later | Load that drops each file from the kernel's cache |
|---|---|---|---|---|
| Touched just before | 2.6-2.7 | 2.3-2.5 | 2.1-2.2 | 1.8 |
| Free for 12 s | 1.1-1.4 | 0.44-0.47 | 1.2-1.4 | 0.66-0.75 |

The first runs gave 1.0 against a disk rate of 3, and the guess was too few readers. But 4, 8, 16 and 32 all gave 1.0 to 1.4. The virtual machine returns free
memory to its host, so each first access is slow, and a load touched two new pages for each one that a plain read touches. Dropping each file after its
read halves that. So loading reaches over 80% of the disk's rate on memory that is resident, and 53% otherwise.

**Writing.** `short-16` on two ranks of `narrow-96` on 8 vCPUs, with and without `--kv-disk 0`, 8 runs each in the order ABBA on each of two machines: means of 38.3 against 37.4
and 43.0 against 40.6 tokens/s, so **4%, which misses the target of 2%**. Single runs varied by more than that. This case writes about 20 MB/s on 8 cores, and the 1T model would write 12 MB/s on
each machine. During `patents-16` on `full-width` the leader's writer and store threads together used 0.3% of one core; no comparison of rates was made there. Not tried: reusing the write buffers, and direct I/O.

**Writing, second round.** The allocator maps each buffer above 256 KiB, so every write cost the rank's thread its page faults, and every release interrupted all compute threads.
Buffers are now reused, and a decode step copies one page or a sixteenth of the unsaved ones. The same comparison as above, with 16 runs each on one machine, gave means of 46.3 against 46.9
tokens/s. That is **1.3%**, with a standard error of about 2%. The mean p99 gap was 28.1 against 26.5 ms. On 8 ranks and 32 cores of an AVX2 host, the two later of three rounds differed by under 0.3%.
In `cold-prompts` on the 2 ranks, the p99 gap fell from 65-75 ms to 57-60, against 51-70 without the disk.

**Loading, second round.** Reads now bypass the kernel's cache. `measure_restart.py --cases load` ran on the same model and kind of machine, in alternation, just after the memory
was touched. "Disk" is now four threads with direct reads.

| | Load, GB/s | Disk, GB/s |
|---|---|---|
| Through the kernel's cache | 1.9, 1.7, 1.35 | 2.3, 1.85, 1.3 |
| Direct | 2.6, 1.8, 1.9 | 2.8, 2.1, 2.1 |

The disk's own rate varied more than the two differ. Without the touch, both loaded 0.6 to 1.0 GB/s in most runs. One thread touches new memory at 0.3 to 0.5 GB/s on
these virtual machines, so that limit is the host's, and the wrong guess was that the kernel's cache caused it.

**Restarts, second round.** `measure_restart.py` with the documents of `patents-16`, and links of 1,200 us and 3.333 Gbit/s. Seconds from formation until the last stream
continued, for every run. All tokens equalled those of a run without the fault.

| Model and machine | Case | Before interrupted streams came first | After |
|---|---|---|---|
| full-width, 32 vCPUs | SIGKILL of all | 1.9 | 2.8 |
| | And the leader's disk wiped | 3.2 | 2.6 |
| | And a return with 7 ranks | | 2.8 |
| wide-moe, 8 vCPUs | The leader's disk wiped | 7.3, 5.0, 6.6, 6.8 | 6.4, 4.3, 5.2 |
| wide-moe with 8 KV heads and no standby copies, 8 vCPUs | One node killed | | 3.2, 3.4, 2.7 |
| | SIGKILL of all, and the leader's disk wiped | | 9.8 |

With the token log, no run in which all nodes died generated a delivered token again. The second run of the first row also had cold files and no weight cache. On 8 vCPUs
the ranks have a quarter of the cores, which they share with the readers. When a KV head loses its only holder, every node reads its pages again, since a page is cached whole or not at all.

## What went wrong

- A load into a partly computed page that one node lacks could be overwritten by the delayed transfer of that page. This was found by reading, and has no test. Such a page is now computed.
- `cached_tokens` was 0 for a document from disk. The engine's tests read the last progress event, and the request's record kept the first. Only the
  test on real processes found it.
- To make room for a page that was itself the victim, the cache also evicted its parent. A document larger than the cache lost one page too many.

## The resulting rules

- **Copies.** Every node that holds a KV head in memory saves it. A head that only one node holds is also sent to the
  next node's disk. A lost copy is written again when the page is next in memory.
- **Size.** `kv_disk` bounds it on each node, and defaults to a quarter of the file system. 0 disables it and erases the
  files. Eviction is fair between owners, as in memory, and takes a document's last pages first. A node keeps at most 33
  million tokens.
- **Free space.** The cache shrinks when the disk has less than 2 GiB plus twice the size of the request store free, and
  by 1 GiB when a write exceeds a quota. It writes at most 4 MiB before it lets the disk rest, so that the store's syncs
  do not queue.
- **Damage.** A file that is damaged, missing, of another page or of another model fails authentication and is removed.
  The page then comes from the other copy, or is recomputed. A disk that delivers nothing for 3 s is not read for a
  minute. If the ranks ever disagree about a step, all files are erased.

Each KV head of a page is one file with a random name, encrypted with AES-256-GCM. Its key is derived from a random
secret, which only `kv-pages.index` holds, and from the model's fingerprint, the KV head, and the hash of all tokens up
to the end of the page. No file holds that hash. So once `DELETE` has erased the last request that contains those
tokens, the file can be decrypted only by someone who already knows them. In the next step each node overwrites the
secret, syncs the index and removes the file.

A node that was absent reports the request IDs in its index when it joins a group, and erases the files of those that
are deleted or unknown.
