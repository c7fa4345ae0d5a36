# A cancellation stopped the tokens only after a scan of the store

**Found by** a model that tested at scale. With 8,000 long requests saved, later choices and labelled requests ran for
15 s more.

**Cause.** The action listed its requests before it changed any, and the first listing of an epoch reads every prompt.

**Fix.** An action first applies to the running requests, which the leader lists from memory, and then to all. Its
response still waits for the scan.

**Cost.** One more listing for each cancellation or deletion by a filter.

**Test.** `running_requests_are_listed_during_the_first_scan`, in `crates/requests/src/tests/directory.rs`.
