# Fault tests that had been weakened

A model that reviewed the history listed each change that had relaxed a fault test after a failing run. This is what
became of each.

| Change | Outcome |
|---|---|
| Four kinds of fault never ran with `max_missing_nodes = 1`, and CI ran only six others there | Restored. CI runs every kind in both settings, except `failover_command` and `kill_in_turn`, which each apply to one |
| The model of fault histories went from six faults to five in c9d4778 | Restored in 16611cc. The three-node model without failover also takes every order of events. Those with failover bound the reorderings |
| 503 was accepted during overlapping pauses | Removed in 16611cc, with [the bug](bugs/overlapping-pauses-give-503.md) |
| `--packet-loss` accepted late refusals and calls without an answer | Removed, since it hid any hang. A recording that drops clients' packets can no longer pass, so drop only those between nodes |
| `--slow-disk` accepted a call without an answer | Replaced. That hid [a wait without a bound](bugs/calls-wait-without-a-bound.md). No timeout is exempt now. Within the option's interval, the answer is due after the documented 30 s, with 2 s of margin, and otherwise after 6 s. The original 6 s cannot hold at 20 IOPS, which `known_issue_slow_disk_delays_no_call_for_over_5_s` shows |
| Tokens were accepted while the state was `stalled` | Kept, only within a `--slow-disk` interval. Guarantee 4 halts generation for a lost rank. A stalled write loses none, and the manual promises only 503 for new calls, which the checker enforces |
| The engine's harness avoided the race of a divergence notice since 003c850 | Restored. `a_diverged_rank_ends_the_epoch_before_any_token_and_cached_kv_is_discarded` runs both with links that stay open and with links that close at once |
| Seven disks were emptied only after a kill of all nodes, because the first schedule had lost requests | The first schedule erased every copy of those requests, so no system could pass it. `one_surviving_disk_restores_the_requests_of_its_last_group` runs it on three nodes: the absent node's disk must restore the earlier request, and the later one gets 404. If a member's disk survives instead, both must replay unchanged |
| `plan` no longer had to choose fewer drafts for 32 sessions than for one, since da87f52 | Replaced. It chooses 3 for both, since a step of 32 sessions reads most experts anyway, so the old expectation was wrong. The test now expects the exact counts for 1, 2, 4, 16 and 32 sessions: 3, 2, 1, 1 and 3. They are predictions, and were not measured |
| Six reports of the gap rule were dismissed | The rule is unchanged, and the recorder now supplies what it assumed. One more client streams prompts of one token without a pause until all others have ended, so prefill alone no longer explains a gap |

The changed recorder ran for 30 s on three local nodes, with three pauses and a kill of two nodes: 1,047 requests and no
violation. It was not run on a slow disk, or on the slow group that gave the six reports. Planted histories in
`tests/faults/test_history_tool.py` cover the changed rules.

## Later changes

A model that had not written these changes compared each test with its earlier version.

| Change | Verdict |
|---|---|
| c7c09ca: the allocation test initializes each thread's counters before its warm-up | As strict. That exempts one initialization for each thread. It failed with an allocation planted in `all_reduce` |
| c7c09ca: the alert test keeps each link's lowest latency | Weaker, and tightened. A scrape from before the fault's detection supplied that value. With every cable reported as slow while no group serves, the case of a cut control link passed. Only scrapes whose other alerts match now count, and that case then failed. Without the defect, all 13 tests passed in one run |
| bc8a894: the test of a node's sockets reads the table again until it is complete | As strict, by reading. An unexpected socket fails at the first read that shows it, and one read must show all expected ones |
| bc8a894: one helper counts wake-ups | As strict, by reading. The limit is still 90 in 3 s |
| bc8a894: the site index wraps | No assertion changed. The index stays even, so the cables' byte cannot overflow, and each site reserves its own ports |
| 3eaf761: a merge beside current stores must wait for a file without an epoch counter | As strict, by reading. The earlier expectation was the bug. All five cases expect the same erasure as before |
| c4a2830: the test of an absent node's key file waits for `/health` instead of a reduced group | The earlier version read the status without a key. The new condition is weaker in principle, since it also holds before the kill is noticed. Without the fix, the test still failed in 21 of 21 runs, so it is unchanged |
| The checker of API histories accepts a lost cursor | Too broad, and narrowed. It accepted `invalid_parameter` with any status and `param`. Two new planted defects passed the earlier checker and fail this one, and the documented case still passes |

## Changes of 0.8.0

Another model that had not written these changes compared each test with its earlier version. A verdict is by reading unless it names a run.

| Change | Verdict |
|---|---|
| 6a5e9398: the test of a stall under a raised timeout became one of a required disk | Weaker, and restored beside it as `stall_under_a_raised_timeout_is_refused_without_a_new_epoch`, for the store and the check of free space. It failed with the doubling removed |
| 55b01702, 48b2ab64: a 503 without a fault fails a history, unless the recorder measured an overload | Stricter. Each such 503 had been a speed limit, and one near maintenance still is |
| 55b01702: a failover lasts until its streams continue | Stricter. It only prolongs a fault, and adds a failure |
| cf552f2c: the rules of an outage cover several groups | Stricter, and unchanged for one group. While only the store serves, `late_halt` counts the tokens of earlier streams alone, since a later one replays saved tokens |
| cf552f2c: with several groups, a cache probe may miss once for each other group | Weaker: a leader that ignored cached prefixes would pass. [Replaced](#restored-tests) by a test that requires the first hit |
| 415e5412, 1326e54e: a `logit_bias` suppresses the tokens of numbers under a schema | The histories regain a number, and still allow no failed request. Its digits are all substitutes, so no history checks a number that the model chose. That also narrows the upgrade's schema |
| ba575999, 48b2ab64: a restart keeps a cluster file that `apply` has rewritten | No assertion changed. The harness had undone the node's own write |
| 80bd3a51, a165cda3, ad752c44: the stages of CI | Stricter. Every earlier command still runs, and the two exhaustive flip tests now run on real AArch64 machines |
| 3882fd4f: `CalderaGroupUnstable` | Stricter. It checks both sides of the threshold, while planned ends keep rising. Planned ends fire no alert by intent |
| 7546678e: the test of an oversized call shares its helpers | As strict, with the same limit and calls |
| 6f6152c0: the backup of an evicted page | Stricter. It also checks the source and the target. The simulated disks confirm such a backup without a copy, so only the tests of real ranks check its bytes |
| dd00fd65 | It only adds tests |
| f6705160: `[1,500]` no longer fails under `maxItems` | That is [the fix](bugs/foreign-number-is-cut.md), and the cancellation test asserts the same with an object. Two valid assertions were dropped too, and are restored |
| 68ea9d39: the histories and one SDK test had an `enum` instead of `maxLength` | Weaker, since the model wrote no free string. Both are restored, now that `maxLength` ends a string again. Prompts or a bias still keep other restricted strings valid, with the same assertions |
| 68ea9d39: `"P1D."` and `1e999` moved to the tests of their new results | As strict |
| 59382f0d: the tests of a custom tool's grammar are deleted | They left with the fix that it undoes, and the earlier expected failure is back unchanged |
| 84c59bb0: the checker accepts an opening chunk | As strict. It accepts one, only first, with log-probabilities and with exactly the role, and reports its absence |
| c28874dc: `/health` of an isolated node must name no cause | The earlier expectation was the bug. `status` must still name it |
| b63851c3, d2b987d7, 21352d7e, 689e87f9, 1e0bc586: expected failures became tests | Stricter. Each keeps its case and adds others, and the model of retention lost an exemption. The salvaged row has 200 runs, since they no longer have a maximum |
| a3b67fd2: a rollback keeps `applied-certificates` | No assertion changed. It follows the manual's corrected steps |
| 612a2f5c: the kernels' checksums are compared with `compute_sum_checksum` | As strict. That function has its own tests, and uses none of the kernels' vector code |
| ce49ecac: a source without a text file must serve the recorded reply instead of being refused | Stricter |
| e80baf8f: the idle scrub's generation has six tokens, a listing is no acknowledgement, and a bundle changes only while its node is stopped | As strict. Each change establishes a precondition that the test had assumed |
| e80baf8f: the model of the memory plan's test has 104 layers | Weaker: the bound rose from 165.6 to 174.1 MiB, for under 2 MiB more weights. [Restored](#restored-tests) |
| 92cd377b: the expected failure of an oversized result makes a smaller call | Stricter. The call must now succeed, and the limit is the same |
| 3c3e622d, d3bbb7ed, f48753f5, 5438d502 | As strict or stricter. They add cases, and `maxLength` alone has a test of its new result |
| b1dff82a: up to 14 large reads of 30 may precede another owner's, instead of 9 | **Weaker, and not restored.** The setup changed too, and small reads are new cases. With 6 copies at once on 3 cores, the earlier limit failed in 6 of 60 runs, and the highest count was 13. See the next row |
| 6cc29555: that limit is 9 again, with both requests in the leader's memory | The limit is restored. `read_keeps_its_turn_while_its_request_loads` restores the turn that waits for a load, with the same limit, in the simulated group. When a barrier ended that turn, all 30 large reads came first and it failed |
| bf291934: the rollback tests no longer read the request that a rollback loses | Weaker: its expected failure covered only a plain mesh. [Restored](#restored-tests) |
| b41ab3f5: the comparison of a running node's files omits its marker, and every file without an extension | Weaker: `init` or `up` could have removed the marker. Restored: the test waits for the marker, and then compares every file. It passed 100 runs on one busy core |
| b41ab3f5: `cp` of a running node's bundle is repeated until it succeeds | As strict. Only the test's own setup is repeated |
| 9fa54f41: the tests of a missed change wait for `served-epoch` before the kill | The assertions are the same, and the precondition is narrower. A node that dies between the start of serving and that sync takes its edit for a new one. It then refuses to start and names the differences, as the manual says for an edit that lacks an applied change. No test kills it in that interval |
| 95a25057, 524b7ce7, bd999160, 73b99647 | They only add tests |
| a8e96d9d: a call at a planned epoch change is repeated, up to 9 times in all, if it gets 503 after a change that outlasted `MAX_HOLD_DURATION` | The earlier assertion was wrong for a slow sync. Every faster change has the same assertions. Weaker in one respect: the test does not measure the disk, so it also excuses a node that stalls such a change only now and then |
| 8db37143: a test ends the epoch at a deletion's third call instead of its second | As strict. The deletion has a new first call, so that is the same call |
| e5579051, f5e5558b, 3b57c054: expected failures became tests | As strict or stricter. After the loss of a text file, the nodes must refuse to start, and then serve with the earlier fingerprint. Two cases of `multipleOf` keep their assertions for requests of 0.7.0 |
| 7791bd8e: the expected failure of LiteLLM's late deletion states a read timeout | As strict. Only such a call still gets 55 minutes, and the other has a new test |
| e5f7ce52: the test of an expired choice shares a helper | As strict. It no longer reads the status, but requires both whole choices |

Four ordinary tests asserted a known issue: the second request of a retry, the request that a rollback loses, the undone cancellation, and call
markup as text. Each such assertion is now an expected failure that uses the same helper, and the ordinary tests keep the others.

## Restored tests

The model that restored these had written none of the changes. All runs were on two or three cores of a machine with a load average above 100.

**The memory plan.** The model has 96 layers again, so the bounds are those of 0.7.0: 171.9 MiB by the plan, and 165.6 MiB by the model.
The second bound had failed because the peak includes the executable's resident pages, which depend on the build. The tokenizer had not grown.
These are 32 peaks of each program, in MiB:

| Program | Peak | Its executable | The rest |
|---|---|---|---|
| 0.7.0, release build | 157.2 to 160.3 | 31.9 to 33.2 | 125.1 to 127.5 |
| b1fa0911, release build | 165.2 to 168.2 | 39.0 to 40.1 | 126.0 to 128.5 |
| b1fa0911, the tests' build | 161.9 to 164.5 | 35.9 to 36.9 | 125.9 to 127.9 |

That bound shows that no node holds the whole model, so it now counts the executable as 33 MiB, and every other page as measured. A mapped
model file still counts. Only the plan's bound now limits the executable. The test passed 24 runs, and failed in 3 of 3 with 6 MiB
allocated at the start, which the version with 104 layers had room for.

**The rollbacks.** Version 0.7.0 had no such tests. The expected failure now runs all four setups, and its expected message has the status 404
for each, which the four tests had asserted. It gave that message in 20 runs.

**The cache probe.** The earlier rule was wrong. The manual sends a request to the group with the least predicted time, and the store's leader counts a running
request as 512 tokens. A probe saves at most 315, so it must go to a group with one request less, and the history's other clients decide which that is.
`first_repetition_of_a_prompt_finds_its_pages_in_each_group` makes the earlier assertion on real nodes, with no other load and a prompt
of 600 tokens in each group. It passed 30 runs, and failed in 3 of 3 with a leader that ignores cached prefixes.

### The check of these tests

Another model, which wrote neither 138a9e05 nor bdd7eb81, read both and ran their tests. Up to three tests shared two cores, at a load average of 74 to 116.
It did not repeat the mutants above.

| Test | Verdict | Runs that passed |
|---|---|---|
| The memory plan | As described. The model and the plan's bound equal those of 0.7.0. The model's bound admits the 3 to 5 MiB by which the executable has grown. The 80 peaks were at least 4 MiB below each bound | 10 of 10 |
| The rollbacks | As strict. The expected message has all four statuses, and any other panic fails the test. Each setup now runs twice | 10 of 10 |
| The cache probe | It requires the first hit in each group, but only without other load, so no history checks that. A prompt's 576 tokens in whole blocks outweigh one request that still counts as running | 20 of 20 |
| A running node's files | As strict as before b41ab3f5. A node rewrites its marker only as a new machine or after a restore, so the restart cannot change it | 20 of 20 |
| The cut store connection | The test of `doctor` has the same setup and assertions. The expected failure needs 200 from ws2 and exactly 503 from ws3 | 20 of 20 |

The two tests that e5579051 added to `store/tests/formats.rs` use its new types, so each part of that fix was undone separately. Without the scan of
unframed rows, `scan_finds_every_record_of_a_legacy_store_before_and_after_its_upgrade` found no record and failed. With 16 hashes and the earlier
comparison, `store_of_an_absent_node_is_never_unrelated_to_that_of_its_peer` failed.
