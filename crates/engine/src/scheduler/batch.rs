//! The step of the sequences that have a slot: a row for each decoding one, then drafts, then rows of short prompts.

use super::assignment::AttentionWork;
use super::time_share::DecodeLoad;
use super::workload::Workload;
use crate::cost_model::StepLoad;
use crate::draft::DraftPrices;

#[derive(Clone)]
pub struct BatchEntry {
    pub sequence_index: usize,
    /// Its position in the order of service.
    pub rank: usize,
    /// Known tokens, without the drafts.
    pub row_count: usize,
    /// If they are the tentative tokens of the sequence, only the last row is sampled.
    pub drafts: Vec<u32>,
}

#[derive(Clone, Default)]
pub struct Batch {
    /// Decode entries, then prefill entries.
    pub entries: Vec<BatchEntry>,
    pub decode_count: usize,
    /// The short prompts that could have rows.
    pub prompt_count: usize,
    /// See `Rotation::is_only_burst`.
    pub is_only_burst: bool,
    /// Prefill fills the step up to this row count, whatever the predicted time.
    pub min_row_count: usize,
    /// See `TimeShare::has_deferred_prompts`.
    pub has_deferred_prompts: bool,
    pub load: StepLoad,
    /// The load without prefill.
    pub decode_load: StepLoad,
    /// For each decode entry, unless speculation is disabled.
    pub draft_prices: Vec<DraftPrices>,
}

impl Batch {
    pub fn list_attention_work<'a>(&self, Workload { sequences, blocks, .. }: &'a Workload) -> Vec<AttentionWork<'a>> {
        let describe_entry = |entry: &BatchEntry| {
            let sequence = &sequences[entry.sequence_index];
            let (pages, row_count) = (blocks.get_pages(sequence.generation.id), entry.row_count + entry.drafts.len());
            AttentionWork {
                pages,
                context_length: sequence.computed_count,
                row_count,
                missing_nodes: blocks.get_missing_nodes(sequence.generation.id),
            }
        };
        self.entries.iter().map(describe_entry).collect()
    }

    /// Returns the most rows with the drafts and forced tokens. Each prompt with a slot may sample one more.
    pub fn get_max_decode_row_count(&self, workload: &Workload) -> usize {
        workload.get_sampled_row_limit().saturating_sub(self.prompt_count)
    }

    /// Returns the decoding sequences as the division of time sees them, or `None` if there are none.
    pub fn describe_decode(&self, workload: &Workload, step_ns: f64) -> Option<DecodeLoad> {
        let sequences = self.entries[..self.decode_count].iter().map(|entry| &workload.sequences[entry.sequence_index]);
        let tokens_per_step = sequences.map(|sequence| sequence.mean_tokens_per_step).reduce(f64::min)?;
        Some(DecodeLoad { sequence_count: self.decode_count, step_ns, tokens_per_step })
    }
}
