# Calls and streams waited without a reason or a bound

**Found by** a model that tested the documented limits. A stream on an excluded node waited for all of `outage_grace_s`
while the others served. With one disk at 20 IOPS, submissions waited for 9 s, and nothing bounded that.

**Cause.** A node ended its streams only by the grace period, and a call only by the end of its epoch.

**Fix.** A node ends its waiting streams with a retryable error once a group has served without it for 10 s. A call gets
503 after 30 s, and a listing after 240 s, since it may scan the store.

**What remains.** That disk still delays an acknowledgement, now by 10.5 s at the median, since every member syncs. A
deadline of 5 s was rejected: it would have turned nearly all of those acknowledgements into refusals of requests that
are saved anyway, and their retries would load the disk further.

**Tests.** `call_that_waits_for_a_disk_has_a_deadline` and `exclusion_ends_a_stream_only_outside_an_epoch`, in
`crates/requests/src/tests/stalls.rs`.
