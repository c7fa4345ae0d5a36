# Each unread result stayed in memory

**Found by** a model that tested limits. 200 connections that did not read a result of 10 MiB took 2.1 GiB.

**Cause.** The permit that bounded results ended before the body was sent.

**Fix.** On each node, the results of over 64 KiB of one API key share a budget of 256 MiB until they are sent, and one
owner may use 192 MiB of it. Above that, a result gets 503 `too_many_results` at once, with the ID of the saved request.

**Wrong guess.** The first version made a result wait, and disconnected clients that had read nothing for 2 s. A model
that tested it showed both faults: one owner's four downloads delayed another's call by 27 s, and socket buffers hid
seconds of reading, so 12 of 32 steady readers were cut off.

The second version had one budget for the node, and exempted one result of each owner. Another model showed that two
owners could then fail a third's calls, and that the users of a gateway had no bound.

**Cost.** The bound grows with the number of keys, and two users of a gateway can use up its budget.

Version 0.5.0 promised that a client that stops reading delays nobody. That still holds for streams and across keys. Within
a key, bounded memory leaves only two choices when the budget is full: refuse a new result, or drop an unread one, which cut
off steady readers above. Rendering a dropped result again would not help, since a listing or a running request changes
meanwhile.

**Test.** `unread_results_are_bounded_for_each_key_and_owner`, in `crates/server/src/unsent_results.rs`.
