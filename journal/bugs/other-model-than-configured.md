# The group served another model than its file named

**Found by** three models that tested joints, scheduling and slices.

| Trigger | Cause | Fix |
|---|---|---|
| A mistyped `model`, and restarts one by one | A node took any peer's offer, whatever its name | Only a node that has never had a model takes an offer with another name. It saves both names, so a source's file may still have another path |
| Another read-only image with equal timestamps at the same path | The digest cache identified a file by path, inode, size and times | The key includes the file system's ID. A file on a local read-only superblock is hashed at every start |
| An `hf:` cache without `generation_config.json` | A node searched its caches offline | It completes the copy first. If the hub lists a file that cannot be fetched, the start fails |

A copy that may be incomplete is still used, with a warning, if the hub is unreachable. Other programs do not record which
files a repository lacks, so a refusal would stop complete copies on machines without a connection.

**Tests.** `node_waits_for_a_mistyped_model_while_its_peers_offer_the_previous_one` and
`node_does_not_serve_a_cached_copy_that_lacks_a_file_of_its_repository` in `operations/slices/changes.rs`, and
`file_in_a_read_only_image_gets_no_cache_entry`.

**Wrong guesses.** Loop devices reuse their numbers, and a reproducible build fixes the file system's ID. `ST_RDONLY` is
also set by the systemd unit's read-only mounts, and mount IDs change at each of its starts.

**Cost.** The first start after the upgrade hashes the model again, and so does every start from a read-only image.
