# A drain exited with 1 just before the others served without an absent node

**Found by** a model that checked a release, during a rolling restart of several groups.

**Symptom.** `caldera drain` exited with 1 while two store nodes were absent, and the cluster then refused new requests.

**Cause.** The command succeeds if an epoch excludes every node that it has not reached. It looked once, and so failed between a
node's exit and the next epoch, or during the 10 s for which restarted nodes wait for an absent one.

**Fix.** While the others can tolerate the unreached nodes, the command repeats for up to 20 s. Any reply may show that epoch.

**Not changed.** With two of three store nodes unreached, it still exits with 1, as in a single group without a majority. Those two
may be serving behind a partition, so the command cannot know that nothing runs. Its error says how many nodes hold the drain.

**Cost.** If no such epoch forms, the error comes 20 s later.

**Test.** `drain_succeeds_while_the_store_is_about_to_serve_without_its_absent_nodes` in
`crates/caldera/tests/operations/group_maintenance.rs`.
