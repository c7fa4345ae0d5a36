//! The scheduler, the prefix cache and the step loop of a rank.

mod api;
mod monitor;
mod plan;
mod rank;
mod reference;
mod scheduler;

pub use api::*;
use caldera_kernels::KvType;
pub use caldera_model::StepTimes;
pub use caldera_sampling::{MAX_TOP_LOGPROB_COUNT, SamplingParameters, TokenLogprobs};
pub use monitor::{RankMonitor, RankStatistics, SchedulerStatistics, SessionStatistics};
pub use rank::{EpochError, GroupReducer, LoadError, Rank, RankOptions};
pub use reference::Reference;
pub use scheduler::SchedulerOptions;

/// The version of docs/numerics.md. It changes whenever a logit or a sampled token could change.
pub const NUMERICS_VERSION: u32 = 1;

/// Returns a hash of everything besides a request itself that its tokens depend on.
pub fn compute_fingerprint(content_hash: &[u8; 32], kv_type: KvType) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(content_hash).update(&NUMERICS_VERSION.to_le_bytes()).update(kv_type.to_string().as_bytes());
    hasher.finalize().into()
}
