//! The grammar of a reply to a request with tools, for each format in which models write calls.

use caldera_text::{
    ArgumentTags, CallMarkers, DEEPSEEK_MARKERS, DSML_TAGS, DsmlTags, GLM_TAGS, KIMI_MARKERS, QWEN_CODER_TAGS,
    SPACED_DSML_TAGS, ToolCallFormat,
};
use serde_json::{Value, json};

use crate::ToolChoice;
use crate::arguments::{write_dsml_arguments, write_tagged_arguments};
use crate::free_arguments::write_free_object;
use crate::json::write_json_value;
use crate::lark::{GrammarInput, GrammarWriter, quote_alternatives, quote_literal};
use crate::schema::SchemaResult;

struct Function<'a> {
    name: &'a str,
    is_strict: bool,
    /// The schema to enforce, which allows only objects. Without `is_strict`, it allows all of them.
    parameters: Value,
}

impl Function<'_> {
    fn write_json_arguments(&self, writer: &mut GrammarWriter) -> SchemaResult<String> {
        if self.is_strict { write_json_value(writer, &self.parameters) } else { write_free_object(writer) }
    }
}

pub fn is_strict(tool: &Value) -> bool {
    tool["function"]["strict"] == true
}

pub fn get_function_name(tool: &Value) -> &str {
    tool["function"]["name"].as_str().unwrap_or_default()
}

/// The result allows only objects.
pub fn get_parameter_schema(tool: &Value) -> Value {
    let mut parameters = match &tool["function"]["parameters"] {
        Value::Null => json!({"additionalProperties": false}),
        schema @ Value::Object(_) => schema.clone(),
        _ => json!({}),
    };
    parameters["type"] = "object".into();
    parameters
}

/// Returns the rule of the reply after its reasoning. `content` is the rule of a reply without calls, or `None` for any text.
pub fn write_tool_reply(
    writer: &mut GrammarWriter,
    input: &GrammarInput,
    format: ToolCallFormat,
    content: Option<String>,
) -> SchemaResult<String> {
    let rules = &input.rules;
    let markers = format.get_start_markers();
    let has_bare_calls = format == ToolCallFormat::Llama3;
    if rules.tool_choice == ToolChoice::None {
        let text_without_calls = format!("TEXT & ~(TEXT {} TEXT)", quote_alternatives(markers));
        return Ok(content.unwrap_or_else(|| writer.add_terminal(&text_without_calls)));
    }
    // The decoder takes a reply that starts with a brace for a bare call.
    let text = if has_bare_calls { writer.add_terminal(r"/\s*([^{\s](?s:.*))?/") } else { "TEXT".to_owned() };
    let call = write_call(writer, input, format)?;
    let is_single = rules.forbids_parallel_calls || matches!(rules.tool_choice, ToolChoice::Named(_));
    let start = writer.add_marked_rule("SPACE", markers);
    let body = match format {
        ToolCallFormat::Hermes | ToolCallFormat::Granite => {
            let further_calls = if is_single { String::new() } else { format!(r#"("," {call})*"#) };
            writer.add_rule(&format!(r#"{call} | SPACE "[" {call} {further_calls} SPACE "]""#))
        }
        ToolCallFormat::Kimi | ToolCallFormat::DeepSeek | ToolCallFormat::Dsml | ToolCallFormat::SpacedDsml
            if !is_single =>
        {
            writer.add_rule(&format!("{call}+"))
        }
        _ => call,
    };
    // The end of the turn may replace the last end marker. Whitespace after that marker must not force another call.
    let calls = match format.get_end_marker().map(|marker| writer.add_marked_rule("SPACE", &[marker])) {
        // Here the marker is a part of `body`. Otherwise the whole call would be validated after each argument.
        Some(_) if format == ToolCallFormat::Glm && is_single => body,
        Some(_) if format == ToolCallFormat::Glm => format!("{body} ({start} {body})* SPACE"),
        Some(end) if is_single => format!("{body} {end}?"),
        Some(end) => format!("{body} ({end} {start} {body})* ({end} SPACE)?"),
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
    Ok(writer.add_rule(&reply))
}

/// Returns the rule of one call of any allowed function, without the markers around it.
fn write_call(writer: &mut GrammarWriter, input: &GrammarInput, format: ToolCallFormat) -> SchemaResult<String> {
    let mut alternatives = Vec::new();
    let padding = if input.chat.has_unpadded_values { "" } else { QWEN_CODER_TAGS.padding };
    for tool in input.list_allowed_tools() {
        let (name, is_strict) = (get_function_name(tool), is_strict(tool));
        let parameters = if is_strict { get_parameter_schema(tool) } else { json!({"type": "object"}) };
        let function = Function { name, is_strict, parameters };
        let decode_argument = |key: &str, text: &str| {
            input.chat.tool_types.convert_argument(name, key, text, format == ToolCallFormat::QwenCoder)
        };
        let write_arguments = |writer: &mut GrammarWriter, tags| -> SchemaResult<String> {
            let (rule, syntax) = write_tagged_arguments(writer, &function.parameters, &tags, decode_argument)?;
            writer.argument_table.extend(is_strict.then(|| (name.to_owned(), syntax)));
            Ok(rule)
        };
        alternatives.push(match format {
            ToolCallFormat::Hermes | ToolCallFormat::Granite => write_json_call(writer, &function, "arguments")?,
            ToolCallFormat::Llama3 => write_json_call(writer, &function, "parameters")?,
            ToolCallFormat::Glm => format!("{} {}", quote_literal(name), write_arguments(writer, GLM_TAGS)?),
            ToolCallFormat::QwenCoder => format!(
                "{} {}",
                writer.add_terminal(&format!("SPACE {}", quote_literal(&format!("<function={name}>")))),
                write_arguments(writer, ArgumentTags { padding, ..QWEN_CODER_TAGS })?
            ),
            ToolCallFormat::Kimi => {
                let id = format!("{} /[0-9]{{1,4}}/", quote_literal(&format!("functions.{name}:")));
                write_marked_call(writer, &function, &KIMI_MARKERS, &id, ("", ""))?
            }
            // The second form is that of the models before V3.1.
            ToolCallFormat::DeepSeek => format!(
                "{} | {}",
                write_marked_call(writer, &function, &DEEPSEEK_MARKERS, &quote_literal(name), ("", ""))?,
                write_marked_call(
                    writer,
                    &function,
                    &DEEPSEEK_MARKERS,
                    r#""function""#,
                    (&format!("{name}\n```json\n"), "\n```")
                )?
            ),
            ToolCallFormat::Dsml => write_dsml_call(writer, &DSML_TAGS, name, &function.parameters)?,
            ToolCallFormat::SpacedDsml => write_dsml_call(writer, &SPACED_DSML_TAGS, name, &function.parameters)?,
        });
        writer.check_size()?;
    }
    Ok(writer.add_rule(&alternatives.join(" | ")))
}

fn write_dsml_call(
    writer: &mut GrammarWriter,
    tags: &DsmlTags,
    name: &str,
    parameters: &Value,
) -> SchemaResult<String> {
    let (start, name) = (writer.add_marked_rule("SPACE", &[tags.invoke_start]), quote_literal(&format!("{name}\">")));
    Ok(format!("{start} {name} {}", write_dsml_arguments(writer, tags, parameters)?))
}

/// `head` is the expression between the start marker and the separator. `fences` are the texts around the arguments.
fn write_marked_call(
    writer: &mut GrammarWriter,
    function: &Function,
    markers: &CallMarkers,
    head: &str,
    fences: (&str, &str),
) -> SchemaResult<String> {
    let head = writer.add_terminal(head);
    let closing_fence = writer.add_terminal(&format!("SPACE {}", quote_literal(fences.1)));
    Ok(format!(
        "{} {} {} SPACE {} {}",
        writer.add_marked_rule("SPACE", &[markers.start]),
        writer.add_marked_rule(&head, &[markers.separator]),
        quote_literal(fences.0),
        function.write_json_arguments(writer)?,
        writer.add_marked_rule(&closing_fence, &[markers.end])
    ))
}

fn write_json_call(writer: &mut GrammarWriter, function: &Function, arguments_key: &str) -> SchemaResult<String> {
    let name = quote_literal(&quote_literal(function.name));
    let head = writer
        .add_terminal(&format!(r#"SPACE "{{" SPACE "\"name\":" SPACE {name} "," SPACE "\"{arguments_key}\":" SPACE"#));
    Ok(format!(r#"{head} {} SPACE "}}""#, function.write_json_arguments(writer)?))
}
