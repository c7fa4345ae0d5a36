# Exclusions and other loads restarted the timeout of a blocked load

**Found by** a model that tested the fix for overwritten KV pages.

**How it showed.** One node's KV reads blocked, and another node paused, or another document loaded, every 2 s. A
request whose document was on disk got no reply for as long as that lasted, instead of using another disk after 3 s.

**Cause.** All loads shared one time of the last progress. Another load's progress reset it, and so did the load that
replaces each one after a change of the participants.

**Fix.** Each sequence counts the time for which its load is first in the disks' order without advancing, and keeps that
count when the load is replaced. Time behind a shorter load does not count, since healthy disks cause it. The first
attempt kept the shared time and only skipped its reset after an exclusion, which left the second trigger.

**Test.** `neither_exclusions_nor_other_loads_restart_the_timeout_of_a_blocked_load` fails without the fix.

**Cost.** None.
