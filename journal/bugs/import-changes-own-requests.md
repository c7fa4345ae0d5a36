# An import erased or rebound the group's own requests

**Found by** a model that tested the operator's tools.

**Symptoms.** After `caldera store import`:

1. A retry got 409 if the other installation had used the same owner and `Idempotency-Key`. Deleting the imported request
   also erased the group's own.
2. The other installation's tombstones, which the review does not list, erased 10 of 10 requests that it had once copied.
3. The review alone upgraded the store's format, so its own release could no longer open it.

**Cause.** The whole store merged, with its tombstones, markers and epoch counters. A deletion took every request with the
same key and a lower counter for an unacknowledged duplicate. The review opened the store in place.

**Fix.** The review reads a copy, and erases it. `--yes` replaces the store with one that has only the listed requests, all
in epoch 0, so the group's own copy and its own idempotency key prevail. A deletion includes a request with another body only
if that one is of store format 3 or earlier, which did not save whether it was acknowledged. That also covers restored disks.

**Later.** Cancelled and resumed copies needed [a further fix](import-cancels-own-request.md).

**Tests.** `crates/caldera/tests/procedures/import.rs`.

**Cost.** The command needs disk space for a second copy of the store. Imported requests are listed as the oldest, and the
usage of the other installation's erased requests is not imported.
