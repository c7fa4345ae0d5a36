# The owners' shares ignored most of the store's free pages

**Found by** a model that tested the clients' limits.

**Symptom.** After a disk had once been full, an owner got `disk_share_exceeded` at 432 MiB in an empty store, instead of 1,096 MiB.
With several choices, the message named the queue.

**Cause.** The shares used the figure of the check for `disk_full`, in which free pages count for at most 128 MiB. The database never shrinks.

**Fix.** Only that check has the cap. Of the same kind, a store at its quota refused requests however many pages were free. It now accepts them
from 64 MiB of free pages, which exceeds one call.

**Tests.** `all_free_pages_count_for_the_shares_of_the_disk`, `free_pages_end_the_refusal_and_the_pause_at_a_quota` and
`refusal_of_several_choices_keeps_the_message_of_an_exceeded_disk_share`. `free_pages_count_as_free_disk_space` now also tests the cap.

**Cost.** None.
