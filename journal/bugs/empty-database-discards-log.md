# An empty database file discarded its intact write-ahead log

**Found by.** A model that tested the store.

**Symptom.** With `requests.sqlite3` truncated to 0 bytes, all 20 requests in the log were lost, and nothing was logged.

**Cause.** SQLite deletes the log of an empty database, and the result looked like a new store.

**Fix.** A log beside a database without a page is damage. That check precedes SQLite, so both files are quarantined and
salvaged.

**Tests.** `crates/requests/src/store/tests/salvage.rs`: `log_beside_an_empty_or_missing_database_is_salvaged`. Its
first version failed for a wrong reason, since the first commit had truncated the log that it copied.
