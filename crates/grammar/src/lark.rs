//! Writes the grammar of a whole reply: reasoning, then content or tool calls. It mirrors the output decoder.
//!
//! llguidance's lexer takes the longest match and never backtracks. Free text before a marker is therefore one lazy
//! lexeme that includes the marker.

use std::collections::BTreeMap;

use caldera_text::{ChatOutputOptions, DSML_TOKEN, REASONING_END, REASONING_START, TextModel};
use serde_json::Value;

use crate::schema::format_json_expression;
use crate::tool_calls::{CallRules, write_tool_reply};
use crate::{GrammarError, OutputRules, ToolChoice};

/// `TEXT` is any valid UTF-8, and `SPACE` is optional whitespace.
const TERMINALS: &str = "TEXT: /(?s:.*)/\nSPACE: /[ \\t\\r\\n]{0,8}/\n";

/// Bounds the grammar, in which the definitions of a schema can be repeated for each of its properties.
const MAX_GRAMMAR_BYTE_COUNT: usize = 1 << 20;

pub struct GrammarWriter<'a> {
    text_model: &'a TextModel,
    source: String,
    rule_count: usize,
    /// By marker: the special token that spells it.
    special_token_ids: BTreeMap<&'static str, Option<u32>>,
}

pub fn quote_literal(text: &str) -> String {
    Value::from(text).to_string()
}

pub fn quote_alternatives(texts: &[&str]) -> String {
    format!("({})", texts.iter().map(|text| quote_literal(text)).collect::<Vec<_>>().join(" | "))
}

impl GrammarWriter<'_> {
    /// Returns the name of the new rule.
    pub fn add_rule(&mut self, expression: &str) -> String {
        self.add_definition("rule", "", expression)
    }

    /// `expression` may use only literals, regular expressions and terminals.
    pub fn add_terminal(&mut self, expression: &str) -> String {
        self.add_definition("TERMINAL", "", expression)
    }

    fn add_definition(&mut self, prefix: &str, attributes: &str, expression: &str) -> String {
        self.rule_count += 1;
        let name = format!("{prefix}_{}", self.rule_count);
        self.source += &format!("{name}{attributes}: {expression}\n");
        name
    }

    pub fn is_too_large(&self) -> bool {
        self.source.len() > MAX_GRAMMAR_BYTE_COUNT
    }

    /// Returns a rule for the terminal `prefix` up to and including the first of `markers`. The decoder treats a special
    /// token that spells a marker, or the `DSML_TOKEN` in it, like that text, so the rule accepts both.
    pub fn add_marked_rule(&mut self, prefix: &str, markers: &[&'static str]) -> String {
        let mut expression =
            self.add_definition("rule", "[lazy]", &format!("{prefix} {}", quote_alternatives(markers)));
        for marker in markers {
            if let Some(token_id) = self.find_special_token(marker) {
                expression += &format!(" | {prefix} <[{token_id}]>");
            }
            if let Some((before, after)) = marker.split_once(DSML_TOKEN)
                && let Some(token_id) = self.find_special_token(DSML_TOKEN)
            {
                let head = self.add_terminal(&format!("{prefix} {}", quote_literal(before)));
                expression += &format!(" | {head} <[{token_id}]> {}", quote_literal(after));
            }
        }
        self.add_rule(&expression)
    }

    fn find_special_token(&mut self, spelling: &'static str) -> Option<u32> {
        *self.special_token_ids.entry(spelling).or_insert_with(|| {
            (0..self.text_model.get_token_count() as u32).rfind(|&token_id| {
                self.text_model.is_special_token(token_id)
                    && self.text_model.get_token_bytes(token_id) == spelling.as_bytes()
            })
        })
    }
}

/// Returns `None` if the rules allow every reply. `enforces_all_tools` applies the schemas of tools that are not strict.
pub fn build_grammar(
    text_model: &TextModel,
    rules: &OutputRules,
    tools: &[Value],
    chat: &ChatOutputOptions,
    enforces_all_tools: bool,
) -> Result<Option<String>, GrammarError> {
    let mut writer =
        GrammarWriter { text_model, source: TERMINALS.into(), rule_count: 0, special_token_ids: BTreeMap::new() };
    let content = rules.json_schema.as_ref().map(|schema| {
        let value = writer.add_rule(&format_json_expression(schema));
        writer.add_rule(&format!("SPACE {value}"))
    });
    if writer.is_too_large() {
        return Err(GrammarError::Schema(format!("is larger than {MAX_GRAMMAR_BYTE_COUNT} bytes")));
    }
    let reply = match chat.tool_call_format.filter(|_| !tools.is_empty()) {
        Some(format) => {
            write_tool_reply(&mut writer, &CallRules { rules, tools, format, enforces_all_tools }, content)?
        }
        None if matches!(rules.tool_choice, ToolChoice::Required | ToolChoice::Named(_)) => {
            return Err(GrammarError::UnknownTool);
        }
        None => content,
    };
    let Some(reply) = reply else { return Ok(None) };
    let reasoning = match (chat.starts_in_reasoning, chat.parses_reasoning) {
        (true, _) => writer.add_marked_rule("TEXT", &[REASONING_END]),
        (false, true) => format!(
            "({} {})?",
            writer.add_marked_rule("SPACE", &[REASONING_START]),
            writer.add_marked_rule("TEXT", &[REASONING_END])
        ),
        (false, false) => String::new(),
    };
    Ok(Some(format!("start: {reasoning} {reply}\n{}", writer.source)))
}
