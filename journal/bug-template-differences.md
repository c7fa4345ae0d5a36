# Six renderings of published templates differed from Transformers

## Symptom

Found by the model that wrote the renderer, as [control-tokens.md](control-tokens.md) records. Three printed a float
inside a dictionary in Rust's form. Three lacked the HTML escapes that Jinja2 adds beside `safe`.

## Cause

Only a float that is printed by itself was converted. Jinja2's `safe` returns `Markup`, whose `+` escapes the other
operand.

## Fix

Floats are converted inside lists and dictionaries. `safe` returns an object that prints and joins by `~`, but for which
`+` fails with a message that names the filter.

## Alternatives and costs

MiniJinja does not let an object define `+`, so the escaping cannot be reproduced, and such a template needs a
replacement. The 55 templates were not available again, so the test has both constructs in small.

## Test

`nested_floats_print_as_in_python_and_html_escaping_is_refused` failed before the fix.
