# A newer disk's old completion makes a resumed request expire early

**Open. Found by** a model that tested expiry on restored disks. 0.7.0 has it too.

**Symptom.** A request was interrupted at a backup, and then completed. Two of three disks were restored, and a client resumed the request there. When the newer disk joined, it
became `completed`, and got 404 8.7 s after the resume, with a retention of 30 s.

**Cause,** by reading. The completion wins the join, and `compute_end_time` gives the row the age of the winning write. It keeps the younger age only against an expiry.
In the simulation, it needs the newer disk's write to have the later epoch, and an interruption there has the same effect.

**No fix was attempted.** The join could take the smaller age if the other side has a run of its own.

**Test.** `known_issue_resume_on_restored_disks_restarts_the_retention_beside_an_old_completion`.
