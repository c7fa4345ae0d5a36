# A flip that broke a frame's structure never named its link

**Found by** an intermittent test. On Zen 5, `permanent_fault_in_a_link_buffer_names_its_link_in_the_second_epoch` failed 39 of 60 runs.

**Cause.** The test flips byte 92 of each all-reduce's payload. That byte is a value under one schedule and a block's width under another, and
calibration chooses the schedule from measured times. A flipped value fails the sums' checksum, which starts the
[digests](link-buffer-fault-fails-requests.md) that locate the link. A flipped width fails validation first, with `Malformed`, which started none.
So the test was right: such a fault ended every epoch, and its cable was never disabled. The instruction set mattered only through the timing.

**The whole kind.**

| Damage | Before | Now |
|---|---|---|
| A field of a packed sum, its coverage, a broadcast's header, a gathered route | No digests | Digests from the next epoch |
| The step, channel, sequence number, operation or round in a frame's header | Outside the digest | The digest covers them |
| The version, epoch or length, which are read before authentication | Named no link | Names the link at once |

`CollectiveError::is_unlocated_damage` matches every variant, so a new error has to be classified.

**Tests.** On an Ice Lake host the old test passed 30 of 30 runs without the fix, so it cannot be the regression test.
`permanent_fault_in_the_structure_of_a_packed_sum_names_its_link_in_the_second_epoch` flips bytes whose meaning no schedule changes. It failed 30 of 30
runs without the fix. Both passed 60 of 60 with it.
