# Handing over from a paused leader

**Problem.** A pause of the leader stalled every stream for its whole length, and the leader kept its role.

**Decision.** Make epochs cheap, and start one without a silent leader. The first follower pings the leader when frames
stop, and waits 40 ms, during which all other members must answer twice. The old leader rejoins as a follower.

- **Calibration** is kept if the last epoch ended within 2 s. Only a new rank's links are measured.
- **Data connections** are authenticated in advance, two for each cable. Keeping the used ones would need a protocol that
  discards partial frames and renews keys, and closing them is what stops the compute threads.
- **A deputy** that decodes without a new epoch was not built, since the handover meets the target of 150 ms. It would
  also help with `max_missing_nodes = 0`, where a leader loses its role only at its third pause.

**Measurements.** Single runs of development builds: eight nodes on three cores, 12 layers of `narrow-96`, 16 streams, and
five pauses of 200 ms.

| | Longest gaps, ms | Median above normal, ms |
|---|---|---|
| Without a handover | 232 to 246 | 204 |
| With it | 133 to 166 | 118 |

Detection took 66 to 83 ms. A formation took 32 to 50 ms, and the first one, with handshakes and calibration, 143 ms. The
gains of those two changes were not measured separately. Large stores form more slowly, so a formation of over 100 ms
raises the timeout.

**What failed.**

- Gathers went to the first member instead of the leader, so every epoch failed once the old leader was a follower.
- Submissions in flight got 503. They are now repeated, under a new ID, because the absent leader may hold an unconfirmed
  record with the old one. A call with several choices still gets 503 if it was not saved.
- The woken leader saw its closed data links before their cause, and refused calls meanwhile. It now holds them for 100 ms.
- Once its relay was connected, about 15 ms after it woke, the old leader refused calls like any excluded node: until
  the readmission a few milliseconds later, or for the seconds of its backoff. Waiting cannot cover the backoff, so a node
  that was excluded for a pause now forwards new calls through its relay. It does so only while it hears every member, so
  one end of a cut still refuses within 2 s. Its `/health` gives 503 meanwhile.
- A forwarded deletion whose reply a readmission had lost got 503 in 1 of 30 runs of the new test, because only the node's own
  stale store could show that the request had existed. Such a node now reads the request through the relay first.
- After one formation of 431 ms on a busy machine, the raised timeout exceeded every pause of 200 ms, so the leader kept its
  role through 30 of them. A pause that is too short for a handover now counts towards the three that end the role.

**Changed test.** The fault histories required that a 200 ms pause ends no epoch. They now allow two if the paused leader
has lost its role, and still allow no error.
