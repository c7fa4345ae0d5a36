# An empty node with a mistyped `model` took the model of its peers

**Found by** a model that tested changes of the model.

**Cause.** A node that had never had a model took an offer with any name, because a source's `[settings]` may have another path.

**Fix.** An offer says whether its node has ever joined a group, and which `model` that node's file has. An empty node takes
another name only in these cases:

- Every offer is from a source that has never joined a group. There is then no previous model.
- Its own file has the offering node's setting. That covers a late node, and files with one path for each node.
- It has a manifest of 0.7.0 with that name, or the model is a draft.

**Tests.** `empty_node_waits_for_a_mistyped_model_while_a_source_offers_the_previous_one`,
`empty_node_gets_its_slices_if_each_node_has_its_own_model_path`, and the last two in `crates/slices/src/tests/revisions.rs`.

**Rejected.** Refusing every other name would break a first installation that 0.7.0 accepted.

**Cost.** Two more fields in an offer. If the source's `[settings]` has another path, an emptied node waits for a peer with its
own setting, and names both values meanwhile.
