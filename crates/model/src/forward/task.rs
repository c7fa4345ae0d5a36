//! The forward pass of one micro-batch as a sequence of tasks. A compute task runs kernels and returns its successor. It
//! never waits. The last product of a stage begins its reduction, and the `Dispatcher` runs the rest of each collective.

use std::ops::Range;

use caldera_collective::{CollectiveError, Communicator};

use super::Stage;
use super::micro_batch::MicroBatch;
use super::row_checksums::MIN_CHECKED_ROW_COUNT;
use crate::LayerStates;
use crate::layers::{JointExperts, LayerContext};

/// Another micro-batch advances by one round after each part of the experts. With scattered rows on `cliques` it has four
/// rounds.
const OVERLAPPED_PART_COUNT: usize = 4;
/// A kernel call with fewer experts loses more time at its end than the earlier round gains.
const MIN_PART_EXPERT_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum Task {
    /// The micro-batches of a batch take turns by whole stages, in row order. So each finds the KV of the earlier rows of
    /// its prompt, and all ranks work in the same order.
    AwaitTurn(ComputeTask),
    Compute(ComputeTask),
    Collective(Collective),
    Finished,
}

/// A `usize` is the layer index.
#[derive(Clone, Copy, Debug)]
pub enum ComputeTask {
    /// The micro-batches of a batch run their first tasks in row order, so each finds the tokens before it.
    LookUpNgrams,
    ProjectInput(usize),
    MixTokens(usize),
    FinishExchange(usize),
    ProjectOutput(usize),
    RunDense(usize),
    BeginJointRun(usize),
    /// Computes the channels of the part with this index, or the down projection after the last part.
    RunExperts {
        run: ExpertRun,
        part_index: usize,
    },
    NormalizeRows,
    FinishInput,
}

/// Experts that share one down projection.
#[derive(Clone, Copy, Debug)]
pub struct ExpertRun {
    layer_index: usize,
    part_count: usize,
    is_last: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Collective {
    /// Sums `NgramRows::sums`.
    ExchangeNgrams,
    /// Sums `TokenMixer::get_exchange_sums` of the layer with this index.
    ExchangeSums(usize),
    /// Sums the output of a stage.
    ReduceSums,
    /// Distributes the scattered rows of a stage's input.
    GatherRows,
}

impl Collective {
    pub fn get_successor(self) -> Task {
        Task::Compute(match self {
            Self::ExchangeSums(layer_index) => ComputeTask::FinishExchange(layer_index),
            Self::ReduceSums | Self::ExchangeNgrams => ComputeTask::NormalizeRows,
            Self::GatherRows => ComputeTask::FinishInput,
        })
    }
}

/// What a compute task borrows besides its micro-batch.
pub struct TaskResources<'a, 'b> {
    pub context: &'a LayerContext<'b>,
    pub states: &'a mut LayerStates,
    /// The experts that the micro-batches share, and this one's index in them.
    pub joint_experts: Option<(&'a mut JointExperts, usize)>,
    /// The communicator, and the micro-batch's channel.
    pub links: Option<(&'a mut Communicator, usize)>,
    /// Whether other work gains from shorter tasks.
    pub is_interleaved: bool,
}

/// Computes the input of each of `stages`, from the output of the stage before it. After the last stage of the model,
/// the residual holds the final hidden states of the output rows.
pub struct ForwardPass<'a> {
    pub batch: &'a mut MicroBatch,
    pub next_task: Task,
    /// The stages whose input is not complete yet.
    stages: Range<usize>,
    layer_count: usize,
}

impl<'a> ForwardPass<'a> {
    /// `has_sums` tells that prefill tasks have computed the output of the stage before `stages`.
    pub fn new(batch: &'a mut MicroBatch, stages: Range<usize>, layer_count: usize, has_sums: bool) -> Self {
        let mut pass = Self { batch, next_task: Task::Finished, stages, layer_count };
        pass.next_task = match pass.get_first_task() {
            Task::AwaitTurn(_) if has_sums => Task::Collective(Collective::ReduceSums),
            task => task,
        };
        pass
    }

    /// Returns the stage whose input is being computed.
    pub fn get_target_stage(&self) -> Stage {
        Stage::from_index(self.stages.start, self.layer_count)
    }

    /// Returns a count that increases by one at the end of each turn. A finished pass gives up all further turns.
    pub fn count_turns(&self) -> usize {
        match self.next_task {
            Task::Finished => usize::MAX,
            Task::Collective(Collective::ReduceSums | Collective::GatherRows | Collective::ExchangeNgrams)
            | Task::Compute(ComputeTask::NormalizeRows | ComputeTask::FinishInput | ComputeTask::LookUpNgrams) => {
                self.stages.start + 1
            }
            _ => self.stages.start,
        }
    }

    /// Returns the first task toward the input of the target stage.
    fn get_first_task(&self) -> Task {
        if self.stages.is_empty() || self.batch.input.rows.is_empty() {
            return Task::Finished;
        }
        match self.stages.start.checked_sub(1).map(|index| Stage::from_index(index, self.layer_count)) {
            None if self.batch.residual.has_ngram_rows() => Task::Compute(ComputeTask::LookUpNgrams),
            None => Task::Compute(ComputeTask::NormalizeRows),
            Some(Stage::Attention(layer_index)) => Task::AwaitTurn(ComputeTask::ProjectInput(layer_index)),
            Some(Stage::Mlp(layer_index)) => Task::AwaitTurn(ComputeTask::RunDense(layer_index)),
            Some(Stage::OutputHead) => unreachable!("no stage follows the output head"),
        }
    }

    /// Runs `task`, and returns its successor.
    pub fn run_task(&mut self, task: ComputeTask, resources: TaskResources) -> Result<Task, CollectiveError> {
        let (context, stage, batch) = (resources.context, self.get_target_stage(), &mut *self.batch);
        Ok(match task {
            ComputeTask::LookUpNgrams => {
                batch.residual.get_ngram_rows().look_up_rows(
                    context,
                    &batch.segments.list_segments(),
                    resources.states,
                );
                Task::Collective(Collective::ExchangeNgrams)
            }
            ComputeTask::ProjectInput(layer_index) => {
                context.timer.borrow_mut().record_layer_start(layer_index);
                if layer_index + 1 == self.layer_count {
                    batch.plan_output_rows(context);
                }
                batch.mixers.select_layer(context, layer_index).project_input(&batch.input);
                Task::Compute(ComputeTask::MixTokens(layer_index))
            }
            ComputeTask::MixTokens(layer_index) => {
                match batch.mixers.select_layer(context, layer_index).mix_tokens(resources.states) {
                    Some(_) => Task::Collective(Collective::ExchangeSums(layer_index)),
                    None => self.finish_mixing(context, layer_index)?,
                }
            }
            ComputeTask::FinishExchange(layer_index) => {
                batch.mixers.select_layer(context, layer_index).finish_exchange(resources.states)?;
                self.finish_mixing(context, layer_index)?
            }
            ComputeTask::ProjectOutput(layer_index) => {
                let mut mixer = batch.mixers.select_layer(context, layer_index);
                batch.residual.complete_output(context, resources.links, batch.scattered_rows.as_ref(), |output| {
                    mixer.project_output(&batch.input.multipliers, output)
                })?;
                Task::Collective(Collective::ReduceSums)
            }
            ComputeTask::RunDense(layer_index) => {
                let rows = 0..batch.input.rows.len();
                if batch.mlp.routes.is_empty() {
                    batch.residual.complete_output(
                        context,
                        resources.links,
                        batch.scattered_rows.as_ref(),
                        |output| batch.mlp.run_dense(context, layer_index, &batch.input, rows, output),
                    )?;
                    return Ok(Task::Collective(Collective::ReduceSums));
                }
                batch.mlp.run_dense(context, layer_index, &batch.input, rows, batch.residual.get_output());
                match resources.joint_experts {
                    // The other micro-batch may add its rows before that task.
                    Some(_) => Task::Compute(ComputeTask::BeginJointRun(layer_index)),
                    None => self.begin_expert_run(layer_index, resources)?,
                }
            }
            ComputeTask::BeginJointRun(layer_index) => self.begin_expert_run(layer_index, resources)?,
            ComputeTask::RunExperts { run, part_index } => self.run_experts(run, part_index, resources)?,
            ComputeTask::NormalizeRows => match batch.normalize_rows(context, stage)? {
                true => Task::Collective(Collective::GatherRows),
                false => self.run_task(ComputeTask::FinishInput, resources)?,
            },
            ComputeTask::FinishInput => {
                batch.finish_input(context, stage, resources.joint_experts);
                self.stages.start += 1;
                if batch.input.rows.len() >= MIN_CHECKED_ROW_COUNT || self.stages.is_empty() {
                    batch.record_row_checksums(context, stage);
                }
                self.get_first_task()
            }
        })
    }

    /// Verifies what the stage before the target stage has read, before its sums change the residual.
    pub fn verify_rows(
        &mut self,
        context: &LayerContext,
        joint_experts: Option<(&JointExperts, usize)>,
    ) -> Result<(), CollectiveError> {
        let is_mlp = matches!(Stage::from_index(self.stages.start - 1, self.layer_count), Stage::Mlp(_));
        self.batch.verify_rows(context, joint_experts.filter(|_| is_mlp && !self.batch.mlp.routes.is_empty()))
    }

    /// In the last layer, a row without an output only updates its sequence's state and then leaves the batch.
    fn finish_mixing(&mut self, context: &LayerContext, layer_index: usize) -> Result<Task, CollectiveError> {
        if layer_index + 1 == self.layer_count {
            self.batch.verify_rows(context, None)?;
            if self.batch.keep_output_rows() == 0 {
                return Ok(Task::Finished);
            }
        }
        Ok(Task::Compute(ComputeTask::ProjectOutput(layer_index)))
    }

    /// Groups the pairs of a run, and computes its first part.
    fn begin_expert_run(&mut self, layer_index: usize, mut resources: TaskResources) -> Result<Task, CollectiveError> {
        let max_part_count = if resources.is_interleaved { OVERLAPPED_PART_COUNT } else { 1 };
        let (part_count, is_last) = if let Some((experts, index)) = &mut resources.joint_experts {
            let has_pending_pairs = experts.begin_run(resources.context, layer_index, *index);
            // The collective of the first micro-batch may have further rounds, which start only between tasks.
            let max_part_count = if *index == 1 { max_part_count } else { 1 };
            ((experts.count_run_experts() / MIN_PART_EXPERT_COUNT).clamp(1, max_part_count), !has_pending_pairs)
        } else {
            self.batch.experts.group_pairs(&self.batch.expert_pairs);
            (max_part_count, true)
        };
        self.run_experts(ExpertRun { layer_index, part_count, is_last }, 0, resources)
    }

    fn run_experts(
        &mut self,
        run: ExpertRun,
        part_index: usize,
        resources: TaskResources,
    ) -> Result<Task, CollectiveError> {
        let (ExpertRun { layer_index, part_count, is_last }, context) = (run, resources.context);
        let MicroBatch { experts, input, residual, scattered_rows, .. } = &mut *self.batch;
        if part_index < part_count {
            match resources.joint_experts {
                Some((experts, _)) => experts.project_gated(context, layer_index, part_index, part_count),
                None => experts.project_gated(context, layer_index, &input.activations, part_index, part_count),
            }
            return Ok(Task::Compute(ComputeTask::RunExperts { run, part_index: part_index + 1 }));
        }
        if let Some((experts, index)) = resources.joint_experts {
            experts.project_down(context, layer_index);
            if !is_last {
                return Ok(Task::Compute(ComputeTask::BeginJointRun(layer_index)));
            }
            experts.take_sums(context, index, residual.get_output());
        } else {
            residual.complete_output(context, resources.links, scattered_rows.as_ref(), |output| {
                experts.project_down(context, layer_index, output)
            })?;
        }
        Ok(Task::Collective(Collective::ReduceSums))
    }
}
