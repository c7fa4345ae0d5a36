# `timings` covered only choice 0

**Found by** a model that recorded histories. The parts added up to 1.8 s for a call of 8 s with four choices.

**Cause.** The result took the timings of its first output.

**Fix.** It takes those of the choice that ended last, which add up to the duration of the call.

**Test.** `timings_cover_the_choice_that_ends_last`, in `crates/server/tests/http/call_atomicity.rs`.
