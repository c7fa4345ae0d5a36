# A rank forgot the mismatch of its own sums

**Found by** repeated runs of `recurring_mismatch_of_sums_names_its_node_and_fails_no_request` on busy cores: 6 of 160 failed.
**Symptom:** the epoch ended and no token was wrong, but the faulty node did not count the error, so it stayed a member for longer.

**Cause.** A rank recorded the check of its sums only if the reduction's first call succeeded. A peer that had found the mismatch could close its link before that.

**Fix.** The rank records the check whenever it has written every stripe. An incomplete product would be a false alarm. That test then passed 420 of 420 runs.

**Cost.** One atomic addition for each stripe, only in the hour after a mismatch. It was not timed.
