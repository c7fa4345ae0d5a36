# A suspect's first trial ran in a drained group

**Found by** a model that tested the rotation of trials over the groups, which had introduced it. The request completed, in a group that was drained for repair.

**Cause.** The rotation ordered the groups by name alone.

**Fix.** Drained groups come last. They stay in the rotation, since one may be the only healthy group.

**Test.** `first_trial_of_a_suspect_avoids_a_drained_group`. **Cost.** None.
