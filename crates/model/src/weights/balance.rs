//! The factors that balance the channels of queries and keys for `KvType::All8`. `docs/numerics.md` specifies them.
//!
//! Those of a KV head depend only on the weights of its own layer and heads, so every holder of the head derives the same
//! bits, without a forward pass or a message.

use std::ops::Range;

use caldera_checkpoint::{
    Checkpoint, CheckpointError, GroupedTensors, LayerTensors, MixerTensors, ModelConfig, ReadBuffers, Tensor,
    TensorArea, run_in_parallel,
};
use caldera_kernels::dequantize_row;

use super::confirmation::read_until_confirmed;
use super::integrity::CheckedVector;
use super::{RankWeights, Vector};
use crate::partition::RankShare;

/// Bounds the factor of a channel that is zero in the queries or in the keys.
const MAX_FACTOR: f64 = 4096.0;
const LANE_COUNT: usize = 16;

/// Returns the query heads and the key head of `kv_head`.
fn list_heads(config: &ModelConfig, kv_head: usize) -> [Range<usize>; 2] {
    let group_size = config.head_count / config.kv_head_count;
    [kv_head * group_size..(kv_head + 1) * group_size, kv_head..kv_head + 1]
}

fn select_heads(matrix: &Tensor, config: &ModelConfig, heads: Range<usize>) -> Tensor {
    matrix.select_rows(heads.start * config.head_size..heads.end * config.head_size)
}

/// Yields each layer with grouped attention once for each KV head of `share`.
fn list_kv_heads<'a>(
    checkpoint: &'a Checkpoint,
    share: &RankShare,
) -> impl Iterator<Item = (&'a LayerTensors, &'a GroupedTensors, usize)> {
    let layers = checkpoint.get_tensors().layers.iter().filter_map(|layer| match &layer.mixer {
        MixerTensors::Grouped(tensors) => Some((layer, &**tensors)),
        _ => None,
    });
    layers.flat_map(|(layer, tensors)| share.kv_heads.clone().map(move |kv_head| (layer, tensors, kv_head)))
}

/// Yields the query weights that the factors depend on. A rank may store only some of a KV head's query heads.
pub(super) fn list_balance_areas(checkpoint: &Checkpoint, share: &RankShare) -> impl Iterator<Item = TensorArea> {
    list_kv_heads(checkpoint, share).map(|(_, GroupedTensors { qkv: [query, ..], .. }, kv_head)| {
        let [heads, _] = list_heads(checkpoint.get_config(), kv_head);
        select_heads(query, checkpoint.get_config(), heads).locate_area(0..query.column_count)
    })
}

fn sum_squared_products(weights: &[f32], gains: &[f32]) -> f64 {
    let mut lanes = [0.0; LANE_COUNT];
    for (weights, gains) in weights.chunks(LANE_COUNT).zip(gains.chunks(LANE_COUNT)) {
        for ((lane, &weight), &gain) in lanes.iter_mut().zip(weights).zip(gains) {
            *lane += compute_square(weight * gain);
        }
    }
    lanes.iter().sum()
}

fn compute_square(value: f32) -> f64 {
    f64::from(value) * f64::from(value)
}

/// Returns the mean square of each channel of the `heads` of Q (`kind` 0) or K (1), if the channels of the normalized
/// residual were uncorrelated and had the standard deviations `gains`.
fn estimate_mean_squares(
    config: &ModelConfig,
    tensors: &GroupedTensors,
    gains: &[f32],
    (kind, heads): (usize, Range<usize>),
    buffers: &mut ReadBuffers,
) -> Result<Vec<f64>, CheckpointError> {
    let (matrix, head_size, head_count) = (&tensors.qkv[kind], config.head_size, heads.len());
    let bias = tensors.qkv_bias.as_ref().map(|biases| biases[kind].read_values()).transpose()?;
    let norm = tensors.query_key_norm.as_ref().map(|norms| norms[kind].read_values()).transpose()?;
    let (mut means, mut weights) = (vec![0.0; head_size], vec![0.0; matrix.column_count]);
    for head in heads {
        let rows = select_heads(matrix, config, head..head + 1).read_rows(0..matrix.column_count, buffers)?;
        let estimate_square = |(row, output): (&[u8], usize)| {
            dequantize_row(matrix.weight_type, row, &mut weights);
            sum_squared_products(&weights, gains) + bias.as_ref().map_or(0.0, |bias| compute_square(bias[output]))
        };
        let mut squares: Vec<f64> =
            rows.chunks_exact(matrix.get_row_byte_count()).zip(head * head_size..).map(estimate_square).collect();
        if let Some(norm) = &norm {
            let divisor = squares.iter().sum::<f64>() / head_size as f64 + f64::from(config.norm_epsilon);
            squares.iter_mut().zip(norm).for_each(|(square, &weight)| *square *= compute_square(weight) / divisor);
        }
        means.iter_mut().zip(squares).for_each(|(mean, square)| *mean += square / head_count as f64);
    }
    for pair_index in 0..config.rope.frequencies.len() {
        let [first, second] = config.rope.get_pair_channels(pair_index);
        let sum = means[first] + means[second];
        (means[first], means[second]) = (sum, sum);
    }
    Ok(means)
}

impl RankWeights {
    /// Reads the Q and K weights of the rank's KV heads. `checkpoint` and `share` are those of `load`.
    pub(crate) fn load_balance_factors(
        &mut self,
        checkpoint: &Checkpoint,
        share: &RankShare,
    ) -> Result<(), CheckpointError> {
        let vectors = read_until_confirmed(|| {
            let vectors = self.compute_balance_factors(checkpoint, share)?;
            let checksums = CheckedVector::list_checksums(&vectors);
            Ok((vectors, checksums))
        })?;
        self.balance_factors = Some(vectors.each_ref().map(|vector| Vector::clone(&vector.values)));
        self.vectors.extend(vectors);
        Ok(())
    }

    fn compute_balance_factors(
        &self,
        checkpoint: &Checkpoint,
        share: &RankShare,
    ) -> Result<[CheckedVector; 2], CheckpointError> {
        let config = checkpoint.get_config();
        let layer_size = share.kv_heads.len() * config.head_size;
        let mut factors = vec![1.0; self.layers.len() * layer_size];
        let jobs = list_kv_heads(checkpoint, share).zip(factors.chunks_mut(config.head_size));
        run_in_parallel(self.load_thread_count, jobs, |buffers, ((layer, tensors, kv_head), factors)| {
            let (gains, [query_heads, key_heads]) = (layer.attention_norm.read_values()?, list_heads(config, kv_head));
            let queries = estimate_mean_squares(config, tensors, &gains, (0, query_heads), buffers)?;
            let keys = estimate_mean_squares(config, tensors, &gains, (1, key_heads), buffers)?;
            for ((factor, query), key) in factors.iter_mut().zip(queries).zip(keys) {
                let root = (key / query).sqrt().sqrt();
                *factor = if root.is_nan() { 1.0 } else { root.clamp(1.0 / MAX_FACTOR, MAX_FACTOR) as f32 };
            }
            Ok::<_, CheckpointError>(())
        })?;
        let inverses = factors.iter().map(|factor| 1.0 / factor).collect();
        Ok([factors, inverses].map(CheckedVector::new))
    }

    /// Returns `AttentionInput::query_factors` and `key_factors`.
    pub fn get_balance_factors(&self, layer_index: usize) -> Option<(&[f32], &[f32])> {
        let [queries, keys] = self.balance_factors.as_ref()?;
        let size = queries.len() / self.layers.len();
        Some((&queries[layer_index * size..][..size], &keys[layer_index * size..][..size]))
    }
}
