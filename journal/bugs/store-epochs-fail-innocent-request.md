# Epochs of a separate store failed an innocent request

**Found by** a model that tested relays.

**Symptom.** A store node in a crash loop made a request of another group fail with `request_crashed_group`, in 7 of 9 runs.

**Cause.** The end of the store's epoch failed a trial, but never reset the count outside one, because one real crash can end
several epochs. Planned ends counted too, and the readmission delays of 2, 4, 8 and 16 s equal the control periods.

**Fix.** The two rules are symmetric again.

- A planned end neither fails a trial nor resets the count. The leader saves that as it leaves the epoch.
- After a failed trial, the leader waits until nothing has changed for 2 s, which covers the later effects of that crash. It
  then saves a count of 0, and keeps the real one in memory until the next trial. So any later fault resets the count,
  even the leader's own death, and the saved format is unchanged.

**Probability.** Each control period now starts after that write, and every fault that could fail a trial resets the count
in a control period. So the calculation of [crashing-requests.md](../crashing-requests.md) holds with r as the rate of all
unplanned ends of the store's epochs and of sessions: below 2 in a million for each sequence of trials (calculated).

**Rejected.** Ignoring only planned ends leaves (r w)^4 for random faults, which is 1 in 10,000 at one fault in 5 s. Asking
the groups whether they survived would never fail a request that crashes the store's leader.

**Cost.** With several groups, a crashing request fails 7.5 s later, after as many crashes.

**Tests.** `planned_end_of_the_store_epoch_neither_fails_a_trial_nor_resets_the_count` and
`fault_of_the_store_in_a_control_period_resets_the_count` in `crates/requests/src/tests/several_groups.rs`.
