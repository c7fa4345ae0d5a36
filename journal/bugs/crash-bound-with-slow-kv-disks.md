# Prefill is misjudged as progress, and as a stall

**Found by** two models, which tested admitted limits and rolling restarts.

| Symptom | Cause |
|---|---|
| With slow KV disks, a crashing request stopped the group at least 25 times | The saved furthest position was a sample, taken once a second. Each start loaded a few more pages, passed that sample, and cleared the suspect |
| Rolling restarts quarantined a request that had tokens and computed its KV again, and its trial paused all streams | Prefill counted as progress only before the first token |

**Fix.** After a stalled epoch, a request starts with a permit. The scheduler then reports each chunk, and the leader writes each advance
at once, so the saved position is next to that of the crash. The crash may cut off the last write, so only a second report beyond the saved
position clears a request. Prefill also counts after a token.

Ignoring loaded pages would not have helped: the first sample of the computed ones rises with them.

**Tests.** `crashing_request_fails_although_each_start_loads_pages_from_disk`, whose limit fell from 29 to 11 crashes,
`request_with_tokens_is_not_held_while_its_repeated_prefill_advances` and `a_prompt_that_starts_with_a_permit_reports_the_position_of_each_chunk`.
The scripted engine of the first two now reports more often after a permit, as the scheduler does. So `create_suspect` needs a fourth
epoch for a long prompt.

**Cost.** One write of the store and one progress event for each chunk of a prompt that was interrupted. A request whose prefill advances by
only one chunk in each epoch becomes a suspect.
