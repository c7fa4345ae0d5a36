# One owner's large resumes can time out the relay of a node without a store

**Found by** a model that tested cancellations and deletions through relays. 0.7.0 has it too. **Open.**

**Symptom.** One owner opened 200 streams of one response of 4 MiB on a node without a store. That node logged "the relay through node-0 timed out", failed every call
in flight with 503, and reconnected within 0.3 s. Nothing was lost. It showed in 5 of 5 runs on shared cores, and in 1 of 5 on four cores of its own.

**Cause.** Not confirmed. The warning follows either a silent link or the end of the lease on API keys. The leader paces its replies only between members, and the relay's
queues have no bound.

**Attempt.** One task encodes a session's messages and writes its link, so a backlog could keep it from writing. With a yield after each large message, 6 of 12 runs failed,
against 8 of 12 without it. Each had one core of a busy machine. That shows no effect, so the change was dropped.

**Test.** None. The reproduction depends on the machine's load, so an expected failure could pass.
