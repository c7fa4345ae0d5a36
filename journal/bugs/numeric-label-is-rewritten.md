# A numeric label was saved with other digits

**Found by** a model that recorded histories. The label `1042.10` became `1042.1`, so a deletion by the sent label
erased nothing. Two integers above 2^64 became one label.

**Cause.** The number was parsed as a float and formatted again.

**Fix.** A label is the text of the number as it was sent. Labels that are already saved have lost their digits, and
matching them by value would let a deletion of matter `1042.10` erase matter `1042.1`.

**Test.** `numeric_label_keeps_its_digits`, in `crates/server/tests/http/listing.rs`.
