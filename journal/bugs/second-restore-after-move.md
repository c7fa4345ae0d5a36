# No group formed after a second restore, if the data directories had moved

**Found by** a model that ran 801 steps of the manual's procedures on release 0.8.0.

**Cause.** A machine's ID included its data directory's path, so a documented move made it another machine. The nodes order two
machines of one name by their first epochs. After two moves and two restores, those counters came from different histories, and every
machine counted as replaced.

**Fix.** An installed bundle keeps the location of its first start, in `NAME.location`. That file applies only to the same directory
inode and `/etc/machine-id`, so a copy of the bundle is another machine as before. A move no longer changes the ID.

**Rejected.** Dropping the path from the ID, since only it separates two copies of a bundle on one host. A list of each machine's
predecessors, which would be one more case in a comparison that [committed membership](../one-history.md) removes.

**Remains.** Fresh bundles or a new `/etc/machine-id` before each of two restores [still need the command](restore-between-replacements.md).
So does a first start of this release that is also a move.

**Test.** `each_restore_after_a_move_of_the_data_directories_forms_a_group`.
