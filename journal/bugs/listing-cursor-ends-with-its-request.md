# Paging failed once the last request of a page was erased

**Found by** a model that recorded histories. The next page got a permanent 400.

**Cause.** The cursor was a random ID, whose position only the listed request had.

**Fix.** A page has `next_after`, which also carries the order of admission, so it works on any node and in any epoch.
For programs that pass `last_id`, the nodes remember the order at the end of the latest 4,096 pages. At first only the
node that had returned the page did, and a recorded history then got 400 from another one. Now the leader forwards each
entry to all members, and they exchange their lists when a group forms, at most 68 bytes for each entry.

**What remains.** An erased `last_id` gets 400 if all nodes have restarted at once since its page. A file with the orders
would break the promise that a deletion leaves only a tombstone of 33 bytes and the usage totals.

No fix keeps that promise. Take two histories that admit equal requests in the orders X, A, Y and Y, A, X, and then delete
X and Y. After a restart of all nodes, both have A and the same two tombstones. Yet `after=X` must list nothing in the
first, and A in the second. Only the cursor can carry the difference, as `next_after` does. An ID cannot: it is chosen
before the leader assigns the order, and the tombstone would keep whatever it encodes. Starting again at the newest
request would replace the 400 with silent duplicates.

**A second cause.** We found by reading that a node returned a page before its entry had reached the others, so the
crash of that one node could lose it. A page now waits for the leader's read barrier, which costs up to two round trips.
The test is `every_member_has_a_page_end_before_its_page_is_returned`. Without the barrier, it failed: two of three nodes
lacked the entry.

**Recorded histories.** `tests/api_history` kills all nodes while it pages and deletes, so the documented 400 could fail
a run at random. The checker now accepts it only for the `last_id` of a request that may be erased, after a kill of all
nodes since that page. Its status must be 400, and its `param` must be `after`.
Five planted defects each violate one of these conditions. The client then continues with
`next_after`, and the whole listing is checked as before.

**Wrong guess.** The first version put the order into `last_id` itself, which programs also use as an ID. A model that
tested the store found that an entry counted from the first page that ended with it, so a later page's cursor could be
evicted at once. Each page now makes its entry the newest on every node.

**Test.** `paging_continues_after_the_last_request_of_a_page_is_deleted`, in `crates/server/tests/http/listing.rs`,
and `crates/requests/src/tests/page_ends.rs`.

Store format 5 has replaced this design. See [run-counts.md](../run-counts.md).
