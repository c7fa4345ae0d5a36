# A failed stream named only one of its choices

**Found by** models that tested the clients and recorded histories. After a long outage, a stream had one error event,
and the IDs of queued choices were never sent.

**Cause.** The first error of any choice ended the response.

**Fix.** Each choice is read to its own end, and each failed one gets its own error. Copying the first error to the
others would have been false: one choice can be cancelled while the others are fine. SDKs stop at the first error event,
so errors are held until all choices have ended, and each lists all IDs in `choice_request_ids`. So does the error of a
call without `stream`.

**Cost.** A client learns that one choice has failed only when the others have ended.

**Tests.** `outage_ends_each_choice_with_its_id_and_last_index` and
`other_choices_complete_before_the_error_of_a_cancelled_one`, in `crates/server/tests/http/call_atomicity.rs`.
