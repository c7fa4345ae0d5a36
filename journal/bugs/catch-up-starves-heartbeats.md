# Catch-up over a slow control link starved the heartbeats

**Found by** a model that tested formation under network faults.

**Symptom.** A node with an empty disk never received a store of 24 MB at 12 Mbit/s: about 65 epochs ended in 75 s.

**Cause.** Heartbeats passed bulk frames only before the socket. Behind it, megabytes were queued in buffers.

**Fix.** The receiver acknowledges bulk bytes, and the sender keeps in flight what was acknowledged in the last 200 ms,
from 64 KiB to 1 MiB. The same catch-up took 15.6 s, and no epoch ended.

**Rejected.** A small `SO_SNDBUF` does not bound a proxy's or a tunnel's buffers, and a fixed window is too large for
some link.

**Cost.** One small message in each direction for each 16 KiB. A message above 64 KiB on an idle channel needs further
round trips. Tokens need none.

**Test.** `heartbeats_pass_bulk_data_on_a_slow_control_link` in `crates/cluster/tests/network/slow_work.rs`.

A [large call](large-call-delays-heartbeats.md) could still end an epoch afterwards.
