# One lost disk and a model change lost delivered tokens

**Found by** a model that read the documented limits. The simulation reproduced it.

**Cause.** A token left once [either of two logs](token-sync.md) had synced it. If that disk was lost before the other had the
token, only the same model could generate it again.

**Fix.** Up to three members log each step, and it leaves when two have synced it. With three, one stalled disk still delays no token.
The first fix let a group of two, or of three with one absent, wait for only one log, which kept the loss there.

**Limit.** One member has no second disk. If both disks that had a token are lost, a model change loses it, and the error
reports that with `may_have_lost_tokens`.

**Tests.** `lost_disk_and_model_change_keep_the_delivered_tokens_of_three_nodes` and `..._of_two_nodes`.

**Cost.** A third node syncs each step. A token waits for the second sync instead of the first, so always for a round trip on
the control network. Generation does not wait. With two members, streams follow the slower disk: a stall stops them at once,
instead of at most 256 tokens later, and if a log cannot be written, they wait for the next save to that node's store.
