# Quarantined files kept deleted text

**Found by** a model that tested the core.

**Symptom.** A confirmed deletion left its text on a node in two cases. An operator had removed the quarantined file that
the log named, but not its `-wal` file. Or the node was killed just after the timeout for an unreadable store.

**Cause.** Only databases counted as quarantined files. A file that has timed out is not salvaged again, so nothing said
that the store had copies of its records.

**Fix.** A start creates an empty database beside such a log, which is then salvaged and erased like any other. The first
merge of each process overwrites the copied records in a file that has timed out, at the cost of one scan.

**Tests.** `quarantined_log_without_its_database_is_erased` and
`file_that_timed_out_just_before_a_crash_loses_the_text_of_its_copied_records`.

**Later.** [One rule for damaged files](../damaged-files.md) replaced this handling of kept files, and its tests.
