# One of several groups erased the previous model before the new one served

**Found by** a model that tested the operator's tools. The manual said to copy a new model to one machine. The first group then formed, and erased
its only slices of the previous model, although the store never served. With two differing copies, every group did.

**Cause.** The rule that keeps the previous slices asked only whether the node's own group serves.

**Fix.** With several groups, a node deletes another revision only while the store has a session with every group. The store admits
only equal models. The manual now names one machine of each group.

**Test.** `group_keeps_the_previous_slices_until_all_groups_serve_the_new_model`.

**Cost.** While a group is down, the others keep the slices of both models.
