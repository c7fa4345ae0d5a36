# An independent check of the promises under faults

## The problem

The formation and store logic had simulations and a model, all written with that logic and sharing its assumptions. Nothing
had recorded what HTTP clients of 8 real processes receive during cuts, pauses and lost disks. The checker in `tests/faults`
was written by a model that had not written the engine, from the requirements and the docs.

## Design choices

Only the chosen options were built, so the others have no numbers.

| Question | Choice | Reason |
|---|---|---|
| Check live or afterwards | Record raw calls, check afterwards | The checker is a pure function, so defects can be planted, and a corrected rule runs on the same history |
| How to cut | User-space proxies that buffer and deliver late | Packet filters need root. Dropping bytes from a TCP stream is not a network fault, and closing is detected at once, which hides the timeouts |
| How to time a refusal | Real submissions to every live node | `/health` could say 503 while a submission hangs |
| Cut inside a frame | Stall only the data connection | With the heartbeats intact, only the byte counts can detect it. This is the slowest detection |
| Model | 2 layers | The reference checks 100,000 tokens in 2 s, so every greedy or seeded token is compared |

## What failed

The first run was on a63fb46: 724 faults in 7 groups (the 8th did not start), after 44 in a trial.

**A cancelled request lost delivered tokens (product, 1 in 8,335 requests).** A client received 23 tokens, all nodes were
killed, and its cancellation arrived 12 ms after the group served again. The request ended with 0 tokens, although api.md
said that the output so far stays readable. No token was revised, and a cancellation is final, so the four promises hold.
Two fixes were considered and not built: a sync before each token, which puts the disk in every step, and generating the lost
tokens before cancelling, which makes a cancellation wait for a prefill of up to 64,000 tokens. The behaviour is unchanged.
guarantees.md now states the limit, and the checker accepts a shorter replay only if the leader died between the submission
and the cancellation. It was fixed later, and the exemption removed: [cancellation.md](cancellation.md).

Three failures were errors of the checker. The engine's author reviewed the two changes of `needless_outage` and `long_gap`,
and the exemption above. Each corrected rule was run on the same histories, not on new ones.

| Symptom | Cause | Change |
|---|---|---|
| 25 `needless_outage` in the trial | Streams that outlived a harmless fault failed in the next one. All 25 failed after the next fault began | The time of the failure counts, not the life of the stream |
| A gap of 461 ms at a 200 ms pause | A client had interrupted its request, and the resume queued behind 128 probes from the previous fault. The live streams' gaps were 210 ms | The wait between a replay and the first new token of an interrupted request is not a gap |
| A recovery of 2.96 s in the trial report | The window included the next fault. The recovery took under 0.2 s | The window ends when all requests have advanced |

Two more were errors of the setup:

- Two groups ended with `Address already in use`. The machines' ephemeral ports were 16384-32767, and an outgoing connection
  had taken the port of a node that was down. The runs moved to lower ports, and the soak was restarted after 8 minutes.
- Only 11 of 33 kills meant for a prefill came during it, since 1,500 tokens took about 100 ms. The harness labels the
  others `kill_after_prefill`, which is how this was noticed. With 4,000 tokens, 38 of 38 did.

## Further runs, on 304b730

| Settings | Faults | Violations |
|---|---|---|
| Defaults; cube and ring | 220 | 0 |
| `kv_memory = "1MiB"`, about 100 pages for 16 sessions; no speed limits | 437 | 0 |
| `link_latency_us = 2000` and 2 threads; no speed limits | 176 | 0 |

**Trials of queued requests pause all streams.** In the run with 2 ms links, two cable cuts came 0.4 s apart while
about 128 probes were queued. From 2.1 s to 11.5 s after the second healed, no stream received a token, and the epoch did not
change. That matches the isolation code: a request counts an epoch without progress even if it was never started, so the
probes became suspects and had their trials back to back after the 2 s control period. No rule failed. Spacing the trials
would bound the gap but delay the last suspect by minutes. The better fix is to count only epochs in which the request may
have run, which needs that fact saved before it starts. That was built later: [crashing-requests.md](crashing-requests.md).

On a63fb46, the CI schedule passed twice on 2 cores with the proxies and clients, in about 75 s each.

Recomputation was measured once, apart from the checker, on 304b730: with 16 sessions of 300 to 3,300 prompt tokens, a kill of each rank in
turn added 470 to 614 to `prefill_token_total`. That is 29 to 38 tokens per session on average, and a page has 64.

## The soak and the repetition

The soak (a63fb46) started before the `long_gap` rule was corrected. Under the earlier rule one of its two histories had a gap
of 321 ms; under the corrected rule both have no violation. Its memory was not flat: see
below. The repetition on 6ab5e04 had 702 faults and no violation.
The last one, on 0d806a7, had 527 and none.

**The leader's RSS grew with epochs.** The first guess was fragmentation across glibc's arenas. With only
`kill_and_restart` for 8 minutes on 6ab5e04, the leader grew from 51.9 to 67.8 MiB over 633 faults, and with
`MALLOC_ARENA_MAX=1` from 48.0 to 65.2 MiB over 635, almost linearly. So the arenas are not the cause. That is about 30 KiB for
each epoch, or 3 KiB for each request; these runs do not tell the two apart. A heap profile found it: [memory-growth.md](memory-growth.md).

## Review of the `slow_recovery` window

A model that had not written the rule reviewed it. Ending the window when all requests have advanced is as strict as the promise:
every open request then has a token from after the group served again, so its gap across the fault lies inside the window. A
later stall counts towards the next fault. The choice inside the window was too lenient, though. It took the end of the longest
gap of all streams, and a gap that began before the fault could hide another stream that continued too late. Each request is
now timed separately, from the fault on. The old rule misses the planted case, and the new one reports it.

## The check after format 2, row groups and work stealing

A model that had written none of that code compared the docs with the checker, read the changes, and ran the faults again.

**The changes to the checker since 0.1.0 are stricter.** One removes the exemption for cancellations. The other times each
request separately: for the request with the formerly longest gap, it selects that gap or a later one, so no time can shrink.

**The checker had four gaps.**

| Gap | Change | Evidence that it can fail |
|---|---|---|
| A request that completed after a confirmed cancellation violated no rule | `cancellation_undone` | Two planted defects |
| Clients cancelled only after a disconnect at a new token, so almost never while delivered tokens were lost (once in 8,335 requests, above). No output exceeded the first release limit | `kill_and_cancel` | On 0.1.0, 6 such faults gave 15 violations |
| No fault interrupted the copy to an empty disk | `kill_during_catch_up`, and longer runs: 117 of 155 `empty_disk` and `seven_empty_disks` faults came after 800 requests, where the store is copied as a file | None. Nothing records that a kill fell inside a copy |
| All nodes had equal settings | `--node-setting` | |

Reading the release limit, the file copy, row groups, row tasks, work shares and the attention queues found no defect.
Eleven runs on 5861d11 (seeds 101 to 111) had 1,383 faults and no violation. Their slowest refusal took 1.44 s.

**A node with an empty disk refused a valid key with 401 (product, also in 0.1.0).** On separate machines, all nodes lost
power and seven returned empty. For the moment until the eighth had sent its keys, they answered 401, which is not retryable. One
recorded client gave up a submission, and three cancellations got an error. The one-machine runs use no keys, and an earlier
replacement of one machine had missed the short window. It lasts as long as every node with the keys is down.

| Option | Why it was or was not chosen |
|---|---|
| 503 while the key list is empty | Misses an old disk, and a new group would never say that it needs a key |
| 503 for every failed authentication outside an epoch | A browser gets no password prompt for the status page during an outage, and an old disk still accepts a revoked key |
| **503 until the lists of all peers are merged, once per process** | No group can serve that node earlier anyway. A request without a key still gets 401 from the status endpoints |

The same faults with the same seed, and two more, then gave no violation. One of them keeps the window open for 4 s. The
one-machine runs were repeated on the fix with new seeds, and are in [fault-runs-0.4.0.md](fault-runs-0.4.0.md).

Two other failures were not the engine's:

- The docs said that a refused store's file is unchanged, and its bytes did change: SQLite moves the write-ahead log into
  the file when the refusing program closes it. The rows and the version were equal on all 8 nodes. The docs now say "content".
- The `network` tests of the cluster crate failed in 4 of 144 runs with "cannot listen". Their fixed ports from 16,500 are
  inside those machines' ephemeral range, 16384-32767, and outside Linux's default one. They were not changed.

## The check of 0.3.0

A model that wrote no product code ran every machine fault on 8 separate machines, first on 0.2.0 and then on each release
candidate, with the same seeds and fault times. [fault-runs-0.4.0.md](fault-runs-0.4.0.md) has the last figures.

**`tools/history` checked only streams that complete.** It had no cancellation, deletion, background request, repeated
submission, replay or second owner. It accepted a broken connection on a reachable node, a token during a refusal, and an outage of any
length. All of these are checked now. A stop string is saved as text, so a marker in it lets `grep` check deletion on the disks.
Sixteen defects were planted in real histories, one at a time, and each was reported. The late refusal was missed at first, since it was planted after
a restart of that node; it was reported when planted at a power loss of another node. These plants are not in CI.

### Findings in the product

| Found in | Finding | Evidence | Fix |
|---|---|---|---|
| 0.2.0 | A damaged `api-keys.json` kept one node in a restart loop, and so the whole group down. `doctor --local` passed | A restored directory lost power before it was synced: no token for 211 s, until the machine was replaced. The log was lost with it, and repeating those steps gave an empty key file | The node takes a peer's list. The same faults then cost 4.0 s |
| 0.2.0 | `drain` with one node unreachable failed, and left the others draining without saying so | 3,861 refusals after the node returned | The error says it |
| 0.2.0 | The docs gave no cost for a slow disk | At 20 operations per second, submissions took up to 5.6 s, and 2 calls over 6 s | Documented. The space check left the store's queue, but the waits did not shrink: 35 and 8 calls took over 6 s in the two later runs |
| fd0a010 | After two stalled writes had doubled the stall timeout twice, tokens stopped 2.39 s before the nodes refused | The 2 s rule. `formation.md` admitted it, but guarantee 4 did not | Nodes refuse from 1.4 s into any stall. Then at most 0.91 s |
| fd0a010 | With 5% loss on every node, formation failed over 10 times in a row | Each data connection timed out after 0.9 s, before TCP's first retransmission of a SYN: no token for 18.2 s | The connect is retried. Then 4.2 s (one run each) |
| 913e154 | During a stall only submissions are refused, although the docs said every new call | A frozen file system under a raised timeout: 120 of 120 submissions got 503 at once, and resumes, reads, cancellations and deletions waited for up to 10 s | A stall suspends the lease, which admits every call (4d7102f). The check was not repeated afterwards |

The first guess for the 211 s outage was the corrupt store that was injected at the same moment. Forty random corruptions of the
leader's store each recovered in about a second, which ruled that out. The checker had passed that history, and now limits an outage to 90 s.

### Rules that were wrong

Each was corrected after it had failed. The first three were run again on the same history.

| Flagged | Cause | Change |
|---|---|---|
| 2 calls without an answer for 6 s (0.2.0) | The rule was stricter than any promise | Exempt inside a declared `--slow-disk` interval. The store's author reviewed it |
| An outage of 3 s after the load had ended | A background request's replay counted as the time of generation | Replays are left out of the gaps, which can only widen them. Reviewed likewise |
| 2 writes during a refusal (913e154) | Under 20% loss a health probe timed out, and that second counted as refusing | A refusal is confirmed only until the start of a failed probe |
| A token 2 s into a refusal, reported for each of 8 nodes (913e154) | Since the stall fix, nodes refuse while the epoch continues | The probe records `stalled` from the message of `/health`, and only that state is exempt |
| 8 calls that waited through such a refusal (913e154) | Calls in progress wait, as documented | Exempt in the state `stalled`, unless the call was sent during it |

The last two were first exempted throughout a `--slow-disk` interval. The store's author accepted the probe correction, and objected
that those two would also pass a token after an ended epoch. So the `stalled` state was added, and the slow-disk faults were recorded
again. That last form was specified by the engine's author, and its code was not reviewed. The open finding came from a fault added to that recording.

Two more were errors of the test scripts: one did not pass the declared `--slow-disk` intervals to the checker, and one searched
the metrics for a straggler value of `1`, which is printed as `1.0`. The straggler run was repeated for that reason.

`tests/faults` passed on both candidates, with 1,388 faults each, and found none of the findings above, since it has no
keys, slow disks or packet loss. Its changes in this release only add the growth rules of a soak. Their descriptor floor moved from the 10th
percentile to the minimum, which a leak raises by as much.

In two soaks of 90 minutes on c276616, the RSS floor rose by 0.4 and 0.5 MiB from minutes 20-30 to minutes 80-90. Their tokens
equal the reference. The other rules were not applied to them: that check had not finished after 10 minutes.

## The check of 0.4.0

The fix for the last finding (4d7102f) had never run on separate machines. A model that wrote no product code ran the check three times.
**It found no defect in the product.**

| Commit | Runs | Requests on separate machines | Result |
|---|---|---|---|
| 0a8ed43 (0.3.0) | 10 recordings | 26,327 | One violation, of a wrong rule |
| 1f2665d, with images forwarded along a chain | 3 recordings, and `tests/faults` with 110 disk and cancellation faults | 8,758 | None |
| a5e2fba, the last product change | 12 recordings, 1,394 faults of `tests/faults`, and two soaks | 23,534 | None, and one void recording |

The frozen file system under a raised stall timeout ran four times on 0a8ed43 and four times on a5e2fba, and passed each time.
New faults were failing writes, kills and formation during a freeze, SIGTERM, 47 random power losses, faults while seven disks
catch up, unrelated stores, and a revoked key on old disks. Nothing records whether a kill fell inside an image's copy, so its delay
was varied from 0.2 to 0.8 s.

### The rules were too lenient

The store's author reviewed the `stalled` exemption, which had not been reviewed, and named real violations that would pass. All
were closed before the first run, and that model accepted the code, from reading it.

| What passed | Change |
|---|---|
| The defect that 4d7102f fixed, if the stall lasted under 6 s. Also a read that got 200 during a refusal | Every call that is sent to a refusing node must get 503 within 2 s |
| Tokens whenever the product said `stalled`, with no slow disk | Only inside `--slow-disk` |
| A call that hung for 5.9 s before the disk became slow | It must have been sent at most 2 s before |
| Anything in a refusal that lasted until the recording ended | The probe records its end. After the second review, a file without that event is a violation |

`tests/faults/test_history_tool.py` now plants 36 defects in CI.

### One rule was wrong

On 0a8ed43, under 20% loss of everything that one node sent, one cancellation on that node got no answer for 6 s, while its health
probe kept answering. A history cannot tell a hang from TCP's backoff. The node's metrics could: it counted 476 cancellations with 503,
and the clients had received 475. So the node had answered.

| Option | Why it was or was not chosen |
|---|---|
| A longer client timeout | It weakens every run, and backoff has no useful bound |
| Loss between nodes only, in place of that fault | It changes the workload of a test that failed |
| **Keep the fault, exempt timeouts inside `--packet-loss`, and add a recording with loss between nodes only and no exemption** | A hang under loss still fails the added recording |

The store's author accepted this, provided that the added recording also ran on the final commit, which it did. The failed history
passes the new rule. On a5e2fba, with the same seed and faults, the timeout exemption was not needed. Six calls there needed the option's
other effect, which dates from before the first run: the new 2 s rule for a 503 does not apply while clients' packets are lost.

The added recording has the smallest margin of any. Under 5% loss the last node refused 1.84 s after the last token, against a limit of 2 s.
That time probably includes a step that was delayed by retransmissions before any peer fell silent, so a run could exceed it without a late detection.

### Errors of the test scripts

- One recording on a5e2fba reused a seed on a group that still had its requests. The same idempotency keys then came with other bodies, 3,315
  submissions correctly got 409, and the checker reported 6,778 violations. Only the first 40 were printed. It was repeated with the same seed on another group, and passed.
- The first model change had no running request, since its prompt had a token ID outside the vocabulary.
- The first comparison of the two versions' rates restarted the nodes every 80 s, which cut off its runs: see [separate-machines.md](separate-machines.md#rates-of-040).

On these links `min_tokens_per_s` often keeps the short requests in the queue, so at times nothing is submitted for 3 s. On 0a8ed43 two freezes
ended the epoch only after 2.4 and 2.9 s, both in such an interval. The stall timeout counts from the start of a write, not from the freeze.

The leader's RSS floor rose by 0.4 MiB in the second half of its soak, against a limit of 0.5, and was still rising. Thirty minutes do not
tell a small leak from fragmentation. The 90-minute soaks were not repeated.

## The check of 0.5.0

A model that wrote no product code ran `tools/history` against 8 virtual machines (2 vCPUs, 1 compute thread, TLS and keys), from a ninth.
**It found one defect, which is fixed: an upgrade changed the replayed log-probabilities of a request.** No token differed from the reference.

| Commit | Recordings | Requests | Tokens equal to the reference | Violations |
|---|---|---|---|---|
| 0a19f74, ba3e5bc | All six, and a second recorder during one | 3,136 | 273,075 | 13, all [errors of the setup](#errors-of-the-setup) |
| a9e6ff9 | All six | 3,250 | 290,437 | 493, all the defect |
| 68e5ce3, with the fix | Upgrade, Disks | 1,097 | 101,652 | None |

### Method

The rules are those for 0.4.0: the four promises, permanent cancellation and deletion, one request for each idempotency key, and no access by another owner.

| Promise of 0.5.0 | Check |
|---|---|
| Chats, Responses and Messages have the same guarantees | `--all-features` sends half of the requests through them, and applies every rule. Responses resume by sequence number. The reference computes the equivalent chat |
| A constrained reply is valid, and the same across a crash | Half of those have a JSON schema. Each reply that ends before its limit is validated, and the reference applies the schema too |
| A deletion spares the KV of other requests | Requests of all clients start with 24 shared documents. Some are deleted by label |
| A reduced group keeps the four promises | With `--max-missing-nodes 1`, no write or token may succeed while two nodes refuse, or one refuses and another is unreachable. Any node that refuses must answer every call with 503 |
| Deleted text and KV leave every disk | A search for each deleted request's marker. Then `caldera requests delete --all` with one node stopped, and a search after its return |

One node's refusal is no longer proof of an outage when a node may be missing, so that rule needed the option. The default is unchanged.
`tests/faults/test_history_tool.py` plants 8 more defects for the new rules.

The counts are from a9e6ff9. The last column has the largest value that one of two nodes' metrics reported, since counters restart, so it is a lower bound.

| Recording | Model and settings | Faults | Requests | Reached |
|---|---|---|---|---|
| Upgrade | `tiny-moe`, written by 0.4.0, with `lanes` in the cluster file | One node a second moves from 0.4.0 to the new binary, without a drain | 664 | 108 deletions |
| Disks | `tiny-mtp`, 97 KV pages, `max_missing_nodes = 1` | Pauses of 10 ms to 6 s; kills of one, two and all nodes; an old and an empty disk; flipped bits and overwritten blocks in three stores; damaged and truncated KV files on all nodes; a damaged KV index | 339 | Full KV memory, 24 queued, 1,139 accepted drafts, 733 KV files read and 23 damaged |
| Defaults | `tiny-sparse` on `cliques`, `max_missing_nodes = 0` | The same | 651 | Full KV memory, 18 damaged KV files |
| Network | `tiny-moe` with a draft model, 195 KV pages, `max_missing_nodes = 1` | Partitions of 7-1 (worker, leader, one-way, and one node after another), 4-4 and one pair; a frozen leader; power loss of a worker, the leader and all; six empty disks and a stale one, with the only current disk last; the leader's machine destroyed and replaced | 1,005 | Full KV memory, 5,008 accepted drafts, 7 preemptions, 118 validated replies |
| Pauses | `tiny-windowed`, `max_missing_nodes = 1` | Random pauses of 30 to 390 ms and busy loops on every node; kills of a worker and the leader | 267 | 25 exclusions, 22 retried steps |
| Wide | 2 layers of `wide-moe`, turns of up to 1,500 tokens, `max_missing_nodes = 1` | The same | 324 | 17 exclusions, 12 retried steps |

On a9e6ff9 and 68e5ce3:

- Every reachable node refused within 1.11 s of the last token. The loss of one node stopped the tokens of a group with `max_missing_nodes = 1` for at most 1.76 s.
- No data directory held a deleted request's marker, and no log that was searched held a marker or a key. The deletion of all requests left no marker and no KV file on any node.
- A key that 0.4.0 had revoked got 401 from all nodes after the upgrade, which stopped the tokens for 9 s.

A changed fingerprint was checked on one machine, at eb6aa09, with SmolLM2-135M-Instruct and `rope_scaling` beside `rope_parameters`. A finished chat replayed,
and a running one replayed its saved tokens and ended with `model_changed`. With the original `config.json` it continued, and equalled the reference.

### The defect

The `top_logprobs` of a completion had gained the sampled token, and a chat's `logprobs` had gained `"refusal": null`. Both also appeared in replays of
requests that 0.4.0 had saved, so one index had two different events. Token IDs, text and values were equal. d3cad61 replays those requests as they were sent.

The first upgrade recording had the same code and seed, and passed. The three requests with log-probabilities that it replayed across the upgrade were
greedy, so their sampled token was always among the likeliest. `old_stores.rs` permitted added members, and now compares log-probabilities exactly.
The recording on 68e5ce3 replayed 304 tokens that the defect would have changed. The chat half of the fix was only read, since that recording has no chats.

### Errors of the setup

- 12 reads "broke on a reachable node" that had been killed. The health probes had ended with the load, before the last reads. They now last until the last client ends.
- One gap of 2.13 s had no refusal. It was in the second recorder, whose requests competed for the KV memory with those of the first, which had no gap then.
  The gap rule needs the tokens of all clients, so later recordings ran alone.

### Review of the changed tests

The changes since 74e4957 to `tests/faults` and to the integration tests of the server, requests, cluster, text and checkpoint crates were read, as were the
engine's recovery and erasure tests. For the other tests of the engine, kernels, collectives and hub, only the removed assertions and test names were.

| Test | Result |
|---|---|
| `streams_proceed_while_large_prompts_are_being_prepared` | As strict. Only the source of the delay differs, and a delay that is too short fails the test |
| `cancellation_stops_queued_prefilling_and_decoding_requests_permanently` | As strict. A prefill no longer takes a slot, so one slot gives the same three states, which the test still asserts |
| `admission.rs`, `cancellation_keeps_every_delivered_token_after_crashes` | As strict, with inputs that follow the new rules |
| `random_schedules.rs` | Stricter: two exemptions for old disks are gone |
| `tokens_survive_the_leader_in_memory_and_all_nodes_on_disk` | Stricter on the loss of all nodes, and covers every phase of the save interval. It no longer asserts that tokens are not written in every step |
| The memory plan in `operations/start.rs` | Its upper bounds are stricter, since the peak now includes a prompt. The lower bound no longer applies to an idle node |
| `tests/faults` | As strict with default settings, but a soak's store may grow by 256 more bytes for each deletion and epoch. With `max_missing_nodes = 1`, four kinds of fault are left out |
| The model of three nodes and one fault, now `three_serving_nodes_survive_one_fault_in_every_order` | **Weaker in CI**: up to 6 reorderings, where it took every order. The full exploration is back as an ignored test |
| The scheduler's erasure test | Had lost its stale pages that no request owns. They are restored |
| `replaced_ranks_get_the_pages_from_their_replicas_and_few_rows_are_recomputed` | Had lost the upper bound on copied pages. It has one again, though not an exact count |

The soak's larger limit showed that a deletion with an idempotency key or by label leaves a permanent marker in any group, which the docs stated only for reduced
groups. They now say so. The marker's hashes have no secret, so someone with the disk can confirm a guessed label. That is documented, and not fixed.

### Not covered

- Defaults, Network, Pauses and Wide did not run on 68e5ce3. It differs from a9e6ff9 in the fix, the size of KV backup exchanges, the memory plan and the exit status of `status`.
- Slow, frozen and full disks, packet loss, clock jumps, `caldera failover`, the loss of a worker's machine, and soaks.
- Tool calls, `n`, `previous_response_id`, usage totals, expiry, and revocation under load.
- More than one compute thread, contexts beyond a few thousand tokens, and trained models on separate machines.
- That KV is overwritten in memory, or that one deleted request's KV files are removed while others remain. Only the deletion of all requests was checked on disk.
- No rule requires a reduced group to form. The gaps above were read from the checker's list of outages.

## The final check of 0.5.0

The token log, the replacement of deletion markers, prefill in the waits of decode, the exclusion rules, compaction and the kernels
changed after the check above. A model that wrote no product code repeated it on f09fee2, with five groups of 8 virtual machines
(2 or 3 vCPUs, TLS and keys) and clients on two more. **It found no defect in the product.** It did find that
[`patents-16` is no faster than with 0.4.0](#patents-16-on-eight-machines) on such machines.

| Commit | Recordings | Requests | Tokens equal to the reference | Reports of the checker |
|---|---|---|---|---|
| 4eb0b14 | 5 | 3,538 | 316,905 | None |
| A build from a branch, before 0660f4a | 5 | 3,407 | 226,457 | 1 gap |
| 0660f4a | 5 | 3,512 | 271,132 | 1 gap |
| 6d409ac | 6 | 5,205 | 453,886 | 3 gaps, and 18 from one wrong fault |
| **f09fee2** | 6 | 5,393 | 451,086 | 1 gap |

Each row had a new seed. [The reports](#errors-of-the-check) are errors of the check. `tools/history` and its rules are unchanged. The scripts
that injected the faults and searched the disks depend on those machines, and are not in the repository.

### Promises and their checks

| Promise | Check |
|---|---|
| The four guarantees, in all four APIs, with drafts and schemas, and in reduced groups | `tools/history` with `--all-features`, and `caldera reference` |
| A cancellation is permanent and keeps its tokens. A deleted request and another owner's give 404. One idempotency key has one request | The same |
| A deletion returns after the store and `requests.tokens` are overwritten | A **probe** on each of the first three nodes deletes a running request, and reads that node's files as soon as the call returns. In Pauses and Wide, half of its requests are long prompts, deleted after a random delay |
| A damaged token log changes no token | After a kill of all nodes, the log gets flipped bits, random blocks, a cut, or dropped and repeated frames with valid checksums, or is replaced by an old one |
| Deleted text leaves every disk, also old and damaged ones | A search of every node for each deleted request's label, stop string, prompt IDs, output IDs and request ID. The same search must find kept requests |
| A deletion removes its KV files, and spares shared ones | `kv-pages.index` is decoded. No deleted request may retain a page, each page needs a live request, and the file count must equal the entry count |
| A marker erases an unacknowledged copy, and its hashes last only while a node is absent | Six directed cases, on one machine: by label or idempotency key, in a reduced group, in a full group whose removed disk returns, and after the markers were replaced. Other requests must survive |
| A compaction is a saved request, and its item outlives its deletion | A client compacts, reads, repeats and continues during the faults. The reference computes the summary and the continuation from the equivalent chats |
| An upgrade loses nothing, and keeps keys and revocations | All nodes stop without a drain, one directory is copied, `lanes` is removed, and the new binary starts. Every request that was not deleted is replayed at the end |
| A request never continues with another fingerprint | The same upgrade, of a generated Llama directory with `rope_scaling` beside `rope_parameters` |

### Recordings on f09fee2

The last column has the largest value that one of two nodes reported, so it is a lower bound. `max_missing_nodes` is 1, except in Defaults and Upgrade.

| Recording | Model | Faults | Requests | Reached |
|---|---|---|---|---|
| Network | `tiny-moe` with a draft model | Partitions of 7-1 (worker, leader, one-way, and one node after another), 4-4 and one pair; a frozen leader; power loss of two workers, the leader and all; seven empty disks; the leader's machine destroyed and replaced | 1,572 | Full KV memory, 118 preemptions, 2,001 accepted drafts, 18,272 KV files read |
| Disks | `tiny-mtp` | 33: pauses of 10 ms to 6 s; kills of one, two and all nodes; SIGTERM; old, empty and full disks; damaged stores, write-ahead logs, token logs, KV files and KV indexes | 607 | Full KV memory, 39 preemptions, 860 accepted drafts, 321 damaged KV files |
| Defaults | `tiny-sparse` on `cliques` | The same | 205 | Full KV memory, 24 preemptions, 264 damaged KV files |
| Pauses | `tiny-windowed`, 30 MiB of `kv_disk` | Random pauses of 30 to 390 ms, busy loops, and kills of two workers, the leader and all | 1,728 | Full KV memory, 18 exclusions, 8 retried steps, 409 paused chunks |
| Wide | 3 layers of `wide-moe`, 2 threads, turns of up to 1,500 tokens | The same | 243 | 24 exclusions, 16 retried steps, 3.9 s of prefill in the waits of decode |
| Upgrade | `tiny-moe`, with completions and chats | The upgrade from 0.4.0, and then a kill of all nodes | 1,038 | 184 deletions, 99,942 replayed tokens |

- In each outage, every reachable node refused within 1.12 s of the last token. The recordings had 464 cancellations, 302 validated replies and 216 compactions.
- The probes deleted 2,044 requests. The node's token log held 1,210 of them just before the call, and no file held any just after it.
- The search for 993 deleted requests found no text and no token. No log held a marker or a key. After the deletion of all requests, with one node
  stopped where the setting allows it, no node had a marker, a KV file, an index entry or a logged token.
- `kv-pages.index` can keep a deleted request's ID, in the entry of a page that this request wrote first and a live one still contains. The tombstone has that ID too.
- The six cases of markers passed. A key that 0.4.0 had revoked got 401 from all nodes, and the upgrade stopped the tokens for under 3 s.
- With the changed fingerprint, the finished chat replayed with its log-probabilities, and the deleted one gave 404. The running one replayed its 428 tokens
  and ended with `model_changed`. A new request equalled the reference.

### Errors of the check

**The gap rule is wrong for Wide.** It takes 2 s without a recorded token as a fault, which assumes that some recorded stream always decodes. That group is
slow enough to spend seconds on prefill alone. The rule was not changed, and each report was examined:

| Commit | Gap | Evidence |
|---|---|---|
| The build from a branch | 2.57 s | Just after a restart of all nodes. The streams' KV was being recomputed, prefill advanced, and a probe got tokens |
| 0660f4a | 4.90 s | After the last fault. The probes got tokens, at most 1.86 s apart |
| 6d409ac | 11.32, 3.40 and 2.58 s | After the last fault, and no stream had tokens on both sides. The probes got tokens in every second of the first gap |
| f09fee2 | 2.09 s | 44 s after the load had ended, and no stream had tokens on both sides. A prompt of 2,298 tokens was in prefill |

**One fault exceeded the promise.** On 6d409ac, Disks emptied seven disks while the eighth node was outside the group, since it had failed twice and was waiting to
rejoin. Four requests and a cancellation from the last 1.1 s were lost. Guarantee 3 needs one disk of the latest group. That fault now follows a kill of
all nodes, after which only a full group forms. The reordered schedule was not reviewed by anyone else.

Three cases first tested nothing, and were corrected before f09fee2:

- The first `config.json` had equal `rope_theta` values, which 0.4.0 read correctly, so the running request continued.
- A leader whose peers are frozen did not save a submission, so there was no unacknowledged copy. The seven other disks are now restored from just before the submission.
- A random model almost never ends its summary, so compactions got `compaction_incomplete`. They now have `min_tokens` and a bias.

One search, on the build from a branch, found five output IDs of a deleted request in seven stores. The deletion of all requests removed them, so they were probably
those of a probe's remaining request: that model prefers consecutive IDs. It did not recur.

### `patents-16` on eight machines

Eight virtual machines with 8 Zen 5 vCPUs each ran `full-width` with `threads = 4`, `kv_memory = "4GB"` and the weight cache in memory. Their shared network had about
1 ms of latency and 0.2 to 2 Gbps for each link. Both versions were loaded at once, and took turns with cached documents and new seeds. The worst machine's
steal time was 4% to 13%, so the figures are distorted.

| Version | Slowest request, tokens/s, in the order of the runs | p99 gap | Latest first token |
|---|---|---|---|
| f09fee2 | 8.12, 10.58, 9.90, 8.77, 8.51, 8.61 | 185-336 ms | 0.56-0.89 s |
| 0.4.0, after each of those | 10.40, 10.71, 9.82, 9.26, 7.78, 8.44 | 141-201 ms | 1.18-1.74 s |
| f09fee2 with `full-width-draft` | 8.81, 10.50, 10.20 | 292-356 ms | 0.94-1.77 s |
| 0.4.0, between those | 5.19, 8.38 | 181-339 ms | 1.41-2.57 s |

**Without drafts there is no gain:** the medians are 8.7 and 9.5, and the runs of either version differ by more than that. First tokens come in half the time, and the p99 gap is longer in all six pairs.
A step computed for 25 to 31 ms and waited for 43 to 63 ms, so these links hide faster kernels. One node sent 2.6 and 3.2 GB in two runs, against 3.6 and 3.7 GB with 0.4.0,
so more bytes are not the cause. No cause was found. Drafts gave 2.1 to 2.6 tokens per step, but a step then took 160 to 180 ms.

Earlier, 0.4.0 gave 8.40, 7.33 and 7.96, and 6d409ac gave 9.28. Their warm-ups ran at 531 and 838 tokens/s, once each. No run had an error. Five records of one run
without drafts and five of one with drafts equal the reference, each time with the 62,270-token prompt.

### Not covered

- Slow and frozen disks, packet loss, clock jumps, the loss of a worker's machine, and soaks. `caldera failover` ran only in the cases of markers.
- Tool calls, `n`, usage totals, expiry, revocation under load, streamed compactions, calls of over 270 s, a drain, and a rollback.
- Faults with more than 2 compute threads, with contexts beyond a few thousand tokens, with trained models or with kernels other than AVX-512.
- The leader's token log was empty whenever it was to be damaged on f09fee2, so only the second node's was damaged, 9 times. On 4eb0b14 the leader's was too.
- The probes read files through the page cache, so they do not show that the log's erasure is synced. Only the final search of Network came after power losses.
- That KV is overwritten in memory. The tests that changed since the check above were not reviewed.

## The method of both checkers

The nodes run a generated 2-layer model with one parked thread and 8 MiB of KV each, on loopback. Every cable and
control connection passes through a proxy. A cut buffers bytes and delivers them when it heals, as TCP retransmission
does.

Sixteen sessions send greedy, seeded and unseeded completions with follow-up turns and shared documents. Each call goes
to a random node. After an error a client resumes by index or repeats its `Idempotency-Key`. Some clients disconnect,
cancel or delete. During a fault, probes submit new requests to every live node. After it, audits replay ended and
deleted requests, mostly on the node that failed. Outages last at least 2.4 s, so that a late token would be seen.

A process that lives for 30 minutes is checked for growth, by comparing the last sixth of its life with the third. The
check compares a low percentile, because link buffers, open connections and the write-ahead log come and go, while a
leak raises the minimum too.

| Quantity | Statistic | Allowed growth |
|---|---|---|
| RSS | 10th percentile | 0.5 MiB |
| Descriptors | Minimum | 2 |
| The store with its write-ahead log | 10th percentile | 256 KiB, plus 32 bytes for each request's tombstone and 256 bytes for each marker |

Sixteen sessions stream with follow-up turns, and twelve more clients send short requests, poll background requests,
cancel or delete. Each call goes to a random node. Streams are closed at random, and then resumed by index or submitted
again with their `Idempotency-Key`. Every node's `/health` is polled each 30 ms.

The checker enforces the four guarantees, and that a cancellation is permanent and keeps every delivered token. A
deleted request and another owner's request must give 404. A reachable node must answer within 6 s, and the group must
recover within 90 s. Also search the logs, which must hold no stop string or key. Two options relax the rules between
given times:

| Option | What it permits |
|---|---|
| `--slow-disk` | Tokens during a stall, and a wait of over 6 s unless the call was sent during a stall or its epoch has ended |
| `--packet-loss` | A late call or answer, since TCP's backoff can exceed 6 s. It would hide a hang, so use it only if clients' packets are lost too |
