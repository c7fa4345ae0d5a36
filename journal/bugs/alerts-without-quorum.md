# Five alerts named a node on one node's view

**Found by** a model that compared the documents with each other.

**Symptom.** The rules promised to name a node only if half of the scraped nodes agree, and five of them took the
maximum.

**Cause.** Only the rules on `caldera_node_state` used the average.

**Fix.** The rules for an excluded, full, stalling or straggling node take the average too.

**Limit.** A duplicate process dials only the nodes of lower rank, so a duplicate of rank 1 has one witness. A quorum
would silence that true alert, so its rule stays.

**Cost.** A full disk raises no alert while its node is cut off from most others. That node is then reported as missing.

**Test.** `test_rules_use_real_metrics_and_fire_on_edited_values` in `tests/faults/test_alerts.py`.
