//! The entry points of the forward pass, for one step.

use std::cell::RefCell;
use std::ops::Range;

use caldera_collective::{CollectiveError, Communicator};
use caldera_system::ThreadPool;

use super::dispatcher::{BatchPasses, Dispatcher};
use super::layout::MIN_SPLIT_SEGMENT_ROW_COUNT;
use super::micro_batch::MicroBatch;
use super::task::ForwardPass;
use super::{
    BackgroundWork, BatchLayout, BatchState, LayoutChoices, LayoutEstimate, Segment, SegmentDivision, StepTimer,
    count_stages,
};
use crate::layers::{LayerContext, project_prediction_input};
use crate::{Assignment, LayerStates, ModelShard};

/// What one step works with. All ranks call the same methods with equal arguments.
pub struct Executor<'a> {
    pub shard: &'a ModelShard,
    pub pool: &'a ThreadPool,
    pub states: &'a mut LayerStates,
    pub timer: &'a mut StepTimer,
    /// `None` if `shard` is the whole model. The only error is then `CollectiveError::ChecksumMismatch`.
    pub communicator: Option<&'a mut Communicator>,
    /// Its participants are the ranks that `communicator` reduces over.
    pub assignment: Assignment,
    /// Called before each collective.
    pub on_progress: &'a dyn Fn(),
    /// Its batch has the participants of `assignment` without subgroups, and shares no KV page that another batch writes.
    pub background: Option<BackgroundWork<'a>>,
}

impl<'a> Executor<'a> {
    /// Returns an executor without collectives, for a shard that is the whole model.
    pub fn with_single_rank(
        shard: &'a ModelShard,
        pool: &'a ThreadPool,
        states: &'a mut LayerStates,
        timer: &'a mut StepTimer,
    ) -> Self {
        Self {
            shard,
            pool,
            states,
            timer,
            communicator: None,
            assignment: Assignment::default(),
            on_progress: &|| {},
            background: None,
        }
    }

    pub(super) fn get_layer_context(&mut self) -> LayerContext<'_> {
        LayerContext {
            shard: self.shard,
            pool: self.pool,
            assignment: self.assignment,
            timer: RefCell::new(self.timer),
        }
    }

    /// Takes `segments` through all layers and the output head, and stores their KV. No segment may read a KV page
    /// that another one writes.
    pub fn run_step(&mut self, batch: &mut BatchState, segments: &[Segment]) -> Result<(), CollectiveError> {
        self.run_step_with_layout(batch, segments, self.choose_layout(segments))
    }

    pub fn run_step_with_layout(
        &mut self,
        batch: &mut BatchState,
        segments: &[Segment],
        layout: BatchLayout,
    ) -> Result<(), CollectiveError> {
        self.begin_balanced_batch(batch, segments, layout);
        self.run_batches(&mut [(batch, 0..count_stages(self.shard.config.layer_count))])?;
        self.compute_logits(batch);
        Ok(())
    }

    /// Like `run_step`, for the shard of `Checkpoint::get_prediction_model`. `hidden_states` has one row for each token:
    /// the result of `ModelShard::normalize_hidden_state` for the position before that token.
    pub fn run_prediction_step(
        &mut self,
        batch: &mut BatchState,
        segments: &[Segment],
        hidden_states: &[f32],
    ) -> Result<(), CollectiveError> {
        self.begin_batch(batch, segments, BatchLayout::default());
        for micro_batch in batch.get_micro_batches_mut() {
            let MicroBatch { residual, input, .. } = micro_batch;
            project_prediction_input(&self.get_layer_context(), &input.rows, hidden_states, residual.get_values_mut());
        }
        self.run_batches(&mut [(batch, 0..count_stages(self.shard.config.layer_count))])?;
        self.compute_logits(batch);
        Ok(())
    }

    /// Returns the fastest layout for `segments`. It is equal on all ranks.
    pub fn choose_layout(&self, segments: &[Segment]) -> BatchLayout {
        self.complete_layout(segments, LayoutChoices::default())
    }

    /// Like `choose_layout`, among the layouts that have `choices`.
    pub fn complete_layout(&self, segments: &[Segment], choices: LayoutChoices) -> BatchLayout {
        let Some(communicator) = &self.communicator else { return BatchLayout::default() };
        let segment_lengths: Vec<_> = segments.iter().map(|segment| segment.token_ids.len()).collect();
        LayoutEstimate::complete_choices(
            &self.shard.config,
            &self.shard.work,
            communicator.get_estimator(),
            &segment_lengths,
            choices,
        )
        .layout
    }

    /// Like `begin_batch`, but micro-batches with joint experts get the segments that balance them, unless a long one
    /// has to span both.
    pub fn begin_balanced_batch(&mut self, batch: &mut BatchState, segments: &[Segment], layout: BatchLayout) {
        let are_short = segments.iter().all(|segment| segment.token_ids.len() < MIN_SPLIT_SEGMENT_ROW_COUNT);
        let (config, participants) = (&self.shard.config, self.shard.share.get_participants(&self.assignment));
        let division = self.communicator.as_ref().filter(|_| layout.has_joint_experts && are_short).and_then(|links| {
            SegmentDivision::choose_fastest(
                config,
                &self.shard.work,
                links.get_estimator(),
                participants,
                segments,
                layout.has_scattered_rows,
            )
        });
        match division {
            Some(division) => batch.begin_divided_rows(&self.get_layer_context(), segments, &division, layout),
            None => self.begin_batch(batch, segments, layout),
        }
    }

    /// Replaces the rows of `batch` with the embeddings of `segments`, which it copies.
    pub fn begin_batch(&mut self, batch: &mut BatchState, segments: &[Segment], layout: BatchLayout) {
        batch.begin_rows(&self.get_layer_context(), segments, layout);
    }

    /// Takes each batch to the input of the last of its stages. While one waits for other ranks, another computes.
    /// No batch may read a KV page that another one writes.
    ///
    /// Panics unless each range starts at the next stage of its batch, with the participants that began it.
    /// After an error, every batch has to begin again.
    pub fn run_batches(&mut self, batches: &mut [(&mut BatchState, Range<usize>)]) -> Result<(), CollectiveError> {
        let Self { shard, pool, assignment, on_progress, .. } = *self;
        let (layer_count, stage_count) = (shard.config.layer_count, count_stages(shard.config.layer_count));
        let context = LayerContext { shard, pool, assignment, timer: RefCell::new(self.timer) };
        let mut batch_passes = Vec::with_capacity(batches.len());
        for (batch, stages) in batches.iter_mut() {
            let has_sums = batch.finish_prefill_tasks(&context, self.states);
            assert_eq!(batch.next_stage_index.take(), Some(stages.start), "the batch cannot run stages {stages:?}");
            assert_eq!(batch.participants, context.get_participants(), "the participants have changed");
            let (micro_batches, joint_experts) = batch.split_parts();
            let begin_pass = |micro_batch| ForwardPass::new(micro_batch, stages.clone(), layer_count, has_sums);
            batch_passes
                .push(BatchPasses { passes: micro_batches.iter_mut().map(begin_pass).collect(), joint_experts });
        }
        Dispatcher { context, states: self.states, communicator: self.communicator.as_deref_mut(), on_progress }
            .run_passes(&mut batch_passes, self.background.as_mut())?;
        for (batch, stages) in batches {
            batch.next_stage_index = Some(stages.end);
            if stages.contains(&(stage_count - 1)) {
                batch.get_micro_batches_mut().iter_mut().for_each(|micro_batch| micro_batch.finish_rows());
            }
        }
        Ok(())
    }

    /// Runs the output head on the output rows of a complete batch.
    pub fn compute_logits(&mut self, batch: &mut BatchState) {
        let stage_count = count_stages(self.shard.config.layer_count);
        assert_eq!(batch.next_stage_index, Some(stage_count), "the batch is not complete");
        batch.compute_logits(&self.get_layer_context());
    }
}
