//! Constrained decoding. `GrammarCompiler` turns a request's `OutputRules` into a saved definition, and that into masks.
//!
//! A mask is a function of the definition, the token table and the generated tokens, so a constrained request resumes
//! identically. Its limits are counted in work and never in time.
//!
//! The masks allow every valid reply in the documented layout, and a validator decides whether a reply may end its turn.

mod arguments;
mod call_ends;
mod compilation;
mod durations;
mod free_arguments;
mod json;
mod lark;
mod matcher;
mod members;
mod numbers;
mod open_strings;
mod open_values;
mod parser;
mod recognizer;
mod releasable;
mod saved_schemas;
mod schema;
mod terminals;
mod terminators;
mod tool_calls;
mod validation;
mod vocabulary;

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use caldera_sampling::Constraint;
use caldera_text::{ArgumentTable, ChatOutputOptions, OutputOptions, REASONING_END, TextModel};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::compilation::{CompiledGrammar, compile_grammar};
pub use crate::compilation::{isolate_compilations, limit_compiler_memory, serve_compilation};
use crate::lark::GrammarInput;
use crate::matcher::GrammarConstraint;
use crate::parser::create_factory;
use crate::tool_calls::{get_function_name, is_strict};
use crate::validation::Validation;
use crate::vocabulary::MaskFactory;

/// A request that was saved with another version fails instead of continuing with other masks.
const MASK_VERSION: u32 = 1;
/// Bounds the parsers of one call. The leader has one for each choice.
const MAX_CALL_MEMORY_BYTE_COUNT: usize = 512 << 20;

/// By the token's text.
type SpecialTokenIds = HashMap<String, u32>;

/// What a request demands of its output. The default demands nothing.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct OutputRules {
    /// The content, after any reasoning, must be JSON that is valid by this schema.
    pub json_schema: Option<Value>,
    pub tool_choice: ToolChoice,
    pub forbids_parallel_calls: bool,
    /// Reasoning is closed after this many output tokens.
    pub reasoning_budget: Option<u32>,
    /// The parsed values of the request's integers whose digits the parser has changed. No constant may equal one.
    pub rounded_integers: Vec<f64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum ToolChoice {
    #[default]
    Auto,
    None,
    Required,
    Named(String),
}

impl ToolChoice {
    fn allows_tool(&self, tool: &Value) -> bool {
        match self {
            Self::Named(name) => get_function_name(tool) == name,
            _ => *self != Self::None,
        }
    }

    fn requires_call(&self) -> bool {
        matches!(self, Self::Required | Self::Named(_))
    }
}

impl OutputRules {
    /// Returns whether a request with these rules and `tools` needs a grammar.
    pub fn needs_compilation(&self, tools: &[Value]) -> bool {
        self.json_schema.is_some() || tools.iter().any(|tool| self.tool_choice != ToolChoice::Auto || is_strict(tool))
    }

    /// Makes the decoder read a reply as the grammar for these rules and `tools` writes it.
    fn configure_decoder(&self, chat: &mut ChatOutputOptions, tools: &[Value], argument_table: ArgumentTable) {
        chat.argument_table = Some(argument_table);
        match self.tool_choice {
            ToolChoice::None => chat.tool_call_format = None,
            ToolChoice::Auto if self.json_schema.is_some() => {
                chat.has_json_content = true;
                // The grammar takes a call without a marker for content, so it has not enforced a strict tool's schema.
                let names_strict_tool =
                    |name: &str| tools.iter().any(|tool| get_function_name(tool) == name && is_strict(tool));
                chat.bare_call_names.iter_mut().for_each(|names| names.retain(|name| !names_strict_tool(name)));
            }
            _ => {}
        }
    }
}

/// What a request saves of its `OutputRules`.
#[derive(Clone)]
pub struct DefinedConstraint {
    /// For `start_constraint`. `None` if every output is allowed.
    pub definition_json: Option<String>,
    /// The options with which the reply must be decoded.
    pub chat: Option<ChatOutputOptions>,
    /// An estimate for one parser and its validators, with the largest caches. 0 without a grammar.
    pub parser_byte_count: usize,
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
    #[error("the process that compiles schemas failed: {0}")]
    CompilerUnavailable(String),
    #[error("compiling the schemas needs more than the {mib_count} MiB that the memory_limit of this node allows")]
    MemoryLimit { mib_count: u64 },
}

/// Saved with a request, as JSON.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Definition {
    version: u32,
    /// In llguidance's Lark syntax.
    grammar: Option<String>,
    reasoning_budget: Option<ReasoningBudget>,
    /// Accompanies `grammar`. Definitions up to release 0.6.0 lack it, and keep the masks of their release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    validation: Option<Validation>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReasoningBudget {
    token_count: u32,
    starts_in_reasoning: bool,
    /// The tokens of the tag that ends reasoning, with any whitespace around it.
    end_token_ids: Vec<u32>,
}

pub struct GrammarCompiler {
    text_model: Arc<TextModel>,
    stop_token_ids: Vec<u32>,
    /// The results of `get_template_variant`, by their stop tokens.
    template_variants: Mutex<HashMap<Vec<u32>, Arc<Self>>>,
    /// Built by `build_token_tries`, or by the first constrained request.
    factory: OnceLock<Result<MaskFactory, String>>,
    special_token_ids: OnceLock<SpecialTokenIds>,
}

impl GrammarCompiler {
    pub fn new(text_model: Arc<TextModel>) -> Arc<Self> {
        let stop_token_ids = text_model.get_stop_token_ids().to_vec();
        Self::with_stop_tokens(text_model, stop_token_ids)
    }

    fn with_stop_tokens(text_model: Arc<TextModel>, stop_token_ids: Vec<u32>) -> Arc<Self> {
        let (template_variants, factory, special_token_ids) = Default::default();
        Arc::new(Self { text_model, stop_token_ids, template_variants, factory, special_token_ids })
    }

    /// Returns the compiler for the requests that were saved with a chat template that gave `stop_token_ids`.
    /// Masks depend on those, so it has its own token tries, which its first mask builds.
    pub fn get_template_variant(&self, stop_token_ids: &[u32]) -> Arc<Self> {
        let mut variants = self.template_variants.lock().unwrap_or_else(PoisonError::into_inner);
        let create_variant = |ids: &Vec<u32>| Self::with_stop_tokens(Arc::clone(&self.text_model), ids.clone());
        Arc::clone(variants.entry(stop_token_ids.to_vec()).or_insert_with_key(create_variant))
    }

    /// Does the work that the first constrained request would wait for. It blocks for about 5 µs per token ID.
    pub fn build_token_tries(&self) {
        self.get_factory();
    }

    fn get_factory(&self) -> &Result<MaskFactory, String> {
        self.factory.get_or_init(|| create_factory(&self.text_model, &self.stop_token_ids))
    }

    /// Blocks while it compiles the grammar.
    /// `tools` has the form of a chat request's parameter, and `chat` is `None` for a plain completion.
    /// `choice_count` requests will use the definition.
    pub fn define_constraint(
        &self,
        rules: &OutputRules,
        tools: &[Value],
        chat: Option<&ChatOutputOptions>,
        choice_count: usize,
    ) -> Result<DefinedConstraint, GrammarError> {
        let mut output_options = OutputOptions { chat: chat.cloned(), ..OutputOptions::default() };
        let plain_options = ChatOutputOptions::default();
        let chat = chat.unwrap_or(&plain_options);
        let tools = if chat.tool_call_format.is_some() { tools } else { &[] };
        if rules.tool_choice.requires_call() && !tools.iter().any(|tool| rules.tool_choice.allows_tool(tool)) {
            return Err(GrammarError::UnknownTool);
        }
        let (mut grammar, mut validation, mut parser_byte_count) = (None, None, 0);
        if rules.needs_compilation(tools) {
            let CompiledGrammar { source, argument_table, schemas, memory_byte_count } =
                self.select_grammar(rules, tools, chat, choice_count)?;
            parser_byte_count = memory_byte_count + memory_byte_count.max(parser::MAX_CACHE_BYTE_COUNT);
            if let Some(chat) = &mut output_options.chat {
                rules.configure_decoder(chat, tools, argument_table);
            }
            (grammar, validation) =
                (Some(source), Some(Validation { schemas, output_options: output_options.clone() }));
        } else if let Some(chat) = &mut output_options.chat {
            chat.has_single_call = rules.forbids_parallel_calls && !tools.is_empty();
        }
        let has_reasoning = chat.parses_reasoning || chat.starts_in_reasoning;
        // After a bare tag, which they have never seen in training, models continue to reason or repeat it.
        let closing_text = format!("\n{REASONING_END}\n\n");
        let reasoning_budget = rules.reasoning_budget.filter(|_| has_reasoning).map(|token_count| ReasoningBudget {
            token_count,
            starts_in_reasoning: chat.starts_in_reasoning,
            end_token_ids: self.text_model.encode_prompt(&closing_text, false).expect("the tag is valid text"),
        });
        let definition = Definition { version: MASK_VERSION, grammar, reasoning_budget, validation };
        let is_constrained = definition.grammar.is_some() || definition.reasoning_budget.is_some();
        let definition_json =
            is_constrained.then(|| serde_json::to_string(&definition).expect("a definition is valid JSON"));
        Ok(DefinedConstraint { definition_json, chat: output_options.chat, parser_byte_count })
    }

    /// Returns at once. Every mask fails if `definition_json` is not from this version's `define_constraint`.
    pub fn start_constraint(self: &Arc<Self>, definition_json: &str) -> Constraint {
        Constraint::start(Box::new(GrammarConstraint::new(Arc::clone(self), definition_json.to_owned())))
    }

    fn select_grammar(
        &self,
        rules: &OutputRules,
        tools: &[Value],
        chat: &ChatOutputOptions,
        choice_count: usize,
    ) -> Result<CompiledGrammar, GrammarError> {
        let refuse = if rules.json_schema.is_some() { GrammarError::Schema } else { GrammarError::ToolSchema };
        if let Err(cause) = self.get_factory() {
            return Err(refuse(format!("cannot be enforced, because {cause}")));
        }
        let input = GrammarInput {
            rules: Cow::Borrowed(rules),
            tools: Cow::Borrowed(tools),
            chat: Cow::Borrowed(chat),
            special_token_ids: Cow::Borrowed(
                self.special_token_ids.get_or_init(|| list_special_tokens(&self.text_model)),
            ),
        };
        let result = compile_grammar(&input)?;
        if result.is_err() && !tools.is_empty() && rules.json_schema.is_some() {
            compile_grammar(&GrammarInput { tools: Cow::Borrowed(&[]), ..input })?.map_err(GrammarError::Schema)?;
        }
        let grammar = result.map_err(if tools.is_empty() { GrammarError::Schema } else { GrammarError::ToolSchema })?;
        // This bound selects no other grammar, since a choice's tokens must not depend on the number of choices.
        match (MAX_CALL_MEMORY_BYTE_COUNT / grammar.memory_byte_count).max(1) {
            max_count if choice_count > max_count => {
                Err(refuse(format!("is too large for {choice_count} choices; request at most {max_count} in one call")))
            }
            _ => Ok(grammar),
        }
    }
}

fn list_special_tokens(text_model: &TextModel) -> SpecialTokenIds {
    let token_ids = (0..text_model.get_token_count() as u32).filter(|&token_id| text_model.is_special_token(token_id));
    token_ids.map(|token_id| (String::from_utf8_lossy(text_model.get_token_bytes(token_id)).into(), token_id)).collect()
}
