# A node's peak memory exceeded `memory_limit`

**Found by** a model that tested large shapes: `glm-5` peaked 9% above a tight limit.

**Cause.** The planned buffers were fitted to one prompt on 8 ranks with 32,768 tokens. They omit the tokenizer, the logits, the buffers that grow with a
rank's share, and the capacity that a buffer keeps after a larger batch. Building SmolLM3's tokenizer alone peaks at 340 MiB.
These peaks are from one run each, with 1 thread, 48 MiB of KV, a prompt of 6,500 tokens, 16 sessions and a scored prompt:

| Shape | Ranks | Planned buffers | Peak beyond weights and KV |
|---|---|---|---|
| `narrow-96`, 4 layers, 154,880 tokens | 1 | 114 MiB | 617 MiB |
| The same | 8 | 114 MiB | 484 MiB, during the load |
| `wide-moe`, 2 layers | 2 | 312 MiB | 781 MiB |
| `glm-5`, 2 layers | 8 | 1.9 GiB | 1.9 GiB |

**First fix.** The default KV memory now leaves a reserve, estimated from the shape. The reserve is no condition for a start,
since it describes the largest steps, and would refuse small machines that never reach them. It costs up to 75% of the default KV memory under a tight limit.

**Two regressions of the first fix** were found by a model that upgraded a group with an unchanged cluster file. The smaller KV memory no longer held a saved
request, so the reserve now never takes the KV of one full context. And nodes gave up default standby copies for the reserve, even 810 KiB of them, so `failover`
failed. The choice of the copies now ignores the reserve.

**What that left.** The peak still exceeded the limit if `kv_memory` was set, or if the reserve did not fit. The write queue kept pages that had left the KV memory:
with 21.5 MB of KV and a writer that paused 40 s after each burst, a rank grew by 68 MB, against 27 MB without the disk. A model that tested the operator's tools
found that the tokenizer's peak alone could exceed the limit, that the queues of a configured `kv_memory` could prevent a start, and that `doctor` passed a
`kv_memory` below one page.

**Second fix.** The buffers follow the memory, and not the reverse.

- Each node computes the most rows of a step, from 32 to 1,024, whose predicted peak fits. The leader applies the least among the members, to chunks, slots, drafts and logits.
- If 32 rows or the tokenizer do not fit, the node refuses to start, and names a `memory_limit` and a `kv_memory` that would. A smaller default KV memory was rejected,
  because it would fail saved requests without anyone's decision.
- The disk's queues take their limits from the plan.

These peaks beyond weights and KV, in MiB, set the constants of `peak_memory.rs`. Each is of one run with 1 thread, a prompt of 4,097 tokens and 16 scored prompts:

| Shape | Ranks | During the load | Rows of a step: peak afterwards |
|---|---|---|---|
| `narrow-96`, 4 layers, 154,880 tokens | 1 | 517 | 96: 315, 128: 357, 1,024: 628 |
| `narrow-96`, 4 layers, with standby copies | 2 | 118 | 32: 79, 128: 112, 1,024: 169 |
| `wide-moe`, 2 layers | 2 | 175 to 438 | 256: 354, 512: 571, 1,024: 802 |

**Cost.** Under a tight limit, prefill is slower, and 32 rows give 24 interactive slots.

**Limit.** The peak is a fitted prediction, not an allocator's limit. Waiting requests and their grammars have limits of their own, and are not in the plan.

**Two unsteady tests.**

- The peaks of 8 equal nodes ranged from 130 to 150 MiB, with a plan of 156. They occur during the load, in which the tokenizer is built beside the weights, so they
  depend on which finishes first. Earlier allocation of the buffers, counting absent huge pages and a single allocator arena were wrong guesses. The test now delays the
  tokenizer until the weights are resident, and 64 peaks on a busy machine were between 149 and 156 MiB. Both bounds apply to each node.
- The test of the KV budget allowed 43 MB of growth, and the disk's write queue took it to between 40 and 48 MB. It now runs twice: with that bound and no KV disk,
  and with the default disk and an allowance for its queues.

**Tests.** `default_kv_memory_leaves_room_for_the_measured_peak`, `peak_reserve_keeps_the_standby_copies_and_the_longest_request` and the other tests in `memory_plan.rs`,
`follower_stays_within_the_least_memory_limit_that_it_accepts` on real processes, `steps_and_chunks_stay_within_the_row_limit` and
`write_queue_of_a_disk_without_progress_stays_within_its_limit`.

Without the row limit, the first of those three failed with 215 of 205 MiB. With fixed queue sizes, the last one failed.

**Two more finds,** by a model that tested the second fix:

- A regression: the KV heads of one page could exceed a small write queue, which then dropped pages and backups on an idle disk. The queue now takes a whole page, or all
  backups of a step, if it had room before them. Test: `smallest_disk_queue_takes_every_page_and_backup`, which failed before.
- Checking a draft model built two more tokenizers, whose memory stayed resident: 1,108 MiB under a limit of 800. Each is now released before the next, which gave 660 MiB.
  That is still up to 110 MiB more than without a draft model, so the plan adds 768 bytes for each token of the vocabulary.
  Test: `node_with_a_draft_model_loads_within_the_limit_that_its_refusal_names`.

Without the release, the last test failed with 996 of 665 MiB.

## A fitted peak refused limits that sufficed

**Found by** the same model, as a regression of the second fix. SmolLM2-360M on eight nodes was refused at 410 MiB, where 0.5.0 peaks at 353.

**Cause.** Generated tokenizers take more memory than published ones, and the fit to them decided about the start. It also added the tokenizer's peak to the weights,
which overlap only because they load concurrently. The test of the reserve had been loosened to start at 160 MiB of free memory, which hid the new refusals.

**Fix.** The fit only sizes the steps and the default KV memory. If a predicted peak does not fit, the node builds its tokenizer before any weight loads, and reads
its own peak and resident size. It refuses if that peak, or the resident size plus weights and KV, exceeds the limit. `doctor --local` does the same. SmolLM2 now serves
at 410 MiB with peaks of up to 328, in one run. The test of the reserve starts at 10 MiB again, and that of the default KV memory again demands room for 1,024 rows.

**Cost.** Such a start is longer by the time of the tokenizer. A limit between the lower bound and the predicted peak gets a warning, and can be exceeded.

**Tests.** `node_serves_within_a_limit_below_the_sum_of_its_weights_and_the_peak_of_its_tokenizer`, which failed with the previous binary, and those in `memory_check.rs`.

The draft model's test then took its limit from a measured refusal, which includes any retained tokenizer. It now also compares that limit with the one
without a draft model. The difference was 24 MiB, 51 without returning free memory to the system, and 94 with both tokenizers retained. The test allows 40.

## A node that rejoined exceeded its limit

**Found by** the same model. Restarted nodes peaked at up to 488 MiB of 470, against 434 before.

**Cause.** A KV transfer sent messages of 4 MiB, or a whole page if larger, and each has several copies that keep their capacity.

**Wrong guesses.** A term in the plan changed nothing, since the steps were already the smallest. Nor did a smaller message size, since one page had 5 MiB for each node.

**Fix.** A message has 4 KiB for each row of the group's row limit, so still 4 MiB with enough memory. A larger page is divided by KV head. The plan has a term for the copies.
In a shorter form of the case, restarts then left the highest peak at 425 MiB.

**Cost.** More round trips for a transfer under a tight limit, or with pages of over 4 MiB. Their time was not measured.

**Test.** `kv_transfer_to_a_restarted_node_adds_little_memory_under_a_tight_limit`, which failed with the previous binary.

## Default standby copies exceeded the limit

**Found by** a model that tested the refusal by measurement, as its regression: a node peaked at 1,870 MiB of 1,800, and at 1,605 when the previous plan omitted the copies.

**Cause.** The plan omitted the copies after an error that no longer occurred, and the measurement came after that choice.

**Fix.** The node plans again after the measurement, with its resident size in place of the fit. It omits default copies if the peak with them exceeds the limit, unless
the peak without them does too and they add at most 1% of the limit. Before it warns, it also reduces the default KV memory to one context, and the disk's queues to their minimum.

**Wrong guess.** The measured size alone predicted 632 MiB for a node that peaked at 640. The prediction now adds 256 bytes for each token of the vocabulary.

A reload from another node's disk sent up to 16 MiB in a step whatever the limit, and the plan had no term for it. It now sends 16 KiB for each row of the row limit, and the
plan has four copies of that. With the old bound, `reload_for_another_node_sends_what_the_row_limit_of_the_group_allows_in_each_step` sent 147 head pages in a step instead of 49.

**Cost.** A node whose prediction is slightly too high omits copies that would have fitted. `standby_copies = true` keeps them. Under a tight limit a reload takes more steps, which was not timed.

**Tests.** `node_omits_default_standby_copies_that_would_exceed_its_limit` on real processes, `default_standby_copies_stay_exactly_if_the_measured_plan_fits` and
`default_kv_memory_and_disk_queues_shrink_until_the_smallest_steps_fit`.

A model that reviewed the tests found two weakened ones. `refusal_names_settings_that_fit` again plans with the settings that the refusal names, now also with a KV disk.
The test of the write queue had made the caller's check itself. That check is in `KvDisk::save_backups` now, and the test again offers all 200 pages.

## The draft model's test failed once in 22 runs

**Cause.** The measured peak had two modes: 523 MiB in 17 of 20 starts, and 560 in 3, against 501 without a draft model. The test allows a difference of 40 MiB in the required limit.
The draft model's check and the node's tokenizer were two blocking tasks, so they could run on different threads. The likely mechanism, which was not traced, is that the second
allocator arena did not reuse the free memory of the first.

**Fix.** One task does both. The peak was then between 528 and 530 MiB in 40 of 40 starts. The test's bounds are unchanged.

## What that left

[A later change](../request-memory.md) addresses the following.

The plan has no term for requests: their bodies, prompts, grammars and unread results. Their own limits add up to over 1 GiB, so reserving them would refuse small machines that
work. Refusing new requests by resident memory would not suffice, since a new leader must load all saved ones. A fix needs one byte budget for the group, taken at
submission. It was not attempted. `known_issue_waiting_requests_stay_within_the_memory_limit_of_the_leader` shows the bug.

A limit that only gets a warning can be exceeded: `known_issue_node_stays_within_a_limit_between_its_lower_bound_and_its_predicted_peak` peaked at 641 MiB
of 570, with a prediction of 714. Refusing by the prediction was the regression above.

What remains is a node whose configured KV, or that of one context, leaves too little for 32 rows. The KV and the buffers are committed on first use, so 0.5.0 stays within
some such limits under a light load, and a refusal would stop those nodes. A fix needs fewer than 32 rows, or admission by resident memory. Neither was attempted.
