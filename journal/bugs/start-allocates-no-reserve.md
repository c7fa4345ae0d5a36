# A start did not allocate the reserve, so a later start on a full disk served nothing

**Found by** a model that tested full disks.

**Symptom.** A node had used `requests.reserve`, restarted with free space, got no submission, and stopped cleanly. After its disk
had filled, every epoch failed, and reads and deletions got 503.

**Cause.** Only a submission's check of the free space allocated the reserve, and a clean stop releases the blocks of the write-ahead log.

**Fix.** Each start makes that check. **Cost.** One allocation of 32 MiB at a start without the reserve, of which 8 MiB stay.

**Test.** `start_allocates_the_reserve_without_a_submission`.
