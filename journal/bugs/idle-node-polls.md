# An idle node used over 2% of a core on a busy machine

**Found by** a CI run beside other work, at a load average of about 40 on 32 vCPUs. A node without a group used 82 ms of CPU time in 4 s.

**Cause.** Each wake-up cost 0.1 to 0.2 ms there. A node without a group checked every 25 ms whether it was excluded, and an idle leader
checked every 20 ms whether its epoch had ended. The request service's [own thread](large-call-delays-heartbeats.md) had added further wake-ups.

**Fix.** The store copy waits for a change of the excluding epoch. After 1 s without a step or command, the leader checks every 100 ms.
Each figure is of one run of 4 s on four nodes:

| Wake-ups | Before | After |
|---|---|---|
| `epochs` thread without a group | 250 | 63 |
| Leader's `rank` thread | 207 | 40 |

**Cost.** An idle leader can notice the end of its epoch, or a node's return, 80 ms later.

**What remains.** The CPU time still depends on the host. During one slow period the leader used 84 ms in 4 s, and that of 0.5.0 beside it 100 ms.
`idle_nodes_use_under_two_percent_of_a_core_with_or_without_a_group` is unchanged, and fails at such times.

**Test.** `node_without_a_group_wakes_its_epoch_loop_under_30_times_per_second` failed without the fix. The leader's interval has no test of its own.

## Two more polls

Of an idle leader's 458 wake-ups in 4 s, 77 came from the task that watches steps. Each poll of the key file also woke three threads,
some of them twice. The task now waits for the next watched step. One thread polls the key file, and the task that cancels revoked
owners' requests waits for a change of the keys.

**Cost.** One more thread. The first pass after a revocation can now come earlier, so a third pass keeps the last one as late as before.

**Result.** One run of 4 s, with both versions side by side. The newer one also has a new hang detection, which needs no timer of its own.

| Node | Before | After |
|---|---|---|
| Leader | 61 ms, 433 wake-ups | 43 ms, 287 |
| Follower | 47 ms, 339 | 35 ms, 250 |
| Without a group | 54 ms, 377 | 44 ms, 278 |

A host on which a wake-up costs 1.8 times as much as in this run would still exceed the test's 80 ms.

**Test.** `idle_leader_polls_neither_for_steps_nor_for_revocations` failed without the wait for the next step. It also failed with only
the old poll of the key file.
