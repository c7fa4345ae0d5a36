# `apply` left a running request without enough KV memory

**Found by** a model that tested the operator's tools.

**Symptom.** After a lower `kv_memory`, a stream stalled for `outage_grace_s`, and ended with `kv_capacity_exceeded`.

**Cause.** No check of a change knew the running requests.

**Fix.** Each node reports the KV capacity of the rank that it has prepared, and the leader the greatest length that a running
request can reach. The command compares them right before the commit. That also covers `memory_limit`, `work_share` and
changes of the machines.

A model that tested this fix changed an added machine's limit after its start. That node does not prepare for the change, so the
command now refuses such a difference while a request runs.

**Tests.** `kv_memory_that_is_too_small_for_a_running_request_is_refused` and
`added_machine_that_has_loaded_with_another_kv_memory_is_refused_beside_a_running_request`.

**Cost.** The length is an upper bound, so a request that would have stopped early also blocks the change. A request that
arrives during the commit can still be too long for the new capacity, as it would be a moment later. It stays resumable.
