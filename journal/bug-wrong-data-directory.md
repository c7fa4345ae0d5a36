# A node started on the wrong data directory

**Found by.** A model that tested the operator's procedures.

**Symptom.** The install guide's steps for moving a data directory had no copy. The nodes then served empty stores
without keys, and the old directories kept all text. Separately, an added machine with the directory of a trial
installation made that trial's API keys valid in production.

**Cause.** A node could not tell a first start from a lost directory, and a directory had no identity.

**Fix.** The guide stops the node and moves the files. `init` records each earlier data directory and cluster authority
in `history.toml`, and a node saves its authority's ID in its directory. A node and `doctor` refuse an empty directory
beside an earlier one with a store, and a directory with an unknown ID.

**Rejected designs, cost and limits.** A random installation ID would be missing from existing bundles and backups. A
node cannot move the files itself, since its unit may not write to the old directory. A directory that only version
0.5.0 has used has no ID, and a restore test with the site's own bundles has the site's ID.

**Tests.** `crates/caldera/tests/data_directories.rs`.

**Reproductions.** The tester's two scripts wait for every node to serve, so they now end with a timeout.
