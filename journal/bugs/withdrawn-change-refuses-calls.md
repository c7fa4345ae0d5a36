# A killed `apply` made new calls fail with 503

**Found by** `run_reconfigurations.py`, which CI did not run. It showed again in 1 of 60 changes whose command was killed.

**Cause.** A member abandons a prepared change when the command's connection closes, and then refuses the first write. The leader
withdrew the change, but ended the epoch as after a fault, so nodes refused calls instead of holding them for the next epoch.

**Fix.** If every member confirms the withdrawal, the epoch ends as planned.

**Tests.** `withdrawn_change_refuses_no_call`. CI runs each operation of `run_reconfigurations.py`, also with a killed command.

**Cost.** One more cause of an epoch's end in the protocol.
