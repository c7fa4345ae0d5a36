//! Constrained decoding. `GrammarCompiler` turns a request's `OutputRules` into a saved definition, and that into masks.
//!
//! A mask is a function of the definition, the token table and the generated tokens, so a constrained request resumes
//! identically. Limits are counted in work and never in time.

mod arguments;
mod lark;
mod matcher;
mod parser;
mod schema;
mod tool_calls;

use std::sync::{Arc, OnceLock};

use caldera_sampling::Constraint;
use caldera_text::{ChatOutputOptions, REASONING_END, TextModel};
use llguidance::ParserFactory;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::lark::build_grammar;
use crate::matcher::GrammarConstraint;
use crate::parser::{create_factory, validate_grammar};

/// A request that was saved with another version fails instead of continuing with other masks.
const MASK_VERSION: u32 = 1;

/// What a request demands of its output. The default demands nothing.
#[derive(Clone, Default, PartialEq)]
pub struct OutputRules {
    /// The content, after any reasoning, must be JSON that is valid by this schema.
    pub json_schema: Option<Value>,
    pub tool_choice: ToolChoice,
    pub forbids_parallel_calls: bool,
    /// Reasoning is closed after this many output tokens.
    pub reasoning_budget: Option<u32>,
}

#[derive(Clone, Default, PartialEq)]
pub enum ToolChoice {
    #[default]
    Auto,
    None,
    Required,
    Named(String),
}

/// The messages hold no client text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GrammarError {
    #[error("the JSON schema {0}")]
    Schema(String),
    #[error("the schema of a strict tool {0}")]
    ToolSchema(String),
    #[error("`tool_choice` must name one of the request's tools")]
    UnknownTool,
}

/// Saved with a request, as JSON.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Definition {
    version: u32,
    /// In llguidance's Lark syntax.
    grammar: Option<String>,
    reasoning_budget: Option<ReasoningBudget>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReasoningBudget {
    token_count: u32,
    starts_in_reasoning: bool,
    /// The tokens of the tag that ends reasoning.
    end_token_ids: Vec<u32>,
}

pub struct GrammarCompiler {
    text_model: Arc<TextModel>,
    /// Built by `build_token_tries`, or by the first constrained request.
    factory: OnceLock<Result<ParserFactory, String>>,
}

impl GrammarCompiler {
    pub fn new(text_model: Arc<TextModel>) -> Arc<Self> {
        Arc::new(Self { text_model, factory: OnceLock::new() })
    }

    /// Does the work that the first constrained request would wait for. It blocks for about 5 µs per token ID.
    pub fn build_token_tries(&self) {
        self.get_factory();
    }

    fn get_factory(&self) -> &Result<ParserFactory, String> {
        self.factory.get_or_init(|| create_factory(&self.text_model))
    }

    /// Returns the definition to save, or `None` if every output is allowed. It blocks while it compiles the grammar.
    /// `tools` has the form of a chat request's parameter, and `chat` is `None` for a plain completion.
    pub fn define_constraint(
        &self,
        rules: &OutputRules,
        tools: &[Value],
        chat: Option<&ChatOutputOptions>,
    ) -> Result<Option<String>, GrammarError> {
        let plain_options = ChatOutputOptions::default();
        let chat = chat.unwrap_or(&plain_options);
        let compile = |enforces_all_tools| {
            let Some(grammar) = build_grammar(&self.text_model, rules, tools, chat, enforces_all_tools)? else {
                return Ok(None);
            };
            match self.validate_grammar(&grammar) {
                Ok(()) => Ok(Some(grammar)),
                Err(cause) => Err(self.attribute_failure(rules, &cause)),
            }
        };
        // A tool that is not strict gets its schema too, unless that would refuse the request.
        let grammar = match compile(true) {
            Err(GrammarError::ToolSchema(_)) => compile(false),
            result => result,
        }?;
        let has_reasoning = chat.parses_reasoning || chat.starts_in_reasoning;
        let reasoning_budget = rules.reasoning_budget.filter(|_| has_reasoning).map(|token_count| ReasoningBudget {
            token_count,
            starts_in_reasoning: chat.starts_in_reasoning,
            end_token_ids: self.text_model.encode_prompt(REASONING_END, false).expect("the tag is valid text"),
        });
        let definition = Definition { version: MASK_VERSION, grammar, reasoning_budget };
        let is_constrained = definition.grammar.is_some() || definition.reasoning_budget.is_some();
        Ok(is_constrained.then(|| serde_json::to_string(&definition).expect("a definition is valid JSON")))
    }

    /// Returns at once. Every mask fails if `definition_json` is not from this version's `define_constraint`.
    pub fn start_constraint(self: &Arc<Self>, definition_json: &str) -> Constraint {
        Constraint::start(Box::new(GrammarConstraint::new(Arc::clone(self), definition_json.to_owned())))
    }

    fn validate_grammar(&self, grammar: &str) -> Result<(), String> {
        validate_grammar(self.get_factory().as_ref().map_err(String::clone)?, grammar).map(drop)
    }

    fn attribute_failure(&self, rules: &OutputRules, cause: &str) -> GrammarError {
        let content_rules = OutputRules { json_schema: rules.json_schema.clone(), ..OutputRules::default() };
        let content_grammar = build_grammar(&self.text_model, &content_rules, &[], &ChatOutputOptions::default(), true);
        match content_grammar.ok().flatten().and_then(|grammar| self.validate_grammar(&grammar).err()) {
            Some(cause) => GrammarError::Schema(schema::describe_failure(&cause)),
            None => GrammarError::ToolSchema(schema::describe_failure(cause)),
        }
    }
}
