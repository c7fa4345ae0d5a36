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
