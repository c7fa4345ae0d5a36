# The constant `6.022e23` was refused

**Found by** a model that compared the manual with the promises of 0.5.0, which serves that schema.

**Cause.** The request's parser rounds an integer beyond 64 bits to binary64. To [force no rounded value](constraint-changes-numbers.md),
the compiler refused every constant of that size, since the parsed value does not show how it was written.

**Fix.** The server lists the integer literals of the body whose digits parsing changes, and only a constant that equals one
of them is refused. 0.5.0 also refused a `multipleOf` of `1e30` and an integer's `minimum` of `1e20`, and those stay refused.

**Rejected.** Accepting every value with few significant digits would force `1e20` for 100000000000000000001.

**Regression.** A model that tested this fix got `602200000000000000000000` from Granite, as in 0.5.0. Python reads an integer that
differs from the float. Such a constant now needs an exponent, and an integer literal beyond 64 bits must equal its binary64
value exactly. `multiples_formats_and_references_are_exact` failed without that.

**Open.** The plain digits are valid, but cannot end. Under `enum: [6.022e23, 6.022e26]`, zeros replace their end and lead to the
larger constant. That is not why Granite gives 6.022e26 for Avogadro's number: it wrote the same 27 digits when it could end
after 24, and it copies `6.022e23` from a prompt.

**Cost.** One more pass over the body of a request that needs a grammar. It was not timed.

**Test.** `large_constant_is_refused_only_if_the_parser_rounds_its_digits` failed without the fix.
