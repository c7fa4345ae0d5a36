# `caldera up` ignored newer stores, and replaced a cluster file with an error

**Found by.** A model that tested the operator's commands.

**Symptom.** After an absence of `node-0`, `up --ranks 1` answered 404 for an acknowledged request and served a deleted
one. A site's cluster file with one misspelt key was overwritten.

**Cause.** `up` looked only at the directories of the nodes that it started, and took any unreadable cluster file for
its own interrupted write.

**Fix.** Before it writes the cluster file, `up` joins the store of each removed node into that of `node-0`, so a crash
repeats the join. It also merges their keys. It replaces an unreadable cluster file only if that has no content.

**Rejected designs, cost and limits.** Comparing epoch counters would skip most joins, but a node that has only begun to
catch up already has the newest counter.

**Tests.** `crates/caldera/tests/local_directory.rs`.
