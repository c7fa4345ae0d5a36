# `apply` left out one end of a cut cable

**Found by** the history `combined`, in 1 of 4 runs on a busy machine. That end answered 503 for 1.5 s.

**Cause.** After a change, the nodes waited 500 ms for the previous members. The ends of a cable waited 1 s for it, unless the previous epoch had
disabled it. So the others formed a group first whenever that cable was new or just cut, or two nodes were slow to connect.

**Fix.** During a switch, a cable has 400 ms, and the nodes wait up to 1.1 s for a previous member that has adopted the change and is ready.

**Not reproduced.** The history's cable had been disabled for seconds. 28 such changes of eight nodes on four cores left out no node, so
that run's cause is not established. A member that needs over 500 ms to adopt a change is still left out, and then rejoins.

**Cost.** A cable that connects later than that costs one more planned epoch.

**Test.** `new_configuration_leaves_out_no_end_of_a_cable_that_has_just_been_cut`, in the simulation.
