//! The grammar of a call's arguments in the formats that tag each argument, and write strings without quotes.
//!
//! Arguments come in the order of the schema's `properties`, and additional ones last.

use caldera_text::{ArgumentTags, DSML_TOKEN, DsmlTags, FunctionSyntax, ValueSyntax};
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::json::{CompiledSchema, JsonType, NodeId, ROOT_NODE, Shape, Structure};
use crate::lark::{GrammarWriter, quote_alternatives, quote_literal};
use crate::members::{Member, NamedMember, count_ordered_members, write_members};
use crate::numbers::{NumberSet, is_number_byte, is_number_start};
use crate::schema::SchemaResult;
use crate::terminals::CountRange;
use crate::terminators::FORCED_END;

fn describe_format_limit(cause: &str) -> String {
    format!("{cause}, which this model's tool format cannot enforce")
}

/// Returns the rule for the arguments and `tags.call_end`, and the syntax of each value in it.
/// `decode_argument` returns the JSON that the decoder gives the client for a key and the text of its value.
pub fn write_tagged_arguments(
    writer: &mut GrammarWriter,
    parameters: &Value,
    tags: &ArgumentTags,
    decode_argument: impl Fn(&str, &str) -> Box<RawValue>,
) -> SchemaResult<(String, FunctionSyntax)> {
    let [continued, last] = tags.get_terminators().map(|tag| writer.add_marked_rule("SPACE", &[tag]));
    let (terminators, mut syntax) = (Member { continued, last }, FunctionSyntax::default());
    let mut value_start = writer.add_marked_rule("\"\"", &[tags.key_end]);
    if !tags.value_start.is_empty() {
        value_start += &format!(" {}", writer.add_marked_rule("SPACE", &[tags.value_start]));
    }
    let (free_value, padding) = (write_free_value(writer, tags, &terminators), quote_literal(tags.padding));
    let value_end = writer.add_marked_rule(&padding, &[tags.value_end]);
    let rule =
        write_properties(writer, parameters, &terminators, &[&tags.key_end[..1]], |writer, schema, key, shapes| {
            let value_syntax = match key {
                Some(key) => syntax.properties.entry(key.into()).or_default(),
                None => &mut syntax.additional_properties,
            };
            let decode_type = |text: &str| {
                decode_argument(key.unwrap_or_default(), text).get().parse().ok().as_ref().map(JsonType::from_value)
            };
            let (strings, others): (Vec<_>, Vec<_>) =
                shapes.into_iter().partition(|shape| shape.json_type == JsonType::String);
            if strings.iter().any(|shape| !shape.is_restricted) {
                // The decoder would give text that spells the other type that type, whether or not it is valid.
                let is_unrestricted = |json_type| {
                    strings
                        .iter()
                        .chain(&others)
                        .any(|shape| shape.json_type.includes_type(json_type) && !shape.is_restricted)
                };
                return match !["null", "true", "1", "0.5", "[]", "{}"]
                    .into_iter()
                    .filter_map(decode_type)
                    .all(is_unrestricted)
                {
                    true => {
                        Err(describe_format_limit("allows an argument to be either any string or a restricted value"))
                    }
                    false => Ok((value_start.clone(), free_value.clone())),
                };
            }
            let (texts, mut values) = (list_constant_strings(&strings), Vec::new());
            if texts.len() < strings.len() {
                return Err(describe_format_limit("restricts a string by other keywords than `enum` and `const`"));
            }
            if texts.iter().any(|text| text.contains(tags.value_end) || decode_type(text) != Some(JsonType::String)) {
                return Err(describe_format_limit(
                    "has a string constant that spells a tag or a value of another type",
                ));
            }
            if others.iter().any(|shape| matches!(shape.json_type, JsonType::Array | JsonType::Object)) {
                *value_syntax = ValueSyntax::Json;
                if texts.iter().any(|text| starts_like_json(text, schema, &others)) {
                    return Err(describe_format_limit(
                        "has an array or object beside a string constant that starts like JSON",
                    ));
                }
            }
            // `ValueRecognizer` holds back every byte that may belong to a number, also if it starts a constant.
            let has_numbers = others.iter().any(|shape| matches!(shape.structure, Structure::Number(_)));
            let (numeric_texts, texts): (Vec<_>, Vec<_>) =
                texts.into_iter().partition(|text| has_numbers && text.bytes().next().is_some_and(is_number_start));
            for text in numeric_texts {
                let (start, rest) = text.split_at(text.bytes().take_while(|&byte| is_number_byte(byte)).count());
                let start = writer.write_number(vec![NumberSet::Text(start.into())]);
                let rest = quote_literal(&format!("{rest}{}", tags.padding));
                values.push(format!("{start} {}", writer.add_marked_rule(&rest, &[tags.value_end])));
            }
            if !texts.is_empty() {
                let text = writer.add_terminal(&format!("{} {padding}", quote_alternatives(&texts)));
                values.push(writer.add_marked_rule(&text, &[tags.value_end]));
            }
            if has_numbers && decode_type("1e0") == Some(JsonType::String) {
                return Err(describe_format_limit("has a number that would be read as a string"));
            }
            if !others.is_empty() {
                values.push(format!("{} {value_end}", schema.write_value(writer, &others)?));
            }
            Ok((format!("{value_start} {padding} ({})", values.join(" | ")), terminators.clone()))
        })?;
    Ok((rule, syntax))
}

/// Returns whether the constant `text` conflicts with one of `shapes`. If it ends inside a JSON string, the decoder would
/// skip its end tag. And the lexer, which does not backtrack, would mask a value that shares more than its bracket with it.
fn starts_like_json(text: &str, schema: &CompiledSchema, shapes: &[Shape]) -> bool {
    let starts_with = |bracket: char, characters: &str| {
        let rest = text.trim_start().strip_prefix(bracket);
        rest.is_some_and(|rest| rest.trim_start().starts_with(|next| characters.contains(next)))
    };
    let shares_prefix = |shape: &Shape| match &shape.structure {
        Structure::Object(_) => starts_with('{', "\"}"),
        Structure::Array(array) => {
            let items = schema.get_shapes(*array.leading_items.first().unwrap_or(&array.further_items));
            starts_with('[', "]") || items.iter().any(|item| starts_with('[', get_first_characters(item.json_type)))
        }
        _ => false,
    };
    shapes.iter().any(shares_prefix)
        || serde_json::from_str::<IgnoredAny>(&format!("{text}<")).is_err_and(|error| error.is_eof())
}

fn get_first_characters(json_type: JsonType) -> &'static str {
    match json_type {
        JsonType::Null => "n",
        JsonType::Boolean => "tf",
        JsonType::Integer | JsonType::Number => "-0123456789",
        JsonType::String => "\"",
        JsonType::Array => "[",
        JsonType::Object => "{",
    }
}

/// Returns the rules for any string, its end tag and one of `terminators`. Before other text, an end tag is a part of the
/// string. The lexer does not backtrack, so one lexeme includes the terminator.
fn write_free_value(writer: &mut GrammarWriter, tags: &ArgumentTags, terminators: &Member) -> Member {
    let [key_start, value_end] = [tags.key_start, tags.value_end].map(quote_literal);
    let any_terminator = quote_alternatives(&tags.get_terminators());
    let forced_end = format!(r"/\x{FORCED_END:02x}/");
    // The decoder takes the second text for a value that has run into the next call.
    let excluded = format!(
        r#"{value_end} /\s*/ ({any_terminator} | {forced_end}) | "</tool_call>" TEXT "<tool_call>" TEXT {key_start}"#
    );
    let text = writer.add_terminal(&format!("TEXT & ~(TEXT ({excluded}) TEXT)"));
    let closed_text = writer.add_terminal(&format!(r"({text} & TEXT {value_end} /[ \t\r\n]*/) {forced_end}?"));
    let [continued, last] =
        [(tags.key_start, &terminators.continued), (tags.call_end, &terminators.last)].map(|(tag, rule)| {
            let mut expression = writer.add_marked_rule(&closed_text, &[tag]);
            if let Some(token_id) = writer.find_special_token(tags.value_end) {
                expression += &format!(" | {text} <[{token_id}]> {rule}");
            }
            writer.add_rule(&expression)
        });
    Member { continued, last }
}

/// Returns the rule for the arguments and the end of the call. Each argument says whether its value is text or JSON.
pub fn write_dsml_arguments(writer: &mut GrammarWriter, tags: &DsmlTags, parameters: &Value) -> SchemaResult<String> {
    let (text_start, json_start) = (quote_literal(r#"" string="true">"#), quote_literal(r#"" string="false">"#));
    let [continued, last] = [tags.parameter_start, tags.invoke_end].map(|tag| writer.add_marked_rule("SPACE", &[tag]));
    let terminators = Member { continued, last };
    // With this token, a value could spell the end of its call.
    let text = writer.add_terminal(&format!("TEXT & ~(TEXT {} TEXT)", quote_literal(DSML_TOKEN)));
    let free_value = writer.add_marked_rule(&text, &[tags.parameter_end]);
    let value_end = writer.add_marked_rule("\"\"", &[tags.parameter_end]);
    write_properties(writer, parameters, &terminators, &["\"", DSML_TOKEN], |writer, schema, _, shapes| {
        let json_value = format!("{json_start} {} {value_end}", schema.write_value(writer, &shapes)?);
        let mut texts = list_constant_strings(&shapes);
        texts.retain(|text| !text.contains(DSML_TOKEN));
        let mut texts = Vec::from_iter(texts.into_iter().map(quote_literal));
        for shape in shapes.iter().filter(|shape| shape.json_type == JsonType::String && shape.is_restricted) {
            if let Structure::Scalar(terminal) = shape.structure {
                let unquoted = writer.terminals.add_unquoted_form(terminal);
                texts.push(format!("{} & {text}", writer.write_terminal(unquoted)));
            }
        }
        let text_value = if shapes.iter().any(|shape| shape.json_type == JsonType::String && !shape.is_restricted) {
            free_value.clone()
        } else if texts.is_empty() {
            return Ok((json_value, terminators.clone()));
        } else {
            let text = writer.add_terminal(&texts.join(" | "));
            match shapes.iter().any(|shape| shape.protected_strings.is_some()) {
                true => writer.add_restricted_text(&text, &[tags.parameter_end]),
                false => writer.add_marked_rule(&text, &[tags.parameter_end]),
            }
        };
        Ok((format!("({json_value} | {text_start} {text_value})"), terminators.clone()))
    })
}

/// `terminators` are the rules for the start of a key and for the end of the call. No key contains one of `delimiters`.
/// `write_value` receives a key, or `None` for additional arguments, and the shapes of its value. It returns what follows
/// that key: a common expression, and the rest up to and including either terminator.
fn write_properties(
    writer: &mut GrammarWriter,
    parameters: &Value,
    terminators: &Member,
    delimiters: &[&str],
    mut write_value: impl FnMut(
        &mut GrammarWriter,
        &mut CompiledSchema,
        Option<&str>,
        Vec<Shape>,
    ) -> SchemaResult<(String, Member)>,
) -> SchemaResult<String> {
    let mut schema = CompiledSchema::new(writer, parameters)?;
    let object = match schema.get_shapes(ROOT_NODE) {
        [Shape { structure: Structure::Object(object), .. }]
            if object.pattern_members.is_empty() && object.counts == CountRange::default() =>
        {
            object.clone()
        }
        _ => return Err("must consist of `properties`, `required` and `additionalProperties` for this model".into()),
    };
    let names = Vec::from_iter(object.properties.iter().map(|property| property.name.as_str()));
    if let Some(delimiter) = delimiters.iter().find(|&delimiter| names.iter().any(|name| name.contains(delimiter))) {
        return Err(describe_format_limit(&format!("has `{delimiter}` in the name of an argument")));
    }
    let [delimiters, names] = [delimiters, &[&names[..], &[""]].concat()].map(quote_alternatives);
    let other_key = writer.add_terminal(&format!("/[^<]+/ & ~(TEXT {delimiters} TEXT) & ~{names}"));
    // Returns `None` if the node allows no value.
    let mut write_argument = |name: Option<&str>, key: &str, node: NodeId| {
        let shapes = schema.get_shapes(node).to_vec();
        let value = (!shapes.is_empty()).then(|| write_value(writer, &mut schema, name, shapes)).transpose()?;
        let member = value.map(|(start, rest)| rest.add_prefix(&writer.add_rule(&format!("{key} {start}"))));
        writer.check_size().map(|()| member)
    };
    let mut members = Vec::new();
    for property in &object.properties {
        let member = write_argument(Some(&property.name), &quote_literal(&property.name), property.value)?;
        members.extend(
            member.map(|ordered| NamedMember { late: (!property.is_required).then(|| ordered.clone()), ordered }),
        );
    }
    let additional = object.additional_member.map(|(_, value)| write_argument(None, &other_key, value));
    let arguments = write_members(writer, &members, additional.transpose()?.flatten().as_ref());
    let arguments = arguments.map(|arguments| format!("{} {arguments}", terminators.continued));
    let empty_call = (count_ordered_members(&members) == 0).then(|| terminators.last.clone());
    Ok(writer.add_rule(&Vec::from_iter(arguments.into_iter().chain(empty_call)).join(" | ")))
}

fn list_constant_strings(shapes: &[Shape]) -> Vec<&str> {
    let texts = shapes.iter().filter_map(|shape| match &shape.structure {
        Structure::ConstantString(text) => Some(text.as_str()),
        _ => None,
    });
    texts.collect()
}
