# An epoch with a pending change confirmed deletions and revocations

**Found by** a model that tested how features combine.

**Symptom.** A partition came between the two writes of a change that removed two of three nodes. The pair confirmed a
deletion and a revocation, which the remaining node never got.

**Cause.** Such an epoch must merge the stores, and the request service began to serve after every merge. Only `/health`
and submissions asked about the pending change.

**Fix.** `RequestService::run_merge_epoch` merges and never opens its route, so no call, stream or relay passes. The members
confirm no list of keys and accept no key. The status names the nodes that they wait for.

**Wrong guess.** Withholding the lease was not enough: open streams continue without it, and the node waited for it to
report its merge.

**Test.** `epoch_with_a_pending_change_confirms_no_deletion_or_revocation`.

**Cost.** Reads also wait until the change is complete.
