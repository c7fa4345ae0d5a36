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

**Mistakes in the first fix.** Another model found that a refused start created the new directory, so that `mv` nested
the old one in it, and the node served an empty store after all. The check now precedes the creation, and covers that
location. One flipped bit in the ID also stopped the node, with advice to empty its directory. Nearly equal IDs now
match, and the message first names the remedy that keeps the data.

A rotation whose `history.toml` lacked the last authority, as from an older backup or with the `init` of 0.5.0, stopped
each node. Accepting a directory with the same node names and addresses was rejected, since a trial on the same machines
has those too. A directory now keeps every ID that its bundles have listed, and one common ID suffices, which any backup
has. The random name of the API authority is an ID too, and no version's rotation changes it. It counts only for a bundle from
an earlier `init`, since a model that tested this fix shared one API authority between a trial and production.

Another model found that this again stopped every node after `init --rotate` on a backup from before a rotation by 0.5.0.
A second ID now derives from the API authority. Only a bundle of 0.5.0 has it, or a rotation of an output directory
without `history.toml`. `node_accepts_its_data_directory_after_a_rotation_from_an_outdated_backup_of_version_0_5_0` failed
without the fix. Such a backup has the same files as a second installation of 0.5.0 with a copy of the API authority, so
that one's directories stay accepted, as they were with its old bundles. An `init` without `--rotate` first separates them.
See [the later verdict](../upgrade-completion.md).

**What stays open.** A directory that only 0.5.0 has used holds nothing that derives from its certificates. The site's own
directories look the same at the upgrade, and a node must accept those, so no check of one node can refuse it. Comparing
its epochs or keys with those of the peers was rejected. The site's own disk has none in common with them either if the
others were all replaced, and it is then the only copy. See [the later verdict](../upgrade-completion.md).

**Tests.** `crates/caldera/tests/data_directories.rs`.

**Reproductions.** The two scripts that first showed it wait for every node to serve, so they cannot see a refusal.

**Open.** A model that tested the rotation found a backup without a common ID: one from before a rotation by 0.5.0, if
0.6.0 has used the directory only with new bundles. See [the later verdict](../upgrade-completion.md).
