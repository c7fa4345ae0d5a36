# The manifests of two releases diverged across a rollback

**Found by** a model that tested the operator's tools with both releases.

| Symptom | Cause | Fix |
|---|---|---|
| A second upgrade served a chat template that 0.7.0 had replaced, or waited for erased slices | The manifests of the first upgrade outranked `manifest-1`, which 0.7.0 had rewritten | This release appends a marker to `manifest-1`. Release 0.7.0 ignores it, and removes it at each start. Without the marker, only that file counts, and the others are deleted |
| After a change of the model or the loss of disks, 0.7.0 found no model | Only format 2 was written | Once a group is complete, each node writes its revision in format 1 too |

**Rejected.** Writing format 1 when a revision is opened. After a rollback, 0.7.0 would then lack the previous model, although the new
one never served.

**Tests.** The two `manifest_*` tests in `crates/slices/src/tests/revisions.rs`.

**Cost.** A second copy of the manifest, which has the size of the tokenizer and the headers.
