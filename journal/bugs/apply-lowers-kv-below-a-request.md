# `apply` left a running request without enough KV memory

**Found by** a model that tested the operator's tools.

**Symptom.** After a lower `kv_memory`, a stream stalled for `outage_grace_s`, and ended with `kv_capacity_exceeded`.

**Cause.** No check of a change knew the running requests.

**Fix.** Each node reports the KV capacity of the rank that it has prepared, and the command passes the least to the leader.
At the commit, that compares it with the greatest length that a running request can reach, and holds longer submissions for the next epoch. That also covers `memory_limit`, `work_share` and
changes of the machines.

A model that tested this fix changed an added machine's limit after its start. That node does not prepare for the change, so the
command now refuses such a difference while a request runs.

Another model found that absent and drained nodes, and added ones without the model, counted as unlimited. The members now predict
the capacity of each such node, if the change adds it or lowers that. Without a `memory_limit`, they assume their own memory.

**Tests.** `kv_memory_that_is_too_small_for_a_running_request_is_refused`,
`kv_memory_of_an_absent_node_that_is_too_small_for_a_running_request_is_refused`,
`submission_that_exceeds_the_kv_memory_of_a_committing_change_is_not_admitted` and
`added_machine_that_has_loaded_with_another_kv_memory_is_refused_beside_a_running_request`.

**Cost.** The length is an upper bound, so a request that would have stopped early also blocks the change. A held submission
is judged by the new capacity, like any later one. So is an interrupted request that is resumed during the commit, which stays resumable.
