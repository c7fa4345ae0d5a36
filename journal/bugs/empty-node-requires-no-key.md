# An empty node requires no key if the group's only key list is corrupt

**Found by** a model that tested the fixes in [up-discards-earlier-files.md](up-discards-earlier-files.md).

**Symptom.** In a local group of two, `node-0` has lost its directory and the key list of `node-1` is corrupt. `caldera up --ranks 1`
refuses to start and advises "start once with the previous --ranks". In that group, `node-0` generates without a key, while `node-1`
answers 401. `--ranks 1` stays refused afterwards. 0.5.0 also generates without a key.

**Cause.** Only the import from a removed node checks for this state. A peer's corrupt list does not make an empty node require a key.

**Fix.** A damaged list is replicated as a [placeholder](../confirmed-keys.md).

**Test.** `empty_node_requires_a_key_if_the_only_list_is_corrupt`.

**Second review.** Confirmed by reading: an empty node generates nothing until it has every peer's list, or the list of an epoch.
