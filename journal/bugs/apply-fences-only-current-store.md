# `apply` fenced the only store with the latest requests

**Found by** a model that tested open leads.

**Symptom.** After `failover --accept-stale-stores`, the absent machine was removed without a warning. 10 of 10 acknowledged
requests got 404, and a deleted one returned.

**Cause.** The check took every member as current, even in an epoch with `may_lack_writes`.

**Fix.** In such an epoch, `apply` removes or replaces an absent node only with `--accept-stale-stores`. It checks that again
for the epoch of the commit.

**Rejected.** Refusing only after a waiver for stale stores. After one merge and a restart those stores look current, and
restored ones always do.

**Test.** `apply_fences_the_only_current_store_only_on_request`.

**Cost.** The option is also needed for a machine that died in a power failure, since nothing proves the others current.
