# One owner's queue of schemas blocked every other owner's documents

**Found by** a model that tested clients, as a regression of the memory budgets. **Symptom:** while one owner's 16 schemas compiled,
another's chat of 50 kB and listing waited for 30 s.

**Cause.** A call took its work permit, and then waited for its owner's earlier compilations. A large call thus kept the whole work budget idle.

**Fix.** A call waits for its owner's grammar lock before it takes a permit. Others can still wait for one compilation of each owner.
Listings and deletions by label had the same order: they held a permit while the leader read its directory. They now wait for that first.

**Tests.** `grammar_queue_of_one_owner_is_bounded_and_delays_no_other_owner` in `crates/caldera/tests/operations/memory/calls.rs`, which also
checks that the queued bodies get 429 beyond the owner's share. `listings_that_wait_for_the_leader_hold_no_work_permit` in `crates/server/tests/http/listing.rs`.

**Rejected.** Taking a compiler thread before the permit too. Two owners that wait for their own large calls would then stop all compilations.

**Cost.** A listing makes one more call to the leader.

**A lead that changed only the manual.** Under a tight limit, many tools without `strict` can get 413. Falling back to the looser grammar would make
the tokens depend on the node's `memory_limit`.

**Later find.** A model that tested this fix saw other owners' documents wait 40 s under a tight limit, while one owner deleted 9,600 requests by label. The deletion kept
its permit until every disk had erased them, a large call needed the whole budget, and all others queued behind that. Deletions now have a budget of their own, an
eighth of the other and at least 6 MiB, which the plan does not count. **Test:** `deletion_by_label_that_waits_for_the_leader_delays_no_tokenization`.
