# A damaged store counted as current

**Found by.** Two models that tested the store and formation.

**Symptom.** `caldera failover` accepted a store whose write-ahead log read as zeros, and 20 of 20 acknowledged requests were
missing. With `max_missing_nodes = 2`, a merge did not wait for an unreadable sector with the only copy of a request, which got 404.

**Cause.** A salvage counted as complete if its IDs matched any saved checksum, also the old one in the database. The merge
trusted two running nodes, although both can have missed an epoch that lacks two.

**Fix.** Every store that has failed a check counts as damaged until its next merge, since no salvage can show that the file had no
later commit. The metadata says whether the store was closed cleanly, and a missing log is damage unless it was. The merge takes the number of witnesses from `StoreQuorum`.

**Tests.** The tests of a destroyed or missing log in `crates/requests/src/store/tests/stale_files.rs`, and
`merge_waits_for_a_quarantined_file_unless_a_running_node_was_in_the_latest_epoch` in `crates/requests/src/merge/mod.rs`.

**Cost.** A store with a corrected bit or a torn commit no longer counts for a reduced group until it has merged. A clean stop takes one more commit.

**Limit.** A write-ahead log that is truncated or replaced by an older one while its node is down leaves a consistent older store, like a restored backup.
