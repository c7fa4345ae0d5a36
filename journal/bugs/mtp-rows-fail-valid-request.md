# The MTP drafter's rows fail a valid request

**Found by** a model that compared the group with `caldera reference`.

**Symptom.** With an MTP layer, a value that overflowed in the last MLP or the output head for one of a prompt's last uncached tokens
ended the request with `non_finite_value`. The reference computes those stages only for the final row, and completed it.

**Cause.** The scheduler samples up to 16 prompt rows to give the drafter hidden states, and treated their failure as the request's.

**Fix.** A rank reports only that a row failed, and not in which stage. So the scheduler discards the sequence's rows of that step, and
computes them again without the extra samples. A value in an earlier stage fails the request then.

**Test.** `rows_that_are_sampled_only_for_the_mtp_layer_do_not_change_whether_a_request_fails`.

**Cost.** One more step for such a request, whose drafter starts without the prompt's states.
