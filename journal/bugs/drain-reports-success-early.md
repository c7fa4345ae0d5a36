# `drain` reported success that was not true of the group

**Found by** two models, which checked recorded histories and the operator's runbooks.

**Symptom.** "The group is drained" was printed while a request was running, or while a paused node had missed the
command and later accepted requests. The model change that followed failed those requests with `model_changed`.

**Cause.** The command counted the scheduler's sequences, which lack suspects and requests that wait for KV memory. The
drain was a flag of each process, which only that node's own calls consulted.

**Fix.** The leader reports its own count of running requests, together with whether it had applied the drain at that
instant. Each command has a sequence number, and a node's state is that of the latest command that any member of its
epoch holds. A node that was paused, cut off or restarted therefore follows the group before it serves a call. The
command repeats itself with each poll, names restarted and unreachable nodes, and fails if a concurrent `--cancel`
supersedes it.

**Rejected.**

- Failing whenever the excluded node is unreachable: a group with a dead machine could then never be drained.
- Copying a drain from node to node, or saving it: restarting the nodes one at a time would no longer end it. Only a
  cancellation is copied.

**Regression.** A model that tested this fix found that a drain, which the restart of all members had ended, returned
with a node that had been paused meanwhile. A node that has missed an epoch now drops a drain that no other member holds.
A third model found that this also dropped a drain that had arrived before the first epoch. Only later epochs count now.

**During an outage.** A model that tested the store found that a drain issued between two epochs still returned with a
paused node: the node recorded no epoch for it, so it never counted as absent. It now records the highest last epoch
that it and its connected peers announce, if at least two announce one, since an epoch lacks at most one node. A node that
is alone when the command arrives cannot tell the epochs before the command from those after it, and keeps the drain.
`ended_drain_that_was_issued_during_an_outage_does_not_return_with_an_absent_node` failed before the fix.

**Cost.** After a drain, the group refuses until the last node has restarted. Before, each restarted node accepted.

**Tests.** `crates/caldera/tests/operations/drain.rs`.

**An isolated node.** A drain that reached only a node without peers failed, but stopped the whole group when that node
rejoined. The node need not know whether it missed an epoch before or after the command: in both cases a group has served
without it, and no member holds the drain. It now compares the new epoch with the last one in which it was a member. The
test is `failed_drain_of_an_isolated_node_does_not_reach_the_group_that_served_without_it`. A model that tested this fix found
that a node with an empty disk always counted as absent. It now does only if a peer has served since its start.

**A member that missed the command.** A model that tested the operator's procedures found that a node which was absent
during the command never holds the drain. The drain then ended although that member had not restarted. A process now takes
over a drain if its first epoch is no later than the command. The test is
`drain_lasts_until_a_member_that_missed_the_command_has_restarted_too`. In the model's own reproduction, the absent node was
stopped. That node starts after the command, so it has restarted, and still does not hold the drain. Otherwise, restarting
each node once would no longer end a drain.

The first version also took over a failed drain from a returning node's report of before the epoch. The test of the
isolated node then failed in 2 of 10 runs. Only reports of the current epoch count now.

**After a rolling stop.** A model that tested these fixes found that a drain ended at formation if its node had been the
first to stop. A gap in the epoch counters proves neither that a group served nor that it did so after the command. A
node now counts as absent if a peer has merged a later epoch than the node's last. For a command that arrived outside an
epoch, that peer must also have served since its start. This replaces the rule for empty disks.
`drain_stays_if_the_group_that_served_without_its_node_has_stopped` failed without the fix.

Keeping every failed drain would let the automatic return of a node stop a serving group, at any time after the command.

**Short epochs.** A model that repeated the tests under load saw the test of the member that missed the command fail once,
after three epochs of under 200 ms each. A node took over a drain only at a tick or when it began to serve, and only from
a report whose link counters belonged to the epoch. It now does so when a heartbeat arrives, and takes the epoch from
that heartbeat's announcement. The test is `member_takes_over_a_drain_from_a_holder_that_stops_before_the_next_tick`.

**A cancelled drain returned.** A model that tested these fixes found that a cancellation was only in memory. After its
holders had restarted, an absent node's drain looked like one after a rolling stop. Each node that gets the command now syncs
its sequence number to `drain-cancellation`, and loads that before its first epoch. A failed write is only logged, and the
reply waits at most 1 s for it, so that a bad disk cannot prevent a cancellation.
`cancelled_drain_of_an_absent_node_does_not_return_after_the_others_restart` failed without the fix.

A model that tested the operator's tools then flipped one bit in that file. The higher number superseded a later drain when
that node restarted. The file now also holds the number's complement, and has no effect if the two disagree.
`flipped_bit_in_a_saved_cancellation_does_not_end_a_later_drain` failed without the fix.

**A suspected hang.** `drain_lasts_until_a_member_that_missed_the_command_has_restarted_too` once failed because ws2 did not
answer after SIGCONT. Over 1,000 repetitions on busy cores gave 11 such failures, all at the instant when the shell that had
started them in the background exited. Each ws2 was dead, not hung: a stopped process gets SIGHUP when its process group
becomes orphaned, which a stopped `sleep` confirmed. The first failure's cause is inferred from that.

**Open.** A drain ends when the group serves without its last holder. That is an expected failure.

## Detailed rules

It lasts until every member has restarted or you run `caldera drain --cancel`,
even if the command fails, so a member that dies meanwhile needs `--cancel`. With `--skip-unattended`, it does not wait
for batch requests and those that no client reads, which continue after a restart with the same model. The command names each node that it cannot reach, and fails unless the group serves without
that node, which follows the group when it rejoins. A drain that reached only such a node ends when it rejoins, unless
all other nodes have restarted since they last served. `--cancel` ends it even then, since each node saves a cancellation.
