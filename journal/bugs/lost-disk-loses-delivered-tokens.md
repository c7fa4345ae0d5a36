# One lost disk and a model change lost delivered tokens

**Found by** a model that read the documented limits. The simulation reproduced it.

**Cause.** A token left once [either of two logs](../token-sync.md) had synced it. If that disk was lost before the other had the
token, only the same model could generate it again.

**Fix.** Up to three members log each step, and it leaves when two have synced it. With three, one stalled disk still delays no token.
The first fix let a group of two, or of three with one absent, wait for only one log, which kept the loss there.

**Limit.** One member has no second disk. If both disks that had a token are lost, a model change loses it, and the error
reports that with `may_have_lost_tokens`.

**Tests.** `lost_disk_and_model_change_keep_the_delivered_tokens_of_three_nodes` and `..._of_two_nodes`.

**Cost.** A third node syncs each step. A token waits for the second sync instead of the first, so always for a round trip on
the control network. Generation does not wait. With two members, streams follow the slower disk: a stall stops them at once,
instead of at most 256 tokens later, and if a log cannot be written, they wait for the next save to that node's store.
The fault tests have eight nodes, so their gaps do not depend on this.

Two nodes served one stream of `tiny` with 1 ms of link latency, and the follower's data directory was on FUSE. Dev builds ran alternately,
twice each, on 3 vCPUs of a machine with a load average of about 130. Token gaps are in ms.

| | One log: p50 | Maximum | Both logs: p50 | Maximum |
|---|---|---|---|---|
| No fault | 6.9, 6.7 | 32, 14 | 7.4, 6.7 | 94, 32 |
| The follower's syncs stall for 1 s | 7.2, 6.7 | 84, 215 | 6.5, 6.4 | 1,004, 1,007 |
