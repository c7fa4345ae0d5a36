# A store with files or pages of different ages passed as intact

**Found by.** Two models that tested the store.

**Symptom.** A file-by-file backup of a running node had a completed row without its tokens. The merge repaired nothing,
and an image of that store replaced the intact copy. A stale page of rows failed every merge with a constraint violation.
After `cp` over a running node's database, that node kept confirming writes, and 35 of 43 requests were lost with the other disk.

**Cause.** Each value has a checksum, but nothing compared a row with its parts. A target never verified the parts of an
image. A replaced file was recognized only by its inode.

**Fix.** Opening a store or an image compares each row's `part_count` with the index of the parts, and all states with a
checksum in the metadata. A target verifies
the whole image before it erases its own store. Before each write and at each commit, the VFS reads a sentinel page that
every older copy has with other content: the metadata in the database, and the last written page in the write-ahead log.

**Tests.** `crates/requests/src/store/tests/stale_files.rs`.

**Cost.** One more scan of the index at start, one more read of an image on its target, and two cached page reads for each commit.
With 100,000 requests on two nodes, in four alternating runs on an overloaded machine, a start took 1.2 to 1.8 s with 0.7.0 and
1.6 to 1.8 s with store format 6 in the dev profile. The median of a submission was 6 to 21 ms against 7 to 27 ms, and that of a
deletion 4 to 20 ms against 5 to 25 ms. The noise exceeds the differences.
