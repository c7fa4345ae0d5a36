# A new machine with the only store formed a second group

**Found by** a model that tested [the recognition of copied stores](copied-stores-form-second-group.md) on real nodes.

**Symptom.** Both machines of a pair were replaced with fresh bundles, and only one got its data directory. They served without consent, and so did their
predecessors. Three machines of four did the same if the fourth was emptied.

**Cause.** Only another store could report a copied store's machine as new, and no other store remained.

**Fix.** Each store also saves its own machine in `known-machines`, and reports itself as new if it has no marker and both fields of its ID have changed.
The rule only adds to the machines that count as new, so it permits no new group. A store never reports itself as replaced.

**Cost.** Restoring one backup onto a quorum of new machines needs `caldera failover --accept-stale-stores`.

**Limit.** A cluster with one store still moves to another machine without consent, like a cluster whose machines are all replaced with empty ones.

**Open.** The same model moved three stores of four to new machines in the restart that upgraded them from 0.7.0, and got a second group. That release saved
no machine IDs, so the nodes have the IDs and stores of an upgrade in place. Waiting in that state would stop every upgrade for the command. No other rule was tried.
`known_issue_machines_that_are_replaced_in_the_upgrade_do_not_serve_beside_their_predecessors` shows it.

**Test.** `new_machine_with_the_only_store_counts_as_new`.
