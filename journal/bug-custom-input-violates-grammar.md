# The input of a custom tool could violate its grammar

**Found by** a model that checked the stated limits. A Responses `custom` tool with the grammar `start: /[0-9]+/` received `a("b")`, with status 200.

**Cause.** The grammar was only a part of the tool's description.

**Fix.** Such a tool is now strict, and the validator parses its input with llguidance, which reads both syntaxes. A call that does
not match is never delivered, and the reply ends with `constraint_failed`. A grammar that does not compile within the limits of a schema gets
`unsupported_schema`. The request's other tools keep free arguments, the prompt is unchanged, and a compaction ignores the grammar.
The definition saves the grammar, so requests of 0.7.0 have none.

**Rejected.** Masks for the input need an escaped copy of the grammar for each call format. They would also replace tokens inside a patch,
which [changes a value](bug-schema-changes-strings.md).

**Cost.** A request with such a tool now has masks. A malformed patch ends the turn with an error, whereas the client's tool could
report it to the model before. No real model was measured on patches. An input has the work limits of one mask and 8 million Earley items, which
a test's patch of 20,000 lines stays within.

**Wrong guess.** The expected failure ran on the server's scripted engine, which applies no constraint, so no fix in the grammar could have passed it.

**Tests.** `input_of_a_custom_tool_matches_its_grammar` in seven call formats, and `grammar_of_a_custom_tool_becomes_a_constraint_or_gets_400`.
