//! A set of token IDs with one bit per ID, and the sets of one mask.

use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};
use serde_bytes::ByteBuf;

/// Bit `i % 8` of byte `i / 8` stands for token `i`. Missing bytes are zero.
///
/// Clones share the bytes. Copies for all rows of a step would make the leader's heap grow and shrink in every step.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "ByteBuf")]
pub struct TokenSet(Arc<Vec<u8>>);

impl From<ByteBuf> for TokenSet {
    fn from(bytes: ByteBuf) -> Self {
        Self(Arc::new(bytes.into_vec()))
    }
}

impl Serialize for TokenSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl TokenSet {
    /// Bit `i % 32` of word `i / 32` stands for token `i`.
    pub fn from_words(words: &[u32]) -> Self {
        Self(Vec::from_iter(words.iter().map(|word| word.to_le_bytes())).into_flattened().into())
    }

    pub fn contains_token(&self, token_id: u32) -> bool {
        self.0.get(token_id as usize / 8).is_some_and(|byte| byte >> (token_id % 8) & 1 == 1)
    }

    pub(crate) fn compute_union(&self, other: &Self) -> Self {
        let get_byte = |set: &Self, index: usize| set.0.get(index).copied().unwrap_or(0);
        let indexes = 0..self.0.len().max(other.0.len());
        Self(Arc::new(indexes.map(|index| get_byte(self, index) | get_byte(other, index)).collect()))
    }

    /// Calls `update` on the value of each token that is in the set if `is_member`, and otherwise of each that is not.
    pub(crate) fn update_values(&self, values: &mut [f32], is_member: bool, update: impl Fn(f32) -> f32) {
        let (words, last_bytes) = self.0.as_chunks::<8>();
        let mut last_word = [0; 8];
        last_word[..last_bytes.len()].copy_from_slice(last_bytes);
        let words = words.iter().copied().chain([last_word]).map(u64::from_le_bytes).chain(std::iter::repeat(0));
        for (values, word) in values.chunks_mut(64).zip(words) {
            let mut selected_bits = if is_member { word } else { !word } & u64::MAX >> (64 - values.len());
            if selected_bits == u64::MAX {
                values.iter_mut().for_each(|value| *value = update(*value));
                continue;
            }
            while selected_bits != 0 {
                let value = &mut values[selected_bits.trailing_zeros() as usize];
                *value = update(*value);
                selected_bits &= selected_bits - 1;
            }
        }
    }
}

impl Extend<u32> for TokenSet {
    fn extend<I: IntoIterator<Item = u32>>(&mut self, token_ids: I) {
        for token_id in token_ids {
            let (bytes, byte_index) = (Arc::make_mut(&mut self.0), token_id as usize / 8);
            bytes.resize(bytes.len().max(byte_index + 1), 0);
            bytes[byte_index] |= 1 << (token_id % 8);
        }
    }
}

impl FromIterator<u32> for TokenSet {
    fn from_iter<I: IntoIterator<Item = u32>>(token_ids: I) -> Self {
        let mut set = Self::default();
        set.extend(token_ids);
        set
    }
}

/// What a constraint says about the next token.
#[derive(Clone)]
pub struct TokenMask {
    pub allowed: TokenSet,
    /// `None` if every allowed token may replace a masked one.
    pub fallback: Option<Fallback>,
    /// Tokens that are released only if the model's next choices reach a mask without `is_unresolved`. See `Lookahead`.
    pub tentative: Option<TokenSet>,
    /// The output ends with tentative tokens that have not reached a valid prefix.
    pub is_unresolved: bool,
    /// Those tentative tokens have not changed the value, as in `15.0`.
    pub is_redundant: bool,
    /// `Some` in and before a value that no substitute may change. The first selection is then made from all tokens.
    pub invalid: Option<InvalidTokens>,
}

/// The tokens that fail the request if the model selects them, since any substitute would change its value.
#[derive(Clone, Serialize, Deserialize)]
pub enum InvalidTokens {
    /// Those that are neither allowed nor tentative.
    AllMasked,
    Listed(TokenSet),
}

impl From<TokenSet> for TokenMask {
    fn from(allowed: TokenSet) -> Self {
        Self { allowed, fallback: None, tentative: None, is_unresolved: false, is_redundant: false, invalid: None }
    }
}

/// Makes some allowed tokens available only if the model prefers them to masked ones.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fallback {
    /// The tokens of the first draw, whose result is kept if it is allowed. `None` stands for all.
    pub candidates: Option<TokenSet>,
    /// The tokens of the second draw, which follows otherwise. It is never empty.
    pub substitutes: TokenSet,
}
