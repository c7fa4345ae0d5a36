# A stream on a group that was cut off from the store waited for the whole grace period

**Found by** a model that tested relays.

**Symptom.** The other groups completed the request, and its stream got no token and no error until `outage_grace_s`.

**Cause.** A node that cannot reach the store must tell its own isolation from an outage of the store. It asked only the peers
of its group, which a group of one machine lacks, and which a cut of the whole group also affects.

**Fix.** While such a node has a stream, it also asks the nodes of the other groups, once a second. If one of them reaches the
store's leader, the second counts towards the 10 s after which the stream ends with the retryable error.

**Limit.** A node that reaches no other node sees the same as in an outage of all others, in which its stream must wait. A single
group has that limit too.

**Cost.** During an outage of the store, one status query a second from each node with a stream to each node of the other groups.

**Tests.** `stream_ends_on_a_node_whose_whole_group_is_cut_off_from_the_store` and
`stream_outlasts_an_outage_of_the_store_that_exceeds_the_exclusion_timeout` in `crates/caldera/tests/operations/group_maintenance.rs`.
