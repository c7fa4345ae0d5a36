# A deletion on a full disk left the text in the write-ahead log

**Found by.** A model that tested the store.

**Symptom.** `DELETE` answered 200 while the text stayed in `requests.sqlite3-wal`.

**Cause.** The commit succeeded and the checkpoint failed. The repeated batch changed no row, so it skipped the commit,
which was the only caller of the truncation. A crash between the two had the same effect.

**Fix.** `finish_erasure` is a step of its own, which every batch with a write runs before its reply. It does not run at
the start, so a full disk does not prevent that.

**Tests.** `crates/requests/src/store/tests/disk_faults.rs`: `repeated_deletion_completes_an_interrupted_erasure`.
