# Splitting the leader

**Problem.** `Leader` replicated writes, ran each request's life cycle, and routed requests to groups. It had grown from 31 fields and
17 files in version 0.7.0 to 36 and 20. Five kinds of command each counted their own replies, a sixth had a reserved correlation
ID, and a group's sync entered as a fabricated store reply. Routing by cached pages and new kinds of record would have added to all of that.

| Type | Owns | Rule |
|---|---|---|
| `replication::Replicator` | The merge, outgoing messages, pending commands, token logs, barriers | A write is confirmed after every member and every required group |
| `dispatch::Dispatcher` | Sessions, assignments, prefix indexes, absent groups | It saves nothing, so an error costs only time |
| `leader::Leader` | Entries, calls, isolation | Only it changes a request's state |

`Replicator` returns the purpose that the caller has attached to a command, and knows none of them. `Dispatcher` reads a request through
`RequestView`. Neither calls the leader back, so each result is a return value.

**Options.** A consensus library for the control state would have removed about 1,500 lines and added 3,500, with a second election beside
formation, and ended no known bug. One for requests too keeps deleted text in its log, and needs today's merge for the migration.
Those sizes are estimates. Moving `Entry::generation_id` into the dispatcher would have cost a lookup for each token, so it stays.

**Check.** No test changed. The simulations of one and of several groups, and the service's tests, passed on the first run: 274 tests.
One difference is intended: a repeated admission now waits for every group that it syncs, where it had assumed one.
