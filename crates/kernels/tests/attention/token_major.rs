//! Latent, windowed and sparse attention, at lengths where a stripe has several spans and threads share a query.

use std::ops::Range;

use caldera_kernels::{
    ActivationForms, Activations, AttendedTokens, HeadLayout, HeadSource, IndexQueries, Kernels, KvCache, KvLayer,
    KvShape, KvType, PAGE_TOKEN_COUNT, PoolGates, TokenBatch, TokenInput, TokenMajorShape, TokenQueries,
    TokenSelections, TokenSequence,
};
use caldera_system::{PoolOptions, ThreadPool};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::fixture::{convert_to_bits, generate_values, hash_words};

const TOKEN_COUNT: usize = 4400;
const QUERY_POSITIONS: Range<usize> = TOKEN_COUNT - 7..TOKEN_COUNT;
const HEAD_COUNT: usize = 5;
const HEAD_SIZE: usize = 64;
const TOP_K: usize = 200;
const SCORE_SCALE: f32 = 0.15;
const SINKS: [f32; HEAD_COUNT] = [-3.0, 0.0, 2.0, 5.0, 9.0];

/// The columns of the inputs in a token's row. The key queries, value queries and index queries have `HEAD_COUNT` heads.
const KEY: usize = 0;
const VALUE: usize = HEAD_SIZE;
const INDEX_KEY: usize = 2 * HEAD_SIZE;
const INDEX_WEIGHTS: usize = 3 * HEAD_SIZE;
const KEY_QUERIES: usize = 4 * HEAD_SIZE;
const VALUE_QUERIES: usize = KEY_QUERIES + HEAD_COUNT * HEAD_SIZE;
const INDEX_QUERIES: usize = VALUE_QUERIES + HEAD_COUNT * HEAD_SIZE;
const ROW_WIDTH: usize = INDEX_QUERIES + HEAD_COUNT * HEAD_SIZE;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Latent,
    Sparse,
    /// Sparse attention with pools of this size, whose only key is the value.
    Pooled(usize),
    /// With sinks.
    Window(usize),
}

impl Kind {
    fn is_sparse(self) -> bool {
        matches!(self, Self::Sparse | Self::Pooled(_))
    }

    fn get_pool_size(self) -> usize {
        if let Self::Pooled(size) = self { size } else { 1 }
    }

    fn get_key_size(self) -> usize {
        if self.get_pool_size() > 1 { 0 } else { HEAD_SIZE }
    }
}

const KV_TYPES: [KvType; 3] = [KvType::K12V8, KvType::K8V8, KvType::K16V16];
const KINDS: [Kind; 4] = [Kind::Latent, Kind::Sparse, Kind::Window(129), Kind::Window(3000)];
const POOLED_KINDS: [Kind; 2] = [Kind::Pooled(2), Kind::Pooled(4)];
/// Pooled kinds have no key, so its columns hold their gates. The biases are the first inputs.
const POOL_GATES: usize = KEY;

struct Driver {
    kind: Kind,
    kernels: Kernels,
    pool: ThreadPool,
    cache: KvCache,
    batch: TokenBatch,
    selections: TokenSelections,
}

impl Driver {
    fn new(kind: Kind, kv_type: KvType, kernels: Kernels, thread_count: usize) -> Self {
        let shape = TokenMajorShape {
            head_count: 1,
            key_size: kind.get_key_size(),
            value_size: HEAD_SIZE,
            is_value_in_key: !matches!(kind, Kind::Window(_)),
            index_key_size: if kind.is_sparse() { HEAD_SIZE } else { 0 },
            index_pool_size: kind.get_pool_size(),
        };
        let shape = KvShape { kv_type, kv_head_count: 1, layers: vec![KvLayer::TokenMajor(shape)] };
        let mut cache = KvCache::new(shape, list_pages().len()).unwrap();
        list_pages().into_iter().for_each(|page| cache.poison_page(page));
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(thread_count));
        let selections = TokenSelections::with_pools(TOP_K, kind.get_pool_size());
        Self { kind, kernels, pool, cache, batch: TokenBatch::default(), selections }
    }

    fn store_tokens(&mut self, inputs: &[f32], positions: Range<usize>) {
        let get_source =
            |column| HeadSource::new(&inputs[positions.start * ROW_WIDTH + column..], ROW_WIDTH, HEAD_SIZE);
        self.batch.set_sequences(vec![TokenSequence {
            pages: list_pages(),
            first_position: positions.start,
            rows: 0..positions.len(),
            query_rows: 0..positions.len(),
            query_heads: 0..HEAD_COUNT,
        }]);
        let index_keys = self.kind.is_sparse().then(|| get_source(INDEX_KEY));
        let pool_gates =
            (self.kind.get_pool_size() > 1).then(|| PoolGates { gates: get_source(POOL_GATES), biases: inputs });
        let keys = HeadSource { size: self.kind.get_key_size(), ..get_source(KEY) };
        let tokens = TokenInput { keys, values: get_source(VALUE), index_keys, pool_gates };
        self.kernels.store_tokens(&self.pool, &mut self.batch, &mut self.cache, 0, tokens);
    }

    /// Stores the tokens at `positions`, and returns their outputs.
    fn attend_tokens(&mut self, inputs: &[f32], positions: Range<usize>) -> Vec<f32> {
        self.store_tokens(inputs, positions.clone());
        let get_source =
            |column| HeadSource::new(&inputs[positions.start * ROW_WIDTH + column..], ROW_WIDTH, HEAD_SIZE);
        let tokens = match self.kind {
            Kind::Latent => AttendedTokens::All,
            Kind::Window(length) => AttendedTokens::Window(length),
            Kind::Sparse | Kind::Pooled(_) => {
                let queries = IndexQueries {
                    queries: get_source(INDEX_QUERIES),
                    weights: HeadSource { size: HEAD_COUNT, ..get_source(INDEX_WEIGHTS) },
                    rows: &Vec::from_iter(0..positions.len() as u32),
                };
                self.kernels.select_tokens(
                    &self.pool,
                    &mut self.batch,
                    (&self.cache, 0),
                    queries,
                    &mut self.selections,
                );
                AttendedTokens::Selected(&self.selections)
            }
        };
        let is_windowed = matches!(self.kind, Kind::Window(_));
        let queries = TokenQueries {
            key_queries: get_source(KEY_QUERIES),
            value_queries: (!is_windowed).then(|| get_source(VALUE_QUERIES)),
            stored_heads: &[0; HEAD_COUNT],
            score_scale: SCORE_SCALE,
            tokens,
            sinks: is_windowed.then_some(&SINKS),
            output_scale: 1.0,
            output_layout: HeadLayout::Columns,
        };
        let mut output = Activations::new(positions.len(), HEAD_COUNT * HEAD_SIZE, ActivationForms::ALL);
        self.kernels.attend_tokens(&self.pool, &mut self.batch, (&self.cache, 0), queries, &mut output);
        (0..positions.len()).flat_map(|row| output.get_float_row(row).to_vec()).collect()
    }

    /// Returns the outputs at `QUERY_POSITIONS`, computed in calls of `chunk_length` rows.
    fn compute_outputs(&mut self, inputs: &[f32], chunk_length: usize) -> Vec<f32> {
        self.store_tokens(inputs, 0..QUERY_POSITIONS.start);
        let starts = QUERY_POSITIONS.step_by(chunk_length);
        starts.flat_map(|start| self.attend_tokens(inputs, start..TOKEN_COUNT.min(start + chunk_length))).collect()
    }
}

fn list_pages() -> Vec<u32> {
    (0..TOKEN_COUNT.div_ceil(PAGE_TOKEN_COUNT) as u32).rev().collect()
}

/// Returns the dot product of `head` of the queries at `position` and the vector of `token`.
fn compute_dot(inputs: &[f32], [position, query_column, head]: [usize; 3], [token, column]: [usize; 2]) -> f64 {
    let query = &inputs[position * ROW_WIDTH + query_column + head * HEAD_SIZE..][..HEAD_SIZE];
    query.iter().zip(&inputs[token * ROW_WIDTH + column..]).map(|(&left, &right)| f64::from(left * right)).sum()
}

fn compute_naive_head(kind: Kind, inputs: &[f32], position: usize, head: usize, tokens: &[usize]) -> Vec<f64> {
    let is_windowed = matches!(kind, Kind::Window(_));
    let mut output = vec![0.0; HEAD_SIZE];
    let mut sum = if is_windowed { libm::exp(SINKS[head].into()) } else { 0.0 };
    for &token in tokens {
        let mut dot = if kind.get_key_size() > 0 {
            compute_dot(inputs, [position, KEY_QUERIES, head], [token, KEY])
        } else {
            0.0
        };
        if !is_windowed {
            dot += compute_dot(inputs, [position, VALUE_QUERIES, head], [token, VALUE]);
        }
        let weight = libm::exp(dot * f64::from(SCORE_SCALE));
        sum += weight;
        for (channel, &value) in output.iter_mut().zip(&inputs[token * ROW_WIDTH + VALUE..]) {
            *channel += weight * f64::from(value);
        }
    }
    output.into_iter().map(|channel| channel / sum).collect()
}

#[test]
fn outputs_are_close_to_naive_attention() {
    let inputs = generate_values(1, TOKEN_COUNT * ROW_WIDTH);
    for (kv_type, tolerance) in [(KvType::K8V8, 0.04), (KvType::K12V8, 0.03), (KvType::K16V16, 0.001)] {
        for kind in KINDS.into_iter().chain(POOLED_KINDS) {
            let mut driver = Driver::new(kind, kv_type, Kernels::detect(), 3);
            let outputs = driver.compute_outputs(&inputs, QUERY_POSITIONS.len());
            for (index, actual) in outputs.chunks(HEAD_SIZE).enumerate() {
                let (row, head) = (index / HEAD_COUNT, index % HEAD_COUNT);
                let position = QUERY_POSITIONS.start + row;
                let tokens: Vec<_> = match kind {
                    Kind::Latent => (0..=position).collect(),
                    Kind::Window(length) => (position + 1 - length..=position).collect(),
                    Kind::Sparse | Kind::Pooled(_) => {
                        let (size, pools) = (kind.get_pool_size(), driver.selections.get_row(row).iter());
                        let tokens = pools.flat_map(|&pool| (pool as usize * size..).take(size));
                        tokens.chain((position + 1) / size * size..=position).collect()
                    }
                };
                let expected = compute_naive_head(kind, &inputs, position, head, &tokens);
                let errors = actual.iter().zip(&expected).map(|(&left, right)| f64::from(left) - right);
                let squared_error: f64 = errors.map(|error| error * error).sum();
                let error = (squared_error / expected.iter().map(|value| value * value).sum::<f64>()).sqrt();
                assert!(error < tolerance, "{kind:?}, {kv_type:?}, row {row}, head {head}: relative error {error}");
            }
        }
    }
}

/// A change of any of these hashes needs a new numerics version.
#[test]
fn every_kernel_set_gives_the_golden_values() {
    const EXPECTED_HASHES: [u64; 3] = [0xeebc_660f_2b2a_71f0, 0x9c4e_1f4a_5fd8_3ff4, 0x7bb6_0eaf_6915_22e8];
    let inputs = generate_values(3, TOKEN_COUNT * ROW_WIDTH);
    for kernels in Kernels::list_available() {
        let hashes = KV_TYPES.map(|kv_type| {
            let compute_outputs = |kind| Driver::new(kind, kv_type, kernels, 1).compute_outputs(&inputs, 4);
            hash_words(KINDS.into_iter().flat_map(|kind| convert_to_bits(&compute_outputs(kind))))
        });
        assert_eq!(hashes, EXPECTED_HASHES, "kernel set {}: {hashes:#x?}", kernels.get_name());
    }
}

#[test]
fn bits_do_not_depend_on_kernels_threads_or_chunks() {
    let inputs = generate_values(2, TOKEN_COUNT * ROW_WIDTH);
    for kv_type in [KvType::K12V8, KvType::K16V16] {
        for kind in KINDS.into_iter().chain(POOLED_KINDS) {
            let expected = Driver::new(kind, kv_type, Kernels::detect(), 1).compute_outputs(&inputs, 7);
            for kernels in Kernels::list_available() {
                for (thread_count, chunk_length) in [(2, 7), (6, 1)] {
                    let actual =
                        Driver::new(kind, kv_type, kernels, thread_count).compute_outputs(&inputs, chunk_length);
                    let case = format!("{kind:?}, {kv_type:?}, {kernels:?}, {thread_count} threads");
                    assert!(convert_to_bits(&actual) == convert_to_bits(&expected), "{case}");
                }
            }
        }
    }
}

/// Returns the index key of each pool.
fn compute_naive_index_keys(inputs: &[f32], pool_size: usize) -> Vec<Vec<f64>> {
    let compute_channel = |pool: &[f32], channel: usize| {
        let (mut sum, mut weight_sum) = (0.0, 0.0);
        for (token, row) in pool.chunks(ROW_WIDTH).enumerate() {
            let weight = libm::exp(f64::from(row[POOL_GATES + channel] + inputs[token * HEAD_SIZE + channel]));
            (sum, weight_sum) = (sum + weight * f64::from(row[INDEX_KEY + channel]), weight_sum + weight);
        }
        sum / weight_sum
    };
    let pools = inputs.chunks_exact(pool_size * ROW_WIDTH);
    pools.map(|pool| (0..HEAD_SIZE).map(|channel| compute_channel(pool, channel)).collect()).collect()
}

#[test]
fn indexer_selects_the_greatest_scores() {
    let inputs = generate_values(3, TOKEN_COUNT * ROW_WIDTH);
    let kinds = [Kind::Sparse].into_iter().chain(POOLED_KINDS);
    for (kind, kv_type, tolerance) in kinds.flat_map(|kind| [(kind, KvType::K12V8, 1.5), (kind, KvType::K16V16, 0.03)])
    {
        let (mut driver, keys) =
            (Driver::new(kind, kv_type, Kernels::detect(), 3), compute_naive_index_keys(&inputs, kind.get_pool_size()));
        driver.compute_outputs(&inputs, QUERY_POSITIONS.len());
        for (row, position) in QUERY_POSITIONS.enumerate() {
            let compute_score = |token: usize| -> f64 {
                let weights = inputs[position * ROW_WIDTH + INDEX_WEIGHTS..][..HEAD_COUNT].iter().enumerate();
                let compute_term = |head: usize| -> f64 {
                    let query = &inputs[position * ROW_WIDTH + INDEX_QUERIES + head * HEAD_SIZE..];
                    query.iter().zip(&keys[token]).map(|(&left, right)| f64::from(left) * right).sum()
                };
                weights.map(|(head, &weight)| f64::from(weight) * compute_term(head).max(0.0)).sum()
            };
            let mut scores: Vec<_> = (0..(position + 1) / kind.get_pool_size()).map(compute_score).collect();
            scores.sort_by(|left, right| right.total_cmp(left));
            let selection = driver.selections.get_row(row);
            assert!(
                selection.is_sorted_by(|left, right| left < right) && (selection[TOP_K - 1] as usize) < scores.len()
            );
            for &token in selection {
                let shortfall = scores[TOP_K - 1] - compute_score(token as usize);
                assert!(shortfall < tolerance, "{kv_type:?}: token {token} is {shortfall} below the threshold");
            }
        }
    }
}

#[test]
fn indexer_prefers_the_earliest_of_equal_scores() {
    let mut inputs = generate_values(4, TOKEN_COUNT * ROW_WIDTH);
    inputs.chunks_mut(ROW_WIDTH).for_each(|row| row[INDEX_KEY..][..HEAD_SIZE].fill(0.0));
    let mut driver = Driver::new(Kind::Sparse, KvType::K12V8, Kernels::detect(), 2);
    driver.compute_outputs(&inputs, 1);
    assert_eq!(driver.selections.get_row(0), Vec::from_iter(0..TOP_K as u32));
}

#[test]
fn erased_slots_do_not_depend_on_their_tokens() {
    let export_erased_page = |kind, seed| {
        let mut inputs = generate_values(seed, PAGE_TOKEN_COUNT * ROW_WIDTH);
        inputs[..21 * ROW_WIDTH].fill(0.5);
        let (mut driver, page) = (Driver::new(kind, KvType::K12V8, Kernels::detect(), 1), list_pages()[0]);
        driver.store_tokens(&inputs, 0..PAGE_TOKEN_COUNT);
        [22, 21, 20].map(|first_token| {
            let mut bytes = Vec::new();
            driver.cache.erase_slots(page, first_token);
            assert!(driver.cache.export_head_page(page, 0, &mut bytes));
            bytes
        })
    };
    for kind in [Kind::Sparse].into_iter().chain(POOLED_KINDS) {
        let (first, second) = (export_erased_page(kind, 5), export_erased_page(kind, 6));
        assert!(first[0] != second[0] && first[1] == second[1] && first[1] != first[2], "{kind:?}");
    }
}

#[test]
fn flipped_bit_is_reported_if_it_changes_an_output() {
    let (inputs, mut generator) = (generate_values(7, TOKEN_COUNT * ROW_WIDTH), ChaCha8Rng::seed_from_u64(7));
    for (kernels, kind) in Kernels::list_available().into_iter().flat_map(|kernels| KINDS.map(|kind| (kernels, kind))) {
        for kv_type in KV_TYPES {
            let mut driver = Driver::new(kind, kv_type, kernels, 2);
            driver.store_tokens(&inputs, 0..TOKEN_COUNT - 1);
            let attend = |driver: &mut Driver| {
                let outputs = convert_to_bits(&driver.attend_tokens(&inputs, TOKEN_COUNT - 1..TOKEN_COUNT));
                (outputs, driver.cache.get_mismatch_flag().take_mismatch())
            };
            let (expected, has_mismatch) = attend(&mut driver);
            assert!(!has_mismatch && list_pages().into_iter().all(|page| driver.cache.is_page_intact(page)));
            // Every kind reads all of page 1, except for the tokens that an indexer does not select.
            let page_byte_count = driver.cache.get_shape().get_page_byte_count();
            let (padding_byte_count, mut mismatch_count) = (if kind == Kind::Sparse { 60 } else { 0 }, 0);
            for _ in 0..60 {
                let offset = generator.random_range(page_byte_count..2 * page_byte_count - padding_byte_count);
                let mask = 1 << generator.random_range(0..8);
                driver.cache.get_bytes_mut()[offset] ^= mask;
                let ((outputs, has_mismatch), label) =
                    (attend(&mut driver), format!("{kernels:?}, {kind:?}, {kv_type}, offset {offset}"));
                assert!(has_mismatch || kind == Kind::Sparse && outputs == expected, "{label}");
                assert!(!driver.cache.is_page_intact(1), "{label}");
                driver.cache.get_bytes_mut()[offset] ^= mask;
                mismatch_count += usize::from(has_mismatch);
            }
            assert!(mismatch_count >= 5, "{kind:?}, {kv_type}: {mismatch_count} of 60 flips are reported");
        }
    }
}

/// No count of attended tokens is a multiple of 4, so each span has padding.
#[test]
fn every_flipped_bit_of_a_page_is_reported_or_changes_no_output() {
    const POSITION: usize = PAGE_TOKEN_COUNT + 2;
    let inputs = generate_values(8, (POSITION + 1) * ROW_WIDTH);
    for (kind, kv_type) in [Kind::Latent, Kind::Sparse, Kind::Window(41)]
        .into_iter()
        .zip(KV_TYPES.into_iter().cycle())
        .chain([(Kind::Sparse, KvType::K12V8), (Kind::Sparse, KvType::K16V16)])
    {
        let mut driver = Driver::new(kind, kv_type, Kernels::detect(), 1);
        driver.selections = TokenSelections::new(5);
        driver.store_tokens(&inputs, 0..POSITION);
        let attend = |driver: &mut Driver| {
            let outputs = convert_to_bits(&driver.attend_tokens(&inputs, POSITION..POSITION + 1));
            (!driver.cache.get_mismatch_flag().take_mismatch()).then_some(outputs)
        };
        let (expected, page_byte_count) =
            (attend(&mut driver).unwrap(), driver.cache.get_shape().get_page_byte_count());
        let start = list_pages()[0] as usize * page_byte_count;
        for (offset, bit) in (0..page_byte_count).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
            driver.cache.get_bytes_mut()[start + offset] ^= 1 << bit;
            let is_safe = attend(&mut driver).is_none_or(|outputs| outputs == expected);
            assert!(is_safe, "{kind:?}, {kv_type}, offset {offset}, bit {bit}");
            driver.cache.get_bytes_mut()[start + offset] ^= 1 << bit;
        }
    }
}

#[test]
fn flipped_bit_in_the_slot_of_an_incomplete_pool_is_reported_or_changes_no_key() {
    let inputs = generate_values(9, 4 * ROW_WIDTH);
    let mut driver = Driver::new(Kind::Pooled(4), KvType::K12V8, Kernels::detect(), 1);
    let page_byte_count = driver.cache.get_shape().get_page_byte_count();
    let (start, mut mismatch_count) = (list_pages()[0] as usize * page_byte_count, 0);
    driver.store_tokens(&inputs, 0..4);
    let expected = driver.cache.get_bytes()[start..].to_vec();
    for offset in 0..page_byte_count {
        driver.cache.get_bytes_mut()[start..].copy_from_slice(&expected);
        driver.cache.get_bytes_mut()[start + offset] ^= 0x40;
        driver.store_tokens(&inputs, 3..4);
        let has_mismatch = driver.cache.get_mismatch_flag().take_mismatch();
        let is_unchanged = || driver.cache.get_bytes()[start..] == expected;
        // The last 60 bytes are padding.
        assert!(
            has_mismatch
                || !driver.cache.is_page_intact(list_pages()[0])
                || is_unchanged()
                || offset + 60 >= page_byte_count
        );
        mismatch_count += usize::from(has_mismatch);
    }
    assert_eq!(mismatch_count, 3 * (4 * HEAD_SIZE + 12));
}
