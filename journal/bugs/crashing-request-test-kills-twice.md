# The test of a crashing request killed a node twice for one start

**Found by** CI: `request_that_crashes_a_node_fails_and_another_completes` ended with "the request is not isolated" after
30 crashes. The request's log line had `cached_tokens=64`.

**Cause.** The test was wrong. It kills a node for each progress line, and assumes one line for each start. If the signal
is late, a KV page reaches the disk first. Each later start then sends a further line when it has loaded pages. The test
answered those lines with kills in the control period, which are unrelated faults, and the loaded pages were progress.
Both rightly clear a suspect. A delay of 400 ms before the first kill reproduced the failure.

The test also took a `queued` comment for the end of the stream, which showed once with a delay of 1.3 s.

**Fix.** The group of this test keeps no KV pages on disk, and the test skips `queued` comments. The requests and the
limits of 7 and 30 crashes are unchanged. The crash counts of 16 runs, eight at a time on two cores, were 7 without a
delay and with one kill delayed by 400 ms, and 8 to 13 with one delayed by 1.3 s, apart from the run with the comment.

**Wrong guess.** The first attempt kept the disk, and killed only while `/v1/cluster` listed the request. That report is
periodic, so it still led to kills at the wrong time: 14 of 24 runs failed.

**Cost.** None in the product. Only a [simulation](../crashing-requests.md#pages-on-disk) covers a crashing request whose pages are on disk.
