//! The masks of one request: those of its grammar, and the tokens that close its reasoning at the budget.

use std::sync::Arc;

use caldera_sampling::{MaskError, TokenConstraint, TokenMask, TokenSet};
use caldera_text::{REASONING_END, REASONING_START, TextModel, ToolCallFormat};

use crate::call_ends::list_call_end_tokens;
use crate::parser::{MaskOptions, MaskParser};
use crate::validation::ReplyValidator;
use crate::{Definition, GrammarCompiler, MASK_VERSION, ReasoningBudget};

/// The end tag waits at most this many tokens for a character to be completed.
const MAX_CLOSING_TOKEN_COUNT: usize = 32;

pub struct GrammarConstraint {
    compiler: Arc<GrammarCompiler>,
    /// Parsed with the first mask, on the constraint's own thread.
    definition_json: String,
    definition: Option<Definition>,
    parser: MaskParser,
    validator: ReplyValidator,
}

impl GrammarConstraint {
    pub fn new(compiler: Arc<GrammarCompiler>, definition_json: String) -> Self {
        Self {
            compiler,
            definition_json,
            definition: None,
            parser: MaskParser::default(),
            validator: ReplyValidator::default(),
        }
    }
}

impl TokenConstraint for GrammarConstraint {
    fn compute_mask(&mut self, generated: &[u32]) -> Result<Option<TokenMask>, MaskError> {
        if self.definition.is_none() {
            self.definition = serde_json::from_str(&std::mem::take(&mut self.definition_json)).ok();
            if let Some(validation) = self.definition.as_ref().and_then(|definition| definition.validation.as_ref()) {
                let factory = self.compiler.get_factory().as_ref().map_err(|_| MaskError::Failed)?;
                let format = validation.output_options.get_tool_call_format();
                self.parser = MaskParser::new(MaskOptions {
                    fails_undecided_numbers: true,
                    preserves_values: validation.preserves_values(),
                    argument_tags: format.and_then(ToolCallFormat::get_argument_tags),
                    call_end_tokens: format.map_or_else(Vec::new, |format| list_call_end_tokens(factory, format)),
                });
            }
        }
        let definition = self
            .definition
            .as_ref()
            .filter(|definition| definition.version == MASK_VERSION)
            .ok_or(MaskError::Failed)?;
        let GrammarCompiler { text_model, stop_token_ids, .. } = &*self.compiler;
        // With `ignore_eos`, the output continues after the end of the turn.
        if generated.iter().any(|token_id| stop_token_ids.contains(token_id)) {
            return Ok(None);
        }
        let mask = match &definition.grammar {
            Some(grammar) => {
                let factory = self.compiler.get_factory().as_ref().map_err(|_| MaskError::Failed)?;
                Some(self.parser.compute_mask(factory, grammar, generated).ok_or(MaskError::Failed)?)
            }
            None => None,
        };
        if let (Some(validation), Some(mask)) = (&definition.validation, &mask) {
            let may_end = stop_token_ids.iter().any(|&token_id| mask.allowed.contains_token(token_id));
            if !self.validator.accepts_reply(validation, text_model, stop_token_ids, generated, may_end) {
                return Err(MaskError::Failed);
            }
        }
        // A mask with a fallback or tentative tokens is in a value or a call, and so allows no end tag.
        if mask.as_ref().is_none_or(|mask| mask.fallback.is_none() && mask.tentative.is_none())
            && definition
                .reasoning_budget
                .as_ref()
                .is_some_and(|budget| budget.is_before_content(text_model, generated))
        {
            let is_allowed = |&token_id: &u32| {
                mask.as_ref().is_none_or(|mask| mask.allowed.contains_token(token_id))
                    && text_model.get_token_bytes(token_id) != REASONING_END.as_bytes()
            };
            return Ok(Some(TokenSet::from_iter((0..text_model.get_token_count() as u32).filter(is_allowed)).into()));
        }
        let end_token_id =
            definition.reasoning_budget.as_ref().and_then(|budget| budget.find_end_token(text_model, generated));
        Ok(
            match end_token_id
                .filter(|&token_id| mask.as_ref().is_none_or(|mask| mask.allowed.contains_token(token_id)))
            {
                Some(token_id) => Some(TokenSet::from_iter([token_id]).into()),
                None => mask,
            },
        )
    }
}

impl ReasoningBudget {
    /// Returns whether only whitespace follows `end_token_ids`. A model whose reasoning was cut may then repeat the end tag.
    fn is_before_content(&self, text_model: &TextModel, generated: &[u32]) -> bool {
        let excess = generated.get(self.token_count as usize..).filter(|excess| excess.len() < MAX_CLOSING_TOKEN_COUNT);
        let (excess, get_bytes) = (excess.unwrap_or_default(), |&token_id: &u32| text_model.get_token_bytes(token_id));
        let whitespace_count =
            excess.iter().rev().take_while(|token_id| get_bytes(token_id).trim_ascii().is_empty()).count();
        // Definitions of release 0.5.0 end with the tag, and must keep their masks.
        self.end_token_ids.last().is_some_and(|token_id| get_bytes(token_id).ends_with(b"\n"))
            && (0..=whitespace_count).any(|count| excess[..excess.len() - count].ends_with(&self.end_token_ids))
    }

    /// Returns the next token of `end_token_ids`, if the budget is spent and the reasoning was open before them.
    fn find_end_token(&self, text_model: &TextModel, generated: &[u32]) -> Option<u32> {
        let excess =
            generated.get(self.token_count as usize..).filter(|excess| excess.len() < MAX_CLOSING_TOKEN_COUNT)?;
        let written_count =
            (0..self.end_token_ids.len()).rfind(|&count| excess.ends_with(&self.end_token_ids[..count]))?;
        let earlier_token_ids = generated[..generated.len() - written_count].iter();
        let bytes: Vec<u8> =
            earlier_token_ids.flat_map(|&token_id| text_model.get_token_bytes(token_id)).copied().collect();
        let text = String::from_utf8_lossy(&bytes);
        let has_started = self.starts_in_reasoning || text.trim_start().starts_with(REASONING_START);
        (has_started && !text.contains(REASONING_END)).then_some(self.end_token_ids[written_count])
    }
}
