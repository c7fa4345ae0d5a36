//! Measures how far each KV type moves a model's predictions from those of a baseline. Like the streaming reference, it loads
//! one part of the model at a time, so the model may exceed the memory.

use caldera_checkpoint::{Checkpoint, ModelPart, run_in_parallel};
use caldera_kernels::{Kernels, PAGE_TOKEN_COUNT};
use caldera_model::{AttentionSplit, BatchState, Executor, ModelShard, Numerics, Segment, SegmentState, StepTimer};
use caldera_system::{MAX_THREAD_COUNT, ThreadPool, WaitPolicy, release_free_memory};

use super::streaming::allocate_states;
use super::{CHUNK_ROW_COUNT, Reference, create_pool};
use crate::error::LoadError;

/// One position's prediction against that of the baseline.
#[derive(Clone, Copy, Debug)]
pub struct Divergence {
    /// In nats. NaN if either computation had a non-finite value.
    pub kl_divergence: f64,
    pub has_equal_top_token: bool,
}

pub struct DivergenceMeasurement<'a> {
    /// One sequence within the context length and the vocabulary of both models.
    pub token_ids: &'a [u32],
    pub kernels: Kernels,
    pub thread_count: usize,
    pub report_progress: &'a dyn Fn(&Checkpoint, ModelPart),
}

/// The inputs of a model's output head.
struct HiddenStates {
    head: ModelShard,
    /// Indexed `[variant][chunk]`.
    states: Vec<Vec<SegmentState>>,
}

struct Distribution {
    log_probabilities: Vec<f64>,
    top_token_id: usize,
}

impl Distribution {
    fn from_logits(logits: &[f32]) -> Self {
        let max_logit = logits.iter().copied().fold(f32::NEG_INFINITY, f32::max);
        let total: f64 = logits.iter().map(|logit| f64::from(libm::expf(logit - max_logit))).sum();
        let offset = f64::from(max_logit) + libm::log(total);
        Self {
            log_probabilities: logits.iter().map(|&logit| f64::from(logit) - offset).collect(),
            top_token_id: logits.iter().position(|&logit| logit == max_logit).unwrap_or(usize::MAX),
        }
    }

    fn measure_divergence(&self, actual: &Self) -> Divergence {
        let pairs = self.log_probabilities.iter().zip(&actual.log_probabilities);
        // Adding `q - p`, whose sum is zero, to each `p * ln(p / q)` avoids cancellation between the terms.
        let terms = pairs.map(|(&expected, actual)| match actual - expected {
            difference @ ..=1.0 => f64::from(libm::expf(expected as f32)) * (libm::expm1(difference) - difference),
            difference => libm::exp(*actual) - libm::exp(expected) * (1.0 + difference),
        });
        Divergence { kl_divergence: terms.sum(), has_equal_top_token: self.top_token_id == actual.top_token_id }
    }
}

impl DivergenceMeasurement<'_> {
    /// Returns the divergences of `model` with each of `variants`, which have one precision, indexed `[variant][position]`.
    pub fn measure_divergences(
        &self,
        (baseline, baseline_numerics): (&Checkpoint, Numerics),
        model: &Checkpoint,
        variants: &[Numerics],
    ) -> Result<Vec<Vec<Divergence>>, LoadError> {
        let pool = create_pool(self.thread_count.min(MAX_THREAD_COUNT), WaitPolicy::Park);
        let mut expected = self.run_layers(&pool, baseline, &[baseline_numerics])?;
        let mut actual = self.run_layers(&pool, model, variants)?;
        let mut rows = vec![Vec::new(); self.token_ids.len()];
        for (chunk_index, rows) in rows.chunks_mut(CHUNK_ROW_COUNT).enumerate() {
            let expected_logits = self.compute_logits(&pool, &mut expected, chunk_index)?;
            let actual_logits = self.compute_logits(&pool, &mut actual, chunk_index)?;
            run_in_parallel(self.thread_count, rows.iter_mut().enumerate(), |(): &mut (), (index, row)| {
                let expected = Distribution::from_logits(&expected_logits[0][index]);
                let distributions = actual_logits.iter().map(|logits| Distribution::from_logits(&logits[index]));
                row.extend(distributions.map(|actual| expected.measure_divergence(&actual)));
                Ok::<_, LoadError>(())
            })?;
        }
        Ok((0..variants.len()).map(|index| rows.iter().map(|row| row[index]).collect()).collect())
    }

    fn select_chunk<'b>(&'b self, chunk_index: usize, pages: &'b [u32]) -> Segment<'b> {
        let first_position = chunk_index * CHUNK_ROW_COUNT;
        let end_position = self.token_ids.len().min(first_position + CHUNK_ROW_COUNT);
        Segment {
            image_rows: &[],
            state_pages: None,
            token_ids: &self.token_ids[first_position..end_position],
            first_position,
            pages: &pages[..end_position.div_ceil(PAGE_TOKEN_COUNT)],
            attention_split: AttentionSplit::Heads,
            output_row_count: end_position - first_position,
        }
    }

    fn list_pages(&self) -> Vec<u32> {
        Vec::from_iter(0..self.token_ids.len().div_ceil(PAGE_TOKEN_COUNT) as u32)
    }

    fn run_layers(
        &self,
        pool: &ThreadPool,
        model: &Checkpoint,
        variants: &[Numerics],
    ) -> Result<HiddenStates, LoadError> {
        let create_states = |_| self.token_ids.chunks(CHUNK_ROW_COUNT).map(|_| SegmentState::default()).collect();
        let (mut states, pages): (Vec<Vec<_>>, _) = (variants.iter().map(create_states).collect(), self.list_pages());
        let load_part = |part: &Checkpoint| Reference::load(part, self.kernels, variants[0], self.thread_count);
        for part in ModelPart::list_parts(model.get_config().layer_count).filter(|&part| part != ModelPart::OutputHead)
        {
            (self.report_progress)(model, part);
            let checkpoint = model.select_part(part);
            let mut shard = load_part(&checkpoint)?.shard;
            for (&numerics, states) in variants.iter().zip(&mut states) {
                shard = ModelShard::new(&checkpoint, shard.share, shard.weights, self.kernels, numerics)?;
                let (mut batch, mut layer_states) = (BatchState::default(), allocate_states(&shard, pages.len())?);
                for (chunk_index, state) in states.iter_mut().enumerate() {
                    Executor::with_single_rank(&shard, pool, &mut layer_states, &mut StepTimer::default())
                        .run_part(&mut batch, part, self.select_chunk(chunk_index, &pages), state)
                        .expect("this machine has a memory error");
                }
            }
            drop(shard);
            release_free_memory();
        }
        Ok(HiddenStates { head: load_part(&model.select_part(ModelPart::OutputHead))?.shard, states })
    }

    /// The result is indexed `[variant][row]`. The logits of a failed row and of all later ones are NaN.
    fn compute_logits(
        &self,
        pool: &ThreadPool,
        HiddenStates { head, states }: &mut HiddenStates,
        chunk_index: usize,
    ) -> Result<Vec<Vec<Vec<f32>>>, LoadError> {
        let (pages, mut batch) = (self.list_pages(), BatchState::default());
        let mut layer_states = allocate_states(head, pages.len())?;
        let compute_rows = |states: &mut Vec<SegmentState>| {
            let state = &mut states[chunk_index];
            Executor::with_single_rank(head, pool, &mut layer_states, &mut StepTimer::default())
                .run_part(&mut batch, ModelPart::OutputHead, self.select_chunk(chunk_index, &pages), state)
                .expect("this machine has a memory error");
            let mut rows: Vec<_> = batch.list_logits().map(<[f32]>::to_vec).collect();
            rows.iter_mut().skip(state.first_failed_row.unwrap_or(usize::MAX)).for_each(|row| row.fill(f32::NAN));
            rows
        };
        Ok(states.iter_mut().map(compute_rows).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divergence_has_its_closed_form_and_ignores_an_offset() {
        let expected = Distribution::from_logits(&[libm::logf(0.75), libm::logf(0.25)]);
        let actual = Distribution::from_logits(&[9.0 + libm::logf(0.4), 9.0 + libm::logf(0.6)]);
        let Divergence { kl_divergence, has_equal_top_token } = expected.measure_divergence(&actual);
        assert!((kl_divergence - 0.75 * libm::log(0.75 / 0.4) - 0.25 * libm::log(0.25 / 0.6)).abs() < 1e-5);
        assert!(!has_equal_top_token);
        assert!(expected.measure_divergence(&Distribution::from_logits(&[f32::NAN; 2])).kl_divergence.is_nan());
    }
}
