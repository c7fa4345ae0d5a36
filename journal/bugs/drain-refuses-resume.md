# A stream that broke during a drain could not be resumed

**Found by** a model that recorded histories. The resume and the retry got `group_draining`, and the drain returned at
once.

**Cause.** A closed connection interrupts its request, and a drain refused every interrupted request.

**Fix.** The leader admits a resume while the drain still waits for anything, and counts a stream that closes during a
drain for 5 s more. Its count therefore never rises from 0 by a resume, so a drain needs no second state after its
success.

**Cost.** A drain ends up to 5 s later. Cancelling an interrupted request after a drain can still generate tokens that a
crash lost.

**Test.** `drain_waits_for_the_resume_of_a_broken_stream_and_admits_none_after_its_end`, in
`crates/requests/src/tests/waiting.rs`.

**A new epoch forgot the 5 s,** since the deadline was only in the leader's memory. Starting it again in each epoch was
rejected: it would admit a resume after the drain had returned. The request now stays `running` for the 5 s, which every
disk already has. After a fault it runs to its end, and the drain waits for it. That costs up to 5 s of tokens without a
reader. The test is `drain_waits_for_the_resume_of_a_broken_stream_in_the_next_epoch`.

## Detailed rules

While a drain still waits, it admits a resume or retry of an interrupted request, and waits for that too. A request whose
stream closes meanwhile keeps running for 5 s, so that its client can resume it. Once the drain has returned, such a call
gets `group_draining`, and a cancellation that must generate lost tokens stays `cancelling` until the drain ends.
