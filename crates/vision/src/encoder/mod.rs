//! The image encoder. One rank computes a whole tile, in tasks of a few milliseconds, and can pause after any of them.
//!
//! Only attention mixes the rows of a tile. So one task takes a block of rows from the attention of a layer to the queries,
//! keys and values of the next, and the threads meet twice in a layer. See journal/image-encoder.md.

mod patches;
mod tasks;
mod weights;

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use caldera_checkpoint::{CheckpointError, EncoderConfig, EncoderModel, StageTensors, Tiling};
use caldera_kernels::{Kernels, MAX_WORD_ROW_WIDTH, MismatchFlag, WORD_TILE_ROW_COUNT};
use caldera_system::{ThreadPool, split_evenly};

use self::patches::PatchGrid;
use self::tasks::{HeadMatrices, Scratch, TaskRunner};
use self::weights::{EncoderWeights, Stage};
use crate::attachment::{Tile, TileDigest};
use crate::error::ImageError;
use crate::raster::Raster;

/// A task has about this many multiply-adds, which bounds the delay of a pause.
const TASK_OPERATION_COUNT: usize = 1 << 30;
/// A task reads all weights of its phase, and the arithmetic of more rows hides that better.
const TASK_ROW_COUNTS: Range<usize> = 2 * WORD_TILE_ROW_COUNT..5 * WORD_TILE_ROW_COUNT;

pub struct ImageEncoder {
    config: EncoderConfig,
    kernels: Kernels,
    weights: EncoderWeights,
    mismatch_flag: MismatchFlag,
}

/// The tasks of a phase are independent of each other, and depend on all earlier phases.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Completes the previous layer or the embedding, and begins this layer or applies the output norm.
    Rows {
        layer_index: usize,
    },
    Heads {
        layer_index: usize,
    },
    Output {
        stage_index: usize,
    },
    /// Compares the weights with their checksums, after their last use.
    Verification,
    Finished,
}

/// A tile on its way through the encoder.
pub struct EncoderJob {
    digest: TileDigest,
    grid: PatchGrid,
    phase: Phase,
    /// The leading tasks of `phase` that are complete.
    finished_task_count: usize,
    /// The residual of the patches, and then the result of the last complete output stage.
    states: Vec<f32>,
    /// The queries, keys and values of the patches, and then the result of the current output stage.
    projections: Vec<f32>,
    heads: Vec<HeadMatrices>,
    /// One for each thread.
    scratches: Vec<Scratch>,
}

impl EncoderJob {
    pub fn get_digest(&self) -> &TileDigest {
        &self.digest
    }
}

/// Returns the rows of each task, for `operation_count` in each row. Their count is a multiple of `thread_count` if there are
/// enough rows.
fn divide_rows(row_count: usize, operation_count: usize, thread_count: usize) -> impl Iterator<Item = Range<usize>> {
    let max_row_count = (TASK_OPERATION_COUNT / operation_count).clamp(TASK_ROW_COUNTS.start, TASK_ROW_COUNTS.end);
    let group_count = row_count.div_ceil(WORD_TILE_ROW_COUNT);
    let task_count =
        group_count.div_ceil(max_row_count / WORD_TILE_ROW_COUNT).next_multiple_of(thread_count).min(group_count);
    (0..task_count).map(move |index| {
        let groups = split_evenly(group_count, task_count, index);
        groups.start * WORD_TILE_ROW_COUNT..row_count.min(groups.end * WORD_TILE_ROW_COUNT)
    })
}

fn split_off_values<'a>(values: &mut &'a mut [f32], length: usize) -> &'a mut [f32] {
    values.split_off_mut(..length).expect("the tasks cover the buffer")
}

/// What all tasks of one phase share.
struct TaskQueue<'a> {
    encoder: &'a ImageEncoder,
    grid: &'a PatchGrid,
    pool: &'a ThreadPool,
    scratches: &'a mut [Scratch],
    finished_task_count: &'a mut usize,
    should_pause: &'a (dyn Fn() -> bool + Sync),
}

impl TaskQueue<'_> {
    /// Runs the unfinished `tasks` in order, at least one on each thread. Returns whether all are finished.
    fn run_tasks<T: Send>(self, tasks: impl Iterator<Item = T>, run_task: impl Fn(&mut TaskRunner, T) + Sync) -> bool {
        let tasks = Vec::from_iter(tasks);
        let task_count = tasks.len();
        let queue = Mutex::new(tasks.into_iter().skip(*self.finished_task_count));
        let lock_queue = || queue.lock().unwrap_or_else(PoisonError::into_inner);
        let (ImageEncoder { config, kernels, weights, .. }, grid, should_pause) =
            (self.encoder, self.grid, self.should_pause);
        let take_task = || lock_queue().next();
        self.pool.run_with(self.scratches.iter_mut(), |_, scratch| {
            let mut runner = TaskRunner { kernels: *kernels, config, weights, grid, scratch };
            while let Some(task) = take_task() {
                run_task(&mut runner, task);
                if should_pause() {
                    break;
                }
            }
        });
        *self.finished_task_count = task_count - lock_queue().len();
        *self.finished_task_count == task_count
    }
}

impl ImageEncoder {
    pub fn load(model: &EncoderModel, kernels: Kernels, thread_count: usize) -> Result<Self, CheckpointError> {
        let weights = EncoderWeights::load(model, kernels, thread_count)?;
        Ok(Self { config: model.config, kernels, weights, mismatch_flag: MismatchFlag::default() })
    }

    /// Returns the memory of the weights and of `job_count` jobs on `thread_count` threads in all.
    pub fn predict_byte_count(model: &EncoderModel, job_count: usize, thread_count: usize) -> usize {
        let EncoderConfig { width, patch_size, merge_size, tiling, .. } = model.config;
        let cell_count = match tiling {
            Tiling::Squares { tile_size, .. } => (tile_size / patch_size / merge_size).pow(2),
            Tiling::Padded { max_token_count, .. } | Tiling::Centered { max_token_count, .. } => max_token_count,
        };
        let get_length = |stage: &StageTensors| stage.count_products().max(stage.get_input_count());
        let cell_length = model.output_stages.iter().map(get_length).max().unwrap_or(0);
        let patch_count = cell_count * merge_size.pow(2);
        let job_length = patch_count * (5 * width + 2 * patch_size.pow(2)) + cell_count * cell_length;
        let thread_length = 2 * TASK_ROW_COUNTS.end * get_length(&model.layers[0].up).max(patch_count).max(cell_length);
        EncoderWeights::predict_byte_count(model)
            + (job_count * job_length + thread_count * thread_length) * size_of::<f32>()
    }

    /// It is set if a job has found damaged weights. That job's output is invalid.
    pub fn get_mismatch_flag(&self) -> &MismatchFlag {
        &self.mismatch_flag
    }

    /// The job needs the same `pool` until it is finished.
    pub fn begin_job(&self, tile: &Tile, pool: &ThreadPool) -> Result<EncoderJob, ImageError> {
        let (grid, width) = (PatchGrid::new(self.config, Raster::from_tile(tile)?), self.config.width);
        let (patch_count, position_count) = (grid.count_patches(), self.weights.position_embedding.len() / width);
        if !(1..=MAX_WORD_ROW_WIDTH).contains(&patch_count) || ![0, patch_count].contains(&position_count) {
            return Err(ImageError::InvalidTile);
        }
        Ok(EncoderJob {
            digest: tile.digest,
            grid,
            phase: Phase::Rows { layer_index: 0 },
            finished_task_count: 0,
            states: vec![0.0; patch_count * width],
            projections: vec![0.0; patch_count * self.weights.layers[0].qkv.matrix.get_output_stride()],
            heads: (0..self.config.head_count).map(|_| HeadMatrices::default()).collect(),
            scratches: (0..pool.get_thread_count()).map(|_| Scratch::default()).collect(),
        })
    }

    /// Runs tasks of `job` until `should_pause`, which each thread calls after each task. Returns the rows of a finished job.
    pub fn advance_job(
        &self,
        job: &mut EncoderJob,
        pool: &ThreadPool,
        should_pause: &(dyn Fn() -> bool + Sync),
    ) -> Option<Arc<[f32]>> {
        while job.phase != Phase::Finished {
            if self.run_phase(job, pool, should_pause) {
                self.begin_next_phase(job);
            }
            if job.phase != Phase::Finished && should_pause() {
                return None;
            }
        }
        Some(job.states.as_slice().into())
    }

    pub fn encode_tile(&self, tile: &Tile, pool: &ThreadPool) -> Result<Arc<[f32]>, ImageError> {
        Ok(self.advance_job(&mut self.begin_job(tile, pool)?, pool, &|| false).expect("the job is never paused"))
    }

    fn begin_next_phase(&self, job: &mut EncoderJob) {
        let EncoderWeights { layers, output_stages, markers, .. } = &self.weights;
        if matches!(job.phase, Phase::Output { .. }) {
            job.states = std::mem::take(&mut job.projections);
        }
        job.finished_task_count = 0;
        job.phase = match job.phase {
            Phase::Rows { layer_index } if layer_index == layers.len() => Phase::Output { stage_index: 0 },
            Phase::Rows { layer_index } => Phase::Heads { layer_index },
            Phase::Heads { layer_index } => Phase::Rows { layer_index: layer_index + 1 },
            Phase::Output { stage_index } if stage_index + 1 == output_stages.len() => Phase::Verification,
            Phase::Output { stage_index } => Phase::Output { stage_index: stage_index + 1 },
            Phase::Verification | Phase::Finished => Phase::Finished,
        };
        match (job.phase, &markers[..]) {
            (Phase::Output { stage_index }, _) => {
                job.projections = vec![0.0; job.grid.count_cells() * output_stages[stage_index].get_output_count()];
            }
            (Phase::Verification, [start, newline, end]) => {
                let lines =
                    job.states.chunks(job.grid.count_cell_columns() * start.len()).flat_map(|line| [line, newline]);
                job.states = Vec::from_iter([&start[..]].into_iter().chain(lines).chain([&end[..]])).concat();
            }
            _ => {}
        }
    }

    /// Returns whether the job's phase is complete.
    fn run_phase(&self, job: &mut EncoderJob, pool: &ThreadPool, should_pause: &(dyn Fn() -> bool + Sync)) -> bool {
        let EncoderJob { grid, phase, finished_task_count, states, projections, heads, scratches, .. } = job;
        let (width, layers, thread_count) = (self.config.width, &self.weights.layers, pool.get_thread_count());
        let (patch_count, mut projections) = (grid.count_patches(), &mut projections[..]);
        let queue = TaskQueue { encoder: self, grid, pool, scratches, finished_task_count, should_pause };
        match *phase {
            Phase::Rows { layer_index } => {
                let (mut states, stride) = (&mut states[..], projections.len() / patch_count);
                let matrix_count: usize = layers[0].list_stages().into_iter().map(Stage::count_operations).sum();
                let tasks =
                    divide_rows(patch_count, matrix_count + 2 * patch_count * width, thread_count).map(|rows| {
                        let residual = split_off_values(&mut states, rows.len() * width);
                        (rows.start, residual, split_off_values(&mut projections, rows.len() * stride))
                    });
                queue.run_tasks(tasks, |runner, (first_patch, residual, qkv)| {
                    match layer_index.checked_sub(1) {
                        None => runner.embed_patches(first_patch, residual),
                        Some(previous_index) => runner.complete_layer(&layers[previous_index], heads, qkv, residual),
                    }
                    match layers.get(layer_index) {
                        Some(layer) => runner.project_qkv(layer, first_patch, residual, qkv),
                        None => runner.apply_output_norm(residual),
                    }
                })
            }
            Phase::Heads { .. } => queue.run_tasks(heads.iter_mut().enumerate(), |runner, (index, head)| {
                runner.pack_head(projections, index, head)
            }),
            Phase::Output { stage_index } => {
                let stage = &self.weights.output_stages[stage_index];
                let tasks = divide_rows(grid.count_cells(), stage.count_operations(), thread_count).map(|rows| {
                    (rows.start, split_off_values(&mut projections, rows.len() * stage.get_output_count()))
                });
                queue.run_tasks(tasks, |runner, (first_cell, output)| {
                    runner.run_output_stage(stage_index, states, first_cell, output)
                })
            }
            Phase::Verification => queue.run_tasks(
                self.weights.list_parts().into_iter().zip(&self.weights.checksums),
                |_, (bytes, &checksum)| {
                    self.mismatch_flag.record_check(self.kernels.compute_checksum(bytes) == checksum)
                },
            ),
            Phase::Finished => true,
        }
    }
}
