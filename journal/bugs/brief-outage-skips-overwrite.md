# A brief I/O outage made an erasure unlink blocks that it had not overwritten

**Found by** a model that tested disk faults.

**Symptom.** The device failed every write for 10 to 20 ms during the erasure of a quarantined store. The file was unlinked with the labels
of 10 requests in 15 healthy blocks, which the log reported as unwritable.

**Cause.** A block counted as unwritable after one attempt.

**Fix.** Each such block is written again after the device has synced a new file. If that sync fails too, the erasure fails and is repeated.
A retry without that probe could fall into the same outage.

**Cost.** Two more syncs for each of up to 32 blocks. **Test.** `erasure_overwrites_the_blocks_that_failed_during_a_brief_outage`.
