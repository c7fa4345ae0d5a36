# A cut message was streamed as completed

## Symptom

Found by a model that tested the API. `response.output_item.done` said `completed` for an item that the final
response called `incomplete`.

## Cause

The event that closes a block did not know why it closed.

## Fix

The codec has a separate event for a block that the token limit ends.

## Alternatives and costs

Saved requests of 0.5.0 replay the old status, since it was sent.

## Test

`item_that_the_limit_cuts_is_incomplete_in_its_last_event` failed before the fix.
