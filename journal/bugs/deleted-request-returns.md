# A deleted or expired request returned

**Found by.** A model that tested the store.

**Symptom.** After two flipped bits in the last copy of a tombstone, an absent node restored the request. After an
expiry in a reduced group, the absent leader's unacknowledged duplicate ran and took the idempotency key.

**Cause.** The scan corrected only one bit of a frame. Expiry saved no marker.

**Fix.** The scan corrects any two bits of a tombstone, and accepts one with any checksum if its frame header and its
SQLite cell header are intact. An unacknowledged duplicate is now [provisional](old-disk-erases-requests.md), and
needs no marker.

**Rejected designs, cost and limits.** Accepting every frame with a tombstone's kind would turn a damaged row into a
deletion, since the two kinds differ in one bit. An overwritten ID in the last copy cannot be recovered.

**Tests.** `tombstone_with_two_flipped_bits_is_salvaged` and
`unacknowledged_duplicate_does_not_return_after_the_expiry_of_its_retry`.
