# Two tests failed by chance on busy cores

**Found by** a model that ran the library, fault and client tests concurrently on 5 cores.

## `steady_state_does_not_allocate`

**Symptom.** It counted 1 or 2 allocations after its warm-up.

**Cause.** A thread allocates 256 bytes of thread-local state at its first wait for a frame. A thread whose frames have always
arrived already does not wait during the warm-up. The first guess, a growing frame buffer, was wrong: backtraces showed the source.

**Fix.** Each pool thread calls `record_network_poll` before the warm-up. The assertion and the workload are unchanged. Side by side on
3 busy cores, the old test failed in 32 of 227 runs, and the new one in none of 225. It fails with an allocation planted in `all_reduce`.

## `tests/faults/test_alerts.py`

**Symptom.** In 1 of 5 runs, two cases waited 60 s for a healthy group without alerts, and their last scrape had `CalderaCableSlow`.

**Cause.** By the code, the test extends one scrape to 65 minutes, so it needed a moment at which the latest heartbeats of all 28 cables took
at most 20 ms through one Python proxy.

**Fix.** During one wait, a link without an injected delay keeps its lowest latency. All other series still come from one scrape.
The changed file passed one run, which does not show that the failure is gone. That version hid a planted defect, and
was [tightened](../weakened-fault-tests.md#later-changes).

## `idle_group_finds_damage_in_weights_standby_copies_and_kv`

**Symptom.** CI waited 300 s for a scrub to find the flip in rank 2's KV.

**Cause.** The test's generation had one step, and the test ended the epoch before the plan with the pages' seals had reached rank 2. The next leader therefore copied
the page from its replica, over the flip: the failing runs had `copied_page_total` 2 and an intact page. The system was right.

**Fix.** The generation has six tokens, so every rank has run a step after the seals. The assertion is unchanged. With 50 copies at once on 8 cores, the precondition
failed in 11 of 300 runs before, and the test in none of 300 after.

## `eight_ranks_with_less_memory_than_the_model_…`

Its nodes peaked at 161 to 164 MiB, and at up to 5 MiB more on busy cores, against a bound of 95% of the model, 165.6 MiB. The peak occurs in the tokenizer,
but the growth was in the executable's resident pages, which that bound now [counts at their earlier size](../weakened-fault-tests.md#restored-tests).
The first change, a model of 104 layers, had weakened the test. Releasing the tokenizer's JSON tree before its parser runs saves
25 MiB, but the plan's fitted constants and three other tests assume today's peak, so that was withdrawn.

## Tests on real nodes

| Test | Cause | Change |
|---|---|---|
| `time_without_a_computing_group_is_an_outage` | It took a listing for the acknowledgement. In 12 of 200 runs on busy cores, the group stopped between the two, and the call was rightly refused | It also reads the request, which waits for the acknowledgement |
| `node_accepts_its_data_directory_after_a_rotation_from_an_outdated_backup` | It removed the bundle while the node wrote to it | The node is stopped meanwhile |
| `up_and_init_leave_the_files_of_running_nodes_unchanged` | It compared the node's machine marker, which the node writes just after it has begun to serve: 18 of 100 runs failed | The marker and temporary files are left out, and 300 runs passed. Other tests repeat a `cp` of a running node's bundle |
| `missed_change_replaces_an_edit_with_which_the_node_had_served` and `node_that_had_no_store_does_not_serve_an_empty_one` | Each stopped a node before it had saved a file that follows the start of serving. The first failed once on busy cores, and both did with 150 ms added to each such sync | The first waits for that file. The second was right, since that node then took its empty store for a first one: a node without a store now waits up to 0.5 s for the file before its first session |
| `call_in_flight_at_a_planned_epoch_change_is_saved_once` | It failed once with 503 on a busy machine. A call waits only 1.5 s for the next epoch, whose start syncs the store. With 1.8 s added to 0.5% of the syncs, 4 of 30 runs failed in that way | A 503 repeats the case only if the measured change took 1.5 s or more. 30 of 30 such runs passed |
| `known_issue_one_oversized_result_stays_within_the_memory_limit` | Its call was admitted only before the leader had learned its memory limit, and the test took a 429 for a result | The call fits that limit, and must succeed |

## Other tests that were suspected

None of these failed in repeated runs: 4 to 8 copies at once on 2 cores, then also beside busy loops. Those on real processes,
except for the idle test, also ran with their files on tmpfs.

| Test | Runs | Change |
|---|---|---|
| `document_survives_a_kill_and_a_lost_disk_and_is_erased_with_its_last_request` | 30 | It looked for the pages of a request with 2 s of retention only after a run of the reference. With that run delayed by 5 s, it timed out. It now looks meanwhile, and passed with the delay |
| `lost_frames_end_the_epoch_although_all_heartbeats_arrive` | 54 | By reading, a delayed reader can take 100 buffered tokens for the next epoch, and cut before the cable has reconnected. Each round now first waits until the group serves. With the reader delayed by 2.5 s, it failed in 1 of 9 runs before and in none of 9 after, which is too few to confirm that cause |
| `another_owner_is_served_while_200_requests_fill_the_queue` | 48 | None |
| `buffered_bodies_are_bounded_and_small_requests_still_pass` | 36 | None. It still assumes that the server empties its socket buffers within 500 ms |
| `status_names_the_rank_with_slow_kernels_and_shows_that_the_others_wait` | 30 | None |
| `idle_nodes_use_under_two_percent_of_a_core_with_or_without_a_group` | 24 | None. It still [depends on the host](idle-node-polls.md) |
