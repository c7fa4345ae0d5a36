# A returning machine replaced the later change of a restored group

**Found by** a model that tested the operator's tools.

**Symptom.** Two of three machines were restored from a backup, and applied a long retention as version 1. The third
returned with an earlier version 2, whose retention erased 10 of 10 requests.

**Cause.** Records are ordered by their versions, and a restored group counted from the backup's.

**Fix.** The record's copy in the bundle outlasts a restored data directory. For whole restored machines, a change in an
epoch with `may_lack_writes` takes the next multiple of 10,000 as its version, and so outranks the absent node's.

**Rejected.** Refusing every change in such an epoch, which also follows an ordinary power failure.

**Limit.** The order is undefined if the lost history also had such a change after the backup. The later change replaces
that history's machines and fences too, since it was made without knowledge of them.

**Test.** `change_of_a_restored_group_outranks_the_earlier_changes_on_a_returning_machine`.

**Cost.** The version no longer counts the changes. A record has one more field.
