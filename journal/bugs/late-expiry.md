# Expiry was late after a cancellation, restarts, an old disk or a merge

**Found by.** Models that tested the store and recorded histories.

**Symptom.** A request outlived its retention by up to that whole time again, and without a bound if an idle leader kept
restarting.

**Cause.** Each change of phase reset the age, as did a join that equalled neither copy. Only the leader's clock
counted, and it was saved once a minute and not at a shutdown.

**Fix.** A write of a request that has not run since tells each store to keep its own age. A join keeps the age of the
copy whose version and phase it has. Every age is a lower bound, so the leader asks each member in turn for expired
requests. A store with ended requests saves its clock every 5 s and at a shutdown.

**Rejected designs, cost and limits.** The wall clock could make an expiry early. An idle node with ended requests syncs
every 5 s.

**Tests.** `crates/requests/src/tests/retention.rs`.
