# A continued message delivered its reasoning as content

## Symptom

Found by a model that tested the API. With an empty final message, or one that ended inside `<think>`, the
reasoning and its tags were content, and stop strings cut them.

## Cause

Any continuation switched the parsing of reasoning off.

## Fix

An empty final message is parsed like a new reply. The reply starts in reasoning if the message or the template has
opened it, and the message has not closed it. Its leading whitespace then stays.

## Alternatives and costs

Searching the whole prompt for the last open tag would also find one in an earlier message or in the template's
instructions.

## Test

`continued_message_separates_its_reasoning` failed before the fix.
