# A restored backup took the current machines for replaced ones

**Found by** a model that tested the replacement of machines on real nodes. No release had the bug.

**Symptom.** One node restored a backup from before the replacement of the others, which had lost their data directories. No group
formed, and the message said that other machines had replaced them.

**Cause.** The backup's `known-machines` had the predecessors. An unknown machine proved that it was the later one only by its
store's latest merge, which an emptied data directory loses.

**Fix.** The marker in the bundle also holds the counter of the machine's first epoch, which is the same proof.

**Rejected.** Exempting empty stores. An emptied predecessor would then form a second group with another predecessor.

**Cost.** Announcements have one more field.

**Tests.** `backup_from_before_replacements_restores_a_group_of_emptied_successors` and `emptied_predecessor_still_counts_as_replaced`.
