# A cluster that had grown to three groups stopped with its first group

**Found by** a model that tested several groups.

**Symptom.** After two runs of `caldera init --group`, the loss of the first group gave 503 on the two healthy ones.

**Cause.** `caldera init` placed the store only at the step from one group to two, where one group must have its majority.

**Fix.** When it adds a third or later group, it moves store addresses out of a group with a majority. It moves fewer than half,
so the [check of the store's nodes](changed-store-nodes-lose-writes.md) passes. A store of one node gains two.

**Cost.** The node that leaves the store needs the manual's step that deletes its files.

**Tests.** `no_group_has_a_majority_of_the_store_after_growth_to_three_groups` in `crates/caldera/tests/operations/store_nodes.rs`, and
`cluster_that_grew_to_three_groups_serves_its_requests_without_the_first` in `crates/caldera/tests/procedures/growth.rs`.

**A related find** of a model that tested the operator's tools: after the removal of a group, the next growth failed with "4 nodes have
a store", because the file kept its earlier addresses. A growth from one group now replaces them. The test is
`cluster_grows_again_after_the_removal_of_a_group`.
