# Nodes installed addresses that did not work

**Found by** a model that tested the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| No group formed after a change to a control port that a firewall drops | Only cables were probed | Each node also probes the control addresses that it would dial. The command probes each changed one, since no peer dials the last node, which the first version missed |
| A reinstalled machine with a new address wrote the lost one into its file, and never started again | It adopted the group's older record | A node that has not prepared for a record adopts it only if it can listen on its addresses. Otherwise it logs the cause, and waits for the next one |

**Tests.** `control_address_that_a_peer_cannot_reach_is_refused` and `reinstalled_machine_keeps_its_new_address_until_that_is_applied`.

**Limit.** A firewall that rejects a port looks like a node that does not listen there yet.

**Cost.** An unreachable control address delays the command by 3 s.
