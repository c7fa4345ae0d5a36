# Applied `service_cores` and `memory_limit` had no effect until a restart

**Found by** a model that tested combined features.

| Setting | Cause | Fix |
|---|---|---|
| `service_cores` | A thread with one allowed core counted as a compute thread. Other service threads moved when the new rank had loaded, even if the change was then refused | Compute threads register when they pin themselves. The others move when the node switches |
| `memory_limit` | The server set the limits of its calls once | It sets them for each configuration. The buffers of open calls count against the new limit |

**Tests.** `applied_service_cores_replace_a_single_core` and `applied_memory_limit_bounds_uploads`.

**Cost.** A call takes one more uncontended lock.
