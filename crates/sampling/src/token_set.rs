//! A set of token IDs with one bit per ID.

use serde::{Deserialize, Serialize};

/// Bit `i % 8` of byte `i / 8` stands for token `i`. Missing bytes are zero.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSet(#[serde(with = "serde_bytes")] Vec<u8>);

impl TokenSet {
    /// Bit `i % 32` of word `i / 32` stands for token `i`.
    pub fn from_words(words: &[u32]) -> Self {
        Self(words.iter().flat_map(|word| word.to_le_bytes()).collect())
    }

    pub fn contains_token(&self, token_id: u32) -> bool {
        self.0.get(token_id as usize / 8).is_some_and(|byte| byte >> (token_id % 8) & 1 == 1)
    }

    /// Calls `update` on the value of each token that is in the set if `is_member`, and otherwise of each that is not.
    pub(crate) fn update_values(&self, values: &mut [f32], is_member: bool, update: impl Fn(f32) -> f32) {
        for (values, &byte) in values.chunks_mut(8).zip(self.0.iter().chain(std::iter::repeat(&0))) {
            let selected_bits = if is_member { byte } else { !byte };
            if selected_bits == u8::MAX {
                values.iter_mut().for_each(|value| *value = update(*value));
            } else if selected_bits != 0 {
                for (bit_index, value) in values.iter_mut().enumerate() {
                    *value = if selected_bits >> bit_index & 1 == 1 { update(*value) } else { *value };
                }
            }
        }
    }
}

impl Extend<u32> for TokenSet {
    fn extend<I: IntoIterator<Item = u32>>(&mut self, token_ids: I) {
        for token_id in token_ids {
            let byte_index = token_id as usize / 8;
            self.0.resize(self.0.len().max(byte_index + 1), 0);
            self.0[byte_index] |= 1 << (token_id % 8);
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
