//! Attention over a KV format that stores each token's channels together, so that a query can read any set of tokens.
//! It serves latent attention, whose values are also most of its keys, sparse attention and sliding windows.
//!
//! A layer calls `Kernels::store_tokens`, then `Kernels::select_tokens` if it has an indexer, then
//! `Kernels::attend_tokens`.
//!
//! # Arithmetic
//!
//! Keys have 16 bits, or 8 with `k8v8`. Values and index keys have 8 bits, or 16 with `k16v16`. In latent attention,
//! the key is the rotated part that all heads share, and the value is the normalized latent vector, which is also a
//! second part of the key.
//!
//! 1. **Vectors.** A vector is normalized, rotated without `fma`, and Hadamard-transformed as in `docs/numerics.md`.
//!    Its f32 scale is its greatest absolute value `m` over 127 for 8 bits, and `max(m / 8191, L2 norm / 32000)` for 16
//!    bits. Queries have 16 bits, and their scale is multiplied by `score_scale / B`.
//! 2. **Tokens.** A query's list is its selected positions in ascending order, or else all positions up to its own, of
//!    which a window masks the early ones. Each 64 entries are a span, and span `j` belongs to stripe `j % 32`.
//! 3. **Spans.** A stripe adds its spans in order to a state `(max, sum, output)`.
//!    `score = (f32(dot) * k_scale) * q_scale`, and the latent part is added to it with `fma`. With the new `max`,
//!    `p = exp(score - max)` and `f = exp(old max - max)`, the sum becomes `sum * f + lane sum of p`. The weights
//!    `p * v_scale` are rounded to 16 bits as in steps 4 and 5 of a span in `docs/numerics.md`, and the output becomes
//!    `fma(f32(integer sum), w_scale, output * f)`.
//! 4. **Merge.** Stripes `s` and `s + 16` merge, then those at distances 8, 4, 2 and 1, each as `fma(x2, f2, x1 * f1)`
//!    with `f_i = exp(max_i - max)`. Any power of two of threads can therefore share a query. A sink adds
//!    `exp(sink - max)` to the final sum.
//!
//! The indexer quantizes its queries like its keys. A token's score is its key's scale times the sum over the heads, in
//! order and with `fma`, of `f32(max(dot, 0)) * (head weight * q_scale)`. The `top_k` greatest scores are selected.
//! Ties go to the earlier position, and NaN counts as the least score. A row with at most `top_k` positions attends to
//! all of them.
//!
//! With pools of `n` aligned tokens, a token's normalized key and its gates are rounded like a vector of the delta rule's
//! log. For each channel, `w = exp(gate + bias - their greatest in the pool)`, and the pool's key is the sum of `w * key`,
//! in order and with `fma`, divided by the sum of `w`. A row selects `top_k / n` of its complete pools, and its list is
//! their tokens followed by those of the incomplete pool.

#[allow(unsafe_code)]
mod attend;
mod batch;
mod candidates;
mod copy;
#[allow(unsafe_code)]
mod entries;
mod format;
mod heads;
mod pool;
mod scores;
#[allow(unsafe_code)]
mod select;
mod span;
#[allow(unsafe_code)]
mod store;
#[allow(unsafe_code)]
mod tokens;

use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_system::ThreadPool;

pub use attend::{AttendedTokens, TokenQueries};
pub use batch::{TokenBatch, TokenSequence};
pub use candidates::{CandidateBlocks, CandidateUse};
pub(super) use format::PageLayout;
pub use format::TokenMajorShape;
pub use heads::{HeadLayout, HeadSource, Norm, RopeTable};
pub(super) use heads::{WideLine, dequantize_line, quantize_lines, sum_squares};
pub use pool::{INDEX_POOL_SIZES, PoolGates};
pub use select::{IndexQueries, TokenSelections};
pub use store::TokenInput;

/// The greatest size of a key, a value or an index key.
pub const MAX_TOKEN_MAJOR_SIZE: usize = 2048;

/// Calls `run_job` once for each index below `job_count`, in about ascending order, with its thread's scratch.
pub(super) fn run_jobs<S: Default + Send>(
    pool: &ThreadPool,
    scratches: &mut Vec<S>,
    job_count: usize,
    run_job: impl Fn(&mut S, usize) + Sync,
) {
    let thread_count = pool.get_thread_count();
    scratches.resize_with(thread_count, S::default);
    if job_count <= 1 {
        return (0..job_count).for_each(|index| run_job(&mut scratches[0], index));
    }
    let next_index = AtomicUsize::new(thread_count);
    pool.run_with(scratches.iter_mut(), |mut index, scratch| {
        while index < job_count {
            run_job(scratch, index);
            caldera_system::record_work_unit();
            index = next_index.fetch_add(1, Ordering::Relaxed);
        }
    });
}
