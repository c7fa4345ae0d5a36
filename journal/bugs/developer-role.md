# A template that only mentions `developer` refused that role

## Symptom

Found by a model that tested templates. A `developer` message got 400 with a template that compares roles with that
word, but does not render it.

## Cause

The role counted as known if the source had the literal.

## Fix

The template must also render sample messages of that role at the start, after a system message and later. Otherwise the
role becomes `system`.

## Alternatives and costs

Rendering alone is not enough: ChatML prints any role, including one that the model never saw. The samples are rendered
once, at load.

## Test

`developer_becomes_system_if_the_template_only_mentions_it` got 400 before the fix.
