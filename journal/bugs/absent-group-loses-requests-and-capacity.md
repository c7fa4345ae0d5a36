# A group that briefly had no session lost its requests, and its KV capacity no longer counted

**Found by** models that tested several groups and relays.

**Symptom.** After any epoch of the store, the first group to reconnect got all requests. A handover inside a group moved its
streams away from their KV. With unequal groups, a valid prompt got a permanent 400, a request was interrupted, or a
cancellation never ended. The last also happened with equal groups, near their KV capacity.

**Cause.** The leader knew only the connected groups, and assigned every request at once. Without a session, it took the
capacity as unlimited, and saved a release limit that no group could reach.

**Fix.** A group reports the number of groups, and the requests with which its last session ended. A request waits for its
previous group for 400 ms plus 0.25 ms for each token, and at most 3 s. An absent group counts with its capacity in this
epoch, or as unlimited before its first session. Only connected groups raise a release limit. A group that becomes ready
retries the cancellations that did not fit. While no group has a session, a submission waits for up to 1 s after the last one ended.

**Cost.** If the group stays away, its streams continue that much later, and up to 250 ms more. While a group has not
connected in this epoch of the store, a prompt that is too long for the others gets 503, and a request that outgrows them
waits for `outage_grace_s`.

**Tests.** `crates/requests/src/tests/several_groups/absences.rs`.

**Afterwards.** The API history `groups` found a request that was interrupted because the last group failed during its admission.
Its call still gets 503, but the saved request now runs, as it does with one group.

## What a second tester found

A model that recorded histories of several groups found these after the fix. Each has a test in the same file, except the last,
whose test is `context_limit_keeps_the_capacity_of_a_group_that_has_stopped_with_its_store_node`.

| Symptom | Cause | Fix |
|---|---|---|
| While one group flapped, a crashed group's streams never moved. The fix above had caused this | One timer served all groups | Each group has its own |
| SIGTERM of a store node moved streams away from their KV | Both records of a request's group ended, with the group's epoch and the store's | A group that reports KV of a request is preferred |
| One call during a handover moved all streams of an owner with limits | The call went to another group, and the waiting requests followed it | Such an owner's calls and requests wait together |
| Unequal groups ran more of an owner's requests than `--max-running` | A long prompt went to a larger group alone | The owner's other requests move with it, after a prefill |
| After any epoch, a repeated prompt missed its group | Only the session had the index of prefixes | The group keeps one for the next leader, and the leader keeps it for the group's next session |
| `max_model_len` fell when the largest group stopped with its store node | The capacities lasted for one epoch of the store | Each node keeps the last value until every group has reported |

**Cost.** A call of an owner with limits can wait for 3 s. A group's leader hashes each prompt again, and sends up to 1,024 lists of
hashes when a session opens.

**Limits.** The index of prefixes is lost if the group's epoch and the store's end together. A node that starts while the largest
group is absent reports the smaller `max_model_len`. A resume of an interrupted request does not wait for its owner's group.
A drain of the larger group moves an owner's short requests and leaves its long ones, so each group then applies the limits alone.
