# The steps for a removal and a replacement failed with the default settings

**Found by** a model that followed the manual as a new operator.

**Symptom.** With `max_missing_nodes = 0`, `caldera drain --node` was refused before a removal. `caldera apply` found no serving group for
a replacement or a lost address, since the old machine must be off first.

**Cause.** The steps were written for `max_missing_nodes = 1`.

**Fix.** The manual names the `caldera failover` that must precede such a change, and the restart that works without standby copies.
The commands are unchanged.
