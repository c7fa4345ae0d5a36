# A tombstone can lack its request's own retention

**Open, and shown only in the simulation. Suspected by** a model that tested the store. A and B have a request with `store: false`, whose own retention is
15 minutes. A expires it outside a group. AC then forms, and BC afterwards, and both may lack writes. AC answers 503, and BC serves the request again.
If C had saved the request, BC answers 503 too.

The same steps on three real nodes gave 503 in both groups, in one run with the trigger and one without. The reason for that difference is unknown.

**Cause,** by reading. `Row::max_retention_s` comes from the body or the previous row, and C has neither. Its tombstone is thus not due by the group's retention,
so `ExpiryStep::Review` does not [apply it to the other copies](expired-request-returns-by-slower-clock.md). B's copy restores the request until it is due by B's clock.

**No fix was attempted.** An update could carry the request's own retention, or a review could send every local expiry and let each copy decide.

**Test.** `known_issue_expiry_by_own_retention_holds_through_a_node_that_never_had_the_request`.
