# The usage totals differed from the responses

**Found by** models that recorded histories, tested the operator commands and tested the documented limits. A scored
prompt counted as output, the prompt of a call with `n` counted once for each choice, and a request left the totals when
a leader returned with an unconfirmed deletion.

**Causes.** The totals knew neither forced tokens nor repeated prompts. In the last case, both sides had added another
request to one marker, and the merge kept the larger.

**Fix.** Store format 4 has the forced token count and `repeats_prompt`. Every erasure now takes two writes. A tombstone
is written only after every member has the first, so the others erase and count that request too, and their marker
includes the absent one. The alternatives were a marker for each epoch, which counts a repeated deletion twice, and a
second permanent row for each request.

**Cost.** One more sync for each deletion and expiry. Choices that 0.5.0 saved keep their counts, and totals of diverged
disks are still not added. A sum would count twice each request of the backup that both sides have erased, and tombstones
have no counts from which to correct that. A `known_issue_` test records it.

**Tests.** `usage_counts_a_prompt_once_as_the_response_does`, in `crates/server/tests/http/call_atomicity.rs`, and
`usage_is_exact_after_a_deletion_that_only_the_absent_leader_saved`, in `crates/requests/src/tests/final_counts.rs`.
