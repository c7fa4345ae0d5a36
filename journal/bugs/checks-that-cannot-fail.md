# Checks that could not fail, and scenarios that CI never ran

**Found by** a model that read the tests and `.ci/run`.

| Gap | Cause | Fix | Shown by |
|---|---|---|---|
| A 503 without a fault passed an API history | It was a speed limit, since an overloaded machine can end an epoch | The recorder measures overload itself: a probe of its event loop and of a disk sync that takes over 300 ms. Only from there until all nodes serve is such a 503 a speed limit | Two planted defects for `spurious_outage` |
| Streams could freeze for a whole failover | The checker asked only for an accepted probe | The fault is healed only when every stream on an unaffected node has a token from after the 2 s limit. After 60 s, the run fails | `test_stream_that_freezes_for_a_whole_failover_is_reported` |
| The histories' schema had no number | A random model writes forbidden ones: 4 of 200 requests failed | A `logit_bias` leaves only the substitutes, and 0 of 2,000 failed. Suppressing the digits alone gave whitespace up to the token limit | `tests/faults/number_bias.py` |
| A crashing request could cost 5 to 12 crashes with several groups | The bound was widened while the store's epochs counted against it | The manual's 7 to 11. The simulation takes 7 or 9 | `crashing_request_fails_and_the_others_complete` |
| Four expected failures asserted their defect | They were declared unfixable | They are `known_issue_*` tests again, with entries in the README | |

CI also runs `combined`, `max_missing_nodes = 2`, a rolling restart behind nginx, and the steps of an upgrade and its rollback. A checkout
has no earlier binary, so one binary plays both releases there, and the Rust tests open each release's data.

The first runs found three defects of the harness. A node now rewrites its cluster file at `apply`, so a second change had `[api]` twice,
and a restart with the original text counted as an edit, which a node that had missed a change refused. The upgrade's schema failed on a forbidden number.

In 1 of 4 runs of `combined` on a busy machine, `apply` beside a cut cable
[formed a group without one end of that cable](apply-omits-end-of-cut-cable.md). A 503 during maintenance remains a speed limit, as before.

**Still only reported** in CI: the gaps of 300 ms, 1 s and 3 s, which depend on the machine's speed.

## Fixes without a test

| Fix | Test |
|---|---|
| A stalling leader after a slow formation | `leader_that_keeps_pausing_loses_its_role_also_after_a_slow_formation` |
| `up --no-restart` after an early kill | `no_restart_leaves_the_survivors_running_after_a_kill_that_precedes_its_health_poll` |
| An applied configuration refused a new group | `nodes_with_an_applied_configuration_accept_a_new_group` |
| 503 between a closed data link and the handover's announcement | `calls_are_held_only_briefly_after_a_data_link_has_closed` |
| 503 for a relayed deletion | `relayed_deletion_is_confirmed_although_a_planned_change_loses_its_reply` |
| 503 for a submission at a handover, and a KV shortage that restarted a request forever | They had got tests meanwhile, in `resubmission.rs` and `waiting.rs` |
| An empty `system_fingerprint` | `emptied_node_has_the_fingerprint_of_its_group_while_it_adopts_a_configuration`. A named pipe as the weight cache keeps the adoption from ending |
| Gaps during a KV repair on slow links | `optional_transfers_on_a_slow_link_end_near_their_time_limit`. Without the fix, a step with time for 12 pages copied 48 |
| The gap when a node is added | `added_node_ends_no_epoch_directly_after_the_change`. Without the fix, the node ended the next epoch after 0.3 to 0.4 s, and it must wait at least 1 s |

The last two bound a page count from above and a time from below, instead of a gap's length, so a busy machine cannot fail them.
