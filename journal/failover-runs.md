# Runs with a dead, slow or paused node

These are the figures of 0.5.0 after the changes in [excluded-nodes.md](excluded-nodes.md) and [reduced-groups.md](reduced-groups.md). Every run had 16 streams with the
contexts of `patents-16`, or a tenth of them on narrow-96. Rates are tokens/s of the slowest stream, before and during the fault. Each figure is from one run, and all
compared tokens equalled those of a run without faults. Node 0 is the leader.

## One machine

`tests/faults/measure_failover.py --max-missing-nodes 1` on 32 Zen 5 vCPUs, with at most 0.5% of steal time and windows of 1.5 or 2 s. narrow-96 and wide-moe had links of
50 us and 80 Gbps, and full-width 1,200 us and 3.333 Gbps. wide-moe had contexts of 110 to 950 tokens.

| Model, topology | Fault | Longest gap, ms | Rate | Gap at the return, ms |
|---|---|---|---|---|
| narrow-96, mesh | Leader killed, frozen | 147, 1,075 | 43.3 to 40.0, 44.7 to 35.3 | 218, 118 |
| | Worker killed, frozen | 120, 119 | 46.7 to 42.0, 40.0 to 39.3 | 201, 156 |
| narrow-96, cliques | Leader killed, frozen | 116, 1,074 | 32.7 to 28.0, 32.0 to 26.7 | 156, 126 |
| | Worker killed, frozen | 115, 92 | 30.7 to 29.3, 30.0 to 28.7 | 156, 124 |
| full-width, mesh | Leader killed, frozen | 425, 1,425 | 16.7 to 13.3, 16.7 to 13.3 | 416, 296 |
| | Worker frozen | 347 | 17.3 to 15.3 | 349 |
| full-width, cliques | Leader frozen | 1,239 | 15.0 to 13.5 | 312 |

| Model | Busy loops on a worker's cores | On the leader's | Longest gap for a pause of 200 ms, workers 1 to 6 |
|---|---|---|---|
| narrow-96, mesh | 44.7 to 40.0* | 43.3 to 37.3 | 61, 69, 58, 54, 55, 63 ms |
| narrow-96, cliques | 32.0 to 29.3* | | 77, 85, 78, 77, 83, 91 ms |
| wide-moe | 48.0 to 46.0 | 44.0 to 43.3 | 53, 62, 59, 55, 54, 64 ms* |
| full-width | 19.5 to 17.5* | 18.5 to 16.5 | 127, 102, 108, 96, 142, 125 ms* |

The figures with * precede the changes for an excluded leader and for slow nodes. A pause costs the elapsed part of a step, the detection, and a whole step. Steps of
full-width take 52 ms, so its gap cannot stay under 100 ms. An earlier run of narrow-96 on an AVX2 host, with steps of 45 ms and 3% of steal time, gave 78 to 122 ms.

With `max_missing_nodes = 0` on narrow-96, every stream had a token 40, 61 and 21 ms after the formation, for a killed worker, a killed leader and a frozen leader. The earlier 652 ms came
from seven single-thread ranks without standby copies, and that setup was not run again.

## Eight machines

Eight virtual machines with 8 EPYC vCPUs and 6 threads each shared one network, with 1.1 to 1.4 ms of latency. Each caused its own faults at fixed times, and the last one read the
streams. The busiest host withheld 1 to 10% of the CPU time during a fault, and undisturbed rates varied by half, so only gaps and large differences mean anything.

| Model, topology | Fault | Longest gap, ms | Rate | Gap at the return, ms |
|---|---|---|---|---|
| full-width, mesh | Leader killed, frozen | 439, 1,375 | 14.9 to 15.4, 12.3 to 12.2 | 927, 368 |
| | Worker killed, frozen | 489, 413 | 11.2 to 13.1, 13.2 to 14.2 | 672, 468 |
| | Busy loops on a worker, the leader | 373, 709 | 10.6 to 9.8, 10.3 to 11.9 | 334, 311 |
| The same before the changes | Leader killed, frozen; worker killed | 1,133, 2,069; 899 | 9.6 to 8.6, 11.1 to 8.4; 11.1 to 9.8 | 1,362, 824; 1,287 |
| full-width, cliques | Leader killed, frozen | 466, 1,465 | 11.7 to 10.0, 8.2 to 8.5 | 622, 413 |
| | Worker killed, frozen | 447, 528 | 8.7 to 8.1, 6.5 to 6.8 | 548, 500 |
| The same without the schedule of three pairs | Leader killed, frozen | 504, 1,618 | 8.7 to 6.8, 13.4 to 8.0 | 680, 387 |
| | Worker killed, frozen | 661, 470 | 8.5 to 6.2, 7.9 to 5.6 | 730, 483 |
| narrow-96, mesh* | Leader killed; worker killed, frozen | 1,643; 984, 938 | 1.6 to 1.7; 1.6 to 1.7, 1.8 to 2.0 | **1,162**; **1,310**, 929 |
| narrow-96, cliques, first run | Leader killed, frozen | **10,756**, 2,426 | **0.8 to 0.1, 0.8 to 0.5** | **5,026, 5,525** |
| | Worker killed, frozen | 1,781, 1,876 | 0.8 to 1.0, 1.3 to 1.2 | **2,280, 7,175** |
| narrow-96, cliques, second run | Leader killed, frozen | 1,869, 2,089 | 0.8 to 1.0, 1.0 to 0.9 | **1,193, 2,619** |
| | Worker killed, frozen | **3,934, 3,895** | **1.3 to 0.4, 1.3 to 0.6** | **4,860, 4,956** |

Bold figures miss the targets of 3 s, 75% and 1 s. narrow-96 has 192 collectives, so on this network its steps take 0.5 to 0.8 s on the mesh and about 1 s on `cliques`. A return costs a
part of one step, a formation of 0.2 to 0.3 s and another step. In both runs on `cliques`, a further machine lost 6 to 19% of its CPU time. That is a second fault: it cannot be excluded while
another node is absent, and after a return it takes two or three slow steps to exclude it again. These runs had no trace, so that cause is inferred from the log and the steal times. Keeping an exclusion across
epochs is untried.

With `max_missing_nodes = 0` on full-width, every stream had a token 137, 292 and 95 ms after the formation, for a killed worker, a killed leader and a frozen leader.

| Check | Result |
|---|---|
| 40 kills under load, of seven nodes in turn | All 280 log lines of the survivors named the killed node |
| One machine limited to 1 Mbit/s | The idle mesh formed in 4.6 s, with the warning `slow network: ws4, on 7 cables`. On `cliques` it took 2.6 s, and `caldera_link_slow` was 1 on exactly that machine's 4 cables |
| 150 further seeds of the differential test | Passed |
