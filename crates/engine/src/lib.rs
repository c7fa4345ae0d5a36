//! The scheduler, the prefix cache and the step loop of a rank.
//!
//! # Modules of the engine
//!
//! A module imports only those above it. `journal/engine-parts.md` lists the state of each part.
//!
//! | Module | Job |
//! |---|---|
//! | `protocol` | All messages between ranks |
//! | `state` | The **state groups** of a page: which ranks hold each part, and its size |
//! | `block_manager` | The leader's pages, prefix cache, and commits of tokens |
//! | `kv_disk`, `kv_store` | A rank's pages on disk and in memory, and their transfers |
//! | `scheduler` | `Admission`, and the planners of batches, drafts, images and prefill chunks |
//! | `rank` | `LeaderLoop`, and the `StepExecutor` with its `ModelRunner` and `RowSampler` |
//!
//! The scheduler, the choice of a batch layout and `caldera plan` predict times from the same `LayerWork` and `MachineRates`,
//! in the `cost` module of `model`.

mod api;
mod block_manager;
mod context;
mod control;
mod cost_model;
mod draft;
mod error;
mod integrity;
mod kv_disk;
mod kv_store;
mod monitor;
mod protocol;
mod rank;
mod reference;
mod scheduler;
mod shard;
mod state;

pub use api::*;
pub use block_manager::LOOKAHEAD_PAGE_COUNT;
pub use caldera_model::{Numerics, Precision, StepTimes};
pub use caldera_sampling::{MAX_TOP_LOGPROB_COUNT, SamplingParameters, TokenLogprobs};
pub use caldera_vision::{Attachment, ImageEncoder, Tile};
pub use control::EpochControl;
pub use draft::DraftModelOptions;
pub use error::{EpochError, LoadError};
pub use integrity::{ErrorLocation, RepairError};
pub use kv_disk::{KvDisk, KvDiskOptions, predict_queue_byte_count};
pub use kv_store::{
    EXCHANGE_BYTE_COUNT_PER_STEP_ROW, MAX_HEADROOM_BYTE_COUNT, PageSizes, RELOAD_BYTE_COUNT_PER_STEP_ROW,
};
pub use monitor::{
    DiskStatistics, MemoryStatistics, RankMonitor, RankStatistics, SchedulerStatistics, SessionStatistics,
    StandbyStatistics,
};
pub use protocol::{
    CHUNK_ROWS_PER_STEP_ROW, ControlMessage, GenerationId, MAX_BUFFERED_ROW_COUNT, MAX_DRAFT_COUNT, MAX_STEP_ROW_COUNT,
    OwnerId, RequestTag,
};
pub use rank::{
    BenchmarkError, LayerBenchmark, LayerBenchmarkOptions, LayerSample, Rank, RankOptions, RetiredRank, StandbyLoader,
    StepBenchmark, StepSeries, StepShape,
};
pub use reference::{
    Divergence, DivergenceMeasurement, RecordedGeneration, Reference, ReferenceMemory, StreamingProgress,
    StreamingReference,
};
pub use scheduler::{
    ChoicePolicy, DecodeLoad, MAX_SHORT_PROMPT_TOKEN_COUNT, SchedulerOptions, StallLimits, get_max_sampled_row_count,
    predict_free_prefill_ns, predict_kv_repair_ns,
};

/// Returns a hash of everything besides a request itself that its tokens depend on.
pub fn compute_fingerprint(content_hash: &[u8; 32], Numerics { precision, kv_type }: Numerics) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(content_hash)
        .update(&precision.get_numerics_version().to_le_bytes())
        .update(kv_type.to_string().as_bytes());
    hasher.finalize().into()
}
