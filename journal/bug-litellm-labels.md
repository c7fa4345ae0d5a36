# The documented LiteLLM configuration dropped a request's labels

## Symptom

Found by a model that tested clients. A deletion by label answered 200, and left a chat that had come through LiteLLM
1.116.0 with that label.

## Cause

LiteLLM keeps `metadata` for itself, except in the Responses API. Caldera never sees it.

## Fix

The manual's configuration sets `enable_preview_features`, which forwards a chat's labels. Completions and Messages need
them in `extra_body`.

## Alternatives and costs

The server cannot detect a label that it does not receive. The first guess, that the setting covers all APIs, was wrong.

## Test

`test_litellm_forwards_the_labels_of_every_api` failed with the old configuration. A reproduction that has that
configuration built in cannot show the fix.
