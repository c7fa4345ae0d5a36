# A slow disk, a kill and a model change lost delivered tokens

**Found by** a model that tested the documented limits. With the store threads stopped for 0.5 s before the kill, 110 of
220 delivered tokens stayed.

**Cause.** The token log needs no sync, but its writes queued behind the store's syncs. It also skipped tokens that a
pending write held, which left a gap if that write stalled. Another model cannot generate the lost tokens again.

**Fix.** The log has its own thread, and gets every token but the last. The store thread appends whatever is queued
before it erases, so no token follows its deletion.

**What remains.** A power loss, a file system that blocks even buffered writes, or a kill in the last step still loses
tokens, which a changed model cannot restore. Only a sync before the release of each token would prevent that. It was
not built: any slow disk would then pause all streams, and one of 20 IOPS would add at least 100 ms to each token. A
drain before a model change avoids the loss.

**Cost.** One thread on each node.

**Test.** `delivered_tokens_survive_a_blocked_store_thread_a_kill_and_a_model_change`, in
`crates/requests/src/tests/stalls.rs`.
