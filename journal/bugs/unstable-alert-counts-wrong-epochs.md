# `CalderaGroupUnstable` fired for planned restarts, and missed crashes of all nodes

**Found by** a model that tested the manual against a real Prometheus. **Symptom:** two planned restarts fired the alert, and six crashes of all nodes did not.

**Cause.** The rule counted every ended epoch, and `increase` extrapolates 4 to more than 4. A process cannot count the epoch that its death ends.

**Fix.** `caldera_failed_epochs_total` omits handovers, readmissions and `apply`. The rule adds each node's changes of `caldera_start_time_seconds`, and needs 5.

**Tests.** `test_unstable_alert_needs_five_failures_or_restarts` in `tests/faults/test_alerts.py`, and the count of failed epochs in
`crates/caldera/tests/operations`.

**Cost.** Five restarts of one node in 15 minutes fire the alert even if they are planned. Restarts between two scrapes count once.
