//! Validates the input of a custom tool with its Lark grammar or regular expression, as llguidance reads them.

use std::panic::AssertUnwindSafe;
use std::sync::{LazyLock, Mutex, PoisonError};

use anyhow::{Result, ensure};
use llguidance::api::{GrammarInit, TopLevelGrammar};
use llguidance::panic_utils::catch_unwind;
use llguidance::toktrie::InferenceCapabilities;
use llguidance::{Logger, TokenParser};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::parser::MAX_ITEM_COUNT;
use crate::schema::SchemaResult;
use crate::vocabulary::MaskFactory;

/// Each token's ID is its byte.
static BYTE_FACTORY: LazyLock<MaskFactory> =
    LazyLock::new(|| MaskFactory::from_bytes(0).expect("the vocabulary has a stop token"));

/// What one string argument of a function must match.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InputGrammar {
    pub argument_name: String,
    pub syntax: GrammarSyntax,
    pub definition: String,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum GrammarSyntax {
    Lark,
    Regex,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct InputValidator {
    grammar: InputGrammar,
    /// (arguments, result). Each of the masks after a call validates it again.
    #[serde(skip)]
    last_result: Mutex<Option<(String, bool)>>,
}

impl InputValidator {
    /// Builds the parser once, so that the limits of a compilation apply to it.
    pub fn compile(grammar: &InputGrammar) -> SchemaResult<Self> {
        // The library's message may quote the grammar.
        catch_unwind(|| create_parser(grammar))
            .map_err(|_| "has a `format.definition` that is invalid in its `syntax`, or is too complex")?;
        Ok(Self { grammar: grammar.clone(), last_result: Mutex::default() })
    }

    pub fn get_definition_byte_count(&self) -> usize {
        self.grammar.definition.len()
    }

    /// Returns false also if the parser exceeds a limit on its work.
    pub fn accepts_arguments(&self, arguments: &str) -> bool {
        let mut last_result = self.last_result.lock().unwrap_or_else(PoisonError::into_inner);
        last_result.take_if(|(last_arguments, _)| last_arguments != arguments);
        let validate = || {
            let values: Value = arguments.parse().unwrap_or_default();
            let matches_grammar = |input| catch_unwind(AssertUnwindSafe(|| parse_input(&self.grammar, input))).is_ok();
            (arguments.to_owned(), values[&self.grammar.argument_name].as_str().is_some_and(matches_grammar))
        };
        last_result.get_or_insert_with(validate).1
    }
}

fn create_parser(grammar: &InputGrammar) -> Result<TokenParser> {
    let grammar = GrammarInit::Serialized(match grammar.syntax {
        GrammarSyntax::Lark => TopLevelGrammar::from_lark(grammar.definition.clone()),
        GrammarSyntax::Regex => TopLevelGrammar::from_regex(&grammar.definition),
    });
    let (factory, capabilities) = (&BYTE_FACTORY.parsers, InferenceCapabilities::default());
    let mut parser =
        factory.create_parser_from_init_ext(grammar, Logger::new(0, 0), capabilities, factory.limits().clone())?;
    parser.start_without_prompt();
    // llguidance limits the lexer's fuel from the first mask on, so a whole input has the fuel of one mask.
    parser.compute_mask()?;
    Ok(parser)
}

fn parse_input(grammar: &InputGrammar, input: &str) -> Result<()> {
    let mut parser = create_parser(grammar)?;
    for byte in input.bytes() {
        ensure!(parser.consume_token(byte.into())? == 0, "the parser backtracked");
        ensure!(parser.parser.stats().all_items <= MAX_ITEM_COUNT, "the input exceeds MAX_ITEM_COUNT");
    }
    ensure!(parser.is_accepting(), "the input is incomplete");
    Ok(())
}
