# A revoked key kept working

**Found by.** Models that tested the limits and the operator's commands.

**Symptom.** After one failed read of `api-keys.json`, no node ever applied the revocation. `keys revoke` exited with 0
on a stopped node whose new certificate the serving nodes refused. On a node with a stale list, a revocation by name
missed the owner's newer key. A cut-off node answered its status routes to a revoked key.

**Cause.** The node recorded the file's version before it had read the file. The command took every connection error for
a stopped group, and resolved the name once. The status routes used whatever keys the node had.

**Fix.** A failed read is repeated. Only a refused connection to every node means that none runs. The command applies
the revocation again at each poll, so the confirmed list has no active key of that name. A node of three or more that
has no peer answers 503 to all but monitoring keys; with one peer, it receives every revocation.

**Rejected designs, cost and limits.** Refusing ordinary keys whenever no group serves would hide the status page in
every outage. An isolated node cannot tell a revoked monitoring key from a valid one, and refusing both would silence
its metrics when they explain the fault.

**Tests.** `crates/server/src/access/key_tests.rs`: `failed_read_of_the_file_is_repeated`.
`crates/caldera/tests/operations/keys.rs`: `refused_handshake_is_no_stopped_group`,
`revocation_by_name_covers_a_key_that_the_node_receives_meanwhile` and `isolated_node_answers_only_monitoring_keys`.

**Second attempt.** With all nodes stopped, a revocation by name on a stale node still exited with 0 and missed a newer
key. It now succeeds there only if it has edited the list of every node
(`revocation_in_a_stopped_group_succeeds_only_with_the_lists_of_all_nodes`).

**After `failover`.** A model that tested the operator's commands found the same false success in a group of restarted
nodes, whose absent node had another key of the name. A confirmation now names a node that may have further keys, and a
revocation by name then exits with 1. Saving a revocation of the name itself was rejected: without a common clock, it
could not tell the absent node's key from one that the operator creates afterwards.
`revocation_by_name_fails_while_the_absent_machine_may_have_another_key` failed without the fix.

**After a pause.** The same model paused a node for 3 s during a rotation. It then answered 200 to the revoked key and a
final 401 to the new one. Any peer's announcement counted as proof of current keys, but a woken process still has its
old channels, and a new channel exists before the peer's list is merged. A member now needs an echo of a heartbeat from
the last second, before which no peer can have timed out. Any other node needs a peer with the same digest that has
echoed a heartbeat from after the call's arrival. The epoch's lease would not do, since it outlasts that timeout by
0.4 s. A call waits for up to 1 s, because an immediate refusal would give 503 after a pause of 600 ms.

Outside a group, a call with an ordinary key therefore takes up to two heartbeat intervals longer.
`machine_that_wakes_from_a_pause_does_not_use_its_old_keys` failed in 5 of 5 runs without the fix.
Its first version passed without it, because a short list is merged too quickly.

**An unreadable block** in `api-keys.json` ended the node at each start, as a model that tested the store found. If a
second read after 2 s fails too, the file now counts as damaged, and a peer's list replaces it. The `api-keys.json` case
of `tests/faults/test_system_calls.py` failed without the fix.

**A temporary read error.** A model that tested that fix found that 6 s of errors undid a revocation which only that file
had. The file is now renamed before it is replaced. The node reads it again at each start, and at intervals that double
from 1 s to 10 minutes, then merges and deletes it. Until then, the changes that only this file has are not in effect, and
the log says so. Undoing the first fix would again stop the group for one sector.
`test_key_file_is_merged_when_it_is_readable_again` failed without the fix.

**A peer with an empty disk.** The same model found that such a peer copies a stale node's list, whose digest then
confirmed it. Outside an epoch, a list now counts as current if all nodes have it, or two processes that have served.
A survivor beside only restarted peers therefore answers 503 to ordinary keys while another node is absent.
`peer_with_an_empty_or_old_disk_does_not_confirm_outdated_keys` failed without the fix.

A starting node uses its keys only for the status and the metrics, and also accepts two disks that have served, or two
new ones if none has. An old disk cannot be distinguished from a current one, so a revoked key may read those routes.
Refusing would hide the status from every ordinary key after a power failure that one node does not survive.

**A connection reset that only the peers see.** By reading, they could form a group and confirm a change while the
excluded node still trusted an echo from the last second. A reduced group now confirms nothing in its first second, and
only the echoes of members count. `caldera keys` takes that much longer then.
`revocation_is_confirmed_only_after_the_silence_timeout_of_the_excluded_machine` failed without the fix. It checks the
delay after a kill. The one-sided reset itself was not reproduced.

**Keys in an unreadable file.** A model that tested these fixes found that `keys revoke NAME` succeeded while
`api-keys.unreadable-*` had another key of that owner. Each node now reports such a file with its saved digest, and the
command revokes the known keys and exits with 1. Withholding the digest was rejected, since one bad sector would then
prevent the creation of keys too. The test is
`revocation_by_owner_fails_until_an_unreadable_key_file_is_merged`.

**A peer's failed start.** That model also found that a node stopped counting as starting once all lists had arrived, so
its status gave 503 if a peer then stopped. For a known key on a status route, it now counts as starting until its first
epoch. The test is `key_reads_the_status_of_a_starting_node_after_a_failed_start_of_its_peer`.

**An unreadable file on an absent node.** The peers forgot the file with the node's report. Each report now lists all nodes
that are known to have one, and only a node's own report removes it. The test is
`revocation_by_owner_fails_while_a_node_that_reported_an_unreadable_key_file_is_absent`. One case stays: the node stops
before it reports the file. Its peers have then received the same bytes as without the file, so they could only fail every
revocation by owner in a reduced group.

A model that read that change found that the command ignored such a file on its own machine while a group served. With every
data directory, it now always checks them. `revocation_with_every_data_directory_finds_the_unreadable_file_of_an_absent_node`
failed without the fix.

**After 0.6.0,** [three rules](../confirmed-keys.md) replaced the exemptions for monitoring keys and starting nodes, and closed the
case of the unreported file.
