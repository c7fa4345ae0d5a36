# Every slice existed, but a node could not start or get them

**Found by** two models that tested slices and scheduling.

| Trigger | Cause | Fix |
|---|---|---|
| A hidden, unreadable or partial file at the model's path | Only an absent path or an empty directory counted as no files | Hidden files count as none. A node that has the model's manifest logs any failure to open the files, and uses its slices |
| The source's file becomes unreadable | A source read only its file, and a receiver chose the same sender at every retry | A source reads its stores first. A sender whose last transfer failed is the last choice |
| The holder is behind NAT | The receiver always dialed | A higher rank opens a callback to each lower rank whose status shows that it waits. That rank uses it if its own dial fails |
| Only some nodes have `draft_model` | Its durable holders were chosen among all ranks | Each node keeps its whole draft model in its data directory |

A moved file, another path on the source, the last node and a damaged inode were fixed with
[the choice of the revision](returning-node-replaces-model.md) and [the deletion of slices](last-slices-are-erased.md).

**Tests.** `node_starts_on_its_slices_whatever_remains_of_its_model_files` in `operations/slices/changes.rs`, and in the
`slices` crate `source_with_an_unreadable_file_sends_its_stored_slices_and_others_send_the_rest`,
`node_that_accepts_no_connection_sends_its_slices` and `draft_model_is_durable_on_each_node_that_has_it`.

**Cost.** The draft model's slices move from the cache directory to the data directory. The slice protocol has one more query.
