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
