//! Prefill by stage. A large chunk of long prompts passes a few stages between two decode steps, so that gaps stay
//! short and each weight is read once per chunk. See journal/prefill-by-layer.md.
//!
//! Where decode waits long enough for its links, the ranks compute the chunk's next stage in those waits, in prefill
//! tasks, and a step of the chunk has only its collectives. See journal/background-prefill.md.

use std::ops::Range;

use caldera_model::count_stages;

use super::assignment::Assigner;
use super::chunk::{
    COLLECTIVE_FRACTION, Chunk, ChunkPart, PromptRows, StageTimes, compute_load, predict_stage_times, weigh_stages,
};
use super::prefill_queue::PrefillQueue;
use super::sequence::Sequence;
use super::time_share::{IDLE_STEP_FACTOR, IDLE_STEP_NS, TimeShare};
use super::workload::Workload;
use crate::cost_model::{CostModel, StepLoad};
use crate::protocol::{GenerationId, MAX_CHUNK_ROW_COUNT, NodeLoad, PlannedSegment, StepOutcome};

/// Predictions hold only near measured loads, so beside decode, chunks start at this size and at most double.
const FIRST_CHUNK_ROW_COUNT: usize = 128;
/// A chunk has this many rows whatever their predicted time. They also show the cost model what rows cost.
const MIN_CHUNK_ROW_COUNT: usize = 16;
/// The duration of a step while no request has a slot. A new request waits for its end.
const IDLE_CHUNK_STEP_NS: Range<f64> = 50e6..1000e6;
/// Within those limits such a step has this many layers, since nothing hides its last collectives.
const IDLE_CHUNK_LAYER_COUNT: f64 = 8.0;
/// Further prompts may lengthen a chunk to this multiple of its duration with the first one alone.
const MAX_SHARED_CHUNK_SLOWDOWN: f64 = 2.5;
/// Tasks pay if the latency of a link is at least the time of this many rows in one layer.
const MIN_TASK_ROW_COUNT: f64 = 3.0;
/// What remains of the waits after the overhead of tasks, fitted to full-width.
const FREE_WAIT_FRACTION: f64 = 0.35;
/// The collectives after the tasks of a stage may overdraw the credit by this much, so that tasks continue at once.
const MAX_OVERDRAFT_NS: f64 = 50e6;
/// The fraction of the credit that the tasks of one step spend, if it waits twice in each layer.
const TASK_CREDIT_FRACTION: f64 = 0.4;

/// Returns the greatest count in `low..=high` that satisfies the monotonic `fits`, or `low`.
pub fn find_greatest_count(mut low: usize, mut high: usize, fits: impl Fn(usize) -> bool) -> usize {
    while low < high {
        let middle = (low + high).div_ceil(2);
        if fits(middle) { low = middle } else { high = middle - 1 }
    }
    low
}

/// Returns about the prefill time that tasks add to a decode step for free, if a row takes `row_ns` in one layer.
pub fn predict_free_prefill_ns(link_latency_ns: f64, layer_count: usize, row_ns: f64) -> f64 {
    let waits_ns =
        if link_latency_ns >= MIN_TASK_ROW_COUNT * row_ns { 2.0 * layer_count as f64 * link_latency_ns } else { 0.0 };
    // The tasks of a step end with their stage.
    FREE_WAIT_FRACTION * waits_ns.min(MAX_CHUNK_ROW_COUNT as f64 * row_ns / 2.0)
}

/// Plans the chunks of long prompts, one chunk at a time.
pub struct PrefillPlanner<'a> {
    layer_count: usize,
    link_latency_ns: f64,
    /// Whether prefill tasks can compute an attention stage.
    has_attention_tasks: bool,
    costs: &'a mut CostModel,
    queue: PrefillQueue,
    chunk: Option<Chunk>,
    /// The most rows of a chunk beside decode, if above `FIRST_CHUNK_ROW_COUNT`. 0 at first and after an outlier.
    chunk_row_limit: usize,
    /// False from the loss of a shared chunk until the next chunk completes, so that repeated cancellations or
    /// preemptions of other prompts cannot starve the first one.
    can_share_chunk: bool,
}

impl<'a> PrefillPlanner<'a> {
    pub fn new(layer_count: usize, link_latency_ns: f64, has_attention_tasks: bool, costs: &'a mut CostModel) -> Self {
        let queue = PrefillQueue::default();
        Self {
            layer_count,
            link_latency_ns,
            has_attention_tasks,
            costs,
            queue,
            chunk: None,
            chunk_row_limit: 0,
            can_share_chunk: true,
        }
    }

    pub fn get_costs(&self) -> &CostModel {
        self.costs
    }

    pub fn get_queue(&self) -> &PrefillQueue {
        &self.queue
    }

    pub fn update_queue(&mut self, workload: &mut Workload) {
        self.queue.update_accounts(&mut workload.sequences);
    }

    /// Returns the first sequence and the first position of the chunk in progress.
    pub fn get_chunk_start(&self) -> Option<(GenerationId, usize)> {
        self.chunk.as_ref().map(|chunk| (chunk.parts[0].id, chunk.parts[0].segment.first_position))
    }

    pub fn is_in_chunk(&self, id: GenerationId) -> bool {
        self.chunk.iter().flat_map(Chunk::list_ids).any(|other| other == id)
    }

    pub fn discard_chunk(&mut self, workload: &mut Workload) {
        if let Some(chunk) = self.chunk.take() {
            for part in chunk.parts {
                if !part.is_stale(workload) {
                    workload.blocks.discard_tokens(part.id);
                }
            }
        }
    }

    /// Discards the chunk if any of its sequences has lost its pages. It must follow each removal and preemption.
    pub fn discard_stale_chunk(&mut self, workload: &mut Workload) {
        if let Some(chunk) = self.chunk.as_ref().filter(|chunk| chunk.parts.iter().any(|part| part.is_stale(workload)))
        {
            self.can_share_chunk &= chunk.parts.len() == 1;
            self.discard_chunk(workload);
        }
    }

    /// Makes the next chunk beside decode as small as the first.
    #[cfg(test)]
    pub fn reset_row_limit(&mut self) {
        self.chunk_row_limit = FIRST_CHUNK_ROW_COUNT;
    }

    /// Returns whether the waits of decode are long enough for tasks, and no page of `ids` awaits a transfer. Ranks
    /// run tasks at different times, so a transfer could replace rows that its target has stored and its source has not.
    fn can_use_tasks(
        &self,
        workload: &Workload,
        assigner: &Assigner,
        ids: impl IntoIterator<Item = GenerationId>,
    ) -> bool {
        let load = StepLoad::default().add_prefill(0, MAX_CHUNK_ROW_COUNT);
        let row_ns =
            predict_stage_times(self.costs, &load, self.layer_count).iter().sum::<f64>() / load.row_count as f64;
        (workload.options.should_force_prefill_tasks
            || predict_free_prefill_ns(self.link_latency_ns, self.layer_count, row_ns) > 0.0)
            && ids
                .into_iter()
                .all(|id| (workload.blocks.get_missing_nodes(id) & assigner.get_participants()).is_empty())
    }

    /// Returns the longest step that a chunk cannot avoid.
    fn get_longest_step_ns(&self, [attention_ns, mlp_ns]: StageTimes, has_tasks: bool) -> f64 {
        let collective_ns = COLLECTIVE_FRACTION * mlp_ns;
        match (has_tasks, self.has_attention_tasks) {
            (true, true) => collective_ns,
            (true, false) => collective_ns.max(attention_ns),
            (false, _) => mlp_ns.max(attention_ns),
        }
    }

    /// Until a chunk has confirmed the cost model, only the first layer of each chunk predicts its other layers.
    fn is_chunk_model_confirmed(&self, workload: &Workload) -> bool {
        self.chunk_row_limit > FIRST_CHUNK_ROW_COUNT.min(workload.options.max_prefill_row_count)
    }

    /// Returns the next stages of a chunk if it is their turn.
    pub fn plan_chunk_step(
        &mut self,
        workload: &mut Workload,
        assigner: &mut Assigner,
        time_share: &mut TimeShare,
    ) -> Option<(Vec<PlannedSegment>, Range<usize>)> {
        let is_idle = !workload.has_batch();
        let decode = time_share.get_last_decode().filter(|_| !is_idle);
        let max_pause_ns = decode.map_or(IDLE_STEP_NS, |decode| decode.get_planned_pause_ns());
        let has_streams = decode.is_some();
        let is_too_large = |chunk: &Chunk| {
            chunk.has_idle_size
                && self.get_longest_step_ns(chunk.stage_ns, self.can_use_tasks(workload, assigner, chunk.list_ids()))
                    > max_pause_ns
        };
        if self.chunk.as_ref().is_none_or(|chunk| has_streams && is_too_large(chunk)) {
            self.discard_chunk(workload);
            self.chunk = self.create_chunk(workload, assigner, max_pause_ns, has_streams);
        }
        let Some(chunk) = &self.chunk else {
            time_share.clear_chunk_credit();
            return None;
        };
        let (layer_count, min_end_index) = (self.layer_count, chunk.next_stage_index + 1);
        let step_ns = if is_idle {
            time_share.clear_chunk_credit();
            let layers_ns = IDLE_CHUNK_LAYER_COUNT * chunk.stage_ns.iter().sum::<f64>();
            layers_ns.clamp(IDLE_CHUNK_STEP_NS.start, IDLE_CHUNK_STEP_NS.end)
        } else {
            let min_step_ns = chunk.predict_step_ns(min_end_index, layer_count);
            let credit_ns = time_share.limit_chunk_credit(max_pause_ns.max(min_step_ns));
            let overdraft_ns = if !chunk.has_tasks && self.can_use_tasks(workload, assigner, chunk.list_ids()) {
                MAX_OVERDRAFT_NS
            } else {
                0.0
            };
            if !time_share.can_pause_batch() || credit_ns < (min_step_ns - overdraft_ns).max(0.0) {
                return None;
            }
            credit_ns
        };
        let stage_count = count_stages(layer_count);
        let is_predictable =
            self.is_chunk_model_confirmed(workload) && 2 * chunk.load.row_count <= self.chunk_row_limit;
        let needs_sample = has_streams && !is_predictable && chunk.next_stage_index <= 1;
        let max_end_index = if needs_sample { count_stages(1) } else { stage_count };
        let end_index =
            find_greatest_count(min_end_index, max_end_index, |end| chunk.predict_step_ns(end, layer_count) <= step_ns);
        // The last two stages cost little, and tasks cannot compute them.
        let end_index = if end_index + 2 >= stage_count { stage_count } else { end_index };
        Some((chunk.parts.iter().map(|part| part.segment.clone()).collect(), chunk.next_stage_index..end_index))
    }

    /// Returns whether tasks compute the chunk's stages. Each stage then has to be balanced by itself.
    pub fn is_using_tasks(&self, workload: &Workload, assigner: &Assigner) -> bool {
        let has_streams = workload.has_batch();
        has_streams && self.chunk.as_ref().is_some_and(|chunk| self.can_use_tasks(workload, assigner, chunk.list_ids()))
    }

    /// Returns the duration of the tasks of the chunk in a step that only decodes. A link's latency is nearly free.
    pub fn plan_task_ns(&self, workload: &Workload, assigner: &Assigner, time_share: &TimeShare) -> Option<u64> {
        self.chunk
            .as_ref()
            .filter(|chunk| chunk.has_tasks && self.can_use_tasks(workload, assigner, chunk.list_ids()))?;
        let credit_ns =
            time_share.get_chunk_credit_ns().min(time_share.get_remaining_pause_ns(&time_share.get_last_decode()?));
        let paid_ns = TASK_CREDIT_FRACTION * credit_ns.max(0.0) / (2 * self.layer_count) as f64;
        (credit_ns > -2.0 * MAX_OVERDRAFT_NS).then_some((self.link_latency_ns + paid_ns) as u64)
    }

    /// Records the tasks of a step, and returns their mean time on a rank.
    pub fn record_tasks(&mut self, workload: &mut Workload, assigner: &Assigner, loads: &[NodeLoad]) -> f64 {
        // Until a chunk's first step, the ranks report on an earlier one, whose pages may be free.
        let Some(chunk) = self.chunk.as_mut().filter(|chunk| chunk.next_stage_index > 0) else { return 0.0 };
        let total_ns: u64 = loads.iter().map(|load| load.background_ns).sum();
        let mean_ns = total_ns as f64 / assigner.get_participants().len() as f64;
        chunk.background_ns += mean_ns;
        chunk.has_tasks = loads.iter().any(|load| load.has_prefill_tasks);
        workload.statistics.background_ns_total += mean_ns as u64;
        mean_ns
    }

    /// Returns the long prompts that have their pages, in the order of service.
    fn list_ready_prompts(&self, workload: &Workload) -> Vec<usize> {
        let is_ready = |sequence: &Sequence| sequence.is_running() && workload.blocks.is_ready(sequence.generation.id);
        self.queue.list_prompts(&workload.sequences, is_ready)
    }

    /// Returns `list_ready_prompts` if the next chunk has to wait for the images of the first.
    pub fn find_prompts_to_encode(&self, workload: &Workload) -> Option<Vec<usize>> {
        let is_possible = self.chunk.is_none() && workload.sequences.iter().any(Sequence::needs_encoding);
        let indexes = is_possible.then(|| self.list_ready_prompts(workload))?;
        workload.sequences[*indexes.first()?].needs_encoding().then_some(indexes)
    }

    /// Charges a step that encoded images to the first prompt's account, as the rows that chunks compute in `duration_ns`.
    pub fn record_encoding(&mut self, workload: &Workload, duration_ns: f64) {
        let Some(indexes) = self.find_prompts_to_encode(workload) else { return };
        let row_count = workload.options.max_prefill_row_count;
        let row_ns = self.costs.predict_ns(&StepLoad::default().add_prefill(0, row_count)) / row_count as f64;
        self.queue.record_service(&workload.sequences[indexes[0]], (duration_ns / row_ns.max(1.0)).ceil() as usize);
    }

    /// Returns the largest chunk of the next long prompts whose steps need not take more than `max_step_ns`.
    fn create_chunk(
        &self,
        workload: &mut Workload,
        assigner: &mut Assigner,
        max_step_ns: f64,
        has_streams: bool,
    ) -> Option<Chunk> {
        let mut indexes = self.list_ready_prompts(workload);
        indexes.retain(|&index| !workload.sequences[index].needs_encoding());
        let mut indexes = indexes.into_iter();
        let sequence_index = indexes.next()?;
        let sequence = &workload.sequences[sequence_index];
        let (id, first_position) = (sequence.generation.id, sequence.computed_count);
        let has_tasks = has_streams && self.can_use_tasks(workload, assigner, [id]);
        let predict_longest_step_ns = |load: &StepLoad| {
            self.get_longest_step_ns(predict_stage_times(self.costs, load, self.layer_count), has_tasks)
        };
        let predict_step_ns =
            |row_count| predict_longest_step_ns(&StepLoad::default().add_prefill(first_position, row_count));
        // On a slow group, the fixed cost of a stage alone may reach the limit.
        let max_step_ns =
            if has_streams { max_step_ns } else { max_step_ns.max(IDLE_STEP_FACTOR * predict_step_ns(1)) };
        // With tasks, a wrong prediction lengthens only the collectives.
        let growth_limit =
            self.chunk_row_limit.max(FIRST_CHUNK_ROW_COUNT) as f64 / if has_tasks { COLLECTIVE_FRACTION } else { 1.0 };
        let row_limit = workload.options.max_prefill_row_count.min(MAX_CHUNK_ROW_COUNT);
        let row_limit = if has_streams { row_limit.min(growth_limit as usize) } else { row_limit };
        let max_row_count = find_greatest_count(MIN_CHUNK_ROW_COUNT.min(row_limit), row_limit, |row_count| {
            predict_step_ns(row_count) <= max_step_ns
        });
        // Equal chunks avoid a small last one, which would read the weights for a few rows.
        let remaining_count = workload.blocks.limit_prompt_rows(id, sequence.count_chunk_rows());
        let row_count = remaining_count.div_ceil(remaining_count.div_ceil(max_row_count));
        let mut prompts = vec![PromptRows { sequence_index, row_count }];
        let max_shared_ns = MAX_SHARED_CHUNK_SLOWDOWN * self.costs.predict_ns(&compute_load(workload, &prompts));
        let get_next_hash = |index: usize| workload.blocks.get_next_page_hash(workload.sequences[index].generation.id);
        // Only whole prompts join, since a part of one would save it no chunk.
        for sequence_index in indexes {
            let sequence = &workload.sequences[sequence_index];
            // It will find the pages of an equal prefix in the cache instead.
            let is_duplicate = get_next_hash(sequence_index)
                .is_some_and(|hash| prompts.iter().any(|rows| get_next_hash(rows.sequence_index) == Some(hash)));
            let row_count = workload.blocks.limit_prompt_rows(sequence.generation.id, sequence.count_chunk_rows());
            let load = compute_load(workload, &prompts).add_prefill(sequence.computed_count, row_count);
            if !is_duplicate
                && self.can_share_chunk
                && load.row_count <= row_limit
                && self.costs.predict_ns(&load) <= max_shared_ns
                && predict_longest_step_ns(&load) <= max_step_ns
                && (!has_tasks || self.can_use_tasks(workload, assigner, [sequence.generation.id]))
            {
                prompts.push(PromptRows { sequence_index, row_count });
            }
        }
        let stage_ns = predict_stage_times(self.costs, &compute_load(workload, &prompts), self.layer_count);
        Some(Chunk::new(workload, assigner, &prompts, stage_ns, !has_streams))
    }

    /// `duration_ns` is `None` if the step also transferred pages. Returns the sequences whose rows had a
    /// non-finite value.
    pub fn complete_chunk_step(
        &mut self,
        workload: &mut Workload,
        time_share: &mut TimeShare,
        stages: Range<usize>,
        outcome: &StepOutcome,
        duration_ns: Option<f64>,
    ) -> Vec<GenerationId> {
        let mut chunk = self.chunk.take().expect("the step had a chunk");
        chunk.is_timed &= duration_ns.is_some();
        chunk.parts.iter_mut().for_each(|part| part.segment.image_rows.clear());
        let duration_ns = duration_ns.unwrap_or(chunk.predict_step_ns(stages.end, self.layer_count));
        let work_ns = duration_ns + std::mem::take(&mut chunk.background_ns);
        chunk.elapsed_ns += work_ns;
        // A paused rank must not make the next stage wait for credit that it does not need.
        let is_first_sample = stages.start <= 1 && stages.end > 1;
        let max_ratio = if is_first_sample && !self.is_chunk_model_confirmed(workload) { f64::INFINITY } else { 2.0 };
        let ratio = (work_ns / chunk.predict_work_ns(&stages, self.layer_count)).min(max_ratio);
        for (stage_ns, weight) in chunk.stage_ns.iter_mut().zip(weigh_stages(&stages, self.layer_count)) {
            *stage_ns *= if weight >= 1.0 || is_first_sample { ratio } else { 1.0 };
        }
        (chunk.next_stage_index, chunk.has_tasks) =
            (stages.end, outcome.loads.iter().any(|load| load.has_prefill_tasks));
        // Time that no stream waited for is no debt.
        if workload.has_batch() {
            time_share.spend_chunk_credit(duration_ns);
        }
        if stages.end < count_stages(self.layer_count) {
            workload.statistics.chunk_pause_total += 1;
            chunk.list_ids().for_each(|id| workload.blocks.hold_tokens(id));
            self.chunk = Some(chunk);
            return Vec::new();
        }

        let Chunk { load, elapsed_ns, .. } = chunk;
        if chunk.is_timed {
            let is_outlier = self.costs.is_outlier(&load, elapsed_ns);
            self.chunk_row_limit = if is_outlier { 0 } else { self.chunk_row_limit.max(2 * load.row_count) };
            self.costs.record_step(&load, elapsed_ns);
        }
        self.can_share_chunk = true;
        let mut failed_ids = Vec::new();
        for (ChunkPart { id, segment, .. }, outcome) in chunk.parts.into_iter().zip(&outcome.segments) {
            if outcome.has_failed {
                failed_ids.push(id);
                continue;
            }
            let index = workload.find_sequence(id).expect("a chunk ends with any of its sequences");
            let (sequence, row_count) = (&mut workload.sequences[index], segment.token_ids.len());
            sequence.computed_count += row_count;
            workload.blocks.commit_tokens(id, &sequence.token_ids, sequence.computed_count);
            self.queue.record_service(sequence, row_count);
            workload.statistics.prefill_token_total += row_count as u64;
        }
        failed_ids
    }
}
