# About 11,000 API keys stopped the group permanently

**Found by.** A model that tested the operator's commands.

**Symptom.** Once the list of all keys, including revoked ones, exceeded 4 MiB, every control connection closed at its
first message.

**Cause.** A node sent its list as one frame.

**Fix.** The list is sent in fragments, and is encoded and decoded outside the threads that send heartbeats.

**Rejected designs, cost and limits.** Merging each fragment by itself could show a revocation before the owner's new
key, which cancels requests. Each change still sends the whole list.

**Tests.** `crates/caldera/tests/operations/keys.rs`: `key_list_larger_than_a_control_message_reaches_the_peers`.
