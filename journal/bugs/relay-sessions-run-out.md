# A store node ran out of relay sessions

**Found by** a model that tested several groups.

**Symptom.** Nodes with another model retried for minutes. Afterwards, healthy nodes without a store gave 503 until the store's epoch ended.

**Cause.** A member numbered its sessions with 16 bits, and never reused a number. Refusing those nodes in the handshake removed
that trigger, but any connection that kept breaking would have used up the numbers too.

**Fix.** The number has 64 bits. Reuse was rejected, since a late reply to a closed session could reach another client.

**Cost.** A relayed call's ID takes about 3 more bytes in each message between the member and the leader.

**Test.** `member_relays_a_stream_after_more_than_65535_closed_sessions_in_one_epoch` in `crates/requests/src/tests/relay.rs`.
