//! While a reduction is on the wire, each thread loads the weights and the KV that it reads next into its caches.

use std::ops::Range;
use std::sync::Mutex;

use caldera_kernels::Projection;
use caldera_system::{PrefetchQueue, load_into_cache};
use crossbeam_utils::CachePadded;

use super::Stage;
use crate::layers::{MlpStage, PoolThread};
use crate::mixers::LayerMixers;
use crate::{LayerStates, ModelShard};

/// What one call of the idle task requests: about a microsecond of one core's memory bandwidth.
const CALL_BYTE_COUNT: usize = 16 << 10;
/// A thread's panel of a wide router, and the size of the L2 cache of current cores. KV beyond that still gains from the
/// L3. Larger amounts of weights gain nothing (journal/decode-wait.md).
const MAX_WEIGHT_BYTE_COUNT: usize = 1 << 20;
const MAX_KV_BYTE_COUNT: usize = 2 << 20;

/// What determines the reads that follow a reduction.
pub struct UpcomingReads<'a> {
    pub shard: &'a ModelShard,
    pub states: &'a LayerStates,
    pub mixers: &'a LayerMixers,
    pub rows: &'a [u32],
    /// The rows that this rank routes. Their count decides how the threads divide the router.
    pub router_rows: &'a [u32],
    pub stage: Stage,
}

/// Returns false if `queue` is exhausted. `buffers` are the memory that contains its addresses.
fn load_next_bytes(queue: &mut PrefetchQueue, buffers: &[&[u8]]) -> bool {
    let Some(Range { start, end }) = queue.pop_addresses(CALL_BYTE_COUNT) else { return false };
    for buffer in buffers {
        let offsets = [start, end].map(|address| address.wrapping_sub(buffer.as_ptr().addr()));
        load_into_cache(buffer.get(offsets[0]..offsets[1]).unwrap_or_default());
    }
    true
}

#[derive(Default)]
struct ThreadQueues {
    /// The stage for which the thread's own `PrefetchQueue`, which has the weights, was filled.
    stage: Option<Stage>,
    router_row_count: usize,
    /// The layer for which `kv` was filled. It spans both reductions before that layer's attention.
    kv_layer_index: Option<usize>,
    kv: PrefetchQueue,
}

#[derive(Default)]
pub struct Prefetcher {
    /// Each mutex is used by one thread only.
    threads: Vec<CachePadded<Mutex<ThreadQueues>>>,
}

impl Prefetcher {
    pub fn begin_batch(&mut self, thread_count: usize) {
        self.threads.resize_with(thread_count, CachePadded::default);
        for queues in &mut self.threads {
            let queues = queues.get_mut().expect("a panic in a compute thread aborts");
            (queues.stage, queues.kv_layer_index) = (None, None);
        }
    }

    /// Returns whether each thread that has prefetched for `stage` has loaded its part of a product with `row_count` rows.
    pub fn matches_router_rows(&mut self, stage: Stage, row_count: usize) -> bool {
        self.threads.iter_mut().all(|queues| {
            let queues = queues.get_mut().expect("a panic in a compute thread aborts");
            queues.stage != Some(stage) || queues.router_row_count == row_count
        })
    }

    /// Works for about a microsecond on thread `thread_index`. Returns false if nothing is left to load.
    pub fn prefetch_next_bytes(&self, reads: &UpcomingReads, thread_index: usize) -> bool {
        let mut queues = self.threads[thread_index].lock().expect("a panic in a compute thread aborts");
        if queues.stage.replace(reads.stage) != Some(reads.stage) {
            let thread = PoolThread { index: thread_index, count: self.threads.len() };
            queues.router_row_count = reads.router_rows.len();
            load_into_cache(bytemuck::cast_slice(reads.stage.get_norm_weight(reads.shard)));
            PrefetchQueue::with_thread_queue(|queue| reads.list_weights(thread, queue));
            reads.list_kv(thread, &mut queues);
            return true;
        }
        let weights = [reads.shard.weights.get_arena(), reads.get_router_bytes()];
        PrefetchQueue::with_thread_queue(|queue| load_next_bytes(queue, &weights))
            || load_next_bytes(&mut queues.kv, &reads.states.list_buffers())
    }
}

impl UpcomingReads<'_> {
    /// A router may be a narrower copy outside the arena.
    fn get_router_bytes(&self) -> &[u8] {
        let Stage::Mlp(layer_index) = self.stage else { return &[] };
        self.shard.weights.layers[layer_index].router.as_ref().map_or(&[], |router| router.matrix.get_bytes())
    }

    fn list_weights(&self, thread: PoolThread, queue: &mut PrefetchQueue) {
        let Self { shard, rows, .. } = *self;
        queue.clear();
        let push = &mut |bytes: &[u8]| _ = queue.push_bytes(bytes, MAX_WEIGHT_BYTE_COUNT);
        match self.stage {
            Stage::Attention(layer_index) => {
                let (inputs, outputs) = self.mixers.get_mixer(layer_index).list_prefetch_jobs(shard, layer_index, rows);
                let PoolThread { index, count } = thread;
                shard.kernels.visit_projection_bytes(inputs.len(), |job| inputs[job], index, count, &mut *push);
                shard.kernels.visit_reduced_bytes(outputs.len(), |job| outputs[job], index, count, push);
            }
            Stage::Mlp(layer_index) => {
                MlpStage::visit_weight_bytes(shard, layer_index, (self.router_rows, rows), thread, push)
            }
            Stage::OutputHead => {
                let get_job = |_| Projection { matrix: &shard.weights.output, rows, output_column: 0 };
                shard.kernels.visit_projection_bytes(1, get_job, thread.index, thread.count, push);
            }
        }
    }

    fn list_kv(&self, thread: PoolThread, queues: &mut ThreadQueues) {
        let layer_index = match self.stage {
            Stage::Attention(layer_index) => Some(layer_index),
            Stage::Mlp(layer_index) => Some(layer_index + 1).filter(|&next| next < self.shard.config.layer_count),
            Stage::OutputHead => None,
        };
        if std::mem::replace(&mut queues.kv_layer_index, layer_index) == layer_index && layer_index.is_some() {
            return;
        }
        queues.kv.clear();
        if let Some(layer_index) = layer_index {
            let push = &mut |bytes: &[u8]| queues.kv.push_bytes(bytes, MAX_KV_BYTE_COUNT);
            self.mixers.get_mixer(layer_index).visit_state_bytes(self.states, layer_index, thread, push);
        }
    }
}
