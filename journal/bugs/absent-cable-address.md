# A node could not start while a cable had no address

**Found by** two models, which tested formation and the operator's runbooks.

**Symptom.** A point-to-point port has its address only while the other end has power. With one machine off, each of
its neighbours exited at every start with `cannot listen on ...`. So a reduced group ended with the next restart, and
`caldera failover` could not work after a power failure.

**Cause.** `Membership::start` bound every listener before it did anything else.

**Fix.** `EADDRNOTAVAIL` on a cable address is no longer fatal. The acceptor logs it, and binds again every 100 ms, while
the status shows the cable as down. A missing control address and a port in use still stop the start.

**Rejected.** `IP_FREEBIND` needs no retry, but exists only on Linux, and would accept a mistyped address without a
message.

**Cost.** Up to 100 ms more until a cable returns.

**Test.** `machines_start_and_fail_over_while_their_cables_to_the_absent_machine_have_no_address` in
`crates/caldera/tests/operations/failover.rs`.
