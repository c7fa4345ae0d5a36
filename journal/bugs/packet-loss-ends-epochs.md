# Packet loss ended one epoch after another

**Found by** the fault check of 0.4.0, and reproduced with nftables on 8 nodes in a network namespace.

**Symptom.** With 5% loss between the nodes, 0.5.0 ended 5 epochs in 60 s. One stream got 32 tokens, with a gap of 27 s.

**Cause.** Linux retransmits after at least 200 ms, and doubles that. Three losses of one heartbeat thus exceed the
silence timeout of 1 s, on one of 56 connections.

**Fix.** Every connection between nodes sets `TCP_RTO_MIN_US` to 50 ms. The same run then ended no epoch, and had 421
tokens with a longest gap of 0.5 s. Each figure is of one run.

**Second fix.** A model that tested 0.7.0 on four nodes still saw epochs end in 4 of 9 runs, and in 5 of 6 without the option.
`TCP_THIN_LINEAR_TIMEOUTS` now removes the doubling for six retransmissions. That had been rejected, since alone it gave 4 ended epochs and a gap
of 18 s on 8 nodes. The option has no effect under BBR, the test machine's default, because Linux ignores it until the first slow start has ended. These are
the ended epochs of single runs of 120 s with Reno, on a busy machine. CUBIC was not run.

| `TCP_RTO_MIN_US` | Loss | Before | After |
|---|---|---|---|
| Set | 7% | 0 | 0 |
| Set | 12% | 5 | 0 |
| Refused | 5% | 7 | 4 |

Those four were planned: the leader disables the first cable that shows loss, and enables it again when all show it.
Selecting another congestion control on the cables would change their speed, and was not attempted.

**Open before Linux 6.15,** which lacks the option. Five losses there silence a connection for 1 s, or three under BBR.
A node cannot tell that from a cut, after which it must refuse calls within 2 s.
So no timeout fixes it. The process cannot shorten the retransmissions either: the route attribute
`rto_min` needs `CAP_NET_ADMIN`, and was not run. Heartbeats over UDP would not suffice, since a collective's frame waits
for the same timer. That leaves a transport with its own retransmissions, which was not attempted.

**Open on every kernel:** the planned ends, which `known_issue_loss_on_all_cables_ends_no_epoch` shows. Waiting for the other cables' measurements
would delay the rerouting around one lossy cable, and was not attempted.

**Cost.** A link whose delay jumps by over 50 ms gets spurious retransmissions.

**Test.** `three_retransmissions_take_less_than_a_second_where_the_kernel_permits` in `crates/system/src/tcp.rs`.

It failed without the option, but does not cover the callers. So
`both_ends_of_a_control_connection_have_the_short_retransmission_timeout` reads the timeouts of real connections. It
failed without the dialer's call, and without the acceptor's. `first_six_retransmissions_do_not_double_the_timeout` drops real segments.
