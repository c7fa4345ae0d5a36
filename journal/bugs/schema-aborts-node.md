# One schema aborted a node, or took its memory and workers

**Found by** two models that tested the clients and the limits. 113 chained definitions, the constant -2^63 and 6,709 required names overflowed
a stack. A schema of 4 KB, or `"multipleOf": 1073741824`, took over 4 GiB and both worker threads of all owners. 64 choices took 3 GiB on the leader.

**Cause.** Compilation ran on a thread of the node, and several of its phases have no limit. Nothing counted the choices' parsers together.

**Fix.** Each new grammar is built and compiled by `caldera compile-grammar`, a child with 64 MiB of stack, 384 MiB of data and 4 s of CPU time.
Its death at a limit means `unsupported_schema`. Any other failure, such as a refused process or SIGKILL, is the node's, and gives a retryable 503. The threads that
compile a saved grammar have twice that stack, and no other limit. The child needs no vocabulary, since llguidance's precomputation is off.
A call compiles once for all its prompts, and at most twice more to find the schema that fails. The estimated size of a parser times the
choices may be 512 MiB. These calls have their own two threads, and each owner has one job there at a time.

A model that tested this fix found two more ways to take memory. One owner's waiting calls held the node's whole budget for bodies, and may now hold an eighth.
A schema with 300 equal alternatives grew the parser with every token, so a reply now ends with `constraint_failed` at 8 million Earley items.

Checks for the known shapes would have stayed incomplete. The [new schema compiler](constraint-changes-escapes.md) happens to accept most of
them, but a long `pattern` of Unicode classes exhausts memory or time inside `regex-syntax`, which only the child's limits stop.

**Cost.** One process for each call with a grammar. Near the limit on time, a slower node may refuse a schema that a faster one accepts. On macOS
the memory limit does not apply.

**Tests.** `caldera/tests/schemas.rs`, and `the_abandoned_jobs_of_one_owner_leave_a_thread_for_others`.
