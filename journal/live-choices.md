# Choosing how a step runs from live times

## Problem

A cost model chose each step's layout, schedule and ranges from a calibration, which keeps the best round trip of one idle link. On
[separate machines](main-job-on-separate-machines.md), a hop took three times that, and three hand-picked settings gave 1.35 times the rate.
Other settings are best on quiet links. Since no choice changes a bit, the leader can compare them on real steps.

## Design

A step has at most one *variant* of each of seven factors: subgroups, micro-batches, the reduction, ranges, link threads, spinning and active threads.
That makes 384 combinations. Steps vary by 25% on busy machines, whose speed also drifts twofold, and a run of the main job has 400 steps.

| Option | Verdict |
|---|---|
| A bandit over the combinations | Too many arms |
| Paired trials of one variant at a time | By calculation, each of ten variants needs about 50 pairs for an effect of 10% |
| Dividing by the scheduler's predicted time | That prediction follows the last steps, and so their variants |
| **A Kalman filter over the logarithm of the duration** | Every step informs about all of its variants. A random walk absorbs the machines' speed, and two slopes the load |

The leader keeps an incumbent, and replaces a variant once an alternative is faster by 1.5 standard deviations. Trials are Thompson samples around it.
They stop while their loss exceeds 1% of the steps' time. The loss is recomputed with the latest estimates, so a trial that proves to be a gain pays for others.
The cost model remains as the starting point, for chunks, and for `caldera plan`.

## Each variant's own gain

Factors from `--step-choices random` and `tools/summarize_step_choices.py`, about 200 steps for each column, on 32 AMD EPYC vCPUs with the mesh. Above 1 is faster.
The noise is that of [subgroups](subgroups.md).

| Variant | full-width, 32 rows | With noise | narrow-96, 1 row | 16 rows |
|---|---|---|---|---|
| Subgroups | 1.00 | 1.06 | | **1.33** |
| One micro-batch; two | 1.02; 1.01 | 0.98; 0.98 | 0.99; 1.01 | 0.99; 0.71 |
| `direct`; `scatter`; scattered rows | 0.99; 0.98; 1.00 | 1.02; 0.91; 0.93 | 1.00; 0.54; 0.56 | 0.98; 0.71; 0.73 |
| One range | 1.00 | 1.00 | 1.00 | 0.99 |
| One thread for all links | 1.00 | 1.00 | 0.75 | 0.79 |
| Long spin | 1.00 | 0.99 | 0.99 | 0.99 |
| Half of the threads | 0.83 | 0.92 | 0.98 | 0.93 |

On one machine, only subgroups beat the cost model.

## On eight machines

The same method on [eight separate machines](subgroups.md#on-eight-machines). The columns have 246, 102, 53 and 338 steps, so differences under 10% may be noise.

| Variant | `short-16`, 16 rows | 32 rows | 64 rows | `peak-16`, 45 rows |
|---|---|---|---|---|
| Subgroups | **1.26** | **1.29** | **1.33** | **1.13** |
| One micro-batch; two | 1.01; 1.01 | 0.95; 1.00 | 1.00; 1.02 | 0.95; 0.99 |
| `direct`; `scatter`; scattered rows | 0.96; 0.90; 0.90 | 0.86; 1.05; 1.04 | 0.87; 0.83; 0.99 | 0.95; 0.97; 0.99 |
| One range | 1.05 | 1.01 | 1.01 | 1.00 |
| One thread for all links | 1.01 | 1.03 | 0.96 | 0.99 |
| Long spin | 1.07 | 1.02 | 0.98 | 1.01 |
| Half of the threads | **1.13** | 1.03 | 1.02 | 0.94 |

The 1.35 times of the hand-picked settings did not recur. The tuner had two failures there:

- Every new epoch discarded its estimates. They now outlive epochs.
- It kept a wrong incumbent while its budget for trials was spent. A replacement now needs 1.5 standard deviations, where it needed one.

**The budget bounds the estimated loss, and the true loss can be higher.** In a simulation with 60 seeds in which no variant gains, 2,000 steps lose 0.8% with 5% of noise. With 25% of noise, they lose
3.8%, 2.6% and 2.1% for thresholds of 1, 1.5 and 2. Where variants do gain, such noisy steps are 21%, 14% and 7% slower than the optimum after 100, 400 and 2,000 steps, with every threshold.
Neither a pessimistic account of the loss nor a memory of 300 s helped.
