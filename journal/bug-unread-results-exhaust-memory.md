# Each unread result stayed in memory

**Found by** a model that tested limits. 200 connections that did not read a result of 10 MiB took 2.1 GiB.

**Cause.** The permit that bounded results ended before the body was sent.

**Fix.** The results of over 64 KiB on a node share a budget of 256 MiB until they are sent. Above it, an owner who
already has such a result gets 503 `too_many_results` at once, with the ID of the saved request. Other owners are not
affected.

**Wrong guess.** The first version made a result wait, and disconnected clients that had read nothing for 2 s. A model
that tested it showed both faults: one owner's four downloads delayed another's call by 27 s, and socket buffers hid
seconds of reading, so 12 of 32 steady readers were cut off.

**Cost.** The bound is the budget plus one result for each owner. Without API keys, all clients are one owner.

**Test.** `full_budget_refuses_only_large_results_of_an_owner_with_an_unread_one`, in
`crates/server/src/unsent_results.rs`.
