# One pasted image blocked a conversation permanently

**Symptom.** The turn got 400. Codex, Claude Code and Open WebUI keep that message, so every later turn got 400 too.

**Cause.** An [earlier fix](tool-attachment-blocks-session.md) covered only tool results. A user's image became a note only after a
reply, which could never come. Audio, PDFs and the items of a provider's own tools never became one.

**Fix.** One rule for every part without text: it is refused in the newest input, and is a note once a reply or a user's text follows.
Claude Code adds the next text to the refused message, so there a later text block counts too. If a template demands alternating roles,
the user's consecutive messages are joined.

**Kept.** An `item_reference` and another server's compaction are still refused. They stand for the conversation itself, and a reply
without it would be wrong.

**Cost.** A new question whose image precedes a further user message, or lies between two texts in the Messages API, gets 200 with the
note and the header instead of 400. [An earlier fix](omitted-input.md) refused that form, but it has the same bytes as the turn after a refusal.

**Tests.** `attachment_is_refused_only_in_the_newest_input` and the three tests after it.
