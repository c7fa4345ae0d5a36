//! The pages of compressed attention. `tests/oracle/test_deepseek_v41.py` checks its arithmetic.

use std::ops::Range;

use caldera_kernels::{
    HeadSource, Kernels, KvCache, KvLayer, KvShape, KvType, PAGE_TOKEN_COUNT, TokenBatch, TokenInput, TokenMajorShape,
    TokenSequence,
};
use caldera_system::{PoolOptions, ThreadPool};

use super::fixture::generate_values;

const SIZE: usize = 64;
/// A token's values, and then its gates.
const ROW_WIDTH: usize = 2 * SIZE;
const POOL_SIZES: [usize; 3] = [1, 2, 4];

fn create_cache(pool_size: usize) -> KvCache {
    let shape = TokenMajorShape {
        head_count: 1,
        key_size: 0,
        value_size: SIZE,
        is_value_in_key: true,
        index_key_size: SIZE / 2,
        index_pool_size: pool_size,
    };
    let layers = vec![KvLayer::PooledEntries(shape), KvLayer::Words];
    let mut cache = KvCache::new(KvShape { kv_type: KvType::K12V8, kv_head_count: 1, layers }, 1).unwrap();
    cache.poison_page(0);
    cache
}

fn store_tokens(kernels: Kernels, cache: &mut KvCache, inputs: &[f32], positions: Range<usize>) {
    let (pool, mut batch) = (ThreadPool::new(&PoolOptions::with_parked_threads(1)), TokenBatch::default());
    let (first_position, rows) = (positions.start, 0..positions.len());
    batch.set_sequences(vec![TokenSequence {
        pages: vec![0],
        first_position,
        rows,
        query_rows: 0..0,
        query_heads: 0..0,
    }]);
    let sources =
        [0, SIZE].map(|column| HeadSource::new(&inputs[first_position * ROW_WIDTH + column..], ROW_WIDTH, SIZE));
    let mut entries = vec![0.0; positions.len() * SIZE];
    kernels.pool_entries(&pool, &mut batch, (cache, 0), sources, &mut entries);
    let [keys, values, index_keys] = [0, SIZE, SIZE / 2].map(|size| HeadSource::new(&entries, SIZE, size));
    let tokens = TokenInput { keys, values, index_keys: Some(index_keys), pool_gates: None };
    kernels.store_tokens(&pool, &mut batch, cache, 0, tokens);
    positions.for_each(|position| cache.store_token_word(1, &[0], position, inputs[position * ROW_WIDTH].to_bits()));
}

fn export_page(cache: &KvCache) -> Vec<u8> {
    let mut bytes = Vec::new();
    assert!(cache.export_head_page(0, 0, &mut bytes) && !cache.get_mismatch_flag().has_mismatch());
    bytes
}

#[test]
fn page_depends_neither_on_the_calls_nor_on_overwritten_tokens() {
    let [inputs, drafts] = [1, 2].map(|seed| generate_values(seed, PAGE_TOKEN_COUNT * ROW_WIDTH));
    for pool_size in POOL_SIZES {
        let mut expected = create_cache(pool_size);
        store_tokens(Kernels::detect(), &mut expected, &inputs, 0..PAGE_TOKEN_COUNT);
        for (kernels, split) in Kernels::list_available().into_iter().cycle().zip(17..26) {
            let mut cache = create_cache(pool_size);
            store_tokens(kernels, &mut cache, &inputs, 0..split);
            store_tokens(kernels, &mut cache, &drafts, split..split + 5);
            store_tokens(kernels, &mut cache, &inputs, split..PAGE_TOKEN_COUNT);
            assert!(export_page(&cache) == export_page(&expected), "pools of {pool_size}, split at {split}");
        }
    }
}

#[test]
fn erasure_removes_the_later_tokens_and_keeps_a_valid_prefix() {
    let inputs = generate_values(3, PAGE_TOKEN_COUNT * ROW_WIDTH);
    for (pool_size, first_token) in POOL_SIZES.into_iter().flat_map(|size| (20..24).map(move |token| (size, token))) {
        let other_inputs = [&inputs[..first_token * ROW_WIDTH], &generate_values(4, inputs.len())].concat();
        let [mut cache, mut other_cache] = [&inputs, &other_inputs].map(|inputs| {
            let mut cache = create_cache(pool_size);
            store_tokens(Kernels::detect(), &mut cache, inputs, 0..PAGE_TOKEN_COUNT);
            cache
        });
        let whole_page = export_page(&cache);
        [&mut cache, &mut other_cache].into_iter().for_each(|cache| cache.erase_slots(0, first_token));
        assert!(export_page(&cache) == export_page(&other_cache), "pools of {pool_size}, token {first_token}");
        store_tokens(Kernels::detect(), &mut other_cache, &inputs, first_token..PAGE_TOKEN_COUNT);
        assert!(export_page(&other_cache) == whole_page, "pools of {pool_size}, token {first_token}");
    }
}

#[test]
fn flipped_bit_of_an_incomplete_pool_or_a_word_is_reported_when_it_is_read() {
    let inputs = generate_values(5, PAGE_TOKEN_COUNT * ROW_WIDTH);
    let create_prefix = |token_count| {
        let mut cache = create_cache(2);
        store_tokens(Kernels::detect(), &mut cache, &inputs, 0..token_count);
        cache
    };
    let (before, after) = (create_prefix(20), create_prefix(21));
    let written_offsets =
        (0..before.get_bytes().len()).filter(|&offset| before.get_bytes()[offset] != after.get_bytes()[offset]);
    assert!(written_offsets.clone().count() > 3 * SIZE);
    for offset in written_offsets {
        let mut cache = create_prefix(21);
        cache.get_bytes_mut()[offset] ^= 4;
        assert!(!cache.is_page_intact(0), "byte {offset}");
        store_tokens(Kernels::detect(), &mut cache, &inputs, 21..22);
        cache.read_token_word(1, &[0], 20);
        assert!(cache.get_mismatch_flag().has_mismatch(), "byte {offset}");
    }
}
