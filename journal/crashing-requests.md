# Requests that crash the group

## Problem

A saved request that crashes a rank is restored in every epoch, so it would stop the service for good. It must fail explicitly.
An innocent request must not, even under hundreds of rapid unrelated faults. The crash may take the leader along, so evidence
has to be saved before the request runs.

## Options

**Run suspects alone and count failures.** A failure while a request runs alone says nothing if the group fails all the
time. With the control period set to 0, the simulation fails innocent requests at the first fault rate that it tries.

**Add a control period (chosen).** The group must first survive without the suspect for 4, 8, 16 and 32 trial windows, and
then fail inside the window, four times in a row. For Poisson faults at rate r and window w the probability is at most
exp(-60 r w) (r w)^4, whose maximum is 3.6e-7 (calculated). Timer granularity can stretch the shortest window by half, which
gives 1.8e-6. Doubling also defeats periodic faults, since a period that hits one window falls into the next control period.
`unrelated_faults_fail_no_request` runs 300 faults at each of 8 rates, periodic and exponential, against requests that can
never clear themselves, and none fails.

**What counts as progress.** Simulated, with 25 ms steps, four innocent requests with prefills of up to 100 s, no surviving
KV, and crashes that kill every node. Each cell has the crashes, and the time until all requests had ended:

| Progress | 1 crashes at once | 3 crash at once | 1 crashes after 5 s | 2 crash after 5 s |
|---|---|---|---|---|
| Only a new token | 7, 179 s | 15, 240 s | 8, 1233 s | 12, 1733 s |
| Also prefill beyond the furthest position | 7, 132 s | 15, 193 s | 20, 598 s | not run |
| And a cleared suspect writes each advance (chosen) | 7, 132 s | 15, 195 s | 11, 542 s | 15, 1043 s |

With tokens alone, a long innocent prefill becomes a suspect after three faults, outlasts its windows, and then waits for a
control period of several times its own duration. Counting prefill fixed that, but the first attempt cost 20 crashes: the
furthest position was only in memory when all nodes died, so the culprit cleared itself again for each second of its prefill.

## Requests that only wait

At first every epoch without progress counted. After two cable cuts, 128 queued requests became suspects, and their trials
paused all streams for 9 s. The leader cannot record afterwards who ran, since it may be the node that dies.

So from its second stalled epoch on, a request needs a permit: the scheduler admits it, asks, and plans no step until the leader
has saved the start. The first version held only the head of the queue. Requests then started one step apart, so each of three
crashing requests had to earn its suspicion alone, which took 19 crashes instead of 15. Holding the step for all that were
admitted together gives the counts in the table again.

On real processes, a test kills a node whenever a request reports the start of its prefill. The request fails after 7 crashes,
and another one completes with the reference's tokens.

## Pages on disk

Loaded pages count as prefill, but only beyond the furthest saved position. That position is [saved with each chunk](bugs/crash-bound-with-slow-kv-disks.md)
after a stalled epoch, so the pages on disk do not pass it. `crashing_request_fails_although_each_start_loads_pages_from_disk` simulates a crash at the end of the
tenth page, of all nodes, the leader or a follower, with one or all pages written by each start.

## The resulting rules

1. After an epoch without progress, a request starts only once every node has saved that it has left the queue, which
   delays one step by a sync.
2. After two such starts without progress, the request is a **suspect**. A [planned end](false-faults.md) withdraws its start. A request that only waits in the queue never
   is.
3. The leader holds a suspect back for a **control period** of 2 s, to see whether the group also fails without it. It
   then runs the suspect alone for a **trial** of 0.5 s, while the other streams pause. Trials run one after another.
4. Progress clears the suspect. If the group fails during the trial, the next control period is twice as long, and after
   4 consecutive failed trials the request ends with `request_crashed_group`. Any other failure resets that count. A
   request that outlasts its trial gets a longer trial and control period.

Such a request costs 7 crashes if it crashes at once, and up to 11 if it crashes in mid-prefill. Unrelated faults fail a
request only if four in a row miss a control period and hit the trial that follows. For faults at random times, at the
worst rate, that has a probability below 2 in a million for each sequence of trials. While epochs keep lasting less than
the control period, suspects run in [every fifth](bugs/suspect-waits-for-ever.md).

## Detailed rules

If the group keeps failing while a request makes no progress, that request becomes a **suspect**. The leader holds it
back for a **control period** to see whether the group also fails without it, and then runs it alone for a short
**trial**, while other streams pause. Progress clears it. After four trials fail in a row, it ends with
`request_crashed_group`. That costs 7 to 11 crashes. Random unrelated faults fail a request with a probability
[below 2 in a million](crashing-requests.md) for each sequence of trials. While no group outlasts the control
period, a suspect runs beside the other requests in every fifth one.
