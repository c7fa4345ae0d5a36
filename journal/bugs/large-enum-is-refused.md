# An `enum` that 0.5.0 served was refused for its size

**Found by** a model that compared the manual with the promises of 0.5.0, with 40,000 class codes.

**Cause.** The [new schema compiler](constraint-changes-escapes.md) allows escapes, which makes such a grammar over
three times as large. The limit had only doubled, to 2 MiB.

**Fix.** The limit is 4 MiB. These are single runs of `tiny` on a busy machine, with codes of 12 characters:

| Codes | 0.5.0 | With that limit |
|---|---|---|
| 20,000 | 0.2 s | 2.1 s |
| 40,000 | 0.4 s | 3.3 s |
| 50,000 and 60,000 | 0.7 and 0.5 s | Refused as too complex |
| 70,000 | Refused for its size | Refused for its size |

**Second fix.** The largest ones exceeded the 384 MiB of a compilation, which [protects the node](schema-aborts-node.md)
and was not raised. Each character was a reference to a terminal. A run of characters without escapes is now one
literal. On a busy machine, 60,000 codes compiled in 2.4 s of CPU time and 243 MiB, and 80,000 were refused. Characters
that may be escaped, such as `/` or Chinese ones, still take one reference each.

**Third fix.** Enums just below the 1 MiB of 0.5.0 still exceeded a limit, and 2.4 of the 4 s left a slow machine no margin.
All strings of a union now share one definition and one pair of quotes, and each character class is built once instead of
for each value. These are single compilations of a development build on a busy machine, with CPU time and resident memory:

| Values, 1.03 MB in all | Before | Now |
|---|---|---|
| 68,666 codes | Memory limit | 0.6 s, 105 MiB |
| 68,666 of 4 Chinese characters out of 3,500 | Memory limit | 0.7 s, 120 MiB |
| The same out of 20,000 | Size limit | 1.7 s, 153 MiB |
| 28,611 of two Russian words | 2.4 s, 268 MiB | 1.1 s, 207 MiB |
| 27,837 URLs | 2.0 s, 193 MiB | 1.1 s, 134 MiB |
| 51,500 MAC addresses | Memory limit | 1.9 s, 217 MiB |

The cost is that a string which belongs to several different unions is written in each.

**Tests.** `enum_of_40_000_class_codes_is_accepted`, which failed with 2 MiB, and the case "large enum" of
`every_schema_is_served_or_refused`, whose schema the build before the second fix refused. With the case
"large Chinese enum", that test failed without the third fix.

## Integers and `oneOf`

**Found by** a model that tested the clients. 0.5.0 served an `enum` of 50,000 integers, and a `oneOf` of 1,000 enums.

**Causes.** Each number repeated its field names in the grammar. Only pairs with `const` skipped the general check for an
overlap, whose work is limited.

**Fix.** A number's range is written as an array, and the values of `enum` are compared like those of `const`. 90,000
integers compiled in 1.1 s. The time of a mask still grows with the number of integers.

**Tests.** `enum_of_50_000_integers_is_enforced` and `one_of_with_1000_enums_is_refused_only_for_an_overlap` failed
without the fix.

**Two faults of that comparison**, found by a model that tested it. It ignored `nullable` beside `const`, so it missed an overlap
at null. It also compared every pair of values. It now compares sorted sets of canonical texts. Without that, the case with
`nullable` failed, and `one_of_with_two_enums_of_20_000_integers_is_accepted` ran for over 60 s, where a server allows 4 s.
