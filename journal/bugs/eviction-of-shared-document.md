# Evicting a document that many requests contain ends the epoch

**Found by** a model that tested the group with many saved requests.

**Symptom.** After 9,600 requests on one document of 32,000 tokens, its eviction paused all streams for 4.5 to 7.6 s, and ended the epoch.

**Cause.** Each evicted page moved every request to its parent, on the leader and on each rank: 4.8 million updates in one step. The
disk's index did the same, under the lock that steps need.

**Fix.** In memory, a page's requests are one set, which moves as a whole. If the parent has a set too, the smaller one is merged into the
larger. On disk each retention is a slot that names its page, so it must be rewritten. There one eviction takes a further page for
every 64 requests, from the ancestors that would be evicted next, and moves the requests once.

**Tests.** `evicting_a_shared_document_takes_about_as_long_as_retaining_it` and
`evicting_a_shared_document_rewrites_a_bounded_number_of_slots_for_each_page`.

**Cost.** A full disk cache evicts some pages of its least recently used document early: 150 for 9,600 requests. No format changed.
The eviction of a document's first page, and each move on disk, still take time in proportion to that document's requests.
