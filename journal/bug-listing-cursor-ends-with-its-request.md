# Paging failed once the last request of a page was erased

**Found by** a model that recorded histories. The next page got a permanent 400.

**Cause.** The cursor was a random ID, whose position only the listed request had.

**Fix.** While `has_more` is true, `last_id` also carries the order of admission, so it needs no state and works on any
node and in any epoch. A plain ID is still accepted. Keeping the order in tombstones would have enlarged each of them
for ever.

**Test.** `paging_continues_after_the_last_request_of_a_page_is_deleted`, in `crates/server/tests/http/listing.rs`.
