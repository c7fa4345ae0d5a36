# A constraint turned `2.5e-9` into 2.5, and rounded large integers

**Found by** a model that tested the clients, with Granite and `"minimum": 0`. An `enum` with 1234567890123456789 forced 1234567890123456768.

**Cause.** llguidance's expression for a range has no exponent, and it holds bounds and constants as binary64. It also masked `1.5` for
`"multipleOf": 0.25`, and `1e6` for an integer. `serde_json` could parse a constant as its neighbour without `float_roundtrip`.

**Fix.** The [new schema compiler](bug-constraint-changes-escapes.md) compares decimal digits. The numbers of a range are no regular language, since
an exponent can offset any number of zeros, so a mantissa before an exponent has at most 21 digits on each side. An exclusive bound moves to the next
binary64 value, because a client parses `1e-999` as 0. A constant beyond 64 bits is refused: the request's parser has already rounded it.

**Wrong guess.** The first version allowed every spelling of a large constant. A random model wrote one with an exponent, which Python parsed as
a float and rounded. An integer that binary64 cannot hold now has only its plain digits.

**Cost.** A mask cannot know whether `2.5` starts `2.5e3`. A model that tries the invalid 2.5 for an integer must now add an exponent, where it got 2
before. Likewise 150 under `"maximum": 100` ends as, for example, `150e-1` instead of 15. No result is right in those cases, and a valid value
takes precedence. To limit this, integers and multiples have a significant fraction only after one digit, as encoders write it, so 19.99 cannot
become `19.99e2`. Integers may now arrive as `15.0`, which some typed decoders refuse.

**Tests.** `grammar/tests/masks/spellings.rs`.
