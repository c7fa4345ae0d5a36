# Deleting `refs/main` had no effect in a cluster, and `HF_HOME=~/hf` was not expanded

**Found by** a model that tested slices.

**Cause.** A node opened its saved manifest before it considered a download. The variables were used as literal paths.

**Fix.** A node that was a source, and whose cache has a complete snapshot but no `refs/main`, downloads first. Its peers
then follow, as for any new files on a source. A cache that was deleted altogether still means that the node uses its
slices. Paths from the environment get the expansion of `~` and of variables that `huggingface_hub` applies.

**Test.** `source_without_refs_main_takes_the_latest_revision_and_its_peer_follows`, whose `HF_HOME` starts with `~`.

**Cost.** After `refs/main` is deleted, that node waits until it reaches the hub, as a single node does.
