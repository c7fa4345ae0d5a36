# Long results and many connections exceeded `memory_limit`

**Found by** the model that added the memory budgets, as what they did not cover. **Symptom:** 2,000 stalled uploads of 32 kB took a node
with a limit of 120 MiB to 259 MiB. Concurrent calls without `stream` collected any number of tokens with log-probabilities.

**Cause.** Each of 4,096 connections could hold about 105 KiB without a charge. Collected tokens had no charge, and their rendering no permit.

**Fix.** A node accepts one connection for each 128 KiB of its memory for requests, and at least 512. Collected tokens are an optional charge.
Where that fails, the call drops them and reads its saved request at the end. Rendering waits for the work budget.

**Tests.** `stalled_connections_stay_within_the_memory_limit` and `concurrent_results_with_log_probabilities_stay_within_the_memory_limit`,
in `crates/caldera/tests/operations/memory/calls.rs`.

**Cost.** Under a tight limit, fewer stalled connections keep other clients in the listen backlog. Connections have no part of their own, so they can exceed
the limit if all other parts are full too. A result of over 8,192 tokens and alternatives can wait behind large calls. If its tokens were dropped, and the
request expires or is deleted during that wait, the call fails.

**Still open: one oversized call.** A call's peak is up to 7 times its body: 105 MiB for 15 MiB of reasoning, and 61 MiB for 15 MiB of settings. An attempt gave 413 above
an eighth of the memory for requests, which kept a node within 120 MiB. But under any tight limit that memory is about 24 MiB, since the steps take the rest. It thus refused
calls of 4 MiB on a node that peaked at 86 of 240 MiB, and was withdrawn. A fix needs fewer copies of a call, or a plan that reserves one call's peak.
`known_issue_one_oversized_call_stays_within_the_memory_limit` and `known_issue_one_oversized_result_stays_within_the_memory_limit` show it.
