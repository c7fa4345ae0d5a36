# A short pause of the leader discards the only copy of KV pages

**Found by** a model that read the interactions of features, and reproduced by another.

**Symptom.** The leader paused for 500 ms while its replica was being repaired. The others formed an epoch without it, and the streams
stalled for 7 to 55 s to prefill again.

**Cause.** A planned handover and an exclusion from steps both wait until no member lacks a page. The handover of a silent leader did not.

**Fix.** Both handovers call `may_have_only_kv_copy`. The watch uses only the leader's reports of the current epoch, since a restarted
member's missing pages are in no earlier one. Pages that a follower has missed since the last heartbeat can still be computed again.

**Test.** `paused_leader_stays_a_member_while_its_replica_lacks_kv_pages`.

**Cost.** During a repair, a leader's pause stalls the streams until it ends or the heartbeats time out.
