# A salvage saved a flipped bit as intact

**Found by.** A model that tested leads from a reading of the store.

**Symptom.** A completed request replayed token 1204 instead of 1205, on every node and after a restart.

**Cause.** The scan verified each frame, but kept only its location. The copy read the payload again, and saved it under a
new checksum.

**Fix.** The copy reads and verifies the whole frame. It corrects one flipped bit, and retries the block after more, like an
unreadable one. Retrying alone would delay the start by 60 s on a disk that flips the same bit in each such read.

**Test.** `bits_that_flip_in_any_read_of_a_salvage_are_not_saved` in `crates/requests/src/store/tests/quarantine.rs`.

**Cost.** A salvage hashes each value twice.
