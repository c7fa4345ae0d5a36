# The last slices of a model were erased

**Found by** two models that tested slices and scheduling. After `model` was set back, all nodes deleted their slices for
a model of which only one node had a part. After `apply` removed the last node without a copy, sources whose deleted file
was still open erased their slices.

**Cause.** Opening a store deleted every other model's files. And a source counted as a copy while its file was open.

**Fix.** The slices and manifests of other revisions stay until all nodes serve together and have all their new slices.
If both do not fit, the message says which directory to delete. Sources delete their slices only while they serve, and
after each node has confirmed that the same inodes are still at the model's path. A group of one node starts on its
slices, and a slice file that cannot be opened is fetched again.

**Tests.** `model_setting_selects_either_model_until_one_has_served` and
`replaced_slices_stay_until_the_group_is_complete_with_their_successor` in `slices/src/tests/revisions.rs`, and
`last_node_keeps_its_slices_and_restarts_if_its_open_files_are_deleted` in `operations/slices/changes.rs`.

The finder's first script requires that the old model does not serve after `model` is set back, because 0.7.0 had deleted
it. The nodes now keep it until its successor has served, so it serves, and that script stops at its precondition.

**Cost.** During a change of the model, each disk holds the slices of both.
