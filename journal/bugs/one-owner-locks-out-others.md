# One owner locked out the others

**Found by** models that tested connectors and stress. **Symptom:** 16 stalled uploads of one key gave every other owner's document 429.
On a disk of 400 MiB, 15 calls of one owner gave the others `disk_full`.

**Cause.** The budget for bodies and the free disk space had no shares.

**Fix.** An owner gets three quarters of what the others leave, as for unfinished requests. For buffers it gets at most 192 MiB, and a
key gets seven eighths of what other keys leave. A body with a known length is charged before its upload.

The leader's directory sums each owner's saved bytes. It is read for this only once a member's usable space is less than its
store plus 64 MiB, since no owner can exceed its share before. A key gets nine tenths of what other keys leave.
A submission beyond a share gets 429 `disk_share_exceeded`.
A sum in the store's index would have needed a size in each row, and so another store format.

**Tests.** `stalled_uploads_of_one_owner_leave_memory_for_the_documents_of_another` and the two tests of
scarce disk space in `crates/requests/src/tests/resources.rs`.

**Cost.** A lone owner can use only three quarters of the disk. The messages between nodes have changed.

**Not covered.** During the first scan of an epoch, an owner's sum is too low.
