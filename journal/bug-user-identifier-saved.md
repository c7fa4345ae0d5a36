# The end user's identifier was saved as text

## Symptom

Found by a model that tested limits and privacy. `metadata.user_id` of Messages and `safety_identifier` of Responses
were found in the store's files, whereas a chat's `user` is hashed.

## Cause

All of `metadata` became labels, and the settings that a response repeats are saved.

## Fix

`user_id` is no label in Messages. A response has `null` for `safety_identifier`, and for `prompt_cache_key`, which
often holds the same value.

## Alternatives and costs

New Messages requests can no longer be listed or deleted by `metadata[user_id]`. A hashed label would keep that, but
each filter would have to match two forms, since older requests and the other APIs have the text.

## Test

`user_identifiers_are_not_saved_as_text` found the text before the fix.
