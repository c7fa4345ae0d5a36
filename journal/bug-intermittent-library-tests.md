# Two tests failed by chance on busy cores

**Found by** a model that ran the library, fault and client tests concurrently on 5 cores.

## `steady_state_does_not_allocate`

**Symptom.** It counted 1 or 2 allocations after its warm-up.

**Cause.** A thread allocates 256 bytes of thread-local state at its first wait for a frame. A thread whose frames have always
arrived already does not wait during the warm-up. The first guess, a growing frame buffer, was wrong: backtraces showed the source.

**Fix.** Each pool thread calls `record_network_poll` before the warm-up. The assertion and the workload are unchanged. Side by side on
3 busy cores, the old test failed in 32 of 227 runs, and the new one in none of 225. It was not run with a planted allocation.

## `tests/faults/test_alerts.py`

**Symptom.** In 1 of 5 runs, two cases waited 60 s for a healthy group without alerts, and their last scrape had `CalderaCableSlow`.

**Cause.** By the code, the test extends one scrape to 65 minutes, so it needed a moment at which the latest heartbeats of all 28 cables took
at most 20 ms through one Python proxy.

**Fix.** During one wait, a link without an injected delay keeps its lowest latency. All other series still come from one scrape.
The changed file passed one run, which does not show that the failure is gone. It was not run with a broken rule.
