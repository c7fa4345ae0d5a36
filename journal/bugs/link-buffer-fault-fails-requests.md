# A permanent fault in a link's buffers failed innocent requests

**Found by** a model that reviewed the checksum of partial sums. It was an expected failure.

**Cause.** A flip before encryption or after decryption fails only the checksum of the reduced sums or of a message, and the first names no node.
Every epoch ended, and after seven a request was blamed.

**Fix.** For an hour after any such mismatch, and during each formation, a frame ends with a digest of its plaintext. The sender builds and hashes
the payload outside the link's buffer. A mismatch then fails that link like damage on the cable, which disables the cable, or excludes a node
with two such cables.

**Wrong guesses.** The expected failure demanded that the sender become faulty. No check can tell which end is at fault, and it is not needed, since the buffers
belong to the link. A pattern test of the buffers was rejected, because it would test the CPU's cache. A real stuck bit also damages half of the
ciphertexts, so some faults disabled their cable before this fix.

**Test.** `permanent_fault_in_a_link_buffer_names_its_link_in_the_second_epoch`.

**Cost.** A flag in the frame header. During that hour, a copy and two XXH3 hashes of each payload, which was not timed. If the cable has no detour, as with two nodes,
epochs still end, and requests can fail.
