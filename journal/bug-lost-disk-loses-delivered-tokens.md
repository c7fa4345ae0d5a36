# One lost disk and a model change lost delivered tokens

**Found by** a model that read the documented limits. The simulation reproduced it.

**Cause.** A token left once [either of two logs](token-sync.md) had synced it. If that disk was lost before the other had the
token, only the same model could generate it again.

**Fix.** Three members log each step, and it leaves when two have synced it. One stalled disk still delays no token.

**No fix for smaller groups.** With two members, a token that does not wait for a stalled disk is only on the other one. So
either a stall stops every stream, or that disk's loss and a model change lose the token. The second needs two rare events, and
the error reports it with `may_have_lost_tokens`. The same argument holds for two lost disks and two stalled ones of three.

**Test.** `lost_disk_and_model_change_keep_the_delivered_tokens_of_three_nodes`.

**Cost.** A third node syncs each step. A token waits for the second sync instead of the first, so always for a round trip on
the control network. Generation does not wait. Two stalled disks among three delay streams, instead of two among two.
