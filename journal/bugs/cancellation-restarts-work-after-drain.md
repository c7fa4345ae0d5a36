# A cancellation restarts work after a drain

**Problem.** An interrupted request may lack tokens that a client received before a crash. Its cancellation generates
them again, and did so even after `caldera drain` had returned.

**Options.** Refusing the call with `group_draining` would leave the request of a revoked key resumable. Ending it at
once would drop delivered tokens. So the cancellation is saved as pending, as during a shortage of KV memory, and the end
of the drain or the next formation continues it.

**Test.** `cancellation_after_the_end_of_a_drain_generates_its_lost_tokens_only_once_the_group_admits_work`, in
`crates/requests/src/tests/waiting.rs`, fails without the fix.
