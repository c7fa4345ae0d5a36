# The weight cache or a download filled the disk, and no node downloaded while the first was down

**Found by** a model that tested slices.

| Effect | Cause | Fix |
|---|---|---|
| Every request got `disk_full` | The weight cache left 1% of a small disk free, and the store needs 256 MiB | It leaves at least 1 GiB |
| A node had no room for its slices | A download checked no free space, and its partial file stayed | A download that does not fit never starts. A node that gets the model from its peers deletes the partial files in its default cache |
| No node downloaded an `hf:` model | A node waited for a failure of each earlier node, also of an unreachable one | Only reachable nodes count |

The complete parts of an interrupted download stay, and so does everything in a cache that `HF_HOME` names.

**Tests.** `weight_cache_leaves_room_for_requests_on_a_small_disk`, `download_that_exceeds_the_free_space_does_not_start`,
`partial_files_are_deleted_and_complete_ones_stay` and `first_reachable_node_may_download`.

**Cost.** A disk with less than 1 GiB to spare gets no weight cache. Two nodes that start together may both download.
