//! The image encoder. One rank computes a whole tile, in tasks of a few milliseconds, and can pause after any of them.
//!
//! Only attention mixes the rows of a tile. So one task takes a block of rows from the attention of a layer to the queries,
//! keys and values of the next, and the threads meet twice in a layer. See journal/image-encoder.md.

mod tasks;
mod weights;

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use caldera_checkpoint::{CheckpointError, EncoderConfig, EncoderModel};
use caldera_kernels::{Kernels, MismatchFlag, WORD_TILE_ROW_COUNT};
use caldera_system::{ThreadPool, split_evenly};

use self::tasks::{HeadMatrices, Scratch, TaskRunner};
use self::weights::EncoderWeights;
use crate::attachment::{Tile, TileDigest};
use crate::error::ImageError;
use crate::raster::Raster;

/// A task reads all weights of a layer, which the arithmetic of this many rows hides.
const MAX_TASK_ROW_COUNT: usize = 64;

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
    Projection,
    /// Compares the weights with their checksums, after their last use.
    Verification,
    Finished,
}

/// A tile on its way through the encoder.
pub struct EncoderJob {
    digest: TileDigest,
    raster: Raster,
    phase: Phase,
    /// The leading tasks of `phase` that are complete.
    finished_task_count: usize,
    residual: Vec<f32>,
    qkv: Vec<f32>,
    heads: Vec<HeadMatrices>,
    output: Vec<f32>,
    /// One for each thread.
    scratches: Vec<Scratch>,
}

impl EncoderJob {
    pub fn get_digest(&self) -> &TileDigest {
        &self.digest
    }
}

/// Returns the rows of each task. Their count is a multiple of `thread_count` if there are enough rows.
fn divide_rows(row_count: usize, thread_count: usize) -> impl ExactSizeIterator<Item = Range<usize>> {
    let group_count = row_count.div_ceil(WORD_TILE_ROW_COUNT);
    let task_count = row_count.div_ceil(MAX_TASK_ROW_COUNT).next_multiple_of(thread_count).min(group_count);
    (0..task_count).map(move |index| {
        let groups = split_evenly(group_count, task_count, index);
        groups.start * WORD_TILE_ROW_COUNT..row_count.min(groups.end * WORD_TILE_ROW_COUNT)
    })
}

fn split_off_values<'a>(values: &mut &'a mut [f32], length: usize) -> &'a mut [f32] {
    values.split_off_mut(..length).expect("the tasks cover the buffer")
}

/// What all tasks of one call of `advance_job` share.
struct TaskQueue<'a> {
    encoder: &'a ImageEncoder,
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
        let (ImageEncoder { config, kernels, weights, .. }, should_pause) = (self.encoder, self.should_pause);
        let take_task = || lock_queue().next();
        self.pool.run_with(self.scratches.iter_mut(), |_, scratch| {
            let mut runner = TaskRunner { kernels: *kernels, config, weights, scratch };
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
        let EncoderConfig { width, mlp_width, patch_size, merge_size, tiling, .. } = model.config;
        let patch_count = (tiling.tile_size / patch_size).pow(2);
        let row_length = mlp_width.max(patch_count).max(merge_size.pow(2) * width);
        let value_count = job_count * (5 * patch_count * width + 2 * tiling.tile_size.pow(2))
            + thread_count * 2 * MAX_TASK_ROW_COUNT * row_length;
        EncoderWeights::predict_byte_count(model) + value_count * size_of::<f32>()
    }

    /// It is set if a job has found damaged weights. That job's output is invalid.
    pub fn get_mismatch_flag(&self) -> &MismatchFlag {
        &self.mismatch_flag
    }

    /// Returns all weights, in the form in which they are verified.
    pub fn list_weight_bytes(&self) -> Vec<&[u8]> {
        self.weights.list_parts()
    }

    /// The job needs the same `pool` until it is finished.
    pub fn begin_job(&self, tile: &Tile, pool: &ThreadPool) -> Result<EncoderJob, ImageError> {
        let EncoderConfig { width, head_count, patch_size, merge_size, output_size, tiling, .. } = self.config;
        let raster = Raster::from_tile(tile)?;
        if [raster.width, raster.height] != [tiling.tile_size; 2] {
            return Err(ImageError::InvalidTile);
        }
        let patch_count = (raster.width / patch_size) * (raster.height / patch_size);
        Ok(EncoderJob {
            digest: tile.digest,
            raster,
            phase: Phase::Rows { layer_index: 0 },
            finished_task_count: 0,
            residual: vec![0.0; patch_count * width],
            qkv: vec![0.0; patch_count * self.get_qkv_stride()],
            heads: (0..head_count).map(|_| HeadMatrices::default()).collect(),
            output: vec![0.0; patch_count / merge_size.pow(2) * output_size],
            scratches: (0..pool.get_thread_count()).map(|_| Scratch::default()).collect(),
        })
    }

    fn get_qkv_stride(&self) -> usize {
        self.weights.layers[0].qkv.get_output_stride()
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
                (job.phase, job.finished_task_count) = (self.get_next_phase(job.phase), 0);
            }
            if job.phase != Phase::Finished && should_pause() {
                return None;
            }
        }
        Some(job.output.as_slice().into())
    }

    pub fn encode_tile(&self, tile: &Tile, pool: &ThreadPool) -> Result<Arc<[f32]>, ImageError> {
        Ok(self.advance_job(&mut self.begin_job(tile, pool)?, pool, &|| false).expect("the job is never paused"))
    }

    fn get_next_phase(&self, phase: Phase) -> Phase {
        match phase {
            Phase::Rows { layer_index } if layer_index == self.weights.layers.len() => Phase::Projection,
            Phase::Rows { layer_index } => Phase::Heads { layer_index },
            Phase::Heads { layer_index } => Phase::Rows { layer_index: layer_index + 1 },
            Phase::Projection => Phase::Verification,
            Phase::Verification | Phase::Finished => Phase::Finished,
        }
    }

    /// Returns whether the job's phase is complete.
    fn run_phase(&self, job: &mut EncoderJob, pool: &ThreadPool, should_pause: &(dyn Fn() -> bool + Sync)) -> bool {
        let EncoderJob { raster, phase, finished_task_count, residual, qkv, heads, output, scratches, .. } = job;
        let EncoderConfig { width, patch_size, output_size, .. } = self.config;
        let (layers, stride, thread_count) = (&self.weights.layers, self.get_qkv_stride(), pool.get_thread_count());
        let queue = TaskQueue { encoder: self, pool, scratches, finished_task_count, should_pause };
        match *phase {
            Phase::Rows { layer_index } => {
                let (mut residual, mut qkv) = (&mut residual[..], &mut qkv[..]);
                let tasks = divide_rows(residual.len() / width, thread_count).map(|rows| {
                    let residual = split_off_values(&mut residual, rows.len() * width);
                    (rows.start, residual, split_off_values(&mut qkv, rows.len() * stride))
                });
                queue.run_tasks(tasks, |runner, (first_patch, residual, qkv)| {
                    match layer_index.checked_sub(1) {
                        None => runner.embed_patches(raster, first_patch, residual),
                        Some(previous_index) => runner.complete_layer(&layers[previous_index], heads, qkv, residual),
                    }
                    match layers.get(layer_index) {
                        Some(layer) => runner.project_qkv(layer, residual, qkv),
                        None => runner.apply_output_norm(residual),
                    }
                })
            }
            Phase::Heads { .. } => queue.run_tasks(heads.iter_mut().enumerate(), |runner, (index, head)| {
                runner.pack_head(qkv, stride, index, head)
            }),
            Phase::Projection => {
                let mut output = &mut output[..];
                let tasks = divide_rows(output.len() / output_size, thread_count)
                    .map(|rows| (rows.start, split_off_values(&mut output, rows.len() * output_size)));
                queue.run_tasks(tasks, |runner, (first_row, output)| {
                    runner.project_output(residual, raster.width / patch_size, first_row, output)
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
