//! The token tries from which masks are computed.

use std::sync::Arc;

use caldera_sampling::TokenSet;
use llguidance::ParserFactory;
use llguidance::api::ParserLimits;
use llguidance::toktrie::{ApproximateTokEnv, SimpleVob, TokEnv, TokRxInfo, TokTrie};

use crate::numbers::is_number_byte;
use crate::open_strings::may_delimit_string;
use crate::open_values::{
    continues_foreign_number, continues_separated_number, find_negation_prefix, starts_foreign_item,
};
use crate::recognizer::needs_value_check;
use crate::terminators::{may_overlap_tag, spans_end_tag};

pub struct MaskFactory {
    pub parsers: ParserFactory,
    /// The model's tokens. The tries have one more for each byte that lacks its own.
    pub token_count: u32,
    /// By the byte that the token spells.
    pub byte_token_ids: Vec<u32>,
    /// The tokens for which `needs_value_check` holds.
    pub checked_tokens: SimpleVob,
    pub checked_trie: TokTrie,
    /// The tokens that start with a point.
    pub point_tokens: SimpleVob,
    /// The tokens that start with any byte of a number.
    pub number_continuation_tokens: SimpleVob,
    /// The tokens that start with a comma, unless `starts_foreign_item` holds.
    pub comma_tokens: SimpleVob,
    /// The tokens for which `continues_separated_number` holds.
    pub separated_number_tokens: SimpleVob,
    /// The tokens for which `continues_foreign_number` holds.
    pub foreign_number_tokens: SimpleVob,
    /// The tokens for which `may_delimit_string` holds.
    pub string_delimiter_token_ids: Vec<u32>,
    /// The tokens that have a `find_negation_prefix`.
    pub negation_token_ids: Vec<u32>,
    /// The special tokens, and those that start with `<` after any whitespace.
    pub markup_tokens: SimpleVob,
    /// The tokens for which `may_overlap_tag` holds.
    pub tag_token_ids: Vec<u32>,
    /// The tokens that contain `}`.
    pub closing_brace_token_ids: Vec<u32>,
    /// Whether `spans_end_tag` holds for any token.
    pub has_token_spanning_end_tag: bool,
}

impl MaskFactory {
    pub fn from_words(mut words: Vec<Vec<u8>>, stop_token_ids: &[u32]) -> Result<Self, String> {
        let first_stop_token_id = *stop_token_ids.first().ok_or("the model has no end-of-turn token")?;
        let token_count = words.len() as u32;
        let mut byte_token_ids = vec![None; TokTrie::SPECIAL_TOKEN_MARKER.into()];
        for (token_id, word) in words.iter().enumerate() {
            // A vocabulary with byte fallback has its ordinary tokens last, and the model knows those better.
            if let [byte] = word[..]
                && byte != TokTrie::SPECIAL_TOKEN_MARKER
            {
                byte_token_ids[usize::from(byte)] = Some(token_id);
            }
        }
        let mut add_word = |byte: usize| {
            words.push(vec![byte as u8]);
            words.len() - 1
        };
        let byte_token_ids = byte_token_ids.into_iter().enumerate();
        let byte_token_ids = byte_token_ids.map(|(byte, id)| id.unwrap_or_else(|| add_word(byte)) as u32).collect();
        let trie = TokTrie::from(&TokRxInfo::new(words.len() as u32, first_stop_token_id), &words);
        let select_tokens = |is_selected: fn(&[u8]) -> bool| {
            let mut tokens = trie.alloc_token_set();
            words.iter().enumerate().for_each(|(token_id, word)| tokens.set(token_id, is_selected(word)));
            tokens
        };
        let checked_tokens = select_tokens(needs_value_check);
        let markup_tokens =
            select_tokens(|word| matches!(word.trim_ascii_start(), [b'<' | TokTrie::SPECIAL_TOKEN_MARKER, ..]));
        let tag_token_ids = select_tokens(may_overlap_tag).to_list();
        let closing_brace_token_ids = select_tokens(|word| word.contains(&b'}')).to_list();
        let point_tokens = select_tokens(|word| word.starts_with(b"."));
        let number_continuation_tokens = select_tokens(|word| word.first().copied().is_some_and(is_number_byte));
        let comma_tokens = select_tokens(|word| word.starts_with(b",") && !starts_foreign_item(word));
        let separated_number_tokens = select_tokens(continues_separated_number);
        let foreign_number_tokens = select_tokens(continues_foreign_number);
        let string_delimiter_token_ids = select_tokens(may_delimit_string).to_list();
        let negation_token_ids = select_tokens(|word| find_negation_prefix(word).is_some()).to_list();
        // Without a canonical tokenizer, llguidance forces no tokenization, so a mask depends on the token table alone.
        let environment: TokEnv = Arc::new(ApproximateTokEnv::new(trie.with_eos_tokens(stop_token_ids)));
        let mut parsers = ParserFactory::new_simple(&environment).map_err(|error| error.to_string())?;
        // A slow mask delays only its own request, so the limits are above llguidance's defaults for one step of a GPU.
        *parsers.limits_mut() = ParserLimits {
            initial_lexer_fuel: 8_000_000,
            step_lexer_fuel: 8_000_000,
            max_items_in_row: 20_000,
            step_max_items: 1_000_000,
            // With it, the cost of a compilation would depend on the vocabulary.
            precompute_large_lexemes: false,
            // They would hold the schema and the output.
            verbose_errors: false,
            ..ParserLimits::default()
        };
        let checked_trie = trie.filter(&checked_tokens);
        Ok(Self {
            parsers,
            token_count,
            byte_token_ids,
            checked_tokens,
            checked_trie,
            point_tokens,
            number_continuation_tokens,
            comma_tokens,
            separated_number_tokens,
            foreign_number_tokens,
            string_delimiter_token_ids,
            negation_token_ids,
            markup_tokens,
            tag_token_ids,
            closing_brace_token_ids,
            has_token_spanning_end_tag: words.iter().any(|word| spans_end_tag(word)),
        })
    }

    /// Returns a factory with a token for each byte of UTF-8, one stop token, and at least `token_count` IDs.
    pub fn from_bytes(token_count: usize) -> Result<Self, String> {
        let mut words = Vec::from_iter((0..u8::MAX).map(|byte| vec![byte]));
        words.resize(token_count.max(256), Vec::new());
        Self::from_words(words, &[255])
    }

    pub fn get_trie(&self) -> &TokTrie {
        self.parsers.tok_env().tok_trie()
    }

    pub fn encode_bytes(&self, bytes: &[u8]) -> Vec<u32> {
        bytes.iter().map(|&byte| self.byte_token_ids[usize::from(byte)]).collect()
    }

    /// Returns the tokens of `allowed` for which `may_overlap_tag` and `is_selected` hold.
    pub fn select_tag_tokens(&self, allowed: &SimpleVob, mut is_selected: impl FnMut(&[u8]) -> bool) -> SimpleVob {
        let (trie, mut tokens) = (self.get_trie(), self.get_trie().alloc_token_set());
        for &token_id in &self.tag_token_ids {
            tokens.set(token_id as usize, allowed.is_allowed(token_id) && is_selected(trie.token(token_id)));
        }
        tokens
    }

    /// Returns `None` if the model has none of `tokens`.
    pub fn convert_to_model_tokens(&self, mut tokens: SimpleVob) -> Option<TokenSet> {
        (self.token_count..self.get_trie().vocab_size() as u32).for_each(|token_id| tokens.disallow_token(token_id));
        (!tokens.is_zero()).then(|| TokenSet::from_words(tokens.as_slice()))
    }
}
