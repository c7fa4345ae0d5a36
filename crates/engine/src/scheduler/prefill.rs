//! Prefill by layer. A large chunk of one long prompt passes a few layers between two decode steps, so that gaps stay
//! short and each weight is read once per chunk. See journal/prefill-by-layer.md.

use std::ops::Range;

use super::Scheduler;
use super::assignment::AttentionWork;
use super::cost_model::StepLoad;
use super::time_share::{IDLE_STEP_FACTOR, IDLE_STEP_NS};
use crate::api::{GenerationEvent, GenerationId, Refusal};
use crate::plan::{PlannedSegment, StepOutcome};

/// Predictions hold only near measured loads, so beside decode, chunks start at this size and at most double.
pub const FIRST_CHUNK_ROW_COUNT: usize = 128;
/// A chunk has this many rows whatever their predicted time. They also show the cost model what rows cost.
const MIN_CHUNK_ROW_COUNT: usize = 16;
/// The duration of a step while no request has a slot. A new request waits for its end.
const IDLE_CHUNK_STEP_NS: f64 = 50e6;
/// The last layer only stores KV, so it costs about this fraction of another.
const LAST_LAYER_COST: f64 = 0.25;

/// Rows of a long prompt on their way through the layers. They are never its last, so they sample nothing.
pub struct Chunk {
    pub id: GenerationId,
    segment: PlannedSegment,
    load: StepLoad,
    pub next_layer_index: usize,
    /// The duration of one layer: predicted at first, and then measured.
    layer_ns: f64,
    /// The duration of its steps so far.
    elapsed_ns: f64,
    /// No step of it has also transferred pages.
    is_timed: bool,
    /// It was sized while nothing decoded.
    has_idle_size: bool,
}

/// Returns the greatest count in `low..=high` that satisfies the monotonic `fits`, or `low`.
pub fn find_greatest_count(mut low: usize, mut high: usize, fits: impl Fn(usize) -> bool) -> usize {
    while low < high {
        let middle = (low + high).div_ceil(2);
        if fits(middle) { low = middle } else { high = middle - 1 }
    }
    low
}

impl Scheduler<'_> {
    /// Returns the cost of `layers` as a multiple of that of one whole layer.
    fn get_layer_cost(&self, layers: &Range<usize>) -> f64 {
        let has_cheap_layer = layers.end == self.layer_count && self.layer_count > 1;
        layers.len() as f64 - if has_cheap_layer { 1.0 - LAST_LAYER_COST } else { 0.0 }
    }

    /// Returns the next layers of a chunk if it is their turn.
    pub(super) fn plan_chunk_step(&mut self) -> Option<(PlannedSegment, Range<usize>)> {
        let is_idle = !self.sequences.iter().any(|sequence| self.is_in_batch(sequence));
        let max_pause_ns = match self.last_decode.filter(|_| !is_idle) {
            Some(decode) => decode.get_max_pause_ns(),
            None => IDLE_STEP_NS,
        };
        let has_streams = max_pause_ns != IDLE_STEP_NS;
        self.chunk.take_if(|chunk| has_streams && chunk.has_idle_size && chunk.layer_ns > max_pause_ns);
        if self.chunk.is_none() {
            self.chunk = self.create_chunk(max_pause_ns, has_streams);
        }
        let Some(chunk) = &self.chunk else {
            self.time_credit.chunk_ns = 0.0;
            return None;
        };
        let (first_layer_index, credit_ns) = (chunk.next_layer_index, &mut self.time_credit.chunk_ns);
        *credit_ns = if is_idle { IDLE_CHUNK_STEP_NS } else { credit_ns.min(max_pause_ns.max(chunk.layer_ns)) };
        let credit_ns = *credit_ns;
        let fits = |end| self.get_layer_cost(&(first_layer_index..end)) * chunk.layer_ns <= credit_ns;
        if !is_idle && (self.was_chunk_step || !fits(first_layer_index + 1)) {
            return None;
        }
        let end_layer_index = find_greatest_count(first_layer_index + 1, self.layer_count, fits);
        Some((chunk.segment.clone(), first_layer_index..end_layer_index))
    }

    /// Returns the largest chunk of the next long prompt of which one layer takes at most `max_layer_ns`.
    fn create_chunk(&mut self, max_layer_ns: f64, has_streams: bool) -> Option<Chunk> {
        let is_ready =
            |sequence: &super::Sequence| sequence.is_running() && self.blocks.is_ready(sequence.generation.id);
        let index = self.prefill_queue.find_next_prompt(&self.sequences, is_ready)?;
        let (sequence, total_cost) = (&self.sequences[index], self.get_layer_cost(&(0..self.layer_count)));
        let (id, first_position) = (sequence.generation.id, sequence.computed_count);
        let get_load = |row_count| StepLoad::default().add_prefill(first_position, row_count);
        let predict_layer_ns = |row_count| self.cost_models.chunk.predict_ns(&get_load(row_count)) / total_cost;
        // On a slow group, the fixed cost of a layer alone may reach the limit.
        let max_layer_ns =
            if has_streams { max_layer_ns } else { max_layer_ns.max(IDLE_STEP_FACTOR * predict_layer_ns(1)) };
        let row_limit = self.options.max_prefill_row_count.min(super::MAX_CHUNK_ROW_COUNT);
        let row_limit = if has_streams { row_limit.min(self.chunk_row_limit) } else { row_limit };
        let max_row_count = find_greatest_count(MIN_CHUNK_ROW_COUNT.min(row_limit), row_limit, |row_count| {
            predict_layer_ns(row_count) <= max_layer_ns
        });
        // Equal chunks avoid a small last one, which would read the weights for a few rows.
        let remaining_count = sequence.get_pending_count() - 1;
        let row_count = remaining_count.div_ceil(remaining_count.div_ceil(max_row_count));
        let (load, layer_ns) = (get_load(row_count), predict_layer_ns(row_count));

        let token_ids = sequence.token_ids[first_position..][..row_count].to_vec();
        let pages = self.blocks.allocate_slots(id, first_position + row_count).to_vec();
        let work = AttentionWork {
            pages: &pages,
            context_length: first_position,
            row_count,
            missing_nodes: self.blocks.get_missing_nodes(id),
        };
        let attention_split = self.assigner.assign_attention(&[work])[0];
        let segment = PlannedSegment { token_ids, first_position, pages, attention_split, ..PlannedSegment::default() };
        self.sequences[index].has_had_chunk = true;
        let has_idle_size = !has_streams;
        Some(Chunk { id, segment, load, next_layer_index: 0, layer_ns, elapsed_ns: 0.0, is_timed: true, has_idle_size })
    }

    /// `duration_ns` is `None` if the step also transferred pages.
    pub(super) fn complete_chunk_step(
        &mut self,
        layers: Range<usize>,
        outcome: &StepOutcome,
        duration_ns: Option<f64>,
    ) {
        let layer_cost = self.get_layer_cost(&layers);
        let mut chunk = self.chunk.take().expect("the step had a chunk");
        chunk.next_layer_index = layers.end;
        chunk.is_timed &= duration_ns.is_some();
        let duration_ns = duration_ns.unwrap_or(layer_cost * chunk.layer_ns);
        chunk.elapsed_ns += duration_ns;
        // A paused rank must not make the next layer wait for credit that it does not need.
        chunk.layer_ns = (duration_ns / layer_cost).min(2.0 * chunk.layer_ns);
        self.time_credit.record_chunk_step(duration_ns);
        if layers.end < self.layer_count {
            self.statistics.chunk_pause_total += 1;
            self.chunk = Some(chunk);
            return;
        }

        let Chunk { id, load, elapsed_ns, .. } = chunk;
        if chunk.is_timed {
            let is_outlier = self.cost_models.chunk.is_outlier(&load, elapsed_ns);
            let row_limit = if is_outlier { 0 } else { self.chunk_row_limit.max(2 * load.row_count) };
            self.chunk_row_limit = row_limit.max(FIRST_CHUNK_ROW_COUNT);
            self.cost_models.chunk.record_step(&load, elapsed_ns);
        }
        let index = self.find_sequence(id).expect("a chunk ends with its sequence");
        if outcome.segments[0].has_failed {
            self.events.push(GenerationEvent::Failed { id, cause: Refusal::NonFiniteValue });
            return self.remove_sequence(index);
        }
        let sequence = &mut self.sequences[index];
        sequence.computed_count += load.row_count;
        self.blocks.commit_tokens(id, &sequence.token_ids, sequence.computed_count);
        self.prefill_queue.record_service(sequence, load.row_count);
        self.statistics.prefill_token_total += load.row_count as u64;
    }
}
