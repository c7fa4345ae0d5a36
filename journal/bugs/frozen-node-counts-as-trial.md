# A fault in the control period counted as a failed trial

**Found by** a model that tested the network. A node froze 0.6 s before the end of each control period, and a request
that never ran ended with `request_crashed_group`.

**Cause.** The leader wrote `is_on_trial` before it had detected the frozen node. The write was never confirmed, but the
next epoch counted it.

**Fix.** A write without the flag comes first, which a frozen node never confirms. The flag cannot be written after the
start instead, since the request may crash the leader. A fault can now be misattributed only during the one sync of the
flag.

**Cost.** One more sync before each trial.

**Test.** `node_that_froze_in_the_control_period_fails_no_trial`, in `crates/requests/src/tests/waiting.rs`.
