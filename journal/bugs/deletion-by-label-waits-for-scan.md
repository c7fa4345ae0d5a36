# A deletion by label stopped no request until the store was scanned

**Found** by a script of an earlier release's bug, which a model ran against regressions. With 8,000 saved requests of 63,000 tokens, a choice
kept generating for 9.1 s after `DELETE /v1/requests?metadata[matter]=...` in a new epoch. 0.7.0 did not have the bug.

**Cause.** A fix of the memory limit made the call wait for the leader's directory before it took its permit. The pass over the running
requests, which needs no scan, came after both. The test of that pass calls the request service directly, so it did not see the wait.

**Wrong guesses.** The deletions' own budget and the turns of reads were suspected first.

**Fix.** The call deletes the running requests under one permit, waits for the directory without any, and deletes the rest under another.

A model that tested this saw a stream run for 33 s under a `memory_limit`, until the owner's earlier deletion of 6,400 requests had released its permit.
The first pass now has a budget of its own: `deletion_by_label_stops_a_running_request_during_an_earlier_deletion`. Under a tight limit, it still waits for the
first pass of the owner's earlier deletion.

**Cost.** One more listing of the running requests for each deletion by label, and a second budget of the same size, which the memory plan does not count.

**Tests.** `deletion_by_label_stops_a_running_request_during_the_first_scan` failed 8 of 8 runs without the fix. Its first versions failed with the fix
too: one counted checks of the lease, which streams also make, and the scan of an empty store ends before a stream is read.
`deletion_by_label_that_waits_for_the_leader_delays_no_tokenization` ends its epoch one call later, which is the same point as before.
