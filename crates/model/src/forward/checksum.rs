//! Detects a rank whose copy of the replicated state or weights differs from that of the others.
//!
//! The checksum of a batch takes the residual, and the checksums with which the embedding rows, norms and routers were
//! loaded. The residual alone would miss those: a wrong weight changes one partial sum, which every rank then adds.

use crate::RankWeights;

#[derive(Clone, Copy, Default)]
pub struct Checksum(u64);

impl Checksum {
    pub fn get_value(self) -> u64 {
        self.0
    }

    fn add_word(&mut self, word: u64) {
        self.0 = (self.0.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        let (words, tail) = bytes.as_chunks();
        let get_term =
            |(index, word): (usize, &[u8; 4])| u64::from(u32::from_le_bytes(*word)) * u64::from(index as u32 * 2 + 1);
        self.add_word(words.iter().enumerate().map(get_term).fold(1, u64::wrapping_add));
        tail.iter().for_each(|&byte| self.add_word(byte.into()));
    }

    pub fn from_weights(weights: &RankWeights, token_ids: &[u32]) -> Self {
        let mut checksum = Self(weights.replicated_checksum);
        token_ids.iter().for_each(|&token_id| checksum.add_word(weights.embedding.get_row_checksum(token_id).into()));
        checksum
    }
}
