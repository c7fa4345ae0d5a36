# Tool results were paired with the wrong calls

## Symptom

Found by a model that tested templates. Two conversations with opposite results gave the same prompt, because one listed
the results in reverse order.

## Cause

The APIs pair a result with its call by ID. Most templates print no IDs, so the model pairs them by position.

## Fix

`chat/results.rs` sorts each run of results into the order of the calls. If a result is missing, repeated or late,
sorting is not enough, and a misplaced result starts with the name and arguments of its call.

## Alternatives and costs

The first version missed SmolLM3, whose calls had already been moved into the content. Refusing a missing result, as OpenAI does, would block a history that the user cannot edit. Such prompts now
differ from those of Transformers.

## Test

`tool_results_stay_with_their_calls`, which failed before the fix, and
`results_are_sorted_for_a_template_that_takes_calls_in_the_content`.
