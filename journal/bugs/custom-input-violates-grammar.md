# The input of a custom tool can violate its grammar

**Found by** a model that checked the stated limits. A Responses `custom` tool with the grammar `start: /[0-9]+/` received `a("b")`, with status 200.

**Cause.** The grammar is only a part of the tool's description.

**Failed attempt.** Such a tool became strict, and the validator parsed its input with llguidance, so a violation ended the reply with
`constraint_failed`. The validator runs only under masks, and those cover the whole reply. A model that tested the change with a scripted model
got 5 of 5 replies changed, even under the grammar `[\s\S]*`. Another tool's `cd build`, a raw newline and `rm -r tmp` arrived as
`cd buildrm -r tmp`, a patch lost a tab, and prose was cut at `<tool_call>`. The change was undone before any release.

**Why validation without masks was not built.** It would make Codex CLI, whose default settings send such a tool, worse off.
This follows from Codex's source, and no real model was measured on patches.

| The patch | Delivered | Validated |
|---|---|---|
| Violates the grammar in a way that Codex's parser accepts, such as whitespace around a marker, a blank line between chunks or a heredoc around it | Codex applies it | The turn fails |
| Is malformed | Codex returns `apply_patch verification failed` with the cause to the model, which can correct it | The turn fails, and the model never learns why |

A fix for other clients would have to exempt every client with such a parser, and a request does not say which it has. Masks for the input alone would need an
escaped copy of the grammar for each call format, and would [change values](schema-changes-strings.md) inside a patch.

**Status.** Open. A client that depends on the grammar must check the input.

**Tests.** `known_issue_input_of_a_custom_tool_matches_its_grammar`, and `grammar_of_a_custom_tool_puts_no_constraint_on_the_reply` for the regression.
The first runs on a scripted engine that applies no constraint, so a fix by masks needs a test in `caldera-grammar` instead.
