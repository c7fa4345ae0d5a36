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

**Read errors in a removed node.** A model that tested the operator's tools found that the single import lost what it could
not read at that moment.

- After 8 s of read errors in one sector, 6 of 20 acknowledged requests got 404 permanently. The import ignored the incomplete
  salvage. `up` now fails before it changes the cluster file or the target's epoch counter. For a permanent error, one start
  with the previous rank count applies the usual wait of 60 s. Repeating that wait in the import was rejected as a second copy
  of the merge's rules. The test is `test_up_keeps_a_node_whose_store_has_an_unreadable_block`.
- A revocation in `api-keys.unreadable-*` was ignored, although the file was readable again. Those files are now merged too,
  and one that is still unreadable is an error. The test is
  `smaller_group_has_the_revocation_in_a_formerly_unreadable_file_of_a_removed_node`.
- A removed node's corrupt list was ignored even if `node-0` had no keys, so the group required none. That is now an error. The
  test is `smaller_group_does_not_start_without_keys_if_the_only_list_is_corrupt`.

Each of these five tests failed without its fix.

**Open.** A model that tested these fixes found that an intact imported store does not supersede a damaged file of `node-0`.
That file stays for the retention, and if it is from 0.4.0, it keeps the text of deleted requests. The import sends no
`FinishMerge`. Doing so would count as the file's first merge, before the remaining nodes and further removed ones are compared,
and a wrong erasure could lose the only copy. It was not attempted. The expected failure is
`known_issue_import_of_an_intact_store_supersedes_a_damaged_file`.

**Later.** [One rule for damaged files](../damaged-files.md) replaced this handling of kept files, and its tests.
