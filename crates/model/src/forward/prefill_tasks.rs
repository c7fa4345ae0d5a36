//! Computes the next stage of a paused batch in prefill tasks of a given duration, while another batch waits for its links.
//!
//! The kernels of a stage need no other rank, and their integer sums commute. So each rank cuts them where it likes, and
//! no frame belongs to a task. See journal/background-prefill.md.

use std::cell::RefCell;
use std::ops::Range;

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{Activations, PANEL_WIDTH};
use caldera_system::get_monotonic_ns;

use super::micro_batch::MicroBatch;
use super::segment::SegmentList;
use super::{BatchState, Stage, StepTimer};
use crate::layers::{LayerContext, StageInput, StageOutput};
use crate::mixers::has_exchange;
use crate::{Assignment, LayerStates, ModelShard};

/// Each task of attention reads the projections and the KV again, which fewer rows would not repay.
const ATTENTION_ROW_COUNTS: Range<usize> = 8..256;
const MIN_DENSE_ROW_COUNT: usize = 32;
/// An expert's part has work for about this many threads.
const THREADS_PER_EXPERT: usize = 4;
/// The weight of the last task in the duration of a unit.
const SMOOTHING: f64 = 0.5;
/// A task that has used less than this fraction of its time continues with the next pass.
const MIN_USED_FRACTION: f64 = 0.5;

/// A part of a stage whose units take about equal times.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// By rows, in their order, so that each finds the KV of the earlier ones.
    Attention,
    /// By rows.
    Dense,
    /// By experts.
    Gated,
    /// By panels of output columns. Tasks by expert would each pass over all sums.
    Down,
}

/// The next unit of a stage.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Cursor {
    micro_batch_index: usize,
    pass_index: usize,
    unit_index: usize,
}

/// How far a batch has come in the stage at which it paused.
#[derive(Default)]
pub(super) struct PrefillTasks {
    cursor: Cursor,
    /// For each `Pass`, a moving average.
    unit_ns: [Option<f64>; 4],
    /// A copy of the rows of one task of attention.
    input: Option<StageInput>,
}

/// A paused batch that computes during the waits of another.
pub struct BackgroundWork<'a> {
    pub batch: &'a mut BatchState,
    /// The intended duration of the task in each wait.
    pub task_ns: u64,
    /// Gets the parts of the tasks. The executor's timer gets their total, as `background_ns`.
    pub timer: &'a mut StepTimer,
}

impl BackgroundWork<'_> {
    pub(super) fn run_task(&mut self, context: &LayerContext, states: &mut LayerStates) {
        context.record_part(|times| &mut times.wait_ns);
        self.timer.start_step();
        let assignment = Assignment { subgroups: None, ..context.assignment };
        let task_context = LayerContext { assignment, timer: RefCell::new(self.timer), ..*context };
        self.batch.run_prefill_task(&task_context, states, self.task_ns as f64);
        context.record_part(|times| &mut times.background_ns);
    }
}

/// An indexer needs a collective within the stage.
pub fn has_attention_tasks(config: &ModelConfig) -> bool {
    !config.list_mixer_kinds().any(has_exchange)
}

impl BatchState {
    /// Returns the layer index and the passes of the stage at which the batch paused, if tasks can compute it.
    fn list_passes(&self, shard: &ModelShard) -> Option<(usize, &'static [Pass])> {
        let config = &shard.config;
        // The last layer drops rows, and joint experts have buffers of their own.
        match Stage::from_index(self.next_stage_index?.checked_sub(1)?, config.layer_count) {
            Stage::Attention(layer_index) if has_attention_tasks(config) => Some((layer_index, &[Pass::Attention][..])),
            Stage::Mlp(layer_index) if !self.has_joint_experts => {
                Some((layer_index, &[Pass::Dense, Pass::Gated, Pass::Down][..]))
            }
            _ => None,
        }
        .filter(|&(layer_index, _)| layer_index + 1 < config.layer_count)
    }

    /// Returns whether tasks can compute any more of the stage at which the batch paused.
    pub fn has_prefill_tasks(&self, shard: &ModelShard) -> bool {
        self.list_passes(shard).is_some() && self.prefill_tasks.cursor.micro_batch_index < self.micro_batch_count
    }

    /// Completes a stage that tasks have begun, and returns whether there was one.
    pub(super) fn finish_prefill_tasks(&mut self, context: &LayerContext, states: &mut LayerStates) -> bool {
        let has_begun = self.prefill_tasks.cursor != Cursor::default();
        if has_begun {
            self.run_prefill_task(context, states, f64::INFINITY);
        }
        self.prefill_tasks.discard_progress();
        has_begun
    }

    fn run_prefill_task(&mut self, context: &LayerContext, states: &mut LayerStates, task_ns: f64) {
        let Some((layer_index, passes)) = self.list_passes(context.shard) else { return };
        let (tasks, mut used_ns) = (&mut self.prefill_tasks, 0.0);
        while tasks.cursor.micro_batch_index < self.micro_batch_count && used_ns <= MIN_USED_FRACTION * task_ns {
            let Cursor { micro_batch_index, pass_index, unit_index } = tasks.cursor;
            let (batch, pass, start_ns) =
                (&mut self.buffers[micro_batch_index], passes[pass_index], get_monotonic_ns());
            if (pass, unit_index) == (Pass::Gated, 0) {
                batch.experts.group_pairs(&batch.expert_pairs);
            }
            let (unit_count, lengths) = count_units(context, batch, pass);
            let length = tasks.unit_ns[pass as usize].map_or(0.0, |unit_ns| (task_ns - used_ns) / unit_ns);
            // Threads that share a panel would each pass over its sums.
            let multiple = if pass == Pass::Down { lengths.start } else { 1 };
            let length = ((length / multiple as f64).round() as usize)
                .saturating_mul(multiple)
                .clamp(lengths.start, lengths.end);
            let units = unit_index..unit_count.min(unit_index.saturating_add(length));
            if !units.is_empty() {
                tasks.run_units(context, (batch, states), layer_index, pass, units.clone());
            }
            let duration_ns = (get_monotonic_ns() - start_ns) as f64;
            used_ns += duration_ns;
            if units.len() == length || tasks.unit_ns[pass as usize].is_none() && !units.is_empty() {
                let sample_ns = duration_ns.max(1.0) / units.len() as f64;
                let mean_ns = tasks.unit_ns[pass as usize].get_or_insert(sample_ns);
                *mean_ns += SMOOTHING * (sample_ns.min(2.0 * *mean_ns) - *mean_ns);
            }
            tasks.cursor = if units.end < unit_count {
                Cursor { unit_index: units.end, ..tasks.cursor }
            } else if pass_index + 1 < passes.len() {
                Cursor { micro_batch_index, pass_index: pass_index + 1, unit_index: 0 }
            } else {
                Cursor { micro_batch_index: micro_batch_index + 1, ..Cursor::default() }
            };
        }
    }
}

/// Returns the units of `pass`, and the least and the greatest count in one call of its kernels.
fn count_units(context: &LayerContext, batch: &MicroBatch, pass: Pass) -> (usize, Range<usize>) {
    let (row_count, expert_count) = (batch.input.rows.len(), batch.experts.get_job_count());
    let panel_count = if expert_count == 0 { 0 } else { context.shard.config.hidden_size / PANEL_WIDTH };
    let thread_count = context.pool.get_thread_count();
    match pass {
        Pass::Attention => (row_count, ATTENTION_ROW_COUNTS),
        Pass::Dense => (row_count, MIN_DENSE_ROW_COUNT..usize::MAX),
        Pass::Gated => (expert_count, thread_count.div_ceil(THREADS_PER_EXPERT)..usize::MAX),
        Pass::Down => (panel_count, thread_count..usize::MAX),
    }
}

impl PrefillTasks {
    pub(super) fn discard_progress(&mut self) {
        self.cursor = Cursor::default();
    }

    fn run_units(
        &mut self,
        context: &LayerContext,
        (batch, states): (&mut MicroBatch, &mut LayerStates),
        layer_index: usize,
        pass: Pass,
        units: Range<usize>,
    ) {
        let MicroBatch { residual, input, mlp, experts, .. } = batch;
        match pass {
            Pass::Attention => self.attend_rows(context, batch, states, layer_index, units),
            Pass::Dense => mlp.run_dense(context, layer_index, input, units, residual.get_output()),
            Pass::Gated => experts.project_gated_jobs(context, layer_index, &input.activations, units),
            Pass::Down => experts.project_down_panels(context, layer_index, units, residual.get_output()),
        }
    }

    /// Runs the attention stage of `rows` as that of a batch of their own.
    fn attend_rows(
        &mut self,
        context: &LayerContext,
        batch: &mut MicroBatch,
        states: &mut LayerStates,
        layer_index: usize,
        rows: Range<usize>,
    ) {
        let (source, all_segments) = (&batch.input.activations, batch.segments.list_segments());
        // With scattered rows, `source` is current only in the forms that attention reads.
        let forms = context.shard.numerics.precision.extend_forms(context.shard.weights.input_forms.attention);
        let input = self.input.get_or_insert_with(|| StageInput {
            rows: Vec::new(),
            activations: Activations::new(ATTENTION_ROW_COUNTS.end, source.get_width(), forms),
            multipliers: Vec::new(),
        });
        input.rows.clear();
        input.rows.extend(0..rows.len() as u32);
        context.shard.kernels.copy_rows(context.pool, source, rows.clone(), &mut input.activations, 0);
        let mut segments = SegmentList::default();
        segments.copy_rows(&all_segments, rows.clone());

        let StageOutput { sums, overflow_counts, checksum, runner, .. } = batch.residual.get_output();
        let sums = &mut sums[rows.start * source.get_width()..];
        let overflow_counts = &mut overflow_counts[rows.start..];
        let output = StageOutput { first_row: rows.start, sums, overflow_counts, checksum, runner };
        batch.mixers.plan_rows(context, &segments.list_segments(), false);
        let mut mixer = batch.mixers.select_layer(context, layer_index);
        mixer.project_input(input);
        assert!(mixer.mix_tokens(states).is_none(), "layer {layer_index} needs an exchange between ranks");
        mixer.project_output(&batch.input.multipliers[rows.clone()], output);
        if rows.end == batch.input.rows.len() {
            batch.mixers.plan_rows(context, &all_segments, false);
        }
    }
}
