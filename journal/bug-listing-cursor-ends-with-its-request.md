# Paging failed once the last request of a page was erased

**Found by** a model that recorded histories. The next page got a permanent 400.

**Cause.** The cursor was a random ID, whose position only the listed request had.

**Fix.** A page has `next_after`, which also carries the order of admission, so it works on any node and in any epoch.
For programs that pass `last_id`, each node remembers the order at the end of its latest 4,096 pages. An erased
`last_id` still gets 400 on another node or after a restart; keeping the order in tombstones would have enlarged each of
them for ever.

**Wrong guess.** The first version put the order into `last_id` itself, which programs also use as an ID.

**Test.** `paging_continues_after_the_last_request_of_a_page_is_deleted`, in `crates/server/tests/http/listing.rs`.
