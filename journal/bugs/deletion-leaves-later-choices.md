# A confirmed deletion or cancellation left the later choices

**Found by** models that tested the clients, recorded histories, limits, the store and the operator commands. The later
choices of a call kept running, or kept the prompt, after `caldera requests delete`, after a tokenizer change, beside a
retry, and once choice 0 had expired.

**Cause.** Only one HTTP handler knew that choices belong together, and only while it could read choice 0.

**Fix.** An ID in a `RequestFilter` also selects the requests whose label `caldera.first_choice` has it. HTTP and the
operator commands share that filter, and HTTP skips it only if it has read that the request has no later choice. Saved
choices have random IDs, so deriving their IDs was no option. Clients can no longer set the label. A retry [creates no
choice](retry-creates-erased-choice.md), so the order of the deletions does not matter.

**Cost.** Cancelling or deleting an unknown ID needs a listing, and so waits for the first scan of the store in an
epoch.

**Tests.** `filter_by_the_first_id_cancels_and_deletes_every_choice`,
`first_id_covers_the_later_choices_after_its_own_record_is_erased` and `metadata_cannot_set_the_label_of_later_choices`,
in `crates/server/tests/http/call_atomicity.rs`.
