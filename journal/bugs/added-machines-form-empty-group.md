# After an exchange of all machines, `apply` succeeded against an empty group

**Found by** a model that tested the operator's tools.

**Symptom.** The new machines formed a group by themselves, and `apply` said that it already ran the configuration. It
had no request and no API key, and the old group kept serving.

**Cause.** Empty stores on all nodes counted as a first start.

**Fix.** Only `init --add` and `--replace` give a node an `id`. If every store is empty and on such a node, the nodes wait,
and the status and `apply` say to keep an earlier machine.

**Test.** `added_machines_form_no_empty_group_by_themselves`.

**Cost.** Such a group needs `caldera failover --accept-stale-stores` after it has lost every disk. Announcements have one
more field.
