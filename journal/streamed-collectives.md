# Collectives inside the kernels that feed them

## Problem

On one real rank with 14 Zen 5 threads, collectives and norms took 390, 650 and 7,750 µs of a layer at 16 rows, 48 rows and a prefill of 1,024.
Four hops and their transmission need 210, 230 and 700.
