# A panic of the decoder would end each leader, and log client text

## Symptom

Found by a model that read the code. It was never reproduced: no input is known that makes the decoder panic.

## Cause

The leader runs the whole reply parser to find stop strings, and any panic there ends the process. The panic hook logged
the message, which can quote a string.

## Fix

The detector catches a panic and then finds no further stop string. The hook logs a message only if it is a literal. The
fuzz target and the property test now cover all eight formats, stop strings and the token limit.

## Alternatives and costs

Stopping the request at the panic would save a cut reply as completed. A formatted panic message is no longer logged,
only its location.

## Test

`panic_of_a_stop_detector_does_not_reach_the_leader` and `panic_message_is_logged_only_if_it_is_a_literal` test the two
new functions. The fuzzer ran 373,493 inputs in 2 minutes without a failure.
