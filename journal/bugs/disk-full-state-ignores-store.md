# With several groups, the state `disk_full` followed the wrong disks

**Found by** a model that tested full disks.

**Symptom.** A full node without a store gave its group the state `disk_full`, although every request was accepted. While a full store node
refused all requests, the other groups reported `serving`.

**Cause.** The state came from the members of the node's own group, and the refusals from those of the store.

**Fix.** With several groups, the state comes from the store's admission, as `/health` does. Each node still reports its own disk.

**Cost.** The problem names only the first full node of the store.

**Test.** `state_of_every_group_follows_the_disks_of_the_store`.
