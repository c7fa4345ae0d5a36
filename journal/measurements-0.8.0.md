# What the fixes of 0.8.0 cost

## Step and submission

0.7.0 (870e0e86) and 61d5aa51 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC vCPUs without AVX-512.
61d5aa51 has the fixes of the checksums, the scheduler, the store and the API. It lacks the memory budgets of 6c801ed1 and 505c64e0.

```sh
caldera bench layer short-1 patents-16 prefill-1024 --model generated:full-width,layers=1 --threads 14 \
  --link-latency-us 50 --link-gbps 80 --rounds 3 --json
caldera generate-model model.gguf --shape narrow-96
caldera bench workload drafting --model model.gguf --link-latency-us 50 --link-gbps 80 --verify --json
```

| Quantity | 0.7.0 | 61d5aa51 |
|---|---|---|
| Layer of `short-1`, µs | 697, 653, 667 | 796, 653, 634 |
| Layer of `patents-16`, µs | 5,032, 4,262, 4,334 | 4,845, 4,601, 4,138 |
| Layer of `prefill-1024`, ms | 79.4, 59.8, 68.9 | 75.7, 60.1, 60.5 |
| `drafting`, slowest request, tokens/s | 16.2, 20.4, 20.7 | 18.6, 21.4, 22.1 |
| Its median first token, s | 0.92, 0.86, 0.70 | 0.86, 0.48, 0.43 |
| Its latest first token, s | 1.97, 1.70, 1.75 | 2.16, 1.21, 1.08 |
| Its longest gap, ms | 242, 102, 75 | 83, 80, 72 |

Every `drafting` request equalled the reference. The host was busier in the first round, and runs of one version differ by up to a third, so
these figures show no cost, but cannot exclude one of a few percent.

963f73ab adds the memory budgets and the [squares in the checksum](bug-flips-cancel-in-checksum.md). It ran in the same way, on the same kind of machine.

| Quantity | 0.7.0 | 963f73ab |
|---|---|---|
| Layer of `short-1`, µs | 859, 679, 579 | 874, 525, 852 |
| Layer of `patents-16`, µs | 5,289, 5,273, 4,080 | 6,232, 3,970, 5,088 |
| Layer of `patents-16x3`, µs | 12,846, 10,118, 9,027 | 11,547, 8,176, 11,217 |
| Layer of `prefill-1024`, ms | 129.1, 71.3, 62.4 | 76.7, 54.5, 60.4 |
| `drafting`, slowest request, tokens/s | 3.1, 18.8, 14.7 | 12.0, 28.1, 10.8 |
| Its median first token, s | 5.39, 1.00, 0.38 | 1.21, 0.22, 1.32 |
| Time that the vCPUs waited for the host, s | 1,458, 24, 43 | 123, 0, 247 |

Every request equalled the reference. The host was so busy that these runs neither show nor exclude a cost of 20%.

## Not measured

- The AVX-512 kernels, whose block loop has been [sensitive to a branch](memory-errors.md#where-the-kernels-add-the-lines), and now has one more.
- `peak-16`, and a load without the weight cache.
- The fixes after 963f73ab, among them the sync of each token on two nodes, and the check of the disk's quota at a submission.
