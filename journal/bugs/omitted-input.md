# Input was left out of the prompt with status 200

## Symptom

Found by three models that tested the APIs and the templates. A short and a long text gave the same count of
prompt tokens: for a document, a search result or a file in a tool result, a document's title, `is_error`, a system part
of type `input_text`, and tools under SmolLM3's `/system_override`.

## Cause

The repair of a history replaced every part whose type was not `text` with the note for images. Each API converted only
the types that it knew, at the top level only. The check for omitted messages marked no tools.

## Fix

`parse/content.rs` converts the parts of all three chat APIs at every depth, and refuses a type that it does not know.
Only an image before the latest turn becomes the note. The marked rendering now also marks each tool's name.

Reading for the same mistake found more, which now reach the prompt: all but the last `thinking` block, a reasoning item
with only a `summary`, `refusal` beside `content`, a user's `name`, `input_examples`, and `Content`, `Arguments` or
`Description` in another letter case. Ollama's `images` count as images. `mcp_servers`, `container`, `audio`, reasoning
in a user's message, and `messages`, `input`, `tools` or `tool_calls` in an API that lacks them get 400.

## Alternatives and costs

An image in the latest tool result now gets 400, so an agent that reads a picture fails instead of answering without it.
A file in an earlier turn gets 400 too. Decoding text files from base64 would be a feature, and was not built. Refusing
`name` would break common frameworks, so it precedes the text, unlike in Transformers. Five templates of the tests took
`tools` without printing them, and had to be corrected.

The first version also refused a tool's image that the user's next text follows in the same Anthropic message, which
blocked such a conversation for ever. A model that tested the fix found that, and further dropped members: `name` in the
other APIs, `output_schema`, three more forms of reasoning, `prompt` in a chat and `messages` in a completion.

## Test

`crates/server/tests/http/protocols/input.rs`. Its four tests of content failed before the fix.

## Why the latest tool result gets no note

A model that compared the manuals read the 400 of f6d3aa7 as a weaker promise. The manual of 0.5.0 promised 400 for an
image in the last user message, and a note for earlier images. Both still hold. The latest tool result is no earlier
turn: it follows the last user message, and in the Messages API it is that message. That release gave it the note
anyway.

The old behaviour conflicts with the rule that all input reaches the prompt or gets 400, whose one exception is an image
in an earlier turn. No supported model reads images, so this one cannot reach the prompt, which leaves the refusal. With
the note, an agent that has just fetched a drawing would get status 200 and an answer that ignores it. The changelog
names the change. `image_in_an_earlier_turn_becomes_a_note` and
`input_that_cannot_reach_the_prompt_is_refused_by_its_path` test the two sides.
