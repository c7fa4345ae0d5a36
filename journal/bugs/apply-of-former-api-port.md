# `caldera apply` stopped every node if the control port was the former API port

**Found by** a model that tested the operator's tools.

**Symptom.** After the commit, each node exited with "Address already in use". A restart succeeded.

**Cause.** The address check permitted any address that the node itself had. But the API listener moves only after the new control
and cable listeners are bound.

**Fix.** The check refuses a control or cable address that overlaps the current API address, before anything changes.

**Cost.** Such a move takes two changes.

**Test.** `change_whose_cables_or_api_address_do_not_work_is_refused`.

## A node that missed both changes

**Found by** a model that wrote a test for this case. **Wrong guess:** by reading, such a node exited once.

**Symptom.** It stayed out of the group, and logged "cannot adopt configuration 2, and waits for another".

**Cause.** The check above also ran when a node adopted a committed change.

**Fix.** It runs only when a change is staged. A node that then finds a new address in use restarts its own process, as for any other
missed change that it cannot make while it runs.

**Test.** `running_node_follows_missed_changes_that_give_its_api_port_to_the_control_listener`.
