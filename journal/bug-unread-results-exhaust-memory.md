# Each unread result stayed in memory

**Found by** a model that tested limits. 200 connections that did not read a result of 10 MiB took 2.1 GiB.

**Cause.** The permit that bounded results ended before the body was sent.

**Fix.** All large results of a node share a budget of 256 MiB until they are sent. Holding a permit for that long would
let 16 clients that do not read block all others for 120 s. So a result that does not fit replaces those whose clients
have read nothing for 2 s, the longest first. Their connections are aborted before the announced length, and their
requests stay saved.

**Cost.** While the budget is full, a large result waits, and a very slow reader can be disconnected.

**Test.** `result_above_the_budget_replaces_only_the_longest_unread_one`, in `crates/server/src/unsent_results.rs`.
