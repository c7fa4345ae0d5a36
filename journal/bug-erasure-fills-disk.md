# Expiry, salvage and upgrade filled the disk

**Found by.** A model that tested the store.

**Symptom.** With 16 MiB free, the expiry of 250 requests of 430 KB stopped the group. A salvage needed twice the
store's size, and an upgrade 3.1 times.

**Cause.** Transactions were bounded by record counts, and the write-ahead log holds every page of a transaction.

**Fix.** A transaction erases at most 256 parts. It commits all tombstones of a write together, and further transactions
erase the remaining parts, with a truncation of the log before each. A start finds the parts of tombstones that a crash
left. A salvage commits every 2 MiB.

**Rejected designs, cost and limits.** A smaller expiry batch would not help, since the worker joins queued jobs and one
request can exceed the reserve. An erasure costs a commit and a checkpoint for each further MiB. Token IDs take up to 5
bytes instead of the 3 of format 2, so an upgraded store of long prompts is up to 1.7 times as large. The manual had
stated 1.5.

**Tests.** `crates/requests/src/store/tests/disk_faults.rs`: `erasure_of_large_requests_fits_in_the_reserve` and
`salvage_does_not_keep_the_store_in_its_log`. Both logs reached 23 MB before.

**Reproductions.** The upgrade's reproduction waits for status 200 from `/health`, and times out. The upgrade of its
175 MiB takes 8 s and every sampled request is readable, but the new store of 273 MiB leaves 236 MiB free, so `/health`
rightly reports `disk_full`.
