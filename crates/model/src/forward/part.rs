//! The forward pass through one `ModelPart`, on a single rank.

use caldera_checkpoint::{ModelConfig, ModelPart};
use caldera_collective::CollectiveError;
use caldera_kernels::TokenSelections;

use super::streams::get_residual_row_length;
use super::{BatchLayout, BatchState, Executor, Segment, Stage, count_stages};
use crate::mixers::{SharedEntries, predict_selection_byte_count};

/// What the rows of a segment pass from one part of the model to the next.
#[derive(Default)]
pub struct SegmentState {
    /// The embeddings, or else a result of `Residual::get_layer_state`.
    residual: Vec<f32>,
    has_embeddings: bool,
    selections: Option<TokenSelections>,
    entries: SharedEntries,
    /// The first row in which any part saw a non-finite or out-of-range value.
    pub first_failed_row: Option<usize>,
}

impl SegmentState {
    pub fn predict_row_byte_count(config: &ModelConfig) -> usize {
        get_residual_row_length(config) * size_of::<f32>() + predict_selection_byte_count(config)
    }
}

impl Executor<'_> {
    /// Takes `segment` through `part`, whose model is the executor's shard. The next part receives only the output rows,
    /// and after `ModelPart::OutputHead`, `batch` has their logits.
    pub fn run_part(
        &mut self,
        batch: &mut BatchState,
        part: ModelPart,
        segment: Segment,
        state: &mut SegmentState,
    ) -> Result<(), CollectiveError> {
        if part == ModelPart::Embedding {
            self.begin_batch(batch, &[segment], BatchLayout::default());
            state.residual = batch.buffers[0].residual.get_values_mut().to_vec();
            state.has_embeddings = true;
            return Ok(());
        }
        // The other parts have one embedding for all tokens, which `state` overwrites.
        let config = &self.shard.config;
        let row_length = if state.has_embeddings { config.hidden_size } else { get_residual_row_length(config) };
        let token_ids = &segment.token_ids[segment.token_ids.len() - state.residual.len() / row_length..];
        self.begin_batch(
            batch,
            &[Segment { token_ids, image_rows: &[], state_pages: None, ..segment }],
            BatchLayout::default(),
        );
        let [micro_batch] = batch.get_micro_batches_mut() else { return Ok(()) };
        match std::mem::take(&mut state.has_embeddings) {
            true => micro_batch.residual.get_values_mut().copy_from_slice(&state.residual),
            false => micro_batch.residual.restore_layer_state(&state.residual),
        }
        if part == ModelPart::OutputHead {
            micro_batch.normalize_rows(&self.get_layer_context(), Stage::OutputHead)?;
            batch.compute_logits(&self.get_layer_context());
            return Ok(());
        }
        micro_batch.mixers.swap_selections(self.shard, &mut state.selections, &mut state.entries);
        self.run_batches(&mut [(batch, 0..count_stages(1))])?;
        batch.buffers[0].mixers.swap_selections(self.shard, &mut state.selections, &mut state.entries);
        let failed_row = batch.list_row_failures().position(|has_failed| has_failed);
        state.first_failed_row = state.first_failed_row.into_iter().chain(failed_row).min();
        state.residual.clear();
        let residual = &batch.buffers[0].residual;
        state.residual.extend_from_slice(residual.get_layer_state(0..residual.get_row_count()));
        Ok(())
    }
}
