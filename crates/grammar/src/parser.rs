//! Runs llguidance's parser so that a mask depends only on the grammar and the tokens.
//!
//! Its limits on fuel and lexer states also count what earlier masks and drafts have cached, which an interruption changes.
//! A limit therefore fails a request only if it is reached again on the path of the reference engine.

use std::panic::AssertUnwindSafe;

use anyhow::{Context, Result, ensure};
use caldera_sampling::{Fallback, InvalidTokens, MAX_TENTATIVE_TOKEN_COUNT, TokenMask};
use caldera_text::{ArgumentTags, TextModel};
use llguidance::api::{GrammarInit, StopReason, TopLevelGrammar};
use llguidance::earley::{BiasComputer, ParserRecognizer};
use llguidance::panic_utils::catch_unwind;
use llguidance::toktrie::{InferenceCapabilities, SimpleVob, TokTrie};
use llguidance::{Logger, TokenParser};

use crate::call_ends::CallEndTokens;
use crate::numbers::{NumberRules, OpenNumber};
use crate::open_strings::{OpenString, StringLexemes, StringTokens};
use crate::open_values::{
    GROUP_SEPARATORS, OpenValue, create_masked_separator_mask, list_invalid_tokens, list_negations, protect_value,
};
use crate::recognizer::{SpellingLevel, ValueRecognizer};
use crate::saved_schemas::restore_parsed_numbers;
use crate::terminators::TagSuffix;
use crate::vocabulary::MaskFactory;

/// Bounds the Earley items of a reply. Unlike the lexer's work, their number depends only on the tokens.
const MAX_ITEM_COUNT: usize = 8_000_000;
/// A parser is replaced when its masks have added this much to the lexer's caches.
pub const MAX_CACHE_BYTE_COUNT: usize = 32 << 20;

pub fn create_factory(text_model: &TextModel, stop_token_ids: &[u32]) -> Result<MaskFactory, String> {
    let get_word = |token_id| {
        let bytes = text_model.get_token_bytes(token_id);
        if text_model.is_special_token(token_id) || stop_token_ids.contains(&token_id) {
            [&[TokTrie::SPECIAL_TOKEN_MARKER], bytes].concat()
        } else if bytes.contains(&TokTrie::SPECIAL_TOKEN_MARKER) {
            // This byte is never valid UTF-8, and would spell the start of a special token.
            Vec::new()
        } else {
            bytes.to_vec()
        }
    };
    let words: Vec<_> = (0..text_model.get_token_count() as u32).map(get_word).collect();
    MaskFactory::from_words(words, stop_token_ids)
}

/// Compiles `grammar` and computes its first mask. Returns the size of its lexer in bytes. The error may quote the grammar.
pub fn validate_grammar(factory: &MaskFactory, grammar: &str) -> Result<usize, String> {
    let mut parser = MaskParser::default();
    parser.try_mask(factory, grammar, &[]).map_err(|error| format!("{error:#}"))?;
    Ok(parser.state.map_or(0, |state| state.get_lexer_byte_count()))
}

/// The default gives the masks of releases up to 0.6.0.
#[derive(Default)]
pub struct MaskOptions {
    /// A number that is still tentative at the limit of `Lookahead` fails, since a substitute could replace a valid value.
    pub fails_undecided_numbers: bool,
    /// No substitute continues or replaces a number or a restricted string that the model has begun. The request fails instead.
    pub preserves_values: bool,
    /// `Some` if the grammar ends unquoted strings at the terminators of these tags.
    pub argument_tags: Option<ArgumentTags>,
    /// Empty unless a validator must accept each call before it is delivered.
    pub call_end_tokens: Vec<CallEndTokens>,
}

#[derive(Default)]
pub struct MaskParser {
    options: MaskOptions,
    /// `None` at first, and after an error, which is final for a `TokenParser`.
    state: Option<ParserState>,
}

impl MaskParser {
    pub fn new(options: MaskOptions) -> Self {
        Self { options, state: None }
    }

    /// Returns `None` if a limit is exceeded, or if `generated` has a draft that the grammar does not allow.
    pub fn compute_mask(&mut self, factory: &MaskFactory, grammar: &str, generated: &[u32]) -> Option<TokenMask> {
        let mut compute_with_retry = |length: usize| {
            let has_caches = self.state.is_some();
            match self.try_mask(factory, grammar, &generated[..length]) {
                Err(_) if has_caches => self.try_mask(factory, grammar, &generated[..length]),
                result => result,
            }
        };
        // The reference engine computes every mask in order, and the earlier ones may do a part of this one's work.
        (compute_with_retry(generated.len()))
            .or_else(|_| (0..=generated.len()).try_fold(None, |_, length| compute_with_retry(length)))
            .ok()?
    }

    fn try_mask(&mut self, factory: &MaskFactory, grammar: &str, generated: &[u32]) -> Result<Option<TokenMask>> {
        // Unlike the standard function, this one does not log the panic's message, which may quote the grammar.
        catch_unwind(AssertUnwindSafe(|| {
            let mut state = self.state.take().map_or_else(|| ParserState::new(factory, grammar, generated), Ok)?;
            let has_mask = state.consume_tokens(factory, &self.options, generated)?
                && !(self.options.fails_undecided_numbers && state.has_undecided_number());
            let mask = has_mask.then(|| state.compute_mask(factory, &self.options)).transpose()?;
            let byte_count = state.get_lexer_byte_count();
            let initial_byte_count = *state.initial_byte_count.get_or_insert(byte_count);
            // A replacement costs as much as the initial state did, so the caches may grow at least as large.
            let max_byte_count = initial_byte_count + initial_byte_count.max(MAX_CACHE_BYTE_COUNT);
            self.state = (byte_count <= max_byte_count).then_some(state);
            Ok(mask)
        }))
    }
}

/// The state between two tokens of a reply.
#[derive(Clone, Default)]
struct Position {
    item_count: usize,
    /// Differs from the reply's count, since the parser reads a tag in place of a number.
    parser_token_count: usize,
    number: Option<OpenNumber>,
    string: Option<OpenString>,
    /// Only with `MaskOptions::preserves_values`: the last token is one of `GROUP_SEPARATORS`, and follows a valid number.
    is_after_separator: bool,
    /// That separator is masked and tentative, so the parser has not read it.
    is_after_masked_separator: bool,
}

struct ParserState {
    parser: TokenParser,
    /// `None` for a grammar of release 0.5.0 or earlier, whose masks are those of llguidance.
    number_rules: Option<NumberRules>,
    string_lexemes: Option<StringLexemes>,
    consumed_token_ids: Vec<u32>,
    /// Before each of those tokens, and after the last.
    positions: Vec<Position>,
    max_item_count: usize,
    /// The lexer's size after the first mask.
    initial_byte_count: Option<usize>,
}

/// Allows no token. llguidance refills the lexer's fuel only when it computes a mask, and this one takes no work.
struct EmptyMask<'a>(&'a TokTrie);

impl BiasComputer for EmptyMask<'_> {
    fn compute_bias(&self, _: &mut ParserRecognizer<'_>, _: &[u8]) -> SimpleVob {
        self.0.alloc_token_set()
    }

    fn trie(&self) -> &TokTrie {
        self.0
    }
}

impl ParserState {
    /// Each byte of `generated` may take one lexer state, in addition to those that the factory allows for masks.
    fn new(factory: &MaskFactory, grammar: &str, generated: &[u32]) -> Result<Self> {
        let (mut limits, trie) = (factory.parsers.limits().clone(), factory.get_trie());
        limits.max_lexer_states += generated.iter().map(|&token_id| trie.token_len(token_id)).sum::<usize>();
        let number_rules = NumberRules::parse_grammar(grammar).transpose()?;
        let (grammar, max_item_count) = restore_parsed_numbers(grammar)
            .map_or_else(|| (grammar.into(), MAX_ITEM_COUNT), |grammar| (grammar, usize::MAX));
        let grammar = GrammarInit::Serialized(TopLevelGrammar::from_lark(grammar));
        let parser = factory.parsers.create_parser_from_init_ext(
            grammar,
            Logger::new(0, 0),
            InferenceCapabilities::default(),
            limits,
        )?;
        let mut state = Self {
            string_lexemes: StringLexemes::from_lexer(parser.parser.grammar().lexer_spec()),
            parser,
            number_rules,
            consumed_token_ids: Vec::new(),
            positions: vec![Position::default()],
            max_item_count,
            initial_byte_count: None,
        };
        state.parser.start_without_prompt();
        Ok(state)
    }

    fn get_lexer_byte_count(&self) -> usize {
        self.parser.parser.lexer_stats().num_bytes
    }

    /// Moves the parser to the end of `generated`. Returns false if the grammar does not allow one of its tokens,
    /// or if they exceed `max_item_count`.
    fn consume_tokens(&mut self, factory: &MaskFactory, options: &MaskOptions, generated: &[u32]) -> Result<bool> {
        let common_length =
            self.consumed_token_ids.iter().zip(generated).take_while(|(left, right)| left == right).count();
        self.consumed_token_ids.truncate(common_length);
        self.positions.truncate(common_length + 1);
        self.parser.rollback(self.parser.num_tokens() - self.get_position().parser_token_count)?;
        for &token_id in &generated[common_length..] {
            let mut item_count = self.get_position().item_count;
            // A draft may be an ID with which the model pads its vocabulary.
            if item_count > self.max_item_count
                || token_id >= factory.token_count
                || self.get_position().is_after_masked_separator
            {
                return Ok(false);
            }
            self.refill_fuel(factory);
            let token = factory.get_trie().token(token_id);
            let string = self.find_string_after(token);
            let is_after_separator = options.preserves_values
                && matches!(token, [byte] if GROUP_SEPARATORS.contains(byte))
                && self.ends_with_valid_number();
            let translation = self.translate_token(factory, token_id);
            let is_after_masked_separator = is_after_separator && translation.is_none();
            let Some((parser_token_ids, number)) = translation.or(is_after_masked_separator.then(Default::default))
            else {
                return self.check_limits().map(|()| false);
            };
            for parser_token_id in parser_token_ids {
                if !self.parser.validate_token(parser_token_id)? {
                    return self.check_limits().map(|()| false);
                }
                item_count += self.consume_parser_token(parser_token_id)?;
            }
            self.positions.push(Position {
                item_count,
                parser_token_count: self.parser.num_tokens(),
                number,
                string,
                is_after_separator,
                is_after_masked_separator,
            });
            self.consumed_token_ids.push(token_id);
        }
        Ok(self.get_position().item_count <= self.max_item_count)
    }

    fn get_position(&self) -> &Position {
        &self.positions[self.consumed_token_ids.len()]
    }

    fn ends_with_valid_number(&self) -> bool {
        let number = self.number_rules.as_ref().zip(self.get_position().number.as_ref());
        number.is_some_and(|(rules, number)| rules.format_tag(number).is_some())
    }

    /// Returns the restricted string that is open after `token`, which follows the consumed tokens.
    fn find_string_after(&mut self, token: &[u8]) -> Option<OpenString> {
        let (rules, lexemes) = (self.number_rules.as_ref()?, self.string_lexemes.as_ref()?);
        let Position { number, string, .. } = self.get_position().clone();
        // A special token is never a part of a string.
        token.first().filter(|&&byte| byte != TokTrie::SPECIAL_TOKEN_MARKER)?;
        let scan_token = |parser: &mut ParserRecognizer| {
            lexemes.scan_token(&mut ValueRecognizer::new(parser, rules, number), string, token)
        };
        self.parser.parser.with_recognizer(scan_token).string
    }

    /// Returns whether the tentative tokens that end the reply add only a fraction of zeros to a valid integer.
    fn has_redundant_fraction(&self, rules: &NumberRules, number: &OpenNumber) -> bool {
        let mut numbers = self.positions.iter().rev().map(|position| position.number.as_ref());
        let released_number = numbers.find(|number| number.is_none_or(|number| !number.is_tentative)).flatten();
        released_number.is_some_and(|integer| number.has_value_of(integer) && rules.format_tag(integer).is_some())
    }

    fn has_undecided_number(&self) -> bool {
        let is_tentative = |position: &Position| position.number.as_ref().is_some_and(|number| number.is_tentative);
        self.positions.last_chunk::<MAX_TENTATIVE_TOKEN_COUNT>().is_some_and(|run| run.iter().all(is_tentative))
    }

    fn refill_fuel(&mut self, factory: &MaskFactory) {
        // With a prefix, the mask is neither read from llguidance's cache nor written to it.
        self.parser.parser.compute_bias(&EmptyMask(factory.get_trie()), &[0]);
    }

    fn check_limits(&self) -> Result<()> {
        ensure!(self.parser.parser.get_error().is_none(), "a limit was exceeded within a token");
        Ok(())
    }

    /// Returns the number of items that it added.
    fn consume_parser_token(&mut self, token_id: u32) -> Result<usize> {
        let item_total = self.parser.parser.stats().all_items;
        ensure!(self.parser.consume_token(token_id)? == 0, "the parser backtracked");
        let item_count = self.parser.parser.stats().all_items - item_total;
        self.parser.check_stop()?;
        Ok(item_count)
    }

    /// Returns what the parser reads for the reply's next token and the open number after it, or `None` if it is not allowed.
    fn translate_token(&mut self, factory: &MaskFactory, token_id: u32) -> Option<(Vec<u32>, Option<OpenNumber>)> {
        let (token, number) = (factory.get_trie().token(token_id), self.get_position().number.clone());
        let is_text = token.first().is_some_and(|&byte| byte != TokTrie::SPECIAL_TOKEN_MARKER);
        let Some(rules) = self.number_rules.as_ref().filter(|_| is_text) else {
            return Some(([self.list_tag_tokens(factory)?, vec![token_id]].concat(), None));
        };
        let translate =
            |parser: &mut ParserRecognizer| ValueRecognizer::new(parser, rules, number).translate_token(token);
        let (bytes, number) = self.parser.parser.with_recognizer(translate)?;
        Some((if bytes == token { vec![token_id] } else { factory.encode_bytes(&bytes) }, number))
    }

    /// Returns what the parser reads at the end of the open number, if there is one. Returns `None` if it cannot end.
    fn list_tag_tokens(&self, factory: &MaskFactory) -> Option<Vec<u32>> {
        let Some(number) = &self.get_position().number else { return Some(Vec::new()) };
        Some(factory.encode_bytes(self.number_rules.as_ref()?.format_tag(number)?.as_bytes()))
    }

    /// Returns llguidance's mask for what follows the end of any open number.
    fn compute_parser_mask(&mut self, factory: &MaskFactory) -> Result<SimpleVob> {
        let Some(tag_token_ids) = self.list_tag_tokens(factory) else {
            return Ok(factory.get_trie().alloc_token_set());
        };
        for &token_id in &tag_token_ids {
            self.consume_parser_token(token_id)?;
        }
        let mask = match self.parser.stop_reason() {
            StopReason::NotStopped => self.parser.compute_mask()?,
            _ => factory.get_trie().eos_token_set(),
        };
        self.parser.rollback(tag_token_ids.len())?;
        Ok(mask)
    }

    fn compute_mask(&mut self, factory: &MaskFactory, options: &MaskOptions) -> Result<TokenMask> {
        let convert_tokens = |tokens| factory.convert_to_model_tokens(tokens).context("no token is allowed");
        if self.get_position().is_after_masked_separator {
            self.check_limits()?;
            return create_masked_separator_mask(factory).context("the model has no digit");
        }
        let (mut parser_mask, number) = (self.compute_parser_mask(factory)?, self.get_position().number.clone());
        let Some(rules) = &self.number_rules else { return Ok(convert_tokens(parser_mask)?.into()) };
        parser_mask.sub(&factory.checked_tokens);
        let trie = if rules.has_text_set() { factory.get_trie() } else { &factory.checked_trie };
        let is_redundant_run =
            number.as_ref().is_some_and(|number| number.is_tentative && self.has_redundant_fraction(rules, number));
        let mut check_tokens = |max_level| {
            self.parser.parser.with_recognizer(|parser| {
                let (mut recognizer, mut tokens) =
                    (ValueRecognizer::new(parser, rules, number.clone()), parser_mask.clone());
                recognizer.max_level = max_level;
                trie.add_bias(&mut recognizer, &mut tokens, &[]);
                (tokens, recognizer.has_optional_byte, recognizer.has_tentative_byte, recognizer.has_invalid_byte)
            })
        };
        if let Some(number) = number.as_ref().filter(|number| number.is_tentative) {
            let allowed = check_tokens(SpellingLevel::Tentative).0;
            let invalid = options.preserves_values.then(|| match is_redundant_run {
                true => {
                    let mut tokens = check_tokens(SpellingLevel::Invalid).0;
                    tokens.or(&factory.foreign_number_tokens);
                    list_invalid_tokens(factory, tokens, &allowed)
                }
                false => InvalidTokens::AllMasked,
            });
            self.check_limits()?;
            let allowed = convert_tokens(allowed)?;
            let (tentative, is_redundant) = (Some(allowed.clone()), number.has_zero_fraction());
            return Ok(TokenMask { tentative, is_unresolved: true, is_redundant, invalid, ..allowed.into() });
        }
        let (mut allowed, has_optional_byte, has_tentative_byte, has_invalid_byte) =
            check_tokens(SpellingLevel::Optional);
        let mut tentative = if has_tentative_byte { check_tokens(SpellingLevel::Tentative).0 } else { allowed.clone() };
        let mut invalid = (options.preserves_values && has_invalid_byte).then(|| {
            let mut tokens = check_tokens(SpellingLevel::Invalid).0;
            tokens.sub(&tentative);
            tokens
        });
        let mut substitutes = has_optional_byte.then(|| check_tokens(SpellingLevel::Substitute).0);
        let is_unresolved = options.argument_tags.is_some_and(|tags| {
            let suffix = TagSuffix::new(tags, factory.get_trie(), &self.consumed_token_ids);
            self.parser.parser.with_recognizer(|parser| {
                let recognizer = &mut ValueRecognizer::new(parser, rules, number.clone());
                let is_unresolved = suffix.is_tentative(recognizer, &[]);
                if !is_unresolved {
                    suffix.restrict_tokens(factory, recognizer, &mut allowed, &mut substitutes);
                }
                is_unresolved
            })
        });
        if !is_unresolved {
            tentative.sub(&allowed);
        }
        for call_end_tokens in &options.call_end_tokens {
            let token_ids = self.parser.parser.with_recognizer(|parser| {
                let recognizer = &mut ValueRecognizer::new(parser, rules, number.clone());
                call_end_tokens.select_tokens(factory.get_trie(), recognizer, &self.consumed_token_ids, &allowed)
            });
            token_ids.into_iter().for_each(|token_id| tentative.allow_token(token_id));
        }
        let get_token_id = |byte: u8| factory.byte_token_ids[usize::from(byte)];
        let is_in_array = allowed.is_allowed(get_token_id(b']'));
        if options.preserves_values && self.ends_with_valid_number() {
            let separator_ids =
                GROUP_SEPARATORS.into_iter().filter(|&byte| byte != b',' || !is_in_array).map(get_token_id);
            separator_ids.filter(|&id| !allowed.is_allowed(id)).for_each(|id| tentative.allow_token(id));
        }
        let tentative = factory.convert_to_model_tokens(tentative);
        if options.preserves_values {
            let &Position { string, is_after_separator, .. } = self.get_position();
            let mut closing_tokens = None;
            self.parser.parser.with_recognizer(|parser| {
                let recognizer = &mut ValueRecognizer::new(parser, rules, number.clone());
                for token_id in list_negations(factory, recognizer, &allowed) {
                    invalid.get_or_insert_with(|| factory.get_trie().alloc_token_set()).allow_token(token_id);
                }
                if let Some(lexemes) = &self.string_lexemes
                    && let Some(StringTokens { invalid: tokens, closing }) =
                        lexemes.classify_tokens(factory, recognizer, string, &allowed)
                {
                    invalid.get_or_insert_with(|| factory.get_trie().alloc_token_set()).or(&tokens);
                    closing_tokens = closing;
                }
            });
            let value = match &number {
                Some(_) if is_in_array => Some(OpenValue::Item),
                Some(number) => number.has_digit().then_some(OpenValue::Number),
                None if is_after_separator => Some(OpenValue::SeparatedNumber),
                None => closing_tokens.map(OpenValue::String),
            };
            if value.is_some() || invalid.is_some() {
                self.check_limits()?;
                let (substitutes, invalid) = protect_value(factory, value, &allowed, substitutes, invalid);
                let (fallback, invalid) =
                    (Some(Fallback { candidates: None, substitutes: convert_tokens(substitutes)? }), Some(invalid));
                return Ok(TokenMask {
                    fallback,
                    tentative,
                    is_unresolved,
                    invalid,
                    ..convert_tokens(allowed)?.into()
                });
            }
        }
        let fallback = if number.as_ref().is_some_and(|number| rules.ends_at_point(number)) {
            let (mut candidates, mut substitutes) = (allowed.clone(), allowed.clone());
            candidates.or(&factory.point_tokens);
            substitutes.sub(&factory.number_continuation_tokens);
            Some(Fallback { candidates: Some(convert_tokens(candidates)?), substitutes: convert_tokens(substitutes)? })
        } else if let Some(substitutes) = substitutes {
            factory.convert_to_model_tokens(substitutes).map(|substitutes| Fallback { candidates: None, substitutes })
        } else if self
            .parser
            .parser
            .with_recognizer(|parser| ValueRecognizer::new(parser, rules, None).is_after_end_tag())
        {
            let mut substitutes = allowed.clone();
            substitutes.and(&factory.markup_tokens);
            factory.convert_to_model_tokens(substitutes).map(|substitutes| Fallback { candidates: None, substitutes })
        } else {
            None
        };
        self.check_limits()?;
        Ok(TokenMask { fallback, tentative, is_unresolved, ..convert_tokens(allowed)?.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It calls `try_mask`, since `compute_mask` would repeat a failed replay on a new parser.
    #[test]
    fn each_replayed_token_has_the_fuel_of_one_mask() {
        let words = (0..128).map(|byte| vec![byte]).chain([vec![TokTrie::SPECIAL_TOKEN_MARKER, b'e']]);
        let mut factory = MaskFactory::from_words(words.collect(), &[128]).unwrap();
        factory.parsers.limits_mut().step_lexer_fuel = 200_000;
        let grammar = r#"start: %json {"type": "string", "pattern": "^[A-Z].*\\.$", "maxLength": 4000}"#;
        let generated =
            Vec::from_iter(b"\"A".iter().chain(b" bell".iter().cycle()).take(4000).map(|&byte| byte.into()));
        let (mut sequential, mut replaying) = (MaskParser::default(), MaskParser::default());
        let masks = (0..=generated.len()).map(|length| sequential.try_mask(&factory, grammar, &generated[..length]));
        let expected_mask = masks.fold(None, |_, mask| mask.unwrap()).unwrap();
        // llguidance limits the fuel from the first mask on.
        replaying.try_mask(&factory, grammar, &[]).unwrap();
        assert!(replaying.try_mask(&factory, grammar, &generated).unwrap().unwrap().allowed == expected_mask.allowed);
    }
}
