# Fault tests that had been weakened

A model that reviewed the history listed each change that had relaxed a fault test after a failing run. This is what
became of each.

| Change | Outcome |
|---|---|
| Four kinds of fault never ran with `max_missing_nodes = 1`, and CI ran only six others there | Restored. CI runs every kind in both settings, except `failover_command` and `kill_in_turn`, which each apply to one |
| The model of fault histories went from six faults to five in c9d4778 | Restored in 16611cc. The three-node model without failover also takes every order of events. Those with failover bound the reorderings |
| 503 was accepted during overlapping pauses | Removed in 16611cc, with [the bug](bug-overlapping-pauses-give-503.md) |
| `--packet-loss` accepted late refusals and calls without an answer | Removed, since it hid any hang. A recording that drops clients' packets can no longer pass, so drop only those between nodes |
| `--slow-disk` accepted a call without an answer | Replaced. That hid [a wait without a bound](bug-calls-wait-without-a-bound.md). No timeout is exempt now. Within the option's interval, the answer is due after the documented 30 s, with 2 s of margin, and otherwise after 6 s. The original 6 s cannot hold at 20 IOPS, which `known_issue_slow_disk_delays_no_call_for_over_5_s` shows |
| Tokens were accepted while the state was `stalled` | Kept, only within a `--slow-disk` interval. Guarantee 4 halts generation for a lost rank. A stalled write loses none, and the manual promises only 503 for new calls, which the checker enforces |
| The engine's harness avoided the race of a divergence notice since 003c850 | Restored. `a_diverged_rank_ends_the_epoch_before_any_token_and_cached_kv_is_discarded` runs both with links that stay open and with links that close at once |
| Seven disks were emptied only after a kill of all nodes, because the first schedule had lost requests | The first schedule erased every copy of those requests, so no system could pass it. `one_surviving_disk_restores_the_requests_of_its_last_group` runs it on three nodes: the absent node's disk must restore the earlier request, and the later one gets 404. If a member's disk survives instead, both must replay unchanged |
| `plan` no longer had to choose fewer drafts for 32 sessions than for one, since da87f52 | Replaced. It chooses 3 for both, since a step of 32 sessions reads most experts anyway, so the old expectation was wrong. The test now expects the exact counts for 1, 2, 4, 16 and 32 sessions: 3, 2, 1, 1 and 3. They are predictions, and were not measured |
| Six reports of the gap rule were dismissed | The rule is unchanged, and the recorder now supplies what it assumed. One more client streams prompts of one token without a pause until all others have ended, so prefill alone no longer explains a gap |

The changed recorder ran for 30 s on three local nodes, with three pauses and a kill of two nodes: 1,047 requests and no
violation. It was not run on a slow disk, or on the slow group that gave the six reports. Planted histories in
`tests/faults/test_history_tool.py` cover the changed rules.

## Later changes

A model that had not written these changes compared each test with its earlier version.

| Change | Verdict |
|---|---|
| c7c09ca: the allocation test initializes each thread's counters before its warm-up | As strict. That exempts one initialization for each thread. It failed with an allocation planted in `all_reduce` |
| c7c09ca: the alert test keeps each link's lowest latency | Weaker, and tightened. A scrape from before the fault's detection supplied that value. With every cable reported as slow while no group serves, the case of a cut control link passed. Only scrapes whose other alerts match now count, and that case then failed. Without the defect, all 13 tests passed in one run |
| bc8a894: the test of a node's sockets reads the table again until it is complete | As strict, by reading. An unexpected socket fails at the first read that shows it, and one read must show all expected ones |
| bc8a894: one helper counts wake-ups | As strict, by reading. The limit is still 90 in 3 s |
| bc8a894: the site index wraps | No assertion changed. The index stays even, so the cables' byte cannot overflow, and each site reserves its own ports |
| 3eaf761: a merge beside current stores must wait for a file without an epoch counter | As strict, by reading. The earlier expectation was the bug. All five cases expect the same erasure as before |
| c4a2830: the test of an absent node's key file waits for `/health` instead of a reduced group | The earlier version read the status without a key. The new condition is weaker in principle, since it also holds before the kill is noticed. Without the fix, the test still failed in 21 of 21 runs, so it is unchanged |
| The checker of API histories accepts a lost cursor | Too broad, and narrowed. It accepted `invalid_parameter` with any status and `param`. Two new planted defects passed the earlier checker and fail this one, and the documented case still passes |
