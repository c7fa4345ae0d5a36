# Choosing all-reduce schedules

## Problem

Workstations have at most six ports, so the cable graph may be anything connected. Hand-written algorithms for mesh,
cliques, cube and ring would not cover 7 ranks or an arbitrary cluster file.

## One construction

Reduce each chunk along shortest-path trees to a group of owners, send equal partial sums on one cable once, and mirror
the trees in time for the broadcast. Ties go to cables inside cliques, then to the lowest differing rank bit. That
reproduces one-shot, two-shot, the 2- and 3-round clique plans, recursive doubling, and halving with doubling; a test
checks their rounds and bytes. `direct` always takes as many rounds as the graph's diameter.

## Measurements

Median microseconds, 8 ranks of 3 threads, 50 us, 80 Gbps, 32 Zen 5 vCPUs. The model's prediction is in parentheses.

| Topology, schedule | 8,192 | 24,576 | 40,960 | 65,536 | 262,144 |
|---|---|---|---|---|---|
| mesh `direct` | **102** (117) | **146** (190) | 238 (263) | 354 (373) | 1,576 (1,250) |
| mesh `scatter-8` | 160 (170) | 177 (189) | **193** (208) | **217** (237) | **419** (466) |
| mesh `tree` | 169 (184) | 233 (280) | 315 (376) | 427 (519) | 1,535 (1,669) |
| cliques `direct` | **138** (139) | **187** (194) | 231 (249) | 306 (331) | 1,049 (989) |
| cliques `scatter-4` | 177 (177) | 199 (198) | **222** (218) | **250** (249) | **528** (496) |
| cliques `scatter-8` | 230 (232) | 259 (252) | 282 (271) | 319 (300) | 670 (532) |

That model picked the fastest in 9 of these 10 cases, but lost 20% on the mesh at 24,576 values. It charged a thread for
receiving all of its frames, although the earlier ones overlap with the wait for the last. With that corrected, it
predicts 152 us (measured 134) against 171 (169) there, and crosses over at the measured size on the mesh. On cliques it
still switches slightly early, which cost 12% at 32,768 values.

With 8 parked ranks on 2 cores and no latency, 512 values take 210 us by `tree`, 267 by `direct-cube`, 469 by `direct`
and 943 by `scatter-8`. With 16 ranks, `tree` takes 511 us against 1,317 for `direct`. The model picks `tree`.

## Wrong guesses

- The first model used calibrated CPU costs as they were. Calibration drives one link at a time and sees 6 us per send;
  with all links active a send takes 9 us. The model was 20-55% too low for large messages. It now scales them by 1.5.
- It also let the wire time overlap with copying, and chose `scatter-4` on a mesh at 65,536 values (267 us against 209
  for `scatter-8`). Owner groups that save no round never won, so they are no longer generated.
- The model assumed that a round's frames are spread over the threads. Links were assigned without regard to the schedule,
  so on a mesh one thread sent the frames of `direct-cliques`. At 0-10 us the model chose it, and it took 75 us for 8,192
  values against 57 for `direct`. Each plan now splits the links that it uses: 57 us. On `cliques`, the same change took
  141 us to 135.

## The resulting schedules

| Schedule | Owners of a chunk | Rounds at 8 ranks: mesh, cliques, cube, ring | Wins for |
|---|---|---|---|
| `direct` | All ranks (one-shot, recursive doubling) | 1, 2, 3, 4 | Few rows, as in decode |
| `scatter-N` | One of N groups (`scatter-8` on a mesh is two-shot) | `scatter-8`: 2, 4, 6, 8. `scatter-4` on cliques: 3 | Prefill |
| `tree` | One central rank | 2, 4, 6, 8 | Oversubscribed cores, because it has the fewest frames |
| `direct-cliques`, `direct-cube` | All ranks, using only that subgraph | 2 and 3 | Few threads and low latency |

A cost model picks the schedule for each size from the measured latency, bandwidth, and CPU time per frame, byte and
value. It uses the median link, so it does not route around one slow cable.
