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

It passes with the smaller encoding below. That encoding breaks the setup of the salvage's reproduction, which expects a
larger store and searches it for the earlier bytes of token IDs. A model that had not written the fix confirmed that, and
its adapted copy passed with 1.6 and 1.25 times the store free.

**The factor of 1.5 is restored.** A measurement showed that even 1.7 was no bound. Version 0.4.0 saved 30 to 400 requests
with token IDs from 1,000 to 2,047, and the table has the size of the upgraded store divided by that of the old one.

| Tokens in each prompt | 10 | 200 | 480 | 860 | 1,900 | 2,900 | 60,000 |
|---|---|---|---|---|---|---|---|
| MessagePack arrays | 1.14 | 1.24 | 1.42 | 1.89 | 1.74 | 1.95 | 1.52 |
| Packed lists | 1.09 | 1.02 | 0.99 | 1.89 | 1.74 | 1.31 | 1.03 |
| Packed lists, in parts of 960 bytes | 1.09 | 1.02 | 1.19 | 1.33 | 1.13 | 1.19 | 1.07 |

Format 4 now saves prompts and tokens as postcard lists, and still reads arrays. That alone was not enough: a body that
grows just beyond half a page takes a whole one. So the upgrade writes smaller parts. The test is
`long_prompts_and_outputs_are_as_small_as_in_format_2`, and that of the parts is
`upgraded_store_of_format_1_is_at_most_1_5_times_as_large`.
