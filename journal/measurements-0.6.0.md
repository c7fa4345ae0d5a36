# What the fixes of 0.6.0 cost

Several fixes touch the step or the submission path. A submission and a deletion each take two synced writes instead of
one, and the store checks each page. A schema compiles in a child process. Kernels count their progress, and the token
log has a thread of its own. They were measured together, not one by one.

**Method.** Release builds of 704a429 and dab555d ran in alternation, three times each, on one virtual machine with 32
EPYC vCPUs and nothing else. A cell lists the runs in order.

```sh
caldera generate-model model.gguf --shape narrow-96
caldera bench workload drafting --model model.gguf --link-latency-us 50 --link-gbps 80 --seed 12
```

| `drafting`, 8 ranks | 0.5.0 | dab555d |
|---|---|---|
| Slowest request, tokens/s | 22.3, 24.4, 25.4 | 24.4, 24.7, 26.7 |
| Median request, tokens/s | 27.8, 30.4, 32.4 | 29.6, 31.0, 31.4 |
| Median first token, s | 0.41, 0.31, 0.23 | 0.27, 0.25, 0.25 |

No cost shows within the variation. An earlier series with 2e4c0dc and seed 11, on a busier host, gave the slowest
request 21.5, 0.9 and 21.3 tokens/s with 0.5.0, and 25.0, 20.1 and 23.4 with the fixes. The host withheld about a third of
the requested CPU time in the run with 0.9. A later series with 87213d2 gave the slowest request 22.7, 24.0 and 23.8
tokens/s with 0.5.0, and 23.2, 24.0 and 24.0 with the fixes.

The next table has the median of 60 sequential HTTP calls to a follower of
`caldera up --ranks 8 --threads 1 --wait park`, with the model `tiny`. The schema has a string and an integer from 1 to 99.

| Call, ms | 0.5.0 | dab555d |
|---|---|---|
| Completion of one token | 8.3, 6.9, 7.4 | 8.0, 7.4, 7.4 |
| The same with a schema | 11.0, 9.5, 9.4 | 28.2, 26.8, 27.6 |
| Deletion | 7.8, 7.5, 7.1 | 8.4, 7.7, 7.9 |

A schema costs about 18 ms more. The second write does not show on this disk. On a disk with slow syncs it should add
one sync's time, which was not measured.

## `patents-16`

The same method compared 704a429 with cb94df8. The machine's time limit ended the series before the last run. It was
slower than the one behind the manual's rates, for both versions.

```sh
caldera generate-model full-width.gguf --shape full-width
caldera bench workload patents-16 --model full-width.gguf --link-latency-us 1200 --link-gbps 3.333 --seed 21
```

| `patents-16`, 8 ranks | 0.5.0 | cb94df8 |
|---|---|---|
| Slowest request, tokens/s | 7.9, 7.7, 8.3 | 7.5, 8.0 |
| Median request, tokens/s | 8.6, 8.4, 9.0 | 8.3, 8.7 |
| Documents, prompt tokens/s | 518, 566, 622 | 619, 614 |
| Longest gap, ms | 258, 225, 215 | 218, 263 |

## Both workloads on 0b7298d

The same method compared 704a429 with 0b7298d. Two fixes are later and were not timed: 0107d9f changes the merge of the
stores, and af1bd56 saves one more flag with a request. Each version kept its data directory, so only its first run
prefilled the documents of `patents-16`. The seeds of the turns were 21, 22 and 23. `drafting` ran as above. The replies
were not compared with the reference.

```sh
caldera up --model full-width.gguf --link-latency-us 1200 --link-gbps 3.333 &
caldera bench workload patents-16 --url http://127.0.0.1:8080 --document-seed 21 --seed 21
```

| | 0.5.0 | 0b7298d |
|---|---|---|
| `drafting`, slowest request, tokens/s | 17.5, 24.8, 26.4 | 23.9, 26.4, 25.7 |
| `drafting`, median request, tokens/s | 20.7, 30.5, 32.0 | 29.4, 31.2, 30.5 |
| `drafting`, median first token, s | 1.02, 0.26, 0.25 | 0.32, 0.23, 0.31 |
| `patents-16`, slowest request, tokens/s | 8.0, 7.8, 8.2 | 8.1, 7.9, 8.0 |
| `patents-16`, median request, tokens/s | 8.7, 8.8, 9.0 | 9.0, 8.7, 8.7 |
| `patents-16`, median first token, s | 0.49, 0.42, 0.40 | 0.44, 0.42, 0.47 |
| `patents-16`, longest gap, ms | 233, 215, 222 | 236, 232, 217 |
| `patents-16`, documents, prompt tokens/s | 518, 63,056, 74,870 | 636, 66,988, 71,158 |

No cost shows within the variation. In the first run of 0.5.0, the vCPUs waited 83 s for the host, and under 2 s in the others.

In an earlier series, ece5953 prefilled half of the documents again after each restart, while 0.5.0 did not. That looked
like a regression. But two weight caches of 25 GB had probably left too little disk for the second version's KV. Both
versions behave so with a small `kv_disk`. The series above deleted the weight cache after each run, and both reloaded their documents.

## Fuzzing

Each target ran for 10 minutes on each commit, on one vCPU of a busy machine, without a sanitizer. The recorded stores,
request bodies and a model's header were the seeds. The runs on 2083c08 also had the corpus of an earlier run on cb94df8.
No run had a finding. `store_files` is slow, since each input opens a store.

| Inputs | `gguf_header` | `gguf_model` | `link_frames` | `request_body` | `store_files` | `text` |
|---|---|---|---|---|---|---|
| 2083c08 | 6,540,685 | 306,766 | 11,315,958 | 9,142,936 | 6,406 | 366,896 |
| bd6d9da | 54,767,255 | 316,687 | 65,748,329 | 16,455,998 | 10,332 | 953,413 |
