# A refused resume named no request or index

**Found by** a model that compared the manual with the promises of 0.5.0. During an outage, the 503 of a resume lacked
`request_id` and `last_delivered_index`. So did that of 0.5.0, and the manual had been edited to allow it.

**Cause.** Only an open stream added them to an error.

**Fix.** The middleware that finishes every response parses a resume as its handler does, and adds the client's own ID and
position to an error that has none. That covers the refusals of the key check and of a node without a model, which no
handler sees. An error about the key, the ID or a parameter stays unchanged. Since the values come from the call, they
reveal nothing about another owner's requests.

**What remains.** A retry by `Idempotency-Key` has no ID until the key is looked up. A resume by sequence number
[names that number](resume-by-sequence-number.md).

**Tests.** `refused_resume_names_the_request_and_the_clients_position` and
`resume_by_sequence_number_during_an_outage_names_its_position`. Both failed without the fix.
