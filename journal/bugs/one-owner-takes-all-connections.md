# One owner's calls took all connections of a node

**Found by** a model that tested [the bound on connections](results-and-connections-exceed-memory-limit.md), which had made it easy. **Symptom:** under a
tight `memory_limit`, 1,000 small chats of one key with different schemas left `/health` and other owners without an answer for over 15 s.

**Cause.** The least connection limit of 512 assumed that only the 256 admitted requests hold one. Calls that wait for a grammar, for memory or for their own body
had no bound, and the listener closes only idle connections.

**Fix.** Each call that needs a group takes one unit of its owner's share until its response ends. The shares are those of the buffers: three quarters of what the other
owners leave, and for a key seven eighths. Beyond it, a call gets 429 `too_many_connections`. Status routes take no unit.

**Regression.** A model that reviewed the fix found that an owner with a full share also got 429 for the cancellations and deletions that would end its calls.
One connection in 16 is now reserved for those, and is divided in the same way.

**Cost.** Two locks for each call. One owner's other calls can use at most 2,880 of a node's 4,096 connections, and 360 of 512.

**Test.** `open_calls_of_one_owner_leave_connections_to_health_checks_cancellations_and_deletions`.
