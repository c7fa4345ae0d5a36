# `apply` committed changes that stopped the group or closed an API port

**Found by** four models, which tested the operator's tools, combined features, open leads and specifications.

| Symptom | Cause | Fix |
|---|---|---|
| No group formed, because a needed cable was down | Only the file's cables were checked | Each node tries its cables of the new file. A connected cable counts |
| No group formed without a new machine that awaited its slices | A member's standby copies had failed to load | Every member must have them if the first group lacks a node |
| A node lost its API port | Its own listener hid another program's on the new wildcard address | The check reads the listeners in `/proc/net` |
| No group formed after a cable's `dial` was dropped | Only `control_dial` was kept | A node keeps both |

**Test.** `change_whose_cables_or_api_address_do_not_work_is_refused`. The check of the standby copies was run only on real
nodes with a failing disk, and has no test here.

**Cost.** A dead cable delays the command by 3 s. If a change stops the group all the same, an edit of every node's file
and a restart undo it.

## A firewall that rejects

**Found by** a model that tested the operator's tools. The probe took a refused connection for proof of a route, since the peer did not
listen on its new address yet. A firewall's `reject` sends the same refusal, and the group stopped. No peer probed the last node's
address, so one that only the command could reach made every later change fail.

**Fix.** Each node listens on its new addresses during the probes, and only a completed connection counts. Every node probes each
control address that is new.

**Test.** `control_address_that_refuses_connections_is_refused_and_a_free_one_is_applied`.
