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
was [tightened](weakened-fault-tests.md#later-changes).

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
| `idle_nodes_use_under_two_percent_of_a_core_with_or_without_a_group` | 24 | None. It still [depends on the host](bug-idle-node-polls.md) |
