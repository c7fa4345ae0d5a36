//! Random weights in their GGUF encodings. Every platform gives equal bytes.

use std::ops::Range;

use caldera_kernels::WeightType;
use half::f16;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::quantize::quantize_row;

/// Each job has its own random stream, so this constant is part of the definition of a generated file.
pub(super) const JOB_ROW_COUNT: usize = 512;
/// Keeps the logits of control, byte and unused tokens near 0, so that they are practically never sampled.
const RESERVED_ROW_SCALE: f32 = 0.01;

/// A gain is the RMS of a row's dot product with an input of RMS 1.
#[derive(Clone)]
pub(super) enum Distribution {
    Uniform {
        mean: f32,
        radius: f32,
    },
    Normal(f32),
    /// `Normal`, with one gain for each row.
    NormalByRow(Vec<f32>),
    /// The output matrix. The rows that are not `word_ids` are multiplied by `RESERVED_ROW_SCALE`. The row of each word
    /// also contains the embedding of the preceding word, scaled so that their dot product is `successor_logit`.
    Logits {
        gain: f32,
        word_ids: Range<usize>,
        successor_logit: f32,
    },
    /// Uniformly random Q4_0 levels with this gain, which are far faster to generate. `Normal` for other types.
    RandomBlocks(f32),
}

pub(super) struct Recipe {
    pub weight_type: WeightType,
    pub distribution: Distribution,
}

fn create_job_rng(seed: u64, job_index: u64) -> ChaCha8Rng {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(job_index);
    rng
}

/// Adds `scale` times the unquantized embedding of `token_id`. The embedding is the first tensor, has RMS 1, and takes
/// two words of its job's stream for each value.
fn add_embedding(seed: u64, token_id: usize, scale: f32, values: &mut [f32]) {
    let mut rng = create_job_rng(seed, (token_id / JOB_ROW_COUNT) as u64);
    rng.set_word_pos((2 * (token_id % JOB_ROW_COUNT) * values.len()) as u128);
    values.iter_mut().for_each(|value| *value += scale * sample_normal(&mut rng));
}

/// Returns the quantiles of a log-normal distribution, shuffled by `layer_index`, so that every layer and seed has the
/// same skew.
pub fn list_router_gains(expert_count: usize, routing_skew: f32, layer_index: usize) -> Vec<f32> {
    let get_gain = |index: usize| {
        let quantile = find_normal_quantile((index as f64 + 0.5) / expert_count as f64);
        libm::exp(f64::from(routing_skew) * quantile) as f32
    };
    let mut rng = ChaCha8Rng::seed_from_u64(layer_index as u64);
    let mut gains: Vec<f32> = (0..expert_count).map(get_gain).collect();
    (1..expert_count).for_each(|index| gains.swap(index, (rng.next_u64() % (index as u64 + 1)) as usize));
    gains
}

/// Inverts the standard normal distribution function by bisection.
fn find_normal_quantile(probability: f64) -> f64 {
    let (mut low, mut high) = (-10.0, 10.0);
    for _ in 0..48 {
        let middle = (low + high) / 2.0;
        let is_below = libm::erfc(-middle / std::f64::consts::SQRT_2) / 2.0 < probability;
        *(if is_below { &mut low } else { &mut high }) = middle;
    }
    low
}

impl Recipe {
    fn has_random_blocks(&self) -> bool {
        match (&self.distribution, self.weight_type) {
            (Distribution::RandomBlocks(_), WeightType::Q4_0) => true,
            (_, WeightType::Q4_0 | WeightType::Q8_0) => false,
            // The other quantized types have no encoder.
            (_, weight_type) => weight_type.is_quantized(),
        }
    }

    /// Returns the random stream of a row's job, at that row. All rows of a tensor take equally many 32-bit words.
    fn create_row_rng(&self, row_index: usize, column_count: usize, seed: u64, first_job_index: u64) -> ChaCha8Rng {
        let row_word_count = match self.distribution {
            Distribution::Uniform { .. } => column_count,
            _ if self.has_random_blocks() => self.weight_type.get_row_byte_count(column_count).div_ceil(4),
            _ => 2 * column_count,
        };
        let mut rng = create_job_rng(seed, first_job_index + (row_index / JOB_ROW_COUNT) as u64);
        rng.set_word_pos((row_index % JOB_ROW_COUNT * row_word_count) as u128);
        rng
    }

    /// `first_job_index` is the job of the tensor's row 0.
    pub fn append_rows(
        &self,
        rows: Range<usize>,
        column_count: usize,
        seed: u64,
        first_job_index: u64,
        output: &mut Vec<u8>,
    ) {
        let create_rng = |row_index| self.create_row_rng(row_index, column_count, seed, first_job_index);
        let (weight_type, rng) = (self.weight_type, &mut create_rng(rows.start));
        let mut values = vec![0.0; column_count];
        for row_index in rows {
            if row_index.is_multiple_of(JOB_ROW_COUNT) {
                *rng = create_rng(row_index);
            }
            let gain = match self.distribution {
                Distribution::Uniform { mean, radius } => {
                    values.fill_with(|| mean + radius * (rng.next_u32() as i32 as f32 / -(i32::MIN as f32)));
                    quantize_row(weight_type, &values, output);
                    continue;
                }
                Distribution::Normal(gain) | Distribution::RandomBlocks(gain) => gain,
                Distribution::NormalByRow(ref gains) => gains[row_index],
                Distribution::Logits { gain, ref word_ids, .. } => {
                    if word_ids.contains(&row_index) {
                        gain
                    } else {
                        gain * RESERVED_ROW_SCALE
                    }
                }
            };
            let rms = gain / (column_count as f32).sqrt();
            if self.has_random_blocks() {
                append_random_blocks(weight_type, column_count, rms, rng, output);
                continue;
            }
            values.fill_with(|| rms * sample_normal(rng));
            if let Distribution::Logits { ref word_ids, successor_logit, .. } = self.distribution
                && successor_logit > 0.0
                && word_ids.contains(&row_index)
            {
                let preceding_id = if row_index == word_ids.start { word_ids.end } else { row_index } - 1;
                add_embedding(seed, preceding_id, successor_logit / column_count as f32, &mut values);
            }
            quantize_row(weight_type, &values, output);
        }
    }
}

/// Approximates a standard normal variable by the sum of four uniform 16-bit integers.
fn sample_normal(rng: &mut ChaCha8Rng) -> f32 {
    let bits = rng.next_u64();
    let sum: i32 = (0..4).map(|index| i32::from((bits >> (16 * index)) as u16)).sum();
    (sum - 2 * 65_535) as f32 * (3f32.sqrt() / 65_536.0)
}

/// Appends blocks of uniformly random levels and sub-block scales, whose f16 scales give the weights RMS `rms`.
fn append_random_blocks(
    weight_type: WeightType,
    weight_count: usize,
    rms: f32,
    rng: &mut ChaCha8Rng,
    output: &mut Vec<u8>,
) {
    // The mean square of a weight at scale 1, and the ratio of minimum scale to scale.
    let (mean_square, minimum_ratio) = match weight_type {
        WeightType::Q4_0 => (21.5f32, None),
        WeightType::Q4_1 => (21.25, Some(-7.5)),
        WeightType::Q5_0 => (85.5, None),
        WeightType::Q5_1 => (85.25, Some(-15.5)),
        WeightType::Q3K => (1878.0, None),
        WeightType::Q4K => (66_727.0, Some(7.5)),
        WeightType::Q5K => (277_644.0, Some(15.5)),
        WeightType::Q6K => (1_865_102.0, None),
        WeightType::IQ4NL => (4548.0, None),
        WeightType::IQ4XS => (1_553_142.0, None),
        WeightType::MXFP4 => (34.25, None),
        _ => unreachable!("{weight_type:?} is generated by quantization"),
    };
    let (start, block_byte_count) = (output.len(), weight_type.get_block_byte_count());
    output.resize(start + weight_count / weight_type.get_block_width() * block_byte_count, 0);
    rng.fill_bytes(&mut output[start..]);
    let scale = rms / mean_square.sqrt();
    let (scale_bits, minimum_bits) =
        (f16::from_f32(scale).to_bits(), minimum_ratio.map(|ratio| f16::from_f32(scale * ratio).to_bits()));
    for block in output[start..].chunks_exact_mut(block_byte_count) {
        let Some(&scale_offset) = weight_type.get_scale_offsets().first() else {
            // An MXFP4 scale is one of the two powers of two around `scale`, with the odds that give its mean square.
            let mantissa = f32::from_bits(scale.to_bits() & 0x007f_ffff | 0x3f80_0000);
            let is_greater = f32::from(block[0]) < (mantissa * mantissa - 1.0) * (256.0 / 3.0);
            block[0] = (scale.to_bits() >> 23) as u8 + 1 + u8::from(is_greater);
            continue;
        };
        // A random sign removes the mean of the levels.
        let sign = u16::from(block[scale_offset] & 1) << 15;
        block[scale_offset..scale_offset + 2].copy_from_slice(&(scale_bits | sign).to_le_bytes());
        if let Some(minimum_bits) = minimum_bits {
            block[2..4].copy_from_slice(&(minimum_bits ^ sign).to_le_bytes());
        }
    }
}
