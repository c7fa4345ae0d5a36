# Six renderings of published templates differed from Transformers

## Symptom

Found by the model that wrote the renderer, as [control-tokens.md](../control-tokens.md) records. Three printed a float
inside a dictionary in Rust's form. Three lacked the HTML escapes that Jinja2 adds beside `safe`.

## Cause

Only a float that is printed by itself was converted. Jinja2's `safe` returns `Markup`, whose `+` escapes the other
operand.

## Fix

Floats are converted inside lists and dictionaries. `safe` and `escape` return MiniJinja's safe strings. MiniJinja does not
let a value define `+`, so in a template that names one of those filters, `chat/markup.rs` finds each `+` and `~` in the
syntax tree and replaces it by a filter with Jinja2's rule. Other templates are compiled unchanged.

## Alternatives and costs

The first fix made such a `+` fail, on the wrong assumption that the escaping cannot be reproduced. A model that compared
the manual with the promises of 0.5.0 found that this refused templates which that release served.

The syntax tree is no stable interface of MiniJinja, so its version is pinned. The 55 templates were not available again,
so the tests have the constructs in small. Slices, `split`, `format` and the arguments of `replace` on markup were not
compared with Jinja2.

## Tests

`nested_floats_print_as_in_python` failed before the first fix, and `adding_to_markup_escapes_the_other_operand` before the
second. Jinja2 3.1.6 rendered the expected texts of its table.

## Detailed rules

Caldera adapts messages to the template. It joins text parts with a line feed, treats an assistant's `content: null` as
empty, and joins the leading system messages if the template takes only one. A later one that the template would refuse,
omit or move joins the adjacent user or tool message, after `[System message]`. It turns `developer` into `system` if the template
does not render that role, and passes tool arguments as an object or as text, whichever the template needs. If the
template prints no `name`, that of a user or system message precedes its text. Tool results are sorted into the order of
their calls, and one whose position would still suggest another call starts with a line that names its own. If the
template takes one call in a message, as Llama 3's does, parallel calls become successive turns, each with its result.

SmolLM3's template removes `/think` and `/no_think` from the system message, and lets them override `enable_thinking`.
Unlike in Transformers, they stay text inside a URL, a longer word or `</think>`. If Chinese or Japanese text in a URL's
path precedes the switch, it may be either, and the request gets `chat_template_error`. Put a space before a switch, or
set `enable_thinking` to keep it as text.
