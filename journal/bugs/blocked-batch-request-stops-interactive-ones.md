# A batch request that waits for KV memory stops interactive requests

**Found by** a model that tested the [fix for starvation](requests-starve.md), which caused it. No release had it.

**Symptom.** One batch request decoded 5,000 tokens, and a second waited for all 96 pages. An interactive request that needed one page
waited for both, although about 90 were free.

**Cause.** The claim of a blocked request applied to later requests of both classes, also while the batch class already had its minimum.
The claim on a share of `--max-running` had the same fault, for the interactive requests of the same owner.

**Fix.** A blocked batch request's claim applies to batch requests alone:

| Claim | While | Why the request still starts |
|---|---|---|
| Memory | Another batch request runs | If later requests leave it no room, no later batch request starts. The running ones end, and the claim applies to both classes |
| `--max-running` | Earlier batch requests have pages that it needs | Only finitely many are earlier |

Suspending the second claim whenever a batch request runs was rejected on paper: other owners' batch load would keep it suspended forever.

**Tests**, in `scheduler/tests/starvation.rs`. The first two fail without the fix, and the third checks that it starves no batch request.

- `a_blocked_batch_request_leaves_free_pages_to_interactive_ones_while_another_runs`
- `a_batch_request_that_waits_for_batch_memory_leaves_max_running_count_to_interactive_ones`
- `overlapping_batch_requests_and_interactive_load_do_not_starve_a_large_batch_prompt`

**Cost.** A blocked batch request also waits for the interactive requests that started meanwhile. Once it is the only batch request,
interactive requests that leave it no room still wait for those and for it.
