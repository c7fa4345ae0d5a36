# A KV transfer overwrote pages that were loaded from disk

**Found by** a model that tested real sizes, with a directed case from reading the code. Random fault runs of millions of
tokens had not reached it, and another model had read the earlier guard and judged it complete.

**How it showed.** After a pause of 80 ms on one node, replies had status 200 and other tokens than the reference. The
pages were sealed, so the same request was wrong again without a fault.

**Cause.** Two mechanisms wrote one page.

1. A stream and an exclusion replaced a large chunk with a small one. The large chunk's pages stayed allocated, and were
   marked as missing on the excluded node, although they had no content.
2. The node returned, and the rest of the document began to load from disk into those pages. The guard checked only the
   load's first page.
3. The node loaded a page from its own disk. A transfer then replaced it with the memory of a source whose disk was slower.

That memory is whatever the page held before. Pages are reused across owners, and only a deletion erases free ones, so
the bytes could be another owner's KV. That follows from the allocator; no run traced a wrong reply to another owner's
document. The wrong pages could also reach `kv-pages`: a model that tested the core showed 8 of 12 replies still wrong
after a restart of all nodes, when the target had no file of its own.

**Fix.**

- A load owns its pages until it commits or ends. `plan_transfers` skips them, as erasures already did.
- A missing set describes only computed content. It is replaced when a page gets new content, from a step or a load.
  The old guard is gone, so a partly computed page no longer prevents a load.
- Each rank checks a plan's transfers against its own state, and ends the epoch if it should send a sealed page that it
  lacks, or if a load has yet to write the page.
- The file format has a new context string, so the files of 0.5.0 are removed at the first start.

The other writers were read for the same mistake. A copy for a shared prefix passes its source's missing set to a newly
allocated page. An erasure writes only slots without content. A transfer during a chunk copies layers that both nodes
have computed, and slices wait for transfers. A transfer of a page that the same plan evicts precedes the new rows.

**Tests.**

- `a_transfer_does_not_overwrite_pages_that_load_from_disk` is deterministic, and fails without the fix. It runs in the
  scheduler's simulation, which now has slow disks that lose files.
- `long_documents_with_slow_transfers_and_disks_give_the_reference_output` extends the differential test to real ranks
  with 32 layers, one transferred page a step, blocked and partial disks, replaced chunks and exclusions. Without the
  fix, 6 of 20 seeds gave wrong output, among them both default seeds. With it, seeds 0 to 299 pass, of which 60 run this
  scenario.

**Wrong guesses.** Adding disks to the simulation's random traffic did not find the bug in 200 s of seeds. Nor did the
first four versions of the differential scenario. With one long prompt, each chunk starts right after the last, when the
first page still awaits its transfer, so the old guard held. The bug needs a document that waits between its chunks, as
when a shorter prompt passes it, and a run of several pages on disk.

**Cost.** KV on disk is computed again once after the upgrade. A step with loads builds a set of their pages.
