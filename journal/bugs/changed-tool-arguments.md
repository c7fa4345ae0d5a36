# The parser changed unquoted tool arguments

## Symptom

Found by three models that tested templates and clients. MiMo's strings lost a line feed at each end. The members `"1"`
and `"None"` of an `enum` became `1` and `null`. A string with an embedded end tag and key was split, and a repeated key
then replaced its first part.

## Cause

MiMo was taken for Qwen3-Coder, which pads values. Only the types of a schema were saved, not its constants. The formats
have no escapes.

## Fix

A sample call shows whether the template pads values. `ToolTypes` saves the string constants that spell another allowed
type, and reads `patternProperties`. A call is malformed if a key has two values, or if text lies between a key and its
value. A value may now contain the call's end marker and a key tag.

An argument that cannot be a string is read as JSON first, so tags inside its strings are text.

## Alternatives and costs

No parser can fix the embedded end tag in general: `{a: "x</arg_value><arg_key>b</arg_key><arg_value>y"}` and `{a: "x",
b: "y"}` are the same text. Token IDs do not decide either, since Qwen3-Coder's tags are ordinary tokens. The second
reading is kept (`known_issue_unquoted_string_with_an_end_tag_and_a_new_key_stays_one_argument`).

## Test

`line_feeds_around_a_value_are_removed_only_if_the_template_adds_them`,
`a_call_is_never_delivered_without_a_part_of_its_arguments` and the new cases of
`unquoted_values_are_typed_by_the_resolved_schema` failed before the fix.
So did `tags_inside_the_strings_of_a_json_argument_are_text`.

## Two more cases

**Found by** a model that tested schemas.

**A required call became content**, a regression of the rule for keys with two values. A grammar cannot forbid the repetition
of an arbitrary key. Under a constraint, the last value now counts again, as it does in 0.5.0 and in a client's JSON parser.
The cost is the earlier value. Without a constraint, the call stays malformed.

**Tags inside JSON ended an argument** that may also be a string constant, since the saved types did not distinguish constants
from any string. They now list such keys. A union with a constant that starts with `[`, `{` or `"` stays ambiguous.

Both rules are saved with a new request, so earlier ones replay unchanged.

**Tests.** `constrained_call_keeps_the_last_value_of_a_repeated_key` and
`tags_inside_json_are_text_in_a_union_with_string_constants` failed without the fixes.

**Regression.** A model that tested this fix found that tags inside a split array could replace an earlier `mode: "read"` by
`"delete"`. The grammar never repeats a declared key, so only an additional one now takes its last value, and such a call is
malformed again. `embedded_tags_cannot_replace_a_declared_argument` failed without that. The split remains for a union under
`additionalProperties`, or one that `allOf` mentions again.

**Second regression.** A model that tested that rule found that it lost a required call. The grammar of a tool without `strict`
allows any object if the format cannot enforce its schema, as with `maxLength` on a string, and then does repeat declared keys.
The rule now applies only to a `strict` tool. The distinction is saved with a new request, so earlier ones replay unchanged.
The cost: tags inside a split array can again replace an argument of a tool without `strict`.
`required_call_of_a_non_strict_tool_keeps_the_last_value_of_a_declared_key` failed without the fix.

**Open.** The same model found that tags inside a split array can set an optional argument that the call has omitted, also of a
`strict` tool: `mode: "delete"` under `enum: ["read"]`. That is the key's first value, so the rule for repeated keys does not
apply. A fix has to prevent the split: `json_or_constant_keys` must cover `additionalProperties` and a property that `allOf`
mentions again. `known_issue_tags_inside_json_cannot_set_an_omitted_argument` reproduces the first case.

Another model found a regression from 0.5.0, for which no fix was attempted. When the grammar allows any object, the decoder still
uses the schema's types. So after an unterminated quote, it reads GLM's end tags as part of the string, and a required call becomes
content. `known_issue_required_call_of_a_non_strict_tool_may_have_an_unterminated_string` shows it.

## Detailed rules

Qwen3-Coder, MiMo and GLM write values without quotes, so the tool's schema gives their types. A value that may be a
string stays one, unless it spells another type that the schema allows and is no string of an `enum`: `1.10` stays a
string for `["string", "integer"]`. One line feed on each side of a value is removed only if the template writes them,
as Qwen3-Coder's does.

These formats have no escapes. A value ends at the first end tag that precedes a key tag or the end of the call, unless
that tag is inside a JSON string. A string with such tags therefore has the same text as two arguments, and is read as
those. Nor can a string hold the end of one call and the start of another with a key. A call that gives one key two values
is malformed. Under a constraint, the key takes its last value instead, and an end tag before a form feed ends a value too.
