//! Detects a rank whose copy of the replicated state or weights differs from that of the others.
//!
//! Without row owners, every rank computes the whole residual, so its checksum covers the embeddings, norms and routers.
//! With them, only the final residual is replicated. The checksum then also takes the embeddings of all rows, the norm
//! weights, and each router's logits for a probe row.

use super::Stage;
use crate::ModelShard;
use crate::layers::{LayerContext, StageInput};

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

    /// Takes `values` unless one is not finite, because the bits of a NaN depend on the instruction set.
    pub fn add_values(&mut self, values: &[f32]) {
        if values.iter().all(|value| value.is_finite()) {
            self.add_bytes(bytemuck::cast_slice(values));
        }
    }

    pub fn add_embeddings(&mut self, context: &LayerContext, token_ids: &[u32]) {
        let weights = &context.shard.weights;
        self.add_word(weights.replicated_checksum);
        token_ids.iter().for_each(|&token_id| self.add_word(weights.embedding.get_row_checksum(token_id).into()));
    }

    /// Takes the vectors that prepare the input of `stage`, and returns the probe row. For an MLP stage, that row of
    /// `input` gets the norm weights.
    pub fn add_norm(&mut self, shard: &ModelShard, stage: Stage, input: &mut StageInput) -> usize {
        let (probe_row, norm_weight) = (input.rows.len(), stage.get_norm_weight(shard));
        self.add_bytes(bytemuck::cast_slice(norm_weight));
        self.add_bytes(bytemuck::cast_slice(stage.get_residual_bias(shard).unwrap_or_default()));
        if let Stage::Mlp(layer_index) = stage
            && let Some(router) = &shard.weights.layers[layer_index].router
        {
            self.add_bytes(bytemuck::cast_slice(router.selection_bias.as_deref().unwrap_or_default()));
            shard.kernels.write_row(&mut input.activations, probe_row, norm_weight);
        }
        probe_row
    }
}
