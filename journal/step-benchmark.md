# The step benchmark and the stand-ins

## Problem

`patents-16` on full-width needs five minutes of prefill before its first decode step, and the same step took 54 to 93 ms within an hour. Tuning
needed real steps within seconds of loading, and comparisons that survive that drift.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where does the KV come from? | Random bytes need the layout of every attention kind, and valid scales. Random keys through the store kernel need that kind's stage, and seconds | Prefill four pages of random tokens, and copy them to all others with the plan's own `Copy`. It works for every kind, and replicas stay equal |
| What runs? | The scheduler cannot be told how many rows to give a session | The leader builds plans of the given shape. Followers run the unchanged epoch loop |
| How do variants alternate? | The prototype switched policies inside one process, so each experiment needed a switch in the code | Each variant is a process with its own group, so it can be any option or another build. It costs a copy of the weights, and its memory lies elsewhere |
| Are ranks processes? | | Threads, with real sockets and encryption. They lack the API's threads, and the migration that helps narrow-96 |

The variants get the same tokens, so the benchmark also compares what they sample.

## Generating full-width

The successor logit adds the embedding of token `t` to the output row of `t + 1`. The generator writes rows in independent jobs, so it seeks in the
embedding's random stream and draws that row again, instead of keeping a matrix of 940 MB. Files of the earlier shapes are unchanged.

The 23 GB take about a minute, nearly all of it in the kernel's page allocation. With 32 writers, that cost 317 s of system time, because they spun on
the file's lock. They now wait on a mutex.
