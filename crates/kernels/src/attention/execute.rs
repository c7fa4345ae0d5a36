//! The entry point of attention for one layer.

use std::sync::atomic::AtomicU64;

use caldera_system::{Barrier, SharedSlice, ThreadPool, WaitPolicy};
use crossbeam_utils::CachePadded;

use super::Line;
use super::cache::{KvCache, PageMap};
use super::gather::DeferredSpans;
use super::plan::{AttentionPlan, StepData};
use super::queue::JobQueues;
use super::worker::run_worker;
use crate::activations::{ActivationWriter, Activations};
use crate::checksum::MismatchFlag;
use crate::kernel_set::{Kernels, dispatch};

#[derive(Clone, Copy, Default)]
pub struct AttentionInput<'a> {
    /// Dense rows of `[query heads | K heads | V heads]`, each head of `head_size` values.
    pub qkv: &'a [f32],
    /// One row, added to each row of `qkv`.
    pub bias: Option<&'a [f32]>,
    /// The `head_size` weights of the RMS norm of each query head.
    pub query_norm: Option<&'a [f32]>,
    pub key_norm: Option<&'a [f32]>,
    /// For each KV head, `head_size` factors of its queries after RoPE. They balance the channels of `KvType::All8`.
    pub query_factors: Option<&'a [f32]>,
    /// Their inverses, for its keys.
    pub key_factors: Option<&'a [f32]>,
    pub epsilon: f32,
    /// False for a layer without RoPE.
    pub is_rotated: bool,
}

impl Kernels {
    /// Applies the bias, the Q and K norms and RoPE to the rows of `plan`, stores their keys and values in `cache`, and
    /// attends causally. Writes head `h` at column `h * round_up(head_size, 32)` of `output`, padded with zeros, and
    /// leaves the other heads unchanged. A non-finite key or value makes the later outputs of its sequence NaN.
    /// Sets the mismatch flag of `cache` if KV that it reads or a RoPE table is damaged.
    ///
    /// Panics if the shapes or the thread count differ from those of `plan`.
    pub fn attend(
        self,
        pool: &ThreadPool,
        plan: &mut AttentionPlan,
        cache: &mut KvCache,
        layer_index: usize,
        input: AttentionInput,
        output: &mut Activations,
    ) {
        let step = &plan.step;
        let shape = &step.shape;
        let row_width = (shape.query_head_kv_heads.len() + 2 * shape.kv_head_count) * shape.head_size;
        assert_eq!(plan.scratches.len(), pool.get_thread_count(), "the plan was prepared for another thread count");
        assert_eq!(cache.get_group_layout(layer_index), step.layout, "the cache and the plan differ in format");
        assert_eq!(cache.get_shape().kv_head_count, shape.kv_head_count, "the cache and the plan differ in KV heads");
        assert!(input.qkv.len() >= step.row_count * row_width, "qkv has fewer than {} rows", step.row_count);
        assert!(input.bias.is_none_or(|bias| bias.len() == row_width), "bias must have {row_width} values");
        for norm in [input.query_norm, input.key_norm].into_iter().flatten() {
            assert_eq!(norm.len(), shape.head_size, "a norm must have head_size weights");
        }
        for factors in [input.query_factors, input.key_factors].into_iter().flatten() {
            assert_eq!(
                factors.len(),
                shape.kv_head_count * shape.head_size,
                "each KV head must have head_size factors"
            );
        }
        let output_width = shape.query_head_kv_heads.len() * step.layout.padded_size;
        assert!(output.get_width() >= output_width, "output has fewer than {output_width} columns");

        *plan.call_count += 1;
        let page_map = cache.get_page_map(layer_index);
        let (bytes, mismatch_flag) = cache.split_bytes_and_flag();
        mismatch_flag.record_check(shape.rope.is_intact());
        let call = AttentionCall {
            step,
            input,
            row_width,
            call_index: *plan.call_count,
            page_map,
            cache: SharedSlice::new(bytes),
            mismatch_flag,
            queues: &plan.queues,
            merge_positions: &plan.merge_positions,
            shared_states: SharedSlice::new(&mut plan.shared_states),
            shared_totals: SharedSlice::new(&mut plan.shared_totals),
            deferred_spans: SharedSlice::new(&mut plan.deferred_spans),
            barrier: pool.get_barrier(),
            output: output.get_writer(),
            wait_policy: pool.get_wait_policy(),
        };
        let scratches = SharedSlice::new(&mut plan.scratches);
        // The closure owns `call`, which saves each worker a dependent cache miss.
        let run_thread = move |thread_index: usize| {
            // SAFETY: each thread has its own index.
            let scratch = unsafe { &mut scratches.get_mut(thread_index..thread_index + 1)[0] };
            dispatch!(self, |simd| run_worker(simd, &call, thread_index, scratch));
        };
        if step.schedule.active_thread_count == 1 { run_thread(0) } else { pool.run(run_thread) }
    }
}

/// The arguments of one `attend` call. The alignment keeps the calling thread's stack writes out of its cache lines.
#[repr(align(64))]
pub(super) struct AttentionCall<'a> {
    pub(super) step: &'a StepData,
    pub(super) input: AttentionInput<'a>,
    pub(super) row_width: usize,
    /// Counts the calls since `AttentionPlan::prepare`, from 1.
    pub(super) call_index: u64,
    pub(super) page_map: PageMap,
    pub(super) cache: SharedSlice<'a, u8>,
    pub(super) mismatch_flag: &'a MismatchFlag,
    pub(super) queues: &'a JobQueues,
    pub(super) merge_positions: &'a [CachePadded<AtomicU64>],
    pub(super) shared_states: SharedSlice<'a, Line>,
    pub(super) shared_totals: SharedSlice<'a, Line>,
    pub(super) deferred_spans: SharedSlice<'a, CachePadded<DeferredSpans>>,
    pub(super) barrier: &'a Barrier,
    pub(super) output: ActivationWriter<'a>,
    pub(super) wait_policy: WaitPolicy,
}
