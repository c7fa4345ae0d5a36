# Applied `service_cores` had no effect until a restart

**Found by** a model that tested combined features.

**Cause.** A thread with one allowed core counted as a compute thread, so a single service core was never left. Other
service threads moved when the new rank had loaded, even if the change was then refused.

**Fix.** Compute threads register when they pin themselves. The others move when the node switches.

**Test.** `applied_service_cores_replace_a_single_core`.

**Cost.** None.
