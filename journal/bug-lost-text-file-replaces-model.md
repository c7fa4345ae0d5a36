# A source's lost text file, or a trailing slash, changed the model

**Found by** a model that tested the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After a source lost `generation_config.json`, the whole group replaced its manifest and sampled differently | A shorter list of modification times counted as a write, and a dangling link as an omitted file | A dangling link is an error, so the node uses its slices. Files that lack a text file succeed a revision only with rewritten, different weights |
| After `apply` had added a slash to `model`, no node found its slices | The command compared paths, and the manifests strings | Both compare paths |

**Tests.** `source_that_has_lost_a_text_file_replaces_no_slices` and `trailing_slash_of_the_model_selects_the_same_slices`.

**Cost.** Removing a text file on purpose needs a new name for the model.
