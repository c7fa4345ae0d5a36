//! The grammar of a reply to a request with tools, for each format in which models write calls.

use caldera_text::{CallMarkers, DEEPSEEK_MARKERS, DSML_INVOKE_END, DSML_INVOKE_START, KIMI_MARKERS, ToolCallFormat};
use serde_json::{Value, json};

use crate::arguments::{GLM_TAGS, QWEN_CODER_TAGS, check_size, write_dsml_arguments, write_tagged_arguments};
use crate::lark::{GrammarWriter, quote_alternatives, quote_literal};
use crate::schema::format_json_expression;
use crate::{GrammarError, OutputRules, ToolChoice};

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
        ToolCallFormat::Kimi | ToolCallFormat::DeepSeek | ToolCallFormat::Dsml if !is_single => {
            writer.add_rule(&format!("{call}+"))
        }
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
                format!("{} {}", quote_literal(name), write_tagged_arguments(writer, function.parameters, &GLM_TAGS)?)
            }
            ToolCallFormat::QwenCoder => format!(
                "{} {} {}",
                writer.add_terminal(&format!("SPACE {}", quote_literal(&format!("<function={name}>")))),
                write_tagged_arguments(writer, function.parameters, &QWEN_CODER_TAGS)?,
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
            ToolCallFormat::Dsml => format!(
                "{} {} {} {}",
                writer.add_marked_rule("SPACE", &[DSML_INVOKE_START]),
                quote_literal(&format!("{name}\">")),
                write_dsml_arguments(writer, function.parameters)?,
                writer.add_marked_rule("SPACE", &[DSML_INVOKE_END])
            ),
        });
        check_size(writer)?;
    }
    if alternatives.is_empty() {
        Err(GrammarError::UnknownTool)
    } else {
        Ok(writer.add_rule(&alternatives.join(" | ")))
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
