# The API history of several groups checked no halt or refusal, and CI did not run it

**Found by** a model that reviewed the tests.

**Symptom.** With several groups, a call that was served or a token that was sent during an outage could fail no run. The scenario
also failed `low_cache_hit_rate` now and then.

**Cause.** The checker left the rules for outages before it applied them to several groups. The cache probe expected a hit from its
second call. But the store's leader counts a running request as 512 tokens of prefill, and the probe has 100 to 315. So it went to
a group with one request less, as designed. Only 7 probes of a run counted, because each sample of the epoch came from another group.

**Fix.** One set of rules serves one group and several:

| Fault | From 2 s after it |
|---|---|
| Any | The affected nodes serve no call and send no token |
| A majority of the store | No node does |
| A node of every group | `/health` and new requests get 503, and open streams get no token. Reads, deletions and retries may succeed |

The probe repeats its prompt until it hits, at most once for each group. The last repetition must hit, since every group then has the
pages. The epoch is the sum of the groups' counters and the store's, which the status now has. A new step cuts one node without a
store off from the store.

**Cost.** The scenario took 154 s on four shared cores. CI runs it beside the other histories, which take longer.

**Tests.** The defects with `fail_several_groups` in `tests/api_history/planted_defects.py`, and
`first_repetition_of_a_prompt_finds_its_pages_in_each_group` for the first hit.
