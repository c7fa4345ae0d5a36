# A late error of the Messages API had OpenAI's shape

## Symptom

Found by a model that tested the API. A call without `stream` that failed after 270 s had no top-level `type`.

## Cause

A middleware converts error responses, but this error is the body of a response with status 200.

## Fix

`late_result.rs` renders the error for the call's endpoint.

## Alternatives and costs

None.

## Test

`late_error_of_the_messages_api_has_its_shape` failed before the fix.
