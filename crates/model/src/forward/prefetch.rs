//! While a reduction is on the wire, each thread loads the weights and the KV that it reads next into its L2 cache.

use std::ops::Range;
use std::sync::Mutex;

use caldera_kernels::{AttentionPlan, KvCache, Projection};
use caldera_system::load_into_cache;
use crossbeam_utils::CachePadded;

use super::ModelShard;
use super::lane::{POISONED, SharedGroup};
use super::mlp::{describe_down_job, describe_gated_job};

/// What one call of the idle task requests: about a microsecond of one core's memory bandwidth.
const CHUNK_BYTE_COUNT: usize = 16 << 10;
/// The weights of one stage stay within the 1 MiB L2 cache of current cores. KV beyond that still gains from the L3.
const MAX_WEIGHT_BYTE_COUNT: usize = 256 << 10;
const MAX_KV_BYTE_COUNT: usize = 2 << 20;

/// The stage that follows a reduction.
pub struct UpcomingReads<'a> {
    pub shard: &'a ModelShard,
    pub kv_cache: &'a KvCache,
    pub plan: &'a AttentionPlan,
    /// One for each thread, or one for all.
    pub groups: &'a [SharedGroup],
    pub stage_index: usize,
}

/// Address ranges in the order of their use.
#[derive(Default)]
struct RangeQueue {
    ranges: Vec<Range<usize>>,
    next_index: usize,
    byte_count: usize,
}

impl RangeQueue {
    fn clear(&mut self) {
        self.ranges.clear();
        (self.next_index, self.byte_count) = (0, 0);
    }

    /// Appends as much of `bytes` as `max_byte_count` allows, and returns whether more would fit.
    fn push_bytes(&mut self, bytes: &[u8], max_byte_count: usize) -> bool {
        let (start, byte_count) = (bytes.as_ptr().addr(), bytes.len().min(max_byte_count - self.byte_count));
        match self.ranges.last_mut() {
            Some(last) if last.end == start => last.end += byte_count,
            _ => self.ranges.extend((byte_count > 0).then_some(start..start + byte_count)),
        }
        self.byte_count += byte_count;
        self.byte_count < max_byte_count
    }

    /// Returns false if the queue is exhausted. `buffer` is the memory that contains the ranges.
    fn prefetch_chunk(&mut self, buffer: &[u8]) -> bool {
        let Some(range) = self.ranges.get_mut(self.next_index) else { return false };
        let end = range.end.min(range.start + CHUNK_BYTE_COUNT);
        let offsets =
            [std::mem::replace(&mut range.start, end), end].map(|address| address.wrapping_sub(buffer.as_ptr().addr()));
        load_into_cache(buffer.get(offsets[0]..offsets[1]).unwrap_or_default());
        self.next_index += usize::from(end == range.end);
        true
    }
}

#[derive(Default)]
struct ThreadQueues {
    /// The reduction for which the queues were last filled.
    reduction_index: u64,
    weights: RangeQueue,
    /// Spans both reductions before a layer's attention.
    kv: RangeQueue,
    /// The attention plan (by address) and the layer of `kv`.
    kv_owner: (usize, usize),
}

pub struct Prefetcher {
    /// Each mutex is used by one thread only.
    threads: Vec<CachePadded<Mutex<ThreadQueues>>>,
    reduction_index: u64,
}

impl Prefetcher {
    pub fn new(thread_count: usize) -> Self {
        Self { threads: (0..thread_count).map(|_| CachePadded::default()).collect(), reduction_index: 0 }
    }

    pub fn create_idle_task<'a>(&'a mut self, reads: UpcomingReads<'a>) -> impl Fn(usize) -> bool + Sync + 'a {
        self.reduction_index += 1;
        let Self { threads, reduction_index } = &*self;
        move |thread_index| {
            let mut queues = threads[thread_index].lock().expect(POISONED);
            if std::mem::replace(&mut queues.reduction_index, *reduction_index) != *reduction_index {
                load_into_cache(bytemuck::cast_slice(reads.shard.get_norm_weight(reads.stage_index)));
                reads.list_weights(thread_index, threads.len(), &mut queues.weights);
                reads.list_kv(thread_index, &mut queues);
                return true;
            }
            queues.weights.prefetch_chunk(reads.shard.weights.get_arena())
                || queues.kv.prefetch_chunk(reads.kv_cache.get_bytes())
        }
    }
}

impl UpcomingReads<'_> {
    fn list_weights(&self, thread_index: usize, thread_count: usize, queue: &mut RangeQueue) {
        let ModelShard { kernels, weights, .. } = self.shard;
        queue.clear();
        let mut push = |bytes: &[u8]| _ = queue.push_bytes(bytes, MAX_WEIGHT_BYTE_COUNT);
        let (group, thread_index, thread_count) = match self.groups {
            [group] => (group, thread_index, thread_count),
            groups => (&groups[thread_index], 0, 1),
        };
        let group = group.read().expect(POISONED);
        let rows = &group.input.rows[..];
        let projected_matrix = match weights.layers.get(self.stage_index / 2) {
            None => Some(&weights.output),
            Some(layer) if self.stage_index.is_multiple_of(2) => {
                let (job_count, get_job) = group.attention.list_input_jobs(self.shard, layer, rows);
                kernels.visit_projection_bytes(job_count, get_job, thread_index, thread_count, &mut push);
                let (job_count, get_job) = group.attention.list_output_jobs(self.shard, layer);
                kernels.visit_reduced_bytes(job_count, get_job, thread_index, thread_count, &mut push);
                None
            }
            Some(layer) => {
                if let Some(mlp) = &layer.dense {
                    kernels.visit_gated_bytes(
                        1,
                        |_| describe_gated_job(mlp, rows, 0),
                        thread_index,
                        thread_count,
                        &mut push,
                    );
                    kernels.visit_reduced_bytes(
                        1,
                        |_| describe_down_job(mlp, rows, rows, &[]),
                        thread_index,
                        thread_count,
                        &mut push,
                    );
                }
                layer.router.as_ref().map(|router| &router.matrix)
            }
        };
        if let Some(matrix) = projected_matrix {
            let get_job = |_| Projection { matrix, rows, output_column: 0 };
            kernels.visit_projection_bytes(1, get_job, thread_index, thread_count, &mut push);
        }
    }

    fn list_kv(&self, thread_index: usize, queues: &mut ThreadQueues) {
        let layer_index = self.stage_index.div_ceil(2);
        let owner = (std::ptr::from_ref(self.plan).addr(), layer_index);
        if std::mem::replace(&mut queues.kv_owner, owner) == owner {
            return;
        }
        queues.kv.clear();
        if layer_index < self.shard.config.layer_count {
            let push = |bytes: &[u8]| queues.kv.push_bytes(bytes, MAX_KV_BYTE_COUNT);
            self.plan.visit_kv_bytes(self.kv_cache, layer_index, thread_index, push);
        }
    }
}
