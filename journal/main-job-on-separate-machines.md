# The main job on separate machines

Caldera 0.8.0 (e162a0ac) ran with `--shared-network` on virtual machines whose traffic passes through tunnels on their own cores.
The hosts were busy, and rates varied twofold within minutes, so only alternating runs compare. **This network predicts nothing
about real cables.** Each question was written before its machines started.
A C program measured the network's floor, and a preloaded library traced the frames.

## 1. Where does the time go when each rank has its own machine?

Eight machines with 8 Zen 5 vCPUs ran `peak-16` on `generated:full-width` (4 layers), with its draft model and default settings.

**Of a 124 ms step, 41 ms is computing, about 35 ms is the network's floor, and about 48 ms depends on Caldera's coordination.**
Two groups of four removed the most. Prefill also lost 52 s to false cable faults.

### The table

Decode cells list three runs. The third had an instrumented build, and two of the machines had been replaced.

| Quantity | Load | Prefill, 288,200 tokens | Decode, 12,800 tokens |
|---|---|---|---|
| **Duration, s** | 8.2 | **279** | **64, 57, 99** |
| **Limit, s**, by the network | Not calculated | **87** | **19, 19, 23** |
| Limit by the processors alone, s | | 23, arithmetic | 10, 10, 11, memory |
| Steps; mean step, ms | | 300; 930 | 364, 394, 566; 176, 146, 175 |
| Half of the machines finished, or had worked, s | 7.1; standby copies 28 | 109 | 29, 26, 36 |
| The last, which is also 90%, s | 7.7; standby copies 31 | 117 | 32, 30, 45 |
| Half of the documents or clients finished, s | | 43 | 61, 54, 97 |
| 90%; the last, s | | 224; 279 | 64, 55, 98; 64, 57, 99 |
| Rows per request and step, with drafts | | | 4.1, 3.3, 1.7 |
| Median request, tokens/s | | | 13.7, 15.2, 9.7 |
| **Slowest request, tokens/s** | | | **11.8, 14.1, 6.7** |
| First token: median; latest, s | | | 0.43, 0.35, 0.85; 2.4, 1.1, 6.5 |
| Gap: p99; longest, s | | | 0.34, 0.26, 0.53; 1.0, 0.4, 5.0 |
| Computing, % of the mean rank's time | | 33 | 37, 38, 28 |
| Sending and receiving, % | | 6 | 9, 8, 8 |
| Waiting in collectives, % | | 36 | 49, 45, 53 |
| Counted as latency; transmission; skew, % | | 1; 8; 25 | 9, 10, 8; 5, 4, 3; 34, 30, 39 |
| Idle with unfinished requests, % | | **19** | |
| The rest: plans, exclusions, formations, % | | 6 | 5, 9, 11 |
| Busiest disk, beside the steps, s | | 1.3 | 0.6, 0.6, 1.1 |
| Steal time of the worst machine, % | | 8 | 6, 4, 10 |
| Epochs ended without an injected fault | | **33** | 0, 0, 3 |

**Limits.** The machines measured 75 to 89 GB/s and 2.7 to 3.5 × 10¹² multiply-adds per second each. Bytes and multiply-adds are counted as in
[where the time goes](where-the-time-goes.md). A rank's 33 GB of prefill need 87 s at the floor's 3.0 Gbps. A decode step needs 17 all-to-all rounds at the
floor for its mean size, plus two hops. Both limits assume that all computing overlaps.

| Round of the floor's program, bytes for each peer; median / p99, ms | 1 blocking thread | 4 spinning | 7 spinning, as in Caldera |
|---|---|---|---|
| 64 B, one peer | 0.9 / 2.7 | | |
| 64 B, 7 peers | 1.3 / 4.4 | | 2.8 / 9.9 |
| 35 KB, 7 peers: a scatter of 32 rows | **2.0 / 6.1** | 2.8 / 8.2 | **4.3 / 9.7** |
| 280 KB, 7 peers | 6.4 / 13 | | 7.7 / 15 |
| 1.4 MB, 7 peers: prefill | 26 / 66 | | 26 / 40 |
| Busier hosts: 35 KB, 7 peers | 2.6 / 74 | 5.6 / 18 | 19 / 38 |
| Busier hosts: 70 KB, 7 peers; 3 peers | 4.2 / 16; **1.6 / 4.9** | | 10 / 141 |

### Why the last ones were last

The trace timed each frame's write, arrival and read. This is the critical path of 234 steps of the third run, without an excluded rank.

| Part, ms | Mean step | Slowest tenth | Whose |
|---|---|---|---|
| Computing of the median rank | 41 | 50 | |
| Its packing and system calls, for 560 frames of about 5 KB | 10 | 12 | Caldera's |
| Extra work of whichever rank is last in a round | 27 | 85 | The host's, amplified by Caldera |
| 16 hops at the floor (calculated; 18 in the slowest tenth) | 35 | 38 | The network's |
| Delay above the floor | 8 | 23 | Both |
| From a frame's arrival to its read, with wake-ups | 2.5 | 4 | Caldera's |
| **Step** | **124** | **212** | |

- **Steal time is amplified.** With equal work, machines with 1 to 2% of steal computed for 25 to 28 ms, one with 10% for 44, and one with 20% for 70.
  Guess: each fork-join waits for its one descheduled thread. No machine was always last.
- **Much "skew" is the network.** Calibration keeps the fastest round trip of one idle link, 0.5 to 0.9 ms one way. A hop on the critical path took 2.6 ms.
  That probably explains the 24-machine run too.
- **False cable faults stall prefill.** All 33 epochs ended to disable or enable a healthy cable. Later samples showed the verdict `lossy`. The leader's kernel
  counted 3,354 retransmissions, 2,128 reports of duplicates and only 21 timeouts. **For 52 s the group then had no running or queued request**, while
  the two longest prompts were unfinished. By the rules, they had become crash suspects; no log line says so.
- **Exclusions last long.** A rank was excluded for 1%, 25% and 62% of the decode runs.
- **Small causes:** the tunnel used 0.3 cores, and compute threads waited for a core for 2 to 5% of the time.

### What helps

Settings alternated between groups that were loaded together, with 16 short contexts. Ratios are medians of the paired median rates. Each group calibrated
its own links, so their schedules differed too.

| Baseline | Change | Ratio | Rounds won |
|---|---|---|---|
| Defaults, 10.4 tokens/s | `threads = 4`, instead of 7 | 1.13 | 5 of 5 |
| | The same, one frame per link and round, never blocking (patch) | **1.35** | 5 of 5 |
| | No drafts | 0.81 | 2 of 5 |
| No drafts or standby copies, 8.5 tokens/s | **Two groups of four** | **1.71** (slowest request: about 1.4) | 6 of 6 |
| | Standby copies, with rebalancing and exclusion | 1.37 | 5 of 6 |
| | `threads = 4` | 1.32 | 5 of 6 |
| | `wait = "park"` | 0.85 | 2 of 6 |
| | `cores = []` | 0.82 | 1 of 6 |

No setting selects schedules or layouts, so an experimental build changed them every two steps, without standby copies.

| Step, median / mean ms (steps per cell) | 16 rows (60) | 32 rows (40) | 110 rows (20) | 32 layers, short contexts, 34 rows (20) |
|---|---|---|---|---|
| The cost model's choice | 89 / 120 | 121 / 133 | 292 / 386 | 925 / 1,094 |
| One frame per link and round | **76** / 100 | **106** / 115 | 274 / 321 | |
| No blocking after 3 ms of spinning | 87 / **96** | | 262 / 305 | |
| Both | | | | **836 / 904** |
| One micro-batch, `direct` | 84 / 107 | | 313 / 342 | |
| One micro-batch, `scatter-8` | 89 / 111 | | **255 / 296** | |
| One micro-batch, scattered rows | 96 / 116 | 115 / 123 | 310 / 360 | |
| A cost model in which links share one adapter | 101 / 148 | | 276 / 358 | |

In a noisier series, one frame gained only 2%, and in a short series it slowed prefill by a quarter. **Wrong guess: the cost model picks the wrong schedule.** A second
micro-batch, though, adds about 30% of computing for no clear gain in decode. With 32 layers, the slowest request got 1.55 tokens/s, and 70% of a step was in collectives.

| `peak-16`, not alternating | Prefill, s | Median rate | Slowest rate | Latest first token, s |
|---|---|---|---|---|
| One group of eight | 279 | 13.7, 15.2, 9.7 | 11.8, 14.1, 6.7 | 2.4, 1.1, 6.5 |
| Two groups of four | 217 | **21.8, 22.4** | 10.1, 17.3 | **11.9, 7.4** |

Two groups double each machine's weights. Their second warm-up also recomputed 90,000 tokens that had been cached, in 57 s.

**Proposed changes, in order:**

1. Never count a planned epoch change against a request, and require timeouts, not spurious retransmissions, for `lossy`. Worth a fifth of this prefill. See [false faults](false-faults.md).
2. On slow networks, use the smallest groups that hold the model, and keep a client's requests with its KV.
3. Choose ranges and layouts from live step times. Until then, send one frame per round in decode, and do not block within a step.
4. Let a kernel finish without a descheduled thread, and serve all links from one thread. Untested; the trace and the floor suggest up to 35 ms.

Sixteen records (4,911 tokens, prompts of up to 8,269) from one group, two groups and 32 layers equal the reference.

## 2. Do five groups behind one store scale and survive faults?

Forty machines with 2 vCPUs ran `generated:narrow-96,layers=4`, with `max_missing_nodes = 1` and 300 API keys. Each client had its own key and a random node.
As a control, the same machines ran as five independent groups, each with a fixed fifth of the load, in alternating runs.

**The shared store cost no measurable rate at 64 clients, but it loses cache hits, and recovery is slow.**

| | 64 clients: one store | Independent | Burst of 256: one store | Independent |
|---|---|---|---|---|
| Median rate, tokens/s | 33.4, 38.1 | 30.2, 26.5 | 25.1 | 28.6 |
| Slowest rate | 16.9, 27.2 | 17.4, 11.8 | 13.7 | 13.0 |
| First token: median, s | 0.11, 0.09 | 0.11, 0.13 | 0.60 | 0.34 |
| First token: p99; latest, s | 2.7, 1.7; 7.8, 3.3 | 4.4, 5.5; 10.9, 10.2 | 18.8; 20.8 | 14.1; 15.8 |
| First token of a follow-up: p99, s | 1.3, 1.2 | 0.3, 0.8 | **16.1** | **12.0** |
| Reusable prompt tokens that were cached, % | 92, 94 | 100, 100 | 88 | 100 |
| Follow-ups that missed their cache, % | **16, 9** | 0, 0 | **25** | 0 |
| Longest gap, s | 0.2, 0.9 | 0.9, 1.2 | 1.3 | 1.3 |
| Refusals and errors | 0 | 0 | 0 | 0 |

Those misses multiplied the prefill by 2.2 to 2.6. In the burst, follow-ups waited as long as new requests.

**Saturation.** In the burst, the groups filled first, each with 17 to 27 queued requests. The store's leader used 0.2 to 0.3 cores outside its rank, against 0.08 on
ordinary nodes, and its rank was excluded for 90% of both 64-client runs. With two-token requests, the cluster completed 586 per second. That leader then used
1.7 of its 2 cores, and the median acknowledgement rose from 28 to 226 ms.

| Fault under 64 clients | A stream's longest gap: median; worst, s | 503s | Note |
|---|---|---|---|
| A group is cut off for 20 s | 0.3; **15.3** | 0 | Streams on its nodes needed the client's 6 s read timeout |
| The store's leader is killed | 0.3; 1.7 | 0 | The 1.7 s came 5 s later, when another group formed again |
| The group with the store's leader is cut off for 16 s | 1.1; **19.4** | 0 | |
| Any of these returns | 0.3 to 0.5; 2.1 | 0 | |
| All 40 lose power, and restart after 4 s | 13.0; **37.5** | 66 | All groups served within 4.3 s of the restart. Gaps include the read timeout |
| The same, restarting at once | Worst **31.6** | 63 | Half of the streams continued 10 s after the restart |

No request failed, and no index was skipped or repeated. All 1,518 checked records (457,467 tokens), from both fault runs, the burst and one steady run, equal the reference.

- **After a power loss, KV did not come from disk.** In the second test, the five group leaders read no page, and the groups recomputed 174,000 tokens: every open context.
  Those pages were under 30 s old, the KV index is not synced, and the fault dropped all recent unsynced writes. The manual's 2 to 3 s are for SIGKILL.
- The worst gaps after a cut had long contexts. Guess: their prefill in the new group competes with decode like a new prompt's.

**Operation.** Installation had no failure, and all 40 nodes were healthy within about 3 s.

- Creating 300 keys took 103 s, one command each.
- `caldera doctor` took 21 s and printed 464 lines with 142 warnings. Nearly all advise checking a cable's ports, which a shared network lacks.
- `drain --node` is refused with several groups, as documented.
- Four or five groups ran without a rank for over a third of each 64-client run.

**Not measured:** added jitter, which the hosts' noise would have hidden; physical cables; 96 layers; systemd; model files and slices.
