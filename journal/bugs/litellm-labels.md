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

## Compactions, and more than 16 labels

A model that tested the clients found that a deletion by label also missed these. A mock server recorded what LiteLLM 1.116.0 sends for
a call with 17 labels:

| Provider in the configuration | Chat | Responses | Compaction | Other effect |
|---|---|---|---|---|
| `openai/` | 16 | 16 | 0 | |
| `hosted_vllm/` | 0 | 16 | 16 | |
| `litellm_proxy/` | 16 | 16 | 16 | A completion becomes a chat |

A compaction without labels now takes those of its `previous_response_id`
(`compaction_without_labels_has_those_of_its_previous_response`). For the rest, no server can have a fix: the upstream body has no
trace of a dropped label, so it equals that of a valid call without it. Refusing every such body would refuse all compactions, and every
call with exactly 16 labels.

A hook inside LiteLLM was tried too. It forwarded every label of chats, completions and responses, but also LiteLLM's copy of the
client's headers, and still none of a compaction or of Messages. It was not kept.

## The labels of a compaction

LiteLLM's source shows that only its providers `openai` and `azure` remove a compaction's `metadata`. With `use_litellm_proxy: true`, which the
manual's configuration now has, `openai/` behaves like `litellm_proxy/`, except that a completion stays one.

**Wrong guess.** Two entries for one model with `enforce_supported_endpoints` passed some tests by chance. LiteLLM selected either entry at random
for every endpoint, which dropped documents and turned completions into chats.

A mock server recorded how many of 18 labels arrive from `openai/`, or for a compaction from `litellm_proxy/`, one of which is a number:

| Position in the body | Chat | Responses | Completion | Compaction | Messages |
|---|---|---|---|---|---|
| `metadata` | 16 | 16 | 0 | 16 | 0 |
| `extra_body.metadata` | 18 | 18 | 18 | 0 | 0 |
| `metadata`, through a pass-through route | 0 | 0 | 0 | 0 | 0 |

The labels that remain dropped leave no trace upstream, so the argument above holds for them. `test_litellm_forwards_the_labels_of_a_compaction` tests the
fix, and `test_known_issue_litellm_forwards_over_16_labels` shows the rest.
