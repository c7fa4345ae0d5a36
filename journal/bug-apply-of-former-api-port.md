# `caldera apply` stopped every node if the control port was the former API port

**Found by** a model that tested the operator's tools.

**Symptom.** After the commit, each node exited with "Address already in use". A restart succeeded.

**Cause.** The address check permitted any address that the node itself had. But the API listener moves only after the new control
and cable listeners are bound.

**Fix.** The check refuses a control or cable address that overlaps the current API address, before anything changes.

**Cost.** Such a move takes two changes.

**Limit.** By reading, a node that misses both changes and adopts them while it runs still exits once.

**Test.** `change_whose_cables_or_api_address_do_not_work_is_refused`.
