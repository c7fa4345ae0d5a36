# An expired key counted as active

**Superseded** by [wall-clocks.md](../wall-clocks.md). The cost below was a loss of data.

**Found by** a model that tested the clients. After the revocation of an owner's current key, its request kept generating, because its previous key had only expired.

**Cause.** Generations, grants and the check of gateway keys tested only `is_revoked`, and no timer watched for an expiry.

**Fix.** All use `KeyRecord::is_active`. While an active key can expire, each store node checks once a second. A cancellation is permanent, so that test ignores a forward jump of the wall clock in a running process. An open call reads the clock at each poll, so it reports the expiry and not the cancellation, with its request ID.

**Cost.** A node that starts with a clock in the future cancels the requests of owners whose keys have all expired by that clock.

**Test.** `expired_key_does_not_keep_the_requests_of_its_owner_running`.
