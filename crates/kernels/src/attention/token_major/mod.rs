//! Attention over a KV format that stores each token's channels together, so that a query can read any set of tokens.
//! It serves latent attention, whose values are also most of its keys, sparse attention and sliding windows.
//! `docs/numerics.md` specifies the arithmetic.
//!
//! A layer calls `Kernels::store_tokens`, then `Kernels::select_tokens` if it has an indexer, then
//! `Kernels::attend_tokens`.

#[allow(unsafe_code)]
mod attend;
mod batch;
mod format;
mod heads;
#[allow(unsafe_code)]
mod select;
mod span;
#[allow(unsafe_code)]
mod store;

use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_system::ThreadPool;

pub use attend::{AttendedTokens, TokenQueries};
pub use batch::{TokenBatch, TokenSequence};
pub(super) use format::PageLayout;
pub use format::TokenMajorShape;
pub use heads::{HeadLayout, HeadSource, Norm, RopeTable};
pub use select::{IndexQueries, TokenSelections};
pub use store::TokenInput;

/// The greatest size of a key, a value or an index key.
pub const MAX_TOKEN_MAJOR_SIZE: usize = 2048;

/// Calls `run_job` once for each index below `job_count`, in about ascending order, with its thread's scratch.
fn run_jobs<S: Default + Send>(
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
            index = next_index.fetch_add(1, Ordering::Relaxed);
        }
    });
}
