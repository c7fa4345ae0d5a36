//! Writes the grammar of a whole reply: reasoning, then content or tool calls. It mirrors the output decoder.
//!
//! llguidance's lexer takes the longest match and never backtracks. Free text before a marker is therefore one lazy
//! lexeme that includes the marker.

use std::borrow::Cow;
use std::collections::HashMap;

use caldera_text::{ArgumentTable, ChatOutputOptions, DSML_TOKEN, REASONING_END, REASONING_START};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::json::write_json_value;
use crate::numbers::{GRAMMAR_COMMENT, NumberSet, format_number_terminal};
use crate::open_strings::{QUOTED_LEXEME_NAME, UNQUOTED_LEXEME_NAME};
use crate::schema::SchemaResult;
use crate::terminals::{Terminal, Terminals};
use crate::tool_calls::write_tool_reply;
use crate::{OutputRules, SpecialTokenIds, ToolChoice};

/// `TEXT` is any valid UTF-8, and `SPACE` is optional whitespace.
const TERMINALS: &str = "TEXT: /(?s:.*)/\nSPACE: /[ \\t\\r\\n]{0,8}/\n";

/// Bounds the grammar, which is saved with each choice.
const MAX_GRAMMAR_BYTE_COUNT: usize = 4 << 20;

/// Everything on which a grammar depends.
#[derive(Clone, Serialize, Deserialize)]
pub struct GrammarInput<'a> {
    pub rules: Cow<'a, OutputRules>,
    /// Empty if the reply can have no calls.
    pub tools: Cow<'a, [Value]>,
    pub chat: Cow<'a, ChatOutputOptions>,
    pub special_token_ids: Cow<'a, SpecialTokenIds>,
}

impl GrammarInput<'_> {
    pub fn list_allowed_tools(&self) -> impl Iterator<Item = &Value> {
        self.tools.iter().filter(|tool| self.rules.tool_choice.allows_tool(tool))
    }
}

pub struct GrammarWriter<'a> {
    special_token_ids: &'a SpecialTokenIds,
    source: String,
    rule_count: usize,
    /// Exceeds every token ID in `source`.
    token_count: usize,
    pub terminals: Terminals,
    pub argument_table: ArgumentTable,
    /// See `OutputRules::rounded_integers`.
    pub rounded_integers: &'a [f64],
    /// The result of `write_free_object`, which all tools share.
    pub free_object_rule: Option<String>,
    number_terminal_names: HashMap<Vec<NumberSet>, String>,
}

pub fn quote_literal(text: &str) -> String {
    Value::from(text).to_string().replace('\x7f', r"\u007f")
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
        let name = self.create_name(prefix);
        self.define_rule(&format!("{name}{attributes}"), expression);
        name
    }

    fn create_name(&mut self, prefix: &str) -> String {
        self.rule_count += 1;
        format!("{prefix}_{}", self.rule_count)
    }

    /// The rule may be used before `define_rule`.
    pub fn create_rule_name(&mut self) -> String {
        self.create_name("rule")
    }

    pub fn define_rule(&mut self, name: &str, expression: &str) {
        self.source += &format!("{name}: {expression}\n");
    }

    /// Returns the name of one of `terminals`.
    pub fn write_terminal(&mut self, terminal: Terminal) -> String {
        self.terminals.write_definitions(terminal, &mut self.source)
    }

    /// Returns a rule for `terminal`, whose JSON strings no substitute may change.
    pub fn write_restricted_string(&mut self, terminal: Terminal) -> String {
        let name = self.write_terminal(terminal);
        // Only with a temperature, which no mask depends on, does a greedy lexeme get the name of its capture.
        self.add_definition("rule", &format!(r#"[capture="{QUOTED_LEXEME_NAME}",temperature=1]"#), &name)
    }

    /// Returns the name of the terminal for the union of `sets`.
    pub fn write_number(&mut self, sets: Vec<NumberSet>) -> String {
        if let Some(name) = self.number_terminal_names.get(&sets) {
            return name.clone();
        }
        let name = self.add_terminal(&format_number_terminal(self.number_terminal_names.len() + 1, &sets));
        self.number_terminal_names.insert(sets, name.clone());
        name
    }

    pub fn check_size(&self) -> SchemaResult<()> {
        match self.source.len() {
            0..=MAX_GRAMMAR_BYTE_COUNT => Ok(()),
            _ => Err(format!("is too large: the request's grammar exceeds {MAX_GRAMMAR_BYTE_COUNT} bytes")),
        }
    }

    /// Returns a rule for the terminal `prefix` up to and including the first of `markers`. The decoder treats a special
    /// token that spells a marker, or the `DSML_TOKEN` in it, like that text, so the rule accepts both.
    pub fn add_marked_rule(&mut self, prefix: &str, markers: &[&'static str]) -> String {
        self.add_marked_definition("[lazy]", prefix, markers)
    }

    /// Like `add_marked_rule`, for a `prefix` that no substitute may change.
    pub fn add_restricted_text(&mut self, prefix: &str, markers: &[&'static str]) -> String {
        self.add_marked_definition(&format!(r#"[capture="{UNQUOTED_LEXEME_NAME}",lazy]"#), prefix, markers)
    }

    fn add_marked_definition(&mut self, attributes: &str, prefix: &str, markers: &[&'static str]) -> String {
        let mut expression =
            self.add_definition("rule", attributes, &format!("{prefix} {}", quote_alternatives(markers)));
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

    pub fn find_special_token(&mut self, spelling: &str) -> Option<u32> {
        let token_id = *self.special_token_ids.get(spelling)?;
        self.token_count = self.token_count.max(token_id as usize + 1);
        Some(token_id)
    }
}

/// Returns the grammar, the size of the smallest vocabulary that has its token IDs, and its table for the decoder.
pub fn build_grammar(input: &GrammarInput) -> SchemaResult<(String, usize, ArgumentTable)> {
    let GrammarInput { rules, tools, chat, special_token_ids, .. } = input;
    let (source, terminals) = (format!("{TERMINALS}{GRAMMAR_COMMENT}\n"), Terminals::default());
    let mut writer = GrammarWriter {
        special_token_ids,
        source,
        rule_count: 0,
        token_count: 0,
        terminals,
        argument_table: ArgumentTable::new(),
        rounded_integers: &rules.rounded_integers,
        free_object_rule: None,
        number_terminal_names: HashMap::new(),
    };
    let value = rules.json_schema.as_ref().map(|schema| write_json_value(&mut writer, schema)).transpose()?;
    let content = value.map(|value| writer.add_rule(&format!("SPACE {value}")));
    let reply = match chat.tool_call_format.filter(|_| !tools.is_empty()) {
        Some(format) => write_tool_reply(&mut writer, input, format, content)?,
        None => content.unwrap_or_else(|| "TEXT".into()),
    };
    // Without free text, a model whose prose is masked would open reasoning for it, although that is turned off.
    let has_free_text = rules.json_schema.is_none() && matches!(rules.tool_choice, ToolChoice::Auto | ToolChoice::None);
    let may_open_reasoning = chat.parses_reasoning && (has_free_text || !chat.starts_after_reasoning);
    let reasoning = match (chat.starts_in_reasoning, may_open_reasoning) {
        (true, _) => writer.add_marked_rule("TEXT", &[REASONING_END]),
        (false, true) => format!(
            "({} {})?",
            writer.add_marked_rule("SPACE", &[REASONING_START]),
            writer.add_marked_rule("TEXT", &[REASONING_END])
        ),
        (false, false) => String::new(),
    };
    writer.check_size()?;
    Ok((format!("start: {reasoning} {reply}\n{}", writer.source), writer.token_count, writer.argument_table))
}
