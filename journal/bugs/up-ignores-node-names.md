# `up` served a stale store after `apply` had removed `node-0`

**Found by** a model that tested the operator's tools.

**Symptom.** After `up --ranks 2`, the removal of `node-0` and `up --ranks 1`, a confirmed request got 404, and a deleted one 200.

**Cause.** `up` took the previous nodes to be the first N names, where N was their count, and so never imported `node-1`.

**Fix.** It imports every directory up to the highest name in the previous cluster file.

**Test.** `smaller_group_has_the_writes_of_the_node_that_remained_after_apply_removed_the_first`.

**Cost.** None.
