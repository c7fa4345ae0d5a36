# One lost disk and a model change lost delivered tokens

**Found by** a model that read the documented limits. The simulation reproduced it.

**Cause.** A token left once [either of two logs](token-sync.md) had synced it. If that disk was lost before the other had the
token, only the same model could generate it again.

**Fix.** Three members log each step, and it leaves when two have synced it. One stalled disk still delays no token.

**Open for two members,** which includes three with one absent. A token that does not wait for a stalled disk is only on the
other one, so that disk's loss and a model change lose it. The error reports that with `may_have_lost_tokens`. Waiting for both logs
would end the loss, and was not tried. One stalled disk would then stop streams at once, instead of at most 256 tokens later.
The same choice applies to two lost disks of three. One member has no second disk.

**Test.** `lost_disk_and_model_change_keep_the_delivered_tokens_of_three_nodes`. The open case is
`known_issue_lost_disk_and_model_change_keep_the_delivered_tokens_of_two_nodes`.

**Cost.** A third node syncs each step. A token waits for the second sync instead of the first, so always for a round trip on
the control network. Generation does not wait. Two stalled disks among three delay streams, instead of two among two.
