# A schema's `pattern` had Rust's meaning instead of ECMA-262's

**Found by** a model that tested schemas. The valid `^[^[\]]+$` got 400, and `[+--]` and `[a-z&&]` masked valid values.
0.5.0 also refuses the first, and gave only `+` for the second.

**Cause.** The pattern went to Rust's parser, with only `\d` and `\w` replaced. The same cause had more effects:

| Pattern | Effect |
|---|---|
| `[^]`, `\cJ`, `\0`, `[\b]`, `\<`, `[\s-_]`, a literal `{`, a surrogate pair | Refused |
| `[+-\d]` | Became the range from `+` to `[` |
| `.` and `\s` | Allowed a carriage return and U+0085, which JavaScript's validators refuse |
| A comment under `(?x)` | Included the rest of the pattern, since line feeds had become `\n` |

**Fix.** `json/patterns.rs` translates ECMA-262 to Rust's syntax. pydantic validates with Rust's engine, so a pattern keeps
that meaning if it has flags, a POSIX or nested class, a class that starts with `]`, or a set operation whose operands
overlap. With disjoint operands, `&&` would match nothing, `--` would do nothing and `~~` would be a union.

**Rejected.** `jsonschema-regex` escapes the set syntax in classes, which would change `[[:alpha:]]` and `[a-z&&[^aeiou]]`
silently. Validity under the flag `u` cannot select the dialect either, since `[\p{Lu}&&\p{Greek}]` is valid in both.

**Comparison.** Node.js 20 accepted 22,778 random patterns that are dense in these constructs. Each was matched against
several hundred short texts:

| Result | Before | Now |
|---|---|---|
| As in Node.js | 9,922 | 19,538 |
| Rust's meaning | 1,479 | 157 |
| Refused | 11,377 | 3,083 |

No pattern is newly refused, and each of these whose meaning changed now agrees with Node.js. The refusals that were
inspected have `[]` or an octal escape. `[]` stays refused because Python's `[^][]` would otherwise get another meaning.

**Wrong guess.** A model that tested this fix found that `^[^[.]+\[\d+]$` still counted as a nested class. One before an unpaired
`\[` no longer does. That test case failed before. The comparison was not repeated.

**Second wrong guess.** `^[^[.]+\[[a-z]+]$` still had Rust's meaning. A nested class, a set operation or a class such as `[^]*]`
now never selects Rust for a pattern that translates. It is refused as ambiguous, unless the apparent nesting comes from literal
brackets that pair up. `a_pattern_with_two_plausible_meanings_is_refused` and two new cases of ECMA-262 failed before.

**Open.** POSIX classes and `[^]]` keep Rust's meaning. They are common in other dialects, and invalid under the flag `u`.

**Cost.** Rust's set operations and nested classes, which 0.5.0 accepted, need a flag such as `(?u)`.
In a pattern of pydantic without Rust's constructs, `.` no longer
allows a carriage return. Saved requests hold their grammar, and do not change. The translation has no fuzz target.

**Tests.** In `grammar/tests/masks/patterns.rs`, all 19 patterns of `a_pattern_has_the_meaning_of_ecma_262` failed without the
fix. Of `a_pattern_with_rust_syntax_keeps_its_meaning`, only the comment did.

## Detailed rules

pydantic sends
patterns for Rust's `regex`, so a pattern with one of these constructs is an exception:

| Construct | Examples | Result |
|---|---|---|
| Syntax that JavaScript rejects | A leading `(?u)` or `(?i)`, `(?P<name>a)` | Rust's meaning |
| Rust's syntax that JavaScript accepts too | `\A`, `\pL`, `(?s:.)`, `[[:alpha:]]`, `[^]]`, `[]a]` | `unsupported_schema` |
| A nested class | `[a-z[_.]]`, but not `[^[.]+\[[a-z]+]` | `unsupported_schema` |
| `&&`, `--` or `~~` between sets that overlap | `[a-z&&b]`, but not `[+--]` or `[a-z&&]` | `unsupported_schema` |

After that error, start the pattern with `(?u)` for Rust's meaning, or escape the literal characters.
