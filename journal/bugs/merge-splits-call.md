# An interrupted merge kept a part of a call

**Found by** models that tested the atomic submission and store format 4. Only the leader had an unacknowledged call
with 64 choices, and died during the next merge. The reduced group kept 26. The retry then got 409 for ever, or saved a
second call, whose deletion left them.

**Cause.** One write made the submission atomic, but a merge copies records in rounds, by their random IDs.

**Fix.** Each choice saves the choice count of its call. The first write of an epoch rejects a call of which it has only
provisional choices, and fewer than that count. An acknowledged call is on every member and is not provisional, so it is
never rejected.

**Test.** `leader_that_dies_at_any_point_of_a_merge_leaves_all_choices_of_a_call_or_none`, in
`crates/requests/src/tests/absences.rs`.
