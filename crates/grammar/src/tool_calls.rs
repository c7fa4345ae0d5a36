//! The grammar of a reply to a request with tools, for each format in which models write calls.

use caldera_text::{CallMarkers, DEEPSEEK_MARKERS, KIMI_MARKERS, ToolCallFormat};
use serde_json::{Map, Value, json};

use crate::lark::{GrammarWriter, quote_alternatives, quote_literal};
use crate::schema::format_json_expression;
use crate::{GrammarError, OutputRules, ToolChoice};

/// Keywords that do not restrict a value.
const ANNOTATIONS: &[&str] =
    &["title", "description", "default", "examples", "deprecated", "$comment", "$schema", "$defs", "definitions"];
/// Bounds the subschemas that are visited for one unquoted argument, through `anyOf` and `$ref`.
const MAX_ALTERNATIVE_COUNT: usize = 64;

pub struct CallRules<'a> {
    pub rules: &'a OutputRules,
    pub tools: &'a [Value],
    pub format: ToolCallFormat,
    pub enforces_all_tools: bool,
}

struct Function<'a> {
    name: &'a str,
    /// `None` allows any arguments.
    parameters: Option<&'a Value>,
}

/// How a format writes an argument whose value has no quotes.
struct ArgumentTags {
    key_start: &'static str,
    /// Follows the key.
    value_start: &'static [&'static str],
    value_end: &'static str,
    /// Surrounds the value.
    padding: &'static str,
}

const GLM_TAGS: ArgumentTags = ArgumentTags {
    key_start: "<arg_key>",
    value_start: &["</arg_key>", "<arg_value>"],
    value_end: "</arg_value>",
    padding: "",
};
const QWEN_CODER_TAGS: ArgumentTags =
    ArgumentTags { key_start: "<parameter=", value_start: &[">"], value_end: "</parameter>", padding: "\n" };

/// Returns the rule of the reply after its reasoning, or `None` if every reply is allowed. `content` is the rule of a reply
/// without calls, or `None` for any text.
pub fn write_tool_reply(
    writer: &mut GrammarWriter,
    call_rules: &CallRules,
    content: Option<String>,
) -> Result<Option<String>, GrammarError> {
    let &CallRules { rules, tools, format, .. } = call_rules;
    let markers = format.get_start_markers();
    let has_bare_calls = format == ToolCallFormat::Llama3;
    // The decoder takes a reply that starts with a brace for a bare call.
    let text = if has_bare_calls { writer.add_terminal(r"/\s*([^{\s](?s:.*))?/") } else { "TEXT".to_owned() };
    let is_any_strict = tools.iter().any(|tool| tool["function"]["strict"] == true);
    match rules.tool_choice {
        ToolChoice::None if content.is_some() => return Ok(content),
        ToolChoice::None => {
            return Ok(Some(writer.add_terminal(&format!("{text} & ~(TEXT {} TEXT)", quote_alternatives(markers)))));
        }
        ToolChoice::Auto if content.is_none() && !is_any_strict && !rules.forbids_parallel_calls => return Ok(None),
        _ => {}
    }
    let call = write_call(writer, call_rules)?;
    let is_single = rules.forbids_parallel_calls || matches!(rules.tool_choice, ToolChoice::Named(_));
    let start = writer.add_marked_rule("SPACE", markers);
    let body = match format {
        ToolCallFormat::Hermes | ToolCallFormat::Granite => {
            let further_calls = if is_single { String::new() } else { format!(r#"("," {call})*"#) };
            writer.add_rule(&format!(r#"{call} | SPACE "[" {call} {further_calls} SPACE "]""#))
        }
        ToolCallFormat::Kimi | ToolCallFormat::DeepSeek if !is_single => writer.add_rule(&format!("{call}+")),
        _ => call,
    };
    // The end of the turn may replace the last end marker.
    let calls = match format.get_end_marker().map(|marker| writer.add_marked_rule("SPACE", &[marker])) {
        Some(end) if is_single => format!("{body} {end}?"),
        Some(end) => format!("{body} ({end} {start} {body})* {end}?"),
        None => body,
    };
    let calls = writer.add_rule(&calls);
    // The lexer cannot tell a bare call from JSON content.
    let allows_bare_call = has_bare_calls && (content.is_none() || rules.tool_choice != ToolChoice::Auto);
    let bare_call = if allows_bare_call { format!(" | {calls}") } else { String::new() };
    let reply = match (&rules.tool_choice, content) {
        (ToolChoice::Auto, Some(content)) => format!("{content} | {start} {calls}"),
        (ToolChoice::Auto, None) => format!("{text} | {} {calls}{bare_call}", writer.add_marked_rule(&text, markers)),
        _ => format!("{start} {calls}{bare_call}"),
    };
    Ok(Some(writer.add_rule(&reply)))
}

/// Returns the rule of one call of any allowed function, without the markers around it.
fn write_call(writer: &mut GrammarWriter, call_rules: &CallRules) -> Result<String, GrammarError> {
    let mut alternatives = Vec::new();
    for definition in call_rules.tools.iter().map(|tool| &tool["function"]) {
        let name = definition["name"].as_str().unwrap_or_default();
        if matches!(&call_rules.rules.tool_choice, ToolChoice::Named(chosen_name) if chosen_name != name) {
            continue;
        }
        let is_enforced = call_rules.enforces_all_tools || definition["strict"] == true;
        let function = Function { name, parameters: is_enforced.then_some(&definition["parameters"]) };
        alternatives.push(match call_rules.format {
            ToolCallFormat::Hermes | ToolCallFormat::Granite => write_json_call(writer, &function, "arguments"),
            ToolCallFormat::Llama3 => write_json_call(writer, &function, "parameters"),
            ToolCallFormat::Glm => {
                format!("{} {}", quote_literal(name), write_tagged_arguments(writer, &function, &GLM_TAGS)?)
            }
            ToolCallFormat::QwenCoder => format!(
                "{} {} {}",
                writer.add_terminal(&format!("SPACE {}", quote_literal(&format!("<function={name}>")))),
                write_tagged_arguments(writer, &function, &QWEN_CODER_TAGS)?,
                writer.add_marked_rule("SPACE", &["</function>"])
            ),
            ToolCallFormat::Kimi => {
                let id = format!("{} /[0-9]{{1,4}}/", quote_literal(&format!("functions.{name}:")));
                write_marked_call(writer, &function, &KIMI_MARKERS, &id, ("", ""))
            }
            // The second form is that of the models before V3.1.
            ToolCallFormat::DeepSeek => format!(
                "{} | {}",
                write_marked_call(writer, &function, &DEEPSEEK_MARKERS, &quote_literal(name), ("", "")),
                write_marked_call(
                    writer,
                    &function,
                    &DEEPSEEK_MARKERS,
                    r#""function""#,
                    (&format!("{name}\n```json\n"), "\n```")
                )
            ),
            ToolCallFormat::Dsml => return Err(GrammarError::UnsupportedToolFormat),
        });
        check_size(writer)?;
    }
    if alternatives.is_empty() {
        Err(GrammarError::UnknownTool)
    } else {
        Ok(writer.add_rule(&alternatives.join(" | ")))
    }
}

fn check_size(writer: &GrammarWriter) -> Result<(), GrammarError> {
    if writer.is_too_large() {
        Err(GrammarError::ToolSchema("is too large, with those of the other tools".into()))
    } else {
        Ok(())
    }
}

fn write_json_arguments(writer: &mut GrammarWriter, function: &Function) -> String {
    let mut schema = match function.parameters {
        Some(Value::Null) => json!({"additionalProperties": false}),
        Some(schema @ Value::Object(_)) => schema.clone(),
        _ => json!({}),
    };
    schema["type"] = "object".into();
    writer.add_rule(&format_json_expression(&schema))
}

/// `head` is the expression between the start marker and the separator. `fences` are the texts around the arguments.
fn write_marked_call(
    writer: &mut GrammarWriter,
    function: &Function,
    markers: &CallMarkers,
    head: &str,
    fences: (&str, &str),
) -> String {
    let head = writer.add_terminal(head);
    format!(
        "{} {} {} {} {}",
        writer.add_marked_rule("SPACE", &[markers.start]),
        writer.add_marked_rule(&head, &[markers.separator]),
        quote_literal(fences.0),
        write_json_arguments(writer, function),
        writer.add_marked_rule(&quote_literal(fences.1), &[markers.end])
    )
}

fn write_json_call(writer: &mut GrammarWriter, function: &Function, arguments_key: &str) -> String {
    let name = quote_literal(&quote_literal(function.name));
    let head = writer
        .add_terminal(&format!(r#"SPACE "{{" SPACE "\"name\":" SPACE {name} "," SPACE "\"{arguments_key}\":" SPACE"#));
    format!(r#"{head} {} SPACE "}}""#, write_json_arguments(writer, function))
}

/// Enforced arguments come in the order of the schema's `properties`.
fn write_tagged_arguments(
    writer: &mut GrammarWriter,
    function: &Function,
    tags: &ArgumentTags,
) -> Result<String, GrammarError> {
    let key_start = writer.add_marked_rule("SPACE", &[tags.key_start]);
    let value_start: Vec<_> = tags
        .value_start
        .iter()
        .enumerate()
        .map(|(index, &marker)| writer.add_marked_rule(if index == 0 { "\"\"" } else { "SPACE" }, &[marker]))
        .collect();
    let (value_start, free_value) = (value_start.join(" "), writer.add_marked_rule("TEXT", &[tags.value_end]));
    let Some(root) = function.parameters else {
        return Ok(format!("({key_start} /[^<>]+/ {value_start} {free_value})*"));
    };
    let is_supported = |keyword: &str| ["type", "properties", "required", "additionalProperties"].contains(&keyword);
    if !list_keywords(root).all(is_supported) {
        return Err(GrammarError::ToolSchema("must consist of `properties` and `required` for this model".into()));
    }
    let (padding, mut arguments) = (quote_literal(tags.padding), String::new());
    let value_end = writer.add_marked_rule(&padding, &[tags.value_end]);
    for (key, schema) in root["properties"].as_object().unwrap_or(&Map::new()) {
        let value = match write_unquoted_value(writer, root, schema)? {
            Some(value) => format!("{padding} {value} {value_end}"),
            None => free_value.clone(),
        };
        let is_required = root["required"].as_array().is_some_and(|keys| keys.iter().any(|required| required == key));
        arguments += &format!(
            "({key_start} {} {value_start} {value}){} ",
            quote_literal(key),
            if is_required { "" } else { "?" }
        );
        check_size(writer)?;
    }
    Ok(arguments)
}

fn list_keywords(schema: &Value) -> impl Iterator<Item = &str> {
    schema
        .as_object()
        .into_iter()
        .flat_map(Map::keys)
        .map(String::as_str)
        .filter(|keyword| !ANNOTATIONS.contains(keyword))
}

/// Returns the rule of a value, in which a string has no quotes, or `None` if any text is valid.
fn write_unquoted_value(
    writer: &mut GrammarWriter,
    root: &Value,
    schema: &Value,
) -> Result<Option<String>, GrammarError> {
    let refuse =
        |cause: &str| Err(GrammarError::ToolSchema(format!("{cause}, which this model's tool format cannot enforce")));
    let (mut pending_schemas, mut visited_count) = (vec![schema], 0);
    let (mut expressions, mut allows_any_string, mut has_restricted_value) = (Vec::new(), false, false);
    while let Some(schema) = pending_schemas.pop() {
        visited_count += 1;
        if visited_count > MAX_ALTERNATIVE_COUNT {
            return refuse("has too many alternatives for one argument");
        }
        let keywords: Vec<_> = list_keywords(schema).collect();
        let types = schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice);
        let constants = schema.get("const").map(std::slice::from_ref).or(schema["enum"].as_array().map(Vec::as_slice));
        if let (["anyOf"], Some(alternatives)) = (&keywords[..], schema["anyOf"].as_array()) {
            pending_schemas.extend(alternatives);
        } else if let (["$ref"], Some(target)) = (&keywords[..], find_reference(root, schema)) {
            pending_schemas.push(target);
        } else if let Some(constants) = constants {
            let format_constant = |value: &Value| value.as_str().map_or_else(|| value.to_string(), String::from);
            expressions.extend(constants.iter().map(|value| quote_literal(&format_constant(value))));
        } else if keywords.is_empty() || keywords == ["type"] && types.iter().any(|name| name == "string") {
            allows_any_string = true;
        } else if types.iter().any(|name| name == "string" || name.is_null()) {
            return refuse("restricts a string by other keywords than `enum` and `const`");
        } else {
            has_restricted_value |= keywords != ["type"];
            let mut standalone = schema.clone();
            for name in ["$defs", "definitions"].into_iter().filter(|name| root[name].is_object()) {
                standalone[name] = root[name].clone();
            }
            expressions.push(writer.add_rule(&format_json_expression(&standalone)));
        }
    }
    match (allows_any_string, has_restricted_value) {
        // The decoder would give text that spells the other type that type, whether or not it is valid.
        (true, true) => refuse("allows an argument to be either any string or a restricted value"),
        (true, false) => Ok(None),
        (false, _) => Ok(Some(writer.add_rule(&expressions.join(" | ")))),
    }
}

fn find_reference<'a>(root: &'a Value, schema: &Value) -> Option<&'a Value> {
    root.pointer(schema["$ref"].as_str()?.strip_prefix('#')?)
}
