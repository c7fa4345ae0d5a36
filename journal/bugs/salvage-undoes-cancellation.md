# A salvage undid a cancellation

**Found by** a model that tested the store. It zeroed one sector of a cancelled request's last tokens, in the log of the
only store. The request ran on from 101 to 600 tokens, and no log line named it. Version 0.5.0 did the same.

**Cause.** The salvage takes the latest row whose tokens it has, which was an older running one.

**Fix.** The older row now becomes `cancelling`, with the release limit of the cancellation. The request generates its lost
tokens again and ends as before. Its version stays the older one, so another node's final state still wins. A warning names
each request that returns to an earlier state.

**Test.** `cancelled_request_with_damaged_tokens_generates_only_those_again`.

**A cancellation from a join.** A model that read the code suspected another case, which a test then showed. A join adds a
cancellation and its tokens without raising the version, so the salvage saw no lost state. Any readable cancelled row now
marks the result, as it would in a join. `cancellation_from_a_join_survives_the_loss_of_its_tokens` failed without the fix.

**Open.** Damage can destroy every copy of the cancelled row itself, while the log has an earlier running one. Another node's
copy restores the cancellation. The only store cannot: the destroyed bytes were the sole record of the phase, and might as well
have held an interruption or a new release limit. Cancelling on that guess would end requests that must resume. The test is
`known_issue_cancellation_survives_the_loss_of_its_row_in_the_only_store`.

**Later.** The open case is a [stated limit](../damaged-files.md#two-limits-of-damage-to-the-only-store) with an ordinary test.
