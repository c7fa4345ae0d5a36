# One flipped bit in a running store overwrote an intact request

**Found by.** Models that tested the store.

**Symptom.** A bit flipped in SQLite's free list or in a cell's size while the only store was open. Later writes of
other requests then overwrote or cut an untouched request.

**Cause.** Frames have checksums, but SQLite's own structures have none, and were verified only at the start.

**Fix.** A VFS over SQLite's default one keeps a checksum of each page in memory. The verification at the start reads
every page that is in use, and each later read must equal the last read or write. After a mismatch, every access to that
file fails, so the salvage finds the single flipped bit. A header of zeros in the write-ahead log, which matched its
checksum and silently dropped all commits in the log, is now damage too.

**Rejected designs, cost and limits.** SQLite's `cksumvfs` is not in the bundled source. It also needs reserved bytes in
each page, and so a copy of every store at the upgrade, and it accepts a stale page. The checksums take 1 MiB of memory
for each GiB of the store, and one hash for each page that is read or written. A flipped bit in unused bytes of a page
now also causes a rebuild.

**Tests.** `crates/requests/src/store/tests/page_checksums.rs`. Three tests of images had expected a merge to read a
damaged page without noticing. They now expect one rebuild, and intact records in every store.

**Second attempt.** A model that tested this fix found that reading all pages of an installed image reported no
progress, so a slow disk counted as stalled. SQLite's progress handler now reports it
(`check_of_all_pages_reports_progress`).
