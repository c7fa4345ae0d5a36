# Replies could differ under one `system_fingerprint`

## Symptom

Found by a model that compared the documents. By reading: the fingerprint covered neither the date that a template
prints, nor `max_output_tokens`, nor a release's rules for prompts. Nodes with different `max_output_tokens` formed a
group.

## Cause

It hashed only the settings and files in the node's identity.

## Fix

The identity has `RENDERING_VERSION` and `max_output_tokens`. If a rendering calls `strftime_now`, a hash of the results
is saved with the request and appended to its fingerprint. All renderings of one request now see one time.

## Alternatives and costs

Adding the date to every fingerprint would change it daily for models that print none.

## Test

`system_fingerprint_changes_with_the_time_that_the_prompt_has`, and
`nodes_that_differ_in_max_output_tokens_form_no_group`.
