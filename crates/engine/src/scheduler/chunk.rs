//! A chunk: rows of one or more long prompts that pass the layers together, and the predicted durations of its stages.

use std::ops::Range;

use caldera_model::count_stages;

use super::assignment::{Assigner, AttentionWork};
use super::workload::Workload;
use crate::cost_model::{CostModel, StepLoad};
use crate::protocol::{GenerationId, PlannedSegment};

/// The embedding, and the last layer, which only stores KV, each cost about this fraction of an MLP stage.
const OUTER_STAGE_COST: f64 = 0.12;
/// The MLP's fraction of a layer without context.
const MLP_FRACTION: f64 = 0.55;
/// The collectives, the norm and the router after a stage cost about this fraction of an MLP stage.
pub const COLLECTIVE_FRACTION: f64 = 0.25;

/// The durations of one layer's attention stage and MLP stage, with their collectives.
pub type StageTimes = [f64; 2];

/// The next `row_count` rows of a long prompt. They never include its last row, so they sample nothing.
#[derive(Clone, Copy)]
pub struct PromptRows {
    pub sequence_index: usize,
    pub row_count: usize,
}

/// The rows of one prompt in a chunk.
pub struct ChunkPart {
    pub id: GenerationId,
    /// Of its sequence. A preempted sequence starts again with another order, and with other pages.
    start_order: Option<u64>,
    pub segment: PlannedSegment,
}

impl ChunkPart {
    /// Returns whether its sequence has lost its pages.
    pub fn is_stale(&self, workload: &Workload) -> bool {
        workload
            .find_sequence(self.id)
            .is_none_or(|index| workload.sequences[index].get_start_order() != self.start_order)
    }
}

pub struct Chunk {
    /// In the order of service. There is at least one.
    pub parts: Vec<ChunkPart>,
    pub load: StepLoad,
    /// The first stage that has no input yet.
    pub next_stage_index: usize,
    /// Predicted at first, and then measured.
    pub stage_ns: StageTimes,
    /// The time of the tasks since its last step, and whether any rank has more.
    pub background_ns: f64,
    pub has_tasks: bool,
    /// The duration of its steps and tasks so far.
    pub elapsed_ns: f64,
    /// No step of it has also transferred pages.
    pub is_timed: bool,
    /// It was sized while nothing decoded.
    pub has_idle_size: bool,
}

pub fn compute_load(workload: &Workload, prompts: &[PromptRows]) -> StepLoad {
    prompts.iter().fold(StepLoad::default(), |load, rows| {
        load.add_prefill(workload.sequences[rows.sequence_index].computed_count, rows.row_count)
    })
}

/// Returns the work that yields the inputs of `stages`, as multiples of the entries of `StageTimes`.
pub fn weigh_stages(stages: &Range<usize>, layer_count: usize) -> StageTimes {
    let mut weights = [0.0; 2];
    for index in stages.clone().filter(|&index| index < 2 * layer_count) {
        if index == 0 || index == 2 * layer_count - 1 {
            weights[1] += OUTER_STAGE_COST;
        } else {
            weights[(index - 1) % 2] += 1.0;
        }
    }
    weights
}

pub fn predict_stage_times(costs: &CostModel, load: &StepLoad, layer_count: usize) -> StageTimes {
    let [attention_weight, mlp_weight] = weigh_stages(&(0..count_stages(layer_count)), layer_count);
    let total_ns = costs.predict_ns(load);
    let context_free_ns = costs.predict_ns(&StepLoad::default().add_prefill(0, load.row_count)).min(total_ns);
    let layer_ns = context_free_ns / (attention_weight * (1.0 - MLP_FRACTION) + mlp_weight * MLP_FRACTION);
    let context_ns = (total_ns - context_free_ns) / attention_weight.max(1.0);
    [(1.0 - MLP_FRACTION) * layer_ns + context_ns, MLP_FRACTION * layer_ns]
}

impl Chunk {
    /// Allocates the pages of `prompts`, and assigns their attention.
    pub fn new(
        workload: &mut Workload,
        assigner: &mut Assigner,
        prompts: &[PromptRows],
        stage_ns: StageTimes,
        has_idle_size: bool,
    ) -> Self {
        let load = compute_load(workload, prompts);
        let create_part = |&PromptRows { sequence_index, row_count }: &PromptRows| {
            let sequence = &mut workload.sequences[sequence_index];
            let (id, first_position) = (sequence.generation.id, sequence.computed_count);
            sequence.has_had_chunk = true;
            let token_ids = sequence.token_ids[first_position..][..row_count].to_vec();
            let image_rows = sequence.list_image_rows(row_count);
            let pages = workload.blocks.allocate_slots(id, first_position + row_count).to_vec();
            let state_pages = workload.blocks.allocate_state_pages(id, first_position + row_count);
            let missing_nodes = workload.blocks.get_missing_nodes(id);
            let work = AttentionWork { pages: &pages, context_length: first_position, row_count, missing_nodes };
            // Micro-batches and tasks cut the chunk by rows, so each part has to be balanced by itself.
            let attention_split = assigner.assign_attention(&[work])[0];
            let segment = PlannedSegment {
                token_ids,
                image_rows,
                first_position,
                pages,
                state_pages,
                attention_split,
                ..PlannedSegment::default()
            };
            ChunkPart { id, start_order: sequence.get_start_order(), segment }
        };
        Self {
            parts: prompts.iter().map(create_part).collect(),
            load,
            next_stage_index: 0,
            stage_ns,
            background_ns: 0.0,
            has_tasks: false,
            elapsed_ns: 0.0,
            is_timed: true,
            has_idle_size,
        }
    }

    pub fn list_ids(&self) -> impl Iterator<Item = GenerationId> {
        self.parts.iter().map(|part| part.id)
    }

    /// Returns the duration of the work that yields the inputs of `stages`, if no task does any of it.
    pub fn predict_work_ns(&self, stages: &Range<usize>, layer_count: usize) -> f64 {
        weigh_stages(stages, layer_count).iter().zip(self.stage_ns).map(|(weight, ns)| weight * ns).sum()
    }

    /// Returns the duration of a step up to `end_index`.
    pub fn predict_step_ns(&self, end_index: usize, layer_count: usize) -> f64 {
        let first_index = self.next_stage_index;
        let first_ns = self.predict_work_ns(&(first_index..first_index + 1), layer_count);
        let are_tasks_done = self.background_ns > 0.0 && !self.has_tasks;
        let remaining_ns = if are_tasks_done { 0.0 } else { first_ns - self.background_ns };
        remaining_ns.max(first_ns.min(COLLECTIVE_FRACTION * self.stage_ns[1]))
            + self.predict_work_ns(&(first_index + 1..end_index), layer_count)
    }
}
