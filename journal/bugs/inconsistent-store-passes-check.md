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

Release builds of 870e0e86 (0.7.0) and ff04eebb (store format 6) ran alternately, three times each after one warm-up. Two nodes with `tiny`
had 100,000 requests in stores of 128 MiB on ext4. Both nodes and the client shared 3 of the 32 vCPUs of a Xeon virtual machine. **Other
programs kept its load average at 65 to 78**, and used the same disk. Each run timed the start until `/health` was 200 on both nodes, then 300
sequential calls of one token, and then their deletions. A cell lists the runs in order, in ms.

| | 0.7.0 | Format 6 |
|---|---|---|
| Start, polled every 50 ms | 1,450, 1,362, 1,566 | 1,504, 1,452, 1,507 |
| Submission, median | 4.97, 4.77, 5.03 | 5.48, 4.64, 4.47 |
| Submission, p90 | 12.7, 8.2, 16.8 | 16.0, 5.4, 12.8 |
| Deletion, median | 4.03, 4.01, 3.74 | 4.92, 7.71, 4.37 |
| Deletion, p90 | 4.8, 4.7, 4.8 | 11.1, 24.0, 5.1 |

The start and the submission differ by less than the noise. A deletion was slower in every pair, by 0.6 and 0.9 ms, and by 3.7 ms in the noisiest
run. The cause was not traced. The runs precede the [fixes for full and bad disks](one-disk-stops-group.md).
[Later runs on an idle machine](../measurements-0.8.0.md#the-store-on-bd6647d8) include them.
