# The straggler flag and a cable's bandwidth

## Problem

On separate machines, `status --cables` showed 196 and 393 Gbps for links of about 1 Gbps, and `status` kept naming a
machine that computed for 27-30 ms against a median of 16, in steps of about 500 ms. An alert on either would be noise.

## Bandwidth

The figure was 48 KiB divided by the difference between the shortest times of that frame and of an empty one. If jitter delays
all four empty frames, the difference vanishes, and its floor of 1 us gives exactly 393 Gbps.

| Option | Why it was or was not chosen |
|---|---|
| More samples, or medians | Makes the error rarer, and leaves it unbounded |
| 48 KiB divided by the whole time | A true lower bound, but calculates to under 8 Gbps for any cable at 50 us |
| Double the size until the transfer dominates | The ends must agree on when to stop, and each formation gets longer |
| **One larger probe, with at most half of its time deducted** | Never above twice a delivered rate. Each end picks its own size, since a round trip carries one frame of each |

The probe is 256 KiB, or 2 ms on a slow link. The price is an understated rate on links of high latency: at 1 ms it cannot
exceed 4.2 Gbps. Schedules still use the 48 KiB difference, as the median over all links.

## The straggler

The rule was a moving average of compute time, 25% and 0.5 ms above the median. Reading it against the scheduler gave four
ways to be wrong. Only the first was observed; each is now a unit test.

| Cause | Condition now |
|---|---|
| The network dominates, so the excess costs about 2% | The excess is at least 5% of the step |
| A rank has more heads or slices | It is also slower per byte of weights |
| Attention and sampling go to ranks by request | That comparison uses only the norms and the MLP, in which all ranks have the same rows |
| One pause stays in the average for seconds, or one rank has reported a prefill step before the others | Three consecutive, disjoint windows of 1 s |

The flag now appears after 3 s, not 1 s. It also no longer appears for a slow machine on very slow links: four busy loops on
one of 4 machines once added about 8 ms of compute to steps of 450 ms. The compute column still shows that. The thresholds were
chosen, not fitted, and the run on separate machines was not repeated.
