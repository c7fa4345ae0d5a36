# An import cancelled or deleted the group's own request

**Found by** a model that tested the store. The other cases are from reading.

**Symptoms.**

1. A test installation cancelled its copy of an interrupted request. Importing its directory cancelled the group's own.
2. Deleting an imported request also deleted an own one with the same owner, key and body.
3. After a crash between the two renames of `--yes`, the command said that the directory had no request store. Its requests
   were in `requests.replaced-*`, and the checks for a previous or unreachable store missed them too.

**Cause.** The [previous fix](import-changes-own-requests.md) lowered the version of an imported copy. A join also takes flags,
the run count and the longest tokens, which ignore the version. A directory counted as a store only with `requests.sqlite3`.

**Fix.** A state has a provenance. The group's own copy replaces an imported one with its body and tokens, unless a leader has
written the imported one: clients may have seen that, so it joins like a restored disk. Imported copies join each other as before.
The deletion of an imported request skips own ones. The reverse still erases both, or a retry would replay the deleted call.
A quarantined database counts as a store, so the repeated command salvages it.

**Rejected.** Dropping imported cancellations. One that only a single imported directory has would be undone by a stale one.

**Remains.** A request that the group has got by an import takes the changes in any later import of it.

**Tests.** `crates/requests/src/tests/imports.rs` and `import_continues_after_a_crash_between_the_renames_of_its_databases`.

**Cost.** Store format 6 and protocol 8 have one more field, which only imported rows save.
