//! Attention reports a flipped bit in the KV that it reads, and no page operation makes a damaged page valid.

use caldera_kernels::RopeLayout::Halves;
use caldera_kernels::{Kernels, KvCache, KvImportError, KvType};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::fixture::{Chunk, Driver, LAYER_INDEX, Layer, generate_values};

/// The unused bytes of the line that ends a page.
const PADDING_BYTE_COUNT: usize = 56;

/// Returns the offset of a random byte of `page`, in a cache with one KV head.
fn draw_offset(generator: &mut ChaCha8Rng, cache: &KvCache, page: usize) -> usize {
    let page_byte_count = cache.get_shape().get_page_byte_count() / 2;
    (LAYER_INDEX * cache.get_page_count() + page) * page_byte_count
        + generator.random_range(0..page_byte_count - PADDING_BYTE_COUNT)
}

#[test]
fn attention_reports_exactly_the_calls_with_a_flipped_bit() {
    let (mut generator, pages) = (ChaCha8Rng::seed_from_u64(1), [3, 0, 4, 1, 5, 2]);
    for (kernels, kv_type) in
        Kernels::list_available().into_iter().flat_map(|kernels| KvType::ALL.map(|kv_type| (kernels, kv_type)))
    {
        for (head_size, head_count, row_count) in [(32, 1, 1), (80, 7, 1), (128, 4, 1), (128, 16, 3), (256, 2, 1)] {
            let layer = Layer::new(kv_type, head_size, &[head_count], Halves);
            let qkv = generate_values(2, 384 * layer.get_row_width());
            let mut driver = Driver::new(&layer, kernels, generator.random_range(1..4), pages.len());
            let run_chunk = |driver: &mut Driver, positions| {
                driver.run_batch(&[Chunk { qkv: &qkv, pages: &pages, positions, heads: 0..head_count }]);
                driver.cache.get_mismatch_flag().take_mismatch()
            };
            // The chunks end in the first and in the second group of a page.
            for positions in [0..1, 1..70, 70..290, 290..330, 330..370] {
                assert!(!run_chunk(&mut driver, positions));
            }
            let intact_bytes = driver.cache.get_bytes().to_vec();
            for flip_index in 0..120 {
                let offset = draw_offset(&mut generator, &driver.cache, flip_index % pages.len());
                driver.cache.get_bytes_mut()[offset] ^= 1 << generator.random_range(0..8);
                let label = format!("{kernels:?}, {kv_type}, head_size {head_size}, offset {offset}");
                assert!(run_chunk(&mut driver, 370..370 + row_count), "{label}");
                driver.cache.get_bytes_mut().copy_from_slice(&intact_bytes);
                assert!(!run_chunk(&mut driver, 370..370 + row_count), "{label}");
            }
        }
    }
}

#[test]
fn page_operations_keep_a_damaged_page_invalid() {
    let (layer, mut generator) = (Layer::new(KvType::default(), 64, &[1], Halves), ChaCha8Rng::seed_from_u64(2));
    let qkv = generate_values(3, 64 * layer.get_row_width());
    for mask in [0, 1, 128].repeat(20) {
        let (mut driver, mut bytes) = (Driver::new(&layer, Kernels::detect(), 1, 3), Vec::new());
        driver.run_batch(&[Chunk { qkv: &qkv, pages: &[0], positions: 0..50, heads: 0..0 }]);
        let (offset, cache) = (draw_offset(&mut generator, &driver.cache, 0), &mut driver.cache);
        cache.get_bytes_mut()[offset] ^= mask;
        cache.copy_page(0, 1);
        assert_eq!(cache.get_mismatch_flag().take_mismatch(), mask != 0);
        cache.erase_slots(1, 20);
        assert_eq!(cache.is_page_intact(1), mask == 0);
        assert_eq!(cache.export_head_page(1, 0, &mut bytes), mask == 0);
        assert_eq!(cache.get_mismatch_flag().take_mismatch(), mask != 0);
        assert_eq!(bytes.is_empty(), mask != 0);
        let page_byte_count = cache.get_shape().get_page_byte_count() / 2;
        let bytes = Vec::from_iter(cache.get_bytes().chunks(page_byte_count).step_by(3)).concat();
        assert_eq!(cache.import_head_page(2, 0, &bytes).err(), (mask != 0).then_some(KvImportError::ChecksumMismatch));
        cache.poison_page(1);
        assert!(cache.is_page_intact(1) && cache.is_page_intact(2));
    }
}

#[test]
fn attention_reports_a_damaged_rope_frequency() {
    let mut layer = Layer::new(KvType::default(), 32, &[1], Halves);
    layer.shape.rope.frequencies[5] = layer.shape.rope.frequencies[5].next_up();
    let (mut driver, qkv) = (Driver::new(&layer, Kernels::detect(), 1, 1), generate_values(4, layer.get_row_width()));
    driver.run_batch(&[Chunk { qkv: &qkv, pages: &[0], positions: 0..1, heads: 0..1 }]);
    assert!(driver.cache.get_mismatch_flag().has_mismatch());
}

#[test]
fn every_flipped_bit_of_a_grouped_page_is_reported_or_is_padding() {
    for kv_type in KvType::ALL {
        let layer = Layer::new(kv_type, 32, &[1], Halves);
        let (qkv, mut driver) =
            (generate_values(5, 65 * layer.get_row_width()), Driver::new(&layer, Kernels::detect(), 1, 2));
        let run_chunk = |driver: &mut Driver, positions| {
            driver.run_batch(&[Chunk { qkv: &qkv, pages: &[0, 1], positions, heads: 0..1 }]);
            driver.cache.get_mismatch_flag().take_mismatch()
        };
        assert!(!run_chunk(&mut driver, 0..65));
        let page_byte_count = driver.cache.get_shape().get_page_byte_count() / 2;
        let start = LAYER_INDEX * driver.cache.get_page_count() * page_byte_count;
        for (offset, bit) in (0..page_byte_count).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
            driver.cache.get_bytes_mut()[start + offset] ^= 1 << bit;
            let is_data = offset < page_byte_count - PADDING_BYTE_COUNT;
            assert_eq!(run_chunk(&mut driver, 64..65), is_data, "{kv_type}, offset {offset}, bit {bit}");
            driver.cache.get_bytes_mut()[start + offset] ^= 1 << bit;
        }
    }
}
