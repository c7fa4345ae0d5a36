//! Random attention layers, a driver for batches, and a naive `f64` implementation.

use std::ops::Range;

use caldera_kernels::{
    ActivationForms, Activations, AttentionInput, AttentionPlan, AttentionSequence, AttentionShape, Kernels, KvCache,
    KvLayer, KvShape, KvType, PAGE_TOKEN_COUNT, Rope, RopeLayout,
};
use caldera_system::{PoolOptions, ThreadPool};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const LAYER_INDEX: usize = 1;
const EPSILON: f32 = 1e-5;

/// Returns multiples of 2^-14 in [-2, 2).
pub fn generate_values(seed: u64, count: usize) -> Vec<f32> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    (0..count).map(|_| f32::from(generator.random::<u32>() as i16) / 16384.0).collect()
}

pub fn convert_to_bits(values: &[f32]) -> Vec<u32> {
    values.iter().map(|value| value.to_bits()).collect()
}

/// 64-bit FNV-1a over whole words.
pub fn hash_words(words: impl Iterator<Item = u32>) -> u64 {
    words.fold(0xcbf2_9ce4_8422_2325, |hash, word| (hash ^ u64::from(word)).wrapping_mul(0x100_0000_01b3))
}

#[derive(Clone)]
pub struct Layer {
    pub shape: AttentionShape,
    bias: Option<Vec<f32>>,
    norms: Option<[Vec<f32>; 2]>,
    /// Of the queries and of the keys. They cancel in the naive implementation.
    pub factors: Option<[Vec<f32>; 2]>,
}

impl Layer {
    /// KV head `i` has `group_sizes[i]` query heads.
    pub fn new(kv_type: KvType, head_size: usize, group_sizes: &[usize], layout: RopeLayout) -> Self {
        let frequencies = (0..head_size / 2).map(|index| libm::pow(1e4, -2.0 * index as f64 / head_size as f64));
        let shape = AttentionShape {
            head_size,
            query_head_kv_heads: group_sizes.iter().enumerate().flat_map(|(head, &size)| vec![head; size]).collect(),
            kv_head_count: group_sizes.len(),
            kv_type,
            score_scale: 1.5 / (head_size as f32).sqrt(),
            rope: Rope::new(layout, frequencies.collect(), 1.0),
        };
        Self { shape, bias: None, norms: None, factors: None }
    }

    /// Adds a bias, Q and K norms, a RoPE magnitude, channels without rotation, and the factors of `all8`.
    pub fn add_optional_features(mut self) -> Self {
        self.bias = Some(generate_values(1, self.get_row_width()));
        self.norms = Some([2, 3].map(|seed| generate_values(seed, self.shape.head_size)));
        let frequencies = self.shape.rope.frequencies[..self.shape.head_size / 4].to_vec();
        self.shape.rope = Rope::new(self.shape.rope.layout, frequencies, 1.125);
        if self.shape.kv_type == KvType::All8 {
            let values = generate_values(4, self.shape.kv_head_count * self.shape.head_size);
            let factors = values.iter().map(|value| 1.0 + value / 8.0);
            self.factors = Some([factors.clone().collect(), factors.map(f32::recip).collect()]);
        }
        self
    }

    pub fn get_head_count(&self) -> usize {
        self.shape.query_head_kv_heads.len()
    }

    pub fn get_row_width(&self) -> usize {
        (self.get_head_count() + 2 * self.shape.kv_head_count) * self.shape.head_size
    }

    pub fn get_padded_size(&self) -> usize {
        self.shape.head_size.next_multiple_of(32)
    }

    /// Returns head `head_index` of `position` with its bias, and for Q (0) or K (1) also with its norm and RoPE.
    fn compute_naive_head(&self, qkv: &[f32], position: usize, head_index: usize, kind: Option<usize>) -> Vec<f64> {
        let (size, rope) = (self.shape.head_size, &self.shape.rope);
        let add_bias = |column: usize| {
            f64::from(qkv[position * self.get_row_width() + column])
                + self.bias.as_ref().map_or(0.0, |bias| bias[column].into())
        };
        let mut head: Vec<f64> = (head_index * size..(head_index + 1) * size).map(add_bias).collect();
        let Some(kind) = kind else { return head };
        if let Some(norms) = &self.norms {
            let rms = (head.iter().map(|value| value * value).sum::<f64>() / size as f64 + f64::from(EPSILON)).sqrt();
            head.iter_mut().zip(&norms[kind]).for_each(|(value, &weight)| *value *= f64::from(weight) / rms);
        }
        for (index, frequency) in rope.frequencies.iter().enumerate() {
            let (first, second) = match rope.layout {
                RopeLayout::Interleaved => (2 * index, 2 * index + 1),
                RopeLayout::Halves => (index, index + rope.frequencies.len()),
            };
            let (sine, cosine) = libm::sincos(position as f64 * frequency);
            let [x, y] = [head[first], head[second]].map(|value| value * f64::from(rope.magnitude));
            (head[first], head[second]) = (x * cosine - y * sine, y * cosine + x * sine);
        }
        head
    }

    /// Returns the padded output row of `position` in a sequence whose rows are `qkv`.
    pub fn compute_naive_row(&self, qkv: &[f32], position: usize) -> Vec<f64> {
        let mut row = Vec::new();
        for (head_index, &kv_head) in self.shape.query_head_kv_heads.iter().enumerate() {
            let query = self.compute_naive_head(qkv, position, head_index, Some(0));
            let key_index = self.get_head_count() + kv_head;
            let (mut output, mut sum) = (vec![0.0; self.get_padded_size()], 0.0);
            for token in 0..=position {
                let key = self.compute_naive_head(qkv, token, key_index, Some(1));
                let value = self.compute_naive_head(qkv, token, key_index + self.shape.kv_head_count, None);
                let dot: f64 = query.iter().zip(&key).map(|(left, right)| left * right).sum();
                let weight = libm::exp(dot * f64::from(self.shape.score_scale));
                sum += weight;
                output.iter_mut().zip(&value).for_each(|(output, value)| *output += weight * value);
            }
            row.extend(output.iter().map(|value| value / sum));
        }
        row
    }
}

/// The rows of one sequence in one call.
pub struct Chunk<'a> {
    /// All rows of the sequence.
    pub qkv: &'a [f32],
    pub pages: &'a [u32],
    pub positions: Range<usize>,
    pub heads: Range<usize>,
}

pub struct Driver {
    layer: Layer,
    kernels: Kernels,
    pool: ThreadPool,
    pub plan: AttentionPlan,
    pub cache: KvCache,
}

impl Driver {
    /// All pages start poisoned.
    pub fn new(layer: &Layer, kernels: Kernels, thread_count: usize, page_count: usize) -> Self {
        let AttentionShape { kv_type, kv_head_count, head_size, .. } = layer.shape;
        let mut cache = KvCache::new(
            KvShape { kv_type, kv_head_count, layers: vec![KvLayer::Grouped { head_size }; 2] },
            page_count,
        )
        .unwrap();
        (0..page_count as u32).for_each(|page| cache.poison_page(page));
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(thread_count));
        Self { layer: layer.clone(), kernels, pool, plan: AttentionPlan::new(layer.shape.clone()), cache }
    }

    /// Returns the output rows of each chunk. Heads that were not computed are zero.
    pub fn run_batch(&mut self, chunks: &[Chunk]) -> Vec<Vec<f32>> {
        self.run_layers(chunks, [LAYER_INDEX])
    }

    /// Runs one plan on each of `layer_indexes`, and returns the output of the last call.
    pub fn run_layers(&mut self, chunks: &[Chunk], layer_indexes: impl IntoIterator<Item = usize>) -> Vec<Vec<f32>> {
        let layer = &self.layer;
        let (mut qkv, mut sequences, mut row_count) = (Vec::new(), Vec::new(), 0);
        for Chunk { qkv: rows, pages, positions, heads } in chunks {
            qkv.extend(&rows[positions.start * layer.get_row_width()..positions.end * layer.get_row_width()]);
            sequences.push(AttentionSequence {
                pages,
                first_position: positions.start,
                first_row: row_count,
                row_count: positions.len(),
                query_heads: heads.clone(),
            });
            row_count += positions.len();
        }
        self.plan.prepare(&sequences, self.pool.get_thread_count());
        let [query_norm, key_norm] = [0, 1].map(|kind| layer.norms.as_ref().map(|norms| &norms[kind][..]));
        let [query_factors, key_factors] = [0, 1].map(|kind| layer.factors.as_ref().map(|factors| &factors[kind][..]));
        let input = AttentionInput {
            qkv: &qkv,
            bias: layer.bias.as_deref(),
            query_norm,
            key_norm,
            query_factors,
            key_factors,
            epsilon: EPSILON,
            is_rotated: true,
        };
        let width = layer.get_head_count() * layer.get_padded_size();
        let mut output = Activations::new(row_count, width, ActivationForms::ALL);
        for layer_index in layer_indexes {
            self.kernels.attend(&self.pool, &mut self.plan, &mut self.cache, layer_index, input, &mut output);
        }
        let collect_rows = |sequence: &AttentionSequence| {
            let rows = sequence.first_row..sequence.first_row + sequence.row_count;
            rows.flat_map(|row| output.get_float_row(row)).copied().collect()
        };
        sequences.iter().map(collect_rows).collect()
    }
}

/// Returns all output rows of the sequence `qkv`, computed alone in one call on one thread.
pub fn compute_sequence(layer: &Layer, kernels: Kernels, qkv: &[f32]) -> Vec<f32> {
    let token_count = qkv.len() / layer.get_row_width();
    let pages: Vec<u32> = (0..token_count.div_ceil(PAGE_TOKEN_COUNT) as u32).collect();
    let chunk = Chunk { qkv, pages: &pages, positions: 0..token_count, heads: 0..layer.get_head_count() };
    Driver::new(layer, kernels, 1, pages.len()).run_batch(&[chunk]).remove(0)
}
