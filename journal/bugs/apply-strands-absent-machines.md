# `apply` stranded machines outside the group, and refused repairs after a failover

**Found by** three models, which tested the operator's tools, open leads and the documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| A machine that was absent while every control address changed never rejoined | Each side dialed only the addresses of its own record | Nodes also send the record to a disconnected peer's earlier addresses |
| `apply` found no node when every control address changed | It dialed only the new ones | `init` keeps the earlier ones in `history.toml` |
| A member that died in a rotation was refused after a further change | Its staged certificates belonged to one record | They take effect with any record from a peer that accepts them |
| A rotation cut off a drained node, and ended its streams | Only members got certificates | Every node that answers gets them |
| Any change made a stopping node exit at once | Its peers disconnected to adopt it, so all nodes seemed to be stopping | That rule waits for the peers to reconnect |
| With `max_missing_nodes = 0`, a replacement, rotation or new address was refused after `failover` | The waiver ended with the configuration | It passes to the next one, by the absent node's name |

**Tests.** `every_control_port_changes_while_a_machine_is_absent`,
`drained_node_gets_the_certificates_of_a_rotation_also_after_a_later_change`,
`stopping_node_finishes_its_stream_during_a_change` and `failover_lasts_through_a_rotation_and_a_replacement`.

**Cost.** Once a second, a node dials each earlier address of a disconnected peer.
