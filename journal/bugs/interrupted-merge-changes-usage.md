# An interrupted merge changes usage totals

**Status.** Open. No fix was attempted.

**Found by.** A model that checked a recorded history.

**Symptom.** Eight owners with 60 requests each permanently got totals of 46 to 80. The leader died when only it had the
tombstones of an expiry batch, and again during the merge after its restart. The others then served after `failover`.
No disk was lost or restored. A proxy delayed the leader by 300 ms to widen both time windows. Version 0.5.0 was not tried.

**Cause.** The write of a tombstone adds the request's counts to its account's usage marker in the same transaction. A
merge copies both as independent records, and commits 32 buckets in each round (`crates/requests/src/merge/mod.rs`). If it
ends between rounds, a store can have the marker without its tombstones, and adds those requests again when it erases
them. It can also have tombstones without their marker, and then lacks their counts. Later merges keep the larger
marker, and the erased requests cannot be counted again.

**What a fix would need.** Each store would have to commit a marker together with the tombstones that it counts. Those
lie in any bucket, and a tombstone does not name its account, so a merge would have to stage all of them and apply them
in one transaction, with bounded memory. Alternatively each tombstone could keep its own counts. That changes the store
format, and keeps data about a single request after its deletion.

**Test.** The expected failure is `known_issue_usage_is_exact_after_an_interrupted_merge_of_tombstones` in
`crates/requests/src/tests/open_faults.rs`. It deletes 64 requests in a simulated group, stops the leader after 20
different numbers of steps, and gets totals of 64 and 96. A crash before or after the merge gives 64. It does not
reproduce a total that is too low.

Store format 5 has replaced this design. See [run-counts.md](../run-counts.md).
