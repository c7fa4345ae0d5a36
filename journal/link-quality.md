# When a link counts as slow

**Symptom.** After another node was isolated, `CalderaCableSlow` fired for a cable between two healthy nodes for 60 s.

**Cause.** The rate came from one calibration during the formation, when the CPUs are busiest, and was kept for the epoch.
A delayed frame also shrinks the next one, whose rate is then bound by latency. The round trip was that of the latest
heartbeat, so on a busy machine some cable was nearly always slow. The alert test
[had been weakened](bugs/intermittent-library-tests.md) to tolerate that, and now judges whole scrapes again.

**Rule.** Load can lengthen a measurement but not shorten it. So the round trip is the shortest of 3 s. A low rate at the
formation, or a majority of delayed heartbeats, only starts probes on a connection of their own. Four slow probes in a row
confirm it, they repeat every 10 s, and one fast probe ends the warning.

| Other option | Why not |
|---|---|
| Repeat a slow calibration | The load lasts longer than a formation should, and the result would still outlive a repair |
| Pad heartbeats | 16 KiB delay a heartbeat by 0.4 s at 0.3 Mbit/s, and less passes in a shaper's burst |
| Probe every cable periodically | It wakes threads beside every step, for cables that nothing suggests are slow |
| The probe of `doctor` | Its first block takes 7 s at 0.3 Mbit/s, and it measures one direction |

**Measurements.** Eight nodes of a development build, the test's proxy and eight busy loops shared one core. One node was
isolated, and the status was then read 30 times. The builds of each series alternated.

| Build | Runs with a false low rate | Reads with a long round trip | Failover in s |
|---|---|---|---|
| Before | 2 of 8 | 134 of 240 | 3.0 (2.2 to 3.8) |
| Probes at any time | 0 of 8 | 11 of 240 | 3.8 (2.8 to 5.1) |
| Before, second series | 0 of 8 | 106 of 240 | 2.9 (2.7 to 3.2) |
| No probe starts during a formation (chosen) | 0 of 8 | 9 of 240 | 2.9 (2.1 to 3.8) |

A false rate lasted for all 30 reads, which is the symptom. The release of 0.6.0 showed it in 2 of 8 similar runs. The first
fix slowed the failover, since its probes competed with the formation. A long round trip can still appear under such load,
if no heartbeat of 3 s was fast. The alert needs one for 2 minutes.

**Tests.** `crates/cluster/tests/network/faults.rs` has a disturbed calibration, and a cable of 1 Mbit/s in either direction.
