# A test of drafts under masks depended on timing

**Found by** one failure of `masks_and_penalties_give_the_reference_output_with_drafts`. Its tokens were right, but no draft was rejected.
It did not recur in 240 runs on three busy cores, so the cause is from reading.

**Cause.** The test was wrong. Its mask breaks a cycle at four indexes of each request, and only a draft that reaches such an index is
rejected. The scheduler chooses the drafts from measured step times, so a run can place none there.

**Fix.** The test generates further rounds, each with new requests, until the group has both accepted and rejected a draft, and fails after
20. Every round is compared with the reference, so no failure of the tokens can be retried away. The product is unchanged.
