# Templates differed from Jinja2 for invisible characters

**Found by** a model that tested leads from the code. `trim` kept U+001F, and a printed dictionary did not escape U+00A0, U+00AD or U+200B.

**Cause.** MiniJinja uses Rust's whitespace, which lacks U+001C to U+001F, and its `repr` escapes only control characters.

**Fix.** `trim`, the `strip` methods and the strings inside a printed list or dictionary follow Python. The escaping of control tokens uses the same whitespace, or a stripped separator could have joined two fragments of a spelling.

**Limit.** `split()` and `isspace()` keep Rust's whitespace.

**Tests.** `whitespace_and_unprintable_characters_are_those_of_python` and `a_stripped_separator_joins_no_fragments_to_a_control_token`.
