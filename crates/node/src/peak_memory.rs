//! Predicts the peak of a node's memory beyond weights, KV and disk queues. The constants are fitted to the measurements
//! in journal/bugs/memory-exceeds-limit.md, so they refuse a start only with the measured size of the tokenizer.

use caldera_checkpoint::ModelConfig;
use caldera_engine::{
    CHUNK_ROWS_PER_STEP_ROW, EXCHANGE_BYTE_COUNT_PER_STEP_ROW, RELOAD_BYTE_COUNT_PER_STEP_ROW,
    get_max_sampled_row_count,
};
use caldera_model::{RankShare, predict_mixer_row_byte_count};

/// The program while it loads, and with the links, the store and the requests of a serving node.
const LOADING_PROGRAM_BYTE_COUNT: usize = 14 << 20;
const SERVING_PROGRAM_BYTE_COUNT: usize = 72 << 20;
/// The part of `SERVING_PROGRAM_BYTE_COUNT` that is for unfinished requests. A tight limit reduces it to the minimum.
pub const REQUEST_BYTE_COUNT: u64 = 24 << 20;
pub const MIN_REQUEST_BYTE_COUNT: u64 = 4 << 20;
/// For each token of the vocabulary, while the tokenizer is built and afterwards.
const LOADING_BYTE_COUNT_PER_TOKEN: usize = 3420;
const SERVING_BYTE_COUNT_PER_TOKEN: usize = 1024;
/// For each hidden channel of a row that is allocated during the load, and of a row of capacity afterwards.
const LOADING_BYTE_COUNT_PER_ACTIVATION: usize = 29;
const SERVING_BYTE_COUNT_PER_ACTIVATION: usize = 30;
/// The output head, two outgoing and two incoming messages, and three copies in the links and the routers. One rank may
/// sample all rows of a step, and each buffer keeps its capacity.
const LOGITS_COPY_COUNT: usize = 8;
/// What the comparison of a draft model's tokenizer adds to both peaks.
const DRAFT_CHECK_BYTE_COUNT_PER_TOKEN: usize = 768;

pub fn predict_draft_check_byte_count(config: &ModelConfig, has_draft_tokenizer: bool) -> usize {
    usize::from(has_draft_tokenizer) * DRAFT_CHECK_BYTE_COUNT_PER_TOKEN * config.vocabulary_size
}

/// Returns the program and its tokenizer, which a node can measure before any weight loads.
pub fn predict_resident_byte_count(config: &ModelConfig) -> usize {
    LOADING_PROGRAM_BYTE_COUNT + config.vocabulary_size * SERVING_BYTE_COUNT_PER_TOKEN
}

/// Replaces `predict_resident_byte_count`, given the resident size after the tokenizer is built.
pub fn extrapolate_resident_byte_count(config: &ModelConfig, measured_byte_count: usize) -> usize {
    /// What a node allocates for each token of the vocabulary after the measurement.
    const UNMEASURED_BYTE_COUNT_PER_TOKEN: usize = 256;
    measured_byte_count + config.vocabulary_size * UNMEASURED_BYTE_COUNT_PER_TOKEN
}

/// Returns the buffers that copy KV pages to or from a node that has rejoined, or from the disk of another node.
pub fn predict_transfer_byte_count(rank_count: usize, step_row_count: usize, has_kv_disk: bool) -> usize {
    /// Transfers and reloads each have an outgoing and an incoming message. All buffers keep their capacity.
    const OWN_COPY_COUNT: usize = 2;
    /// The copies in the router and the links, whose buffers both use.
    const TRANSFER_LINK_COPY_COUNT: usize = 4;
    const RELOAD_LINK_COPY_COUNT: usize = 2;
    /// A rank shares KV heads with its two neighbors.
    const TRANSFER_PEER_COUNT: usize = 2;
    let transfer_byte_count = TRANSFER_PEER_COUNT.min(rank_count - 1) * EXCHANGE_BYTE_COUNT_PER_STEP_ROW;
    let reload_byte_count = usize::from(has_kv_disk && rank_count > 1) * RELOAD_BYTE_COUNT_PER_STEP_ROW;
    let link_byte_count =
        (TRANSFER_LINK_COPY_COUNT * transfer_byte_count).max(RELOAD_LINK_COPY_COUNT * reload_byte_count);
    step_row_count * (OWN_COPY_COUNT * (transfer_byte_count + reload_byte_count) + link_byte_count)
}

/// Returns the peak while the weights and the tokenizer load.
pub fn predict_loading_peak(config: &ModelConfig, step_row_count: usize) -> usize {
    let row_count = (CHUNK_ROWS_PER_STEP_ROW + 1) * step_row_count;
    LOADING_PROGRAM_BYTE_COUNT
        + config.vocabulary_size * LOADING_BYTE_COUNT_PER_TOKEN
        + row_count * config.hidden_size * LOADING_BYTE_COUNT_PER_ACTIVATION
}

/// Returns the peak beyond `predict_resident_byte_count`, with steps of up to `step_row_count` rows.
pub fn predict_serving_peak(config: &ModelConfig, share: &RankShare, step_row_count: usize) -> usize {
    // With standby copies, a rank may also compute the shares of others.
    let share_count = 1 + share.count_standby_copies();
    let count_channels = |ffn_size| share_count * share.get_ffn_channels(ffn_size).len();
    let expert_channel_count =
        config.experts.as_ref().map_or(0, |experts| experts.active_count * count_channels(experts.ffn_size));
    let head_channel_count = share.stored_heads.len() * (config.head_size + config.value_size);
    let row_byte_count = config.hidden_size * SERVING_BYTE_COUNT_PER_ACTIVATION
        + predict_mixer_row_byte_count(config, share.stored_heads.len())
        + (count_channels(config.ffn_size) + expert_channel_count + head_channel_count) * size_of::<f32>();
    // A first micro-batch keeps the size of an undivided batch, and a second one half of that.
    let row_capacity = (CHUNK_ROWS_PER_STEP_ROW + 1) * step_row_count * 3 / 2;
    let sampled_row_count = get_max_sampled_row_count(config.vocabulary_size).min(step_row_count);
    SERVING_PROGRAM_BYTE_COUNT - LOADING_PROGRAM_BYTE_COUNT
        + row_capacity * row_byte_count
        + LOGITS_COPY_COUNT * sampled_row_count * share_count * share.vocabulary.len() * size_of::<f32>()
}
