# A page that left memory beside a slow disk kept only one file

**Found by** a model that tested the admitted limits, with a slow FUSE disk. **Symptom:** after the loss of another disk, 4 of 8 documents needed a prefill.

**Cause.** Every file was written from memory. While a write queue was full, backups and that node's own writes waited, and an eviction dropped them.

**Fix.** The leader checks each sealed page once, when no disk writes and no request loads. If the page has left memory and a state group has one file, that node reads it
and sends it to another holder or to the backup's node. A batch has the size of a step's backups. It is repeated after congestion or an abandoned step, and after a failed or stalled read.
That delay doubles from 3 to 60 s. It was always 60 s at first, so one slow batch made the test on real ranks time out: once on busy cores, and in 1 of 100 runs that were paused for 3.2 s. None of 100 did afterwards.

**Tests.** `crates/engine/src/scheduler/tests/backups.rs`, and `documents_that_leave_memory_before_their_backups_survive_the_loss_of_a_disk` in
`crates/engine/tests/exactness/disk.rs`.

**Wrong guess.** The first fix covered only heads with one holder, and the script still failed. Its heads have two holders, and the slow disk had missed its own files.

**Cost.** One hash and two lookups for each sealed page on the leader, and a new disk operation and report member in protocol 8.
The list of unchecked pages does not outlast its epoch.
