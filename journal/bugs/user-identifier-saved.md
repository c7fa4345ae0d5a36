# The end user's identifier was saved as text

## Symptom

Found by a model that tested limits and privacy. `metadata.user_id` of Messages and `safety_identifier` of Responses
were found in the store's files, whereas a chat's `user` is hashed.

## Cause

All of `metadata` became labels, and the settings that a response repeats are saved.

## Fix

The label `user_id` of Messages is saved as a hash, which a filter for the text matches.
A response has `null` for `safety_identifier`, and for `prompt_cache_key`, which
often holds the same value.

## Alternatives and costs

The first version removed the label. A deletion by it then erased nothing, without an error, as a model that reviewed
the manual found. A listing now shows the hash.

## Test

`user_identifiers_are_not_saved_as_text` found the text before the fix.
