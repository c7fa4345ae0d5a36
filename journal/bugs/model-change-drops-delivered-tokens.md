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

**The loss is no longer silent.** A read reported the shorter output with a plain `model_changed`. The saved release
limit bounds what clients have, so a request that ends with fewer tokens now has `may_have_lost_tokens` in each error,
and its message says so. An orderly shutdown lowers the limit to the saved tokens, and gives no such report. After a
kill it is usually a false alarm, because the token log does not record whether it is complete.

**Cost.** One thread on each node.

**Tests.** `delivered_tokens_survive_a_blocked_store_thread_a_kill_and_a_model_change`, in
`crates/requests/src/tests/stalls.rs`, `request_reports_lost_tokens_only_if_a_crash_precedes_a_model_change`, and on real
processes `errors_report_the_tokens_that_a_power_loss_and_a_model_change_have_lost`.

**Later.** A token is now [synced before it leaves](../token-sync.md), so only a lost disk loses one.
