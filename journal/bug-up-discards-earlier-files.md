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

**Two regressions of that fix.** A model that tested the operator's tools found both.

- The keys were merged at every start. A later corrupt `api-keys.json` was therefore replaced with the removed node's old
  list, which restored a revoked key. They are now merged once, together with the store, and a corrupt target is an error.
  The test is `keys_of_a_removed_node_do_not_replace_a_later_corrupt_list`. Its first version failed with the fix too: it
  copied another running group's cluster file, and its call reached that group. The route was wrongly suspected.
- The import upgraded a store of 0.5.0 with the default retention instead of `request_retention_s`, which restarted the
  retention of requests with `store: false`. It now takes the setting. The test is
  `import_of_format_3_keeps_the_age_under_the_configured_retention`.
