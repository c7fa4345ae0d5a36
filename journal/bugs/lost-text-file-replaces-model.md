# A source's lost text file, or a trailing slash, changed the model

**Superseded** by [model-versions.md](../model-versions.md), which closes the open cases below.

**Found by** a model that tested the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After a source lost `generation_config.json`, the whole group replaced its manifest and sampled differently | A shorter list of modification times counted as a write, and a dangling link as an omitted file | A dangling link is an error, so the node uses its slices. So is a lost text file, unless the weights are rewritten and different |
| Three of four nodes lost that file, served the damaged model as a reduced group, and the fourth followed | The first fix only withheld the link to the previous revision, and a serving revision wins | Such a source uses its slices |
| After one start without the file, the source's complete new version was refused | The new revision succeeded only the damaged one | The damaged one is never saved. A node with unusable files keeps its modification times, and so remains a source |
| Such a source followed another's new version. Restoring its file then reverted the group, and erased the new slices | It had kept the old files' modification times with the new revision, so the write counted as a replacement | It keeps them only with the revision of those files |
| A new `model_sha256` or `quantize` let the damaged files serve | The check applied only to equal settings | It compares the name. Files that the node has not served count as new only with a new `model_sha256`, since the first fix still let `quantize` pass them (`files_that_lack_a_text_file_are_refused_with_another_quantization`) |
| With a new `quantize`, a fresh copy of the same weights served without the file | The comparison of weights used the content hash, which includes `quantize` | It compares the files' digests (`rewritten_files_that_lack_a_text_file_are_refused_with_another_quantization`) |
| With a new `quantize`, a complete older version on any node replaced the model, and the newer one's slices were erased | No node compared revisions with different quantizations | A node that was no source compares the files with its last manifest, unless `model_sha256` is new (`another_quantization_accepts_only_the_version_of_the_slices_from_a_node_that_was_no_source`) |
| Files that the group had refused once passed that comparison | The refused start saved their manifest, so the node counted as a source | It compares with the last revision that it has opened without files (`refused_files_stay_refused_with_another_quantization`) |
| That comparison stopped the source of 0.7.0 if the upgrade changed its files and `quantize` | A manifest of 0.7.0 does not say whether the node was a source | A node on which 0.7.0 has not copied the manifest's text files was one (`only_the_source_of_release_0_7_0_may_change_its_files_and_the_quantization_in_the_upgrade`) |
| If every node had the files and all lost one, the group served other tokens | No node saves a manifest then | Each node saves the model's name, a hash of its weight files and the names of its text files in `slices/source-files`. It refuses to start if the first two are equal and a text file is missing |
| After `apply` had added a slash to `model`, no node found its slices | The command compared paths, and the manifests strings | Both compare paths |

**Tests.** `repaired_files_of_a_source_do_not_succeed_the_version_that_it_has_followed_since`, `source_that_has_lost_a_text_file_is_refused_with_a_new_pinned_hash`,
`source_that_has_lost_a_text_file_replaces_no_slices`, `sources_that_could_form_a_group_use_their_slices_after_the_loss_of_a_text_file`,
`loss_of_a_text_file_on_all_sources_changes_no_model`, `node_without_slices_accepts_fewer_text_files_only_for_another_model_or_with_the_operators_consent`,
`new_weights_of_a_source_replace_the_model_after_a_start_without_a_text_file` and `trailing_slash_of_the_model_selects_the_same_slices`.

**Rejected.** Serving a saved copy of the text files on a node without slices. An operator who removed a file on purpose would have that
edit and all later ones ignored, and an emptied node would differ from its peers.

**Cost.** Removing a text file on purpose needs a new name for the model, or on a node without slices the deletion of `slices/source-files`.
Such a node stops for a lost file even if it affects no token.

**Limit.** An empty data directory has no record, so a loss before a node's first start with this version looks like the model's content.
A GGUF model has no text files, so its source of 0.7.0 looks like any other node. It must start once before both its file and `quantize` change.
Counting every node of 0.7.0 as a source would let older files erase the slices.

**Open.** An emptied node's files pass with a new `quantize`, also after the group has refused them, since that node has no other manifest
(`known_issue_refused_files_of_an_emptied_node_stay_refused_with_another_quantization`). Its peers could compare the files, but would first have to know
whether it was their source, which they do not save. That was not tried.

A model that tested the comparison with the peers' last revision found a regression, which is open too. The earlier manifest stays until all nodes serve, so files that only a
reduced group has served count as refused, and their nodes exit after a change of `quantize`. Nothing is lost. Undoing that setting until all nodes have served for 10 s
ends it. The comparison stays, since the bug that it fixed erased the only slices. Marking a revision that has served was not built.
`known_issue_files_that_a_reduced_group_has_served_are_accepted_with_another_quantization` shows it.
