# A constraint corrupted the name of an optional argument

**Found by** a model that tested the clients. With `tool_choice: "required"`, Granite wrote `cc` after a later argument, and the client got the key `cc': `. Another key ran to `max_tokens`.

**Cause.** Properties came only in the schema's order. `"cc` was allowed as the start of an additional key, and its closing quotation mark was masked.

**Fix.** Where an additional member may start, so may each optional property that is still absent, in JSON and in the tagged formats. The parameter of an llguidance rule has one bit for
each, so none is repeated. An object with over 64 optional properties, or with `minProperties` or `maxProperties`, keeps the fixed order, and so still has this bug.

**Cost.** Optional properties of an object that allows additional ones no longer have a fixed order.

**Tests.** `a_skipped_optional_property_may_come_once_among_the_additional_ones` failed without the fix. Granite's four calls are now correct. The rest is
`known_issue_object_with_many_optional_properties_allows_a_late_one`.

**Not attempted.** A `minProperties` of 1, or of at most the number of required properties, needs no counter and could use these rules. The general case needs the set of written names
outside llguidance's parameter of 64 bits.
