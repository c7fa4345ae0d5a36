//! The sequences of an epoch with their pages. The parts of the scheduler decide about it, and keep their own state.

use std::collections::{BTreeMap, HashMap, HashSet};

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::NodeId;

use super::options::SchedulerOptions;
use super::sequence::{MAX_SHORT_PROMPT_TOKEN_COUNT, Sequence};
use super::time_share::DecodeLoad;
use crate::api::{GenerationEvent, GroupLimits};
use crate::block_manager::BlockManager;
use crate::monitor::SchedulerStatistics;
use crate::protocol::{DiskReport, GenerationId, MAX_STEP_ROW_COUNT};

/// Steps that only load pages may lengthen a gap to this time, plus one step.
const MAX_LOAD_PAUSE_NS: u64 = 120_000_000;
/// An owner with several long prompts, such as the tool results of its agents, counts as this many owners.
const QUEUED_PROMPTS_WEIGHT: f64 = 1.5;

/// Returns the most rows that a step may sample. One rank may send their logits and token sets in one message.
pub fn get_max_sampled_row_count(vocabulary_size: usize) -> usize {
    // Each set of `TokenSets` has one bit for each token, its padding and its length.
    let row_byte_count = vocabulary_size * size_of::<f32>() + 5 * (vocabulary_size / 8 + 32);
    (caldera_collective::MAX_PAYLOAD_BYTE_COUNT / row_byte_count).min(MAX_STEP_ROW_COUNT)
}

pub struct Workload {
    pub options: SchedulerOptions,
    pub limits: GroupLimits,
    /// Running and waiting ones, in order of arrival.
    pub sequences: Vec<Sequence>,
    /// Of the sequences with `is_prefill_only`, in ascending order. Each new request is compared with these alone.
    pub spare_prefill_indexes: Vec<usize>,
    pub blocks: BlockManager,
    /// For the coordinator.
    pub events: Vec<GenerationEvent>,
    pub statistics: SchedulerStatistics,
    /// The time of the latest plan.
    pub now_ns: u64,
    /// The completed batches of this epoch.
    pub batch_count: u64,
}

impl Workload {
    pub fn add_sequence(&mut self, mut sequence: Sequence) {
        self.blocks.add_sequence(&sequence.generation, &sequence.token_ids);
        sequence.max_hit_count = self.blocks.find_exclusive_start(&sequence.generation).unwrap_or(usize::MAX);
        self.spare_prefill_indexes.extend(sequence.is_prefill_only.then_some(self.sequences.len()));
        self.sequences.push(sequence);
    }

    pub fn take_sequence(&mut self, index: usize) -> Sequence {
        self.spare_prefill_indexes.retain(|&other| other != index);
        self.spare_prefill_indexes.iter_mut().filter(|other| **other > index).for_each(|other| *other -= 1);
        self.sequences.remove(index)
    }

    /// Returns how many of `ids` there are. The caller removes them from the end, which moves no other sequence.
    pub fn move_sequences_to_end(&mut self, ids: &HashSet<GenerationId>) -> usize {
        let moved = Vec::from_iter(self.sequences.extract_if(.., |sequence| ids.contains(&sequence.generation.id)));
        let moved_count = moved.len();
        self.sequences.extend(moved.into_iter().rev());
        self.spare_prefill_indexes =
            (0..self.sequences.len()).filter(|&index| self.sequences[index].is_prefill_only).collect();
        moved_count
    }

    pub fn find_sequence(&self, id: GenerationId) -> Option<usize> {
        self.sequences.iter().position(|sequence| sequence.generation.id == id)
    }

    pub fn is_in_batch(&self, sequence: &Sequence) -> bool {
        sequence.has_slot && sequence.count_pending_image_rows() == 0 && self.blocks.is_ready(sequence.generation.id)
    }

    pub fn has_batch(&self) -> bool {
        self.sequences.iter().any(|sequence| self.is_in_batch(sequence))
    }

    pub fn get_sampled_row_limit(&self) -> usize {
        get_max_sampled_row_count(self.limits.vocabulary_size).min(self.options.max_step_row_count)
    }

    /// Returns the most drafts or forced tokens that `sequence` can get in a step. They need reserved pages, and the token
    /// that is sampled after them must not exceed the length at which the sequence would end without them.
    pub fn get_max_draft_count(&self, sequence: &Sequence) -> usize {
        if sequence.has_tentative_tokens() {
            return 0;
        }
        let generation = &sequence.generation;
        let final_length = generation.get_length_limit(self.limits.context_length).min(self.limits.kv_token_capacity);
        self.blocks.get_max_draft_end(generation.id).min(final_length - 1).saturating_sub(sequence.token_ids.len())
    }

    fn has_interactive_slot(&self) -> bool {
        self.sequences.iter().any(|sequence| sequence.has_slot && !sequence.is_batch())
    }

    /// A batch prompt is expedited only beside batch streams. One that waits for a slot needs no prefill time.
    pub fn has_expedited_prompt(&self) -> bool {
        let has_interactive_slot = self.has_interactive_slot();
        self.sequences.iter().any(|sequence| {
            sequence.is_expedited == Some(true)
                && !sequence.needs_slot()
                && !(sequence.is_batch() && has_interactive_slot)
        })
    }

    pub fn get_granted_prefill_ns(&self, decode: &DecodeLoad) -> f64 {
        // The batch class has a smaller weight only beside interactive streams.
        let has_interactive_slot = self.has_interactive_slot();
        let mut long_prompt_counts = BTreeMap::new();
        for sequence in self.sequences.iter().filter(|sequence| sequence.needs_prefill_time()) {
            *long_prompt_counts.entry(sequence.generation.get_account()).or_insert(0) +=
                usize::from(sequence.is_long_prompt() && !(sequence.is_batch() && has_interactive_slot));
        }
        let weights = long_prompt_counts.into_iter().map(|((_, class), count)| match count {
            2.. => QUEUED_PROMPTS_WEIGHT,
            _ if has_interactive_slot => class.get_weight(),
            _ => 1.0,
        });
        let min_ns = if self.has_expedited_prompt() { decode.get_expedited_prefill_ns() } else { 0.0 };
        self.options.get_prefill_time_ns(decode, weights.sum()).max(min_ns)
    }

    /// Returns whether the next step should only load pages, because the disks deliver more than one step takes.
    /// Streams that an outage has interrupted have waited for seconds, so the gaps of those that have already continued
    /// matter less. See journal/kv-disk.md.
    pub fn should_only_load(&self, now_ns: u64) -> bool {
        let streams = self.sequences.iter().filter(|sequence| self.is_in_batch(sequence));
        self.blocks.has_load_backlog()
            && self
                .sequences
                .iter()
                .any(|sequence| sequence.is_resuming && self.blocks.is_loading(sequence.generation.id))
            && streams
                .filter_map(|sequence| sequence.last_token_ns)
                .min()
                .is_some_and(|time_ns| now_ns < time_ns + MAX_LOAD_PAUSE_NS)
    }

    /// Lets the prompts use what other sequences have cached since the last step. It skips those with rows in progress.
    pub fn match_prefixes(&mut self, is_in_chunk: impl Fn(GenerationId) -> bool) {
        for sequence in &mut self.sequences {
            let id = sequence.generation.id;
            sequence.arrival_ns.get_or_insert(self.now_ns);
            if !sequence.is_running() {
                sequence.computed_count = self.blocks.count_cached_tokens(id);
            } else if sequence.get_pending_count() > 1 && !is_in_chunk(id) {
                let computed_count = self.blocks.match_prefix(id, &sequence.token_ids);
                self.statistics.cached_token_total += (computed_count - sequence.computed_count) as u64;
                sequence.record_match(computed_count);
                // It got its slot for pages on disk, which could not all be read.
                sequence.has_slot &= self.blocks.is_loading(id)
                    || sequence.get_pending_count() <= MAX_SHORT_PROMPT_TOKEN_COUNT
                        && sequence.count_pending_image_rows() == 0;
            }
            sequence.release_encoded_tiles();
        }
    }

    /// Counts the pages that other requests retain on any disk as cache hits. It must precede the tokens of the step of
    /// `reports`, after which the coordinator accepts no higher count.
    pub fn record_shared_pages(&mut self, reports: &[(NodeId, DiskReport)], now_ns: u64) {
        let mut page_counts = HashMap::<GenerationId, usize>::new();
        for &(id, page_count) in reports.iter().flat_map(|(_, report)| &report.shared_page_counts) {
            page_counts.entry(id).and_modify(|count| *count = page_count.max(*count)).or_insert(page_count);
        }
        if page_counts.is_empty() {
            return;
        }
        for sequence in &mut self.sequences {
            if let Some(page_count) = page_counts.get(&sequence.generation.id) {
                sequence.raise_max_hit_count(page_count.saturating_mul(PAGE_TOKEN_COUNT));
            }
        }
        self.report_progress(now_ns);
    }

    /// Adds the `Progress` events that are due.
    pub fn report_progress(&mut self, now_ns: u64) {
        let is_reported =
            |other: &&mut Sequence| other.is_running() && !other.is_prefill_only && other.last_token_ns.is_none();
        let prompts = self.sequences.iter_mut().filter(is_reported);
        self.events.extend(prompts.filter_map(|sequence| sequence.report_progress(now_ns)));
    }

    pub fn get_statistics(&self) -> SchedulerStatistics {
        let requests = self.sequences.iter().filter(|sequence| !sequence.is_prefill_only);
        let running = requests.clone().filter(|sequence| sequence.is_running());
        SchedulerStatistics {
            queued_count: requests.count() - running.clone().count(),
            sessions: running.map(Sequence::get_statistics).collect(),
            kv_page_count: self.blocks.get_page_count(),
            reserved_page_count: self.blocks.get_page_count() - self.blocks.count_unreserved_pages(),
            cached_page_count: self.blocks.get_idle_count(),
            incomplete_page_count: self.blocks.count_incomplete_pages(),
            ..self.statistics
        }
    }
}
