# Checks that could not fail, and scenarios that CI never ran

**Found by** a model that read the tests and `.ci/run`.

| Gap | Cause | Fix | Shown by |
|---|---|---|---|
| A 503 without a fault passed an API history | It was a speed limit, since an overloaded machine can end an epoch | The recorder measures overload itself: a probe of its event loop and of a disk sync that takes over 300 ms. Only from there until all nodes serve is such a 503 a speed limit | Two planted defects for `spurious_outage` |
| Streams could freeze for a whole failover | The checker asked only for an accepted probe | The fault is healed only when every stream on an unaffected node has a token from after the 2 s limit. After 60 s, the run fails | `test_stream_that_freezes_for_a_whole_failover_is_reported` |
| The histories' schema had no number | A random model writes forbidden ones: 4 of 200 requests failed | A `logit_bias` leaves only the substitutes, and 0 of 2,000 failed. Suppressing the digits alone gave whitespace up to the token limit | `tests/faults/number_bias.py` |

CI also runs `combined`, `max_missing_nodes = 2`, a rolling restart behind nginx, and the steps of an upgrade and its rollback. A checkout
has no earlier binary, so one binary plays both releases there, and the Rust tests open each release's data.

The first runs found two defects of the harness. A second `apply` without a restart of node 0 wrote `[api]` twice, since a node now
rewrites its cluster file. The upgrade's schema failed on a forbidden number.

**Still only reported** in CI: the gaps of 300 ms, 1 s and 3 s, which depend on the machine's speed.
