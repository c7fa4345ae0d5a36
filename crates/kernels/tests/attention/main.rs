//! Attention: accuracy, bit equality across batches, threads and kernel sets, and the KV cache's page operations.

mod bit_flips;
mod delta;
mod entries;
mod fixture;
mod token_major;

use std::collections::HashSet;

use caldera_kernels::RopeLayout::{Halves, Interleaved};
use caldera_kernels::{Kernels, KvLayer, KvShape, KvType, PAGE_TOKEN_COUNT};
use fixture::{Chunk, Driver, LAYER_INDEX, Layer, compute_sequence, convert_to_bits, generate_values, hash_words};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn list_layers(kv_type: KvType) -> Vec<Layer> {
    vec![
        Layer::new(kv_type, 32, &[4], Interleaved),
        Layer::new(kv_type, 16, &[1, 0, 2], Halves),
        Layer::new(kv_type, 64, &[3, 2], Interleaved).add_optional_features(),
        Layer::new(kv_type, 80, &[2], Halves).add_optional_features(),
        Layer::new(kv_type, 128, &[9], Halves),
        Layer::new(kv_type, 256, &[1], Halves),
        Layer::new(kv_type, 6, &[1], Interleaved),
    ]
}

/// The bound on the relative L2 error of an output row.
fn get_tolerance(kv_type: KvType) -> f64 {
    match kv_type {
        KvType::All8 => 0.06,
        KvType::K8V8 => 0.04,
        KvType::K12V8 => 0.01,
        KvType::K16V16 => 0.001,
    }
}

fn assert_close_to_naive(layer: &Layer, qkv: &[f32], position: usize, actual: &[f32]) {
    let expected = layer.compute_naive_row(qkv, position);
    assert_eq!(actual.len(), expected.len());
    let error: f64 = actual.iter().zip(&expected).map(|(&left, right)| libm::pow(f64::from(left) - right, 2.0)).sum();
    let relative_error = (error / expected.iter().map(|value| value * value).sum::<f64>()).sqrt();
    let (kv_type, head_size) = (layer.shape.kv_type, layer.shape.head_size);
    assert!(
        relative_error < get_tolerance(kv_type),
        "{kv_type}, head {head_size}, position {position}: {relative_error}"
    );
}

#[test]
fn output_is_close_to_naive_attention() {
    for layer in KvType::ALL.into_iter().flat_map(list_layers) {
        let qkv = generate_values(4, 600 * layer.get_row_width());
        let output = compute_sequence(&layer, Kernels::detect(), &qkv);
        let rows: Vec<&[f32]> = output.chunks(output.len() / 600).collect();
        for position in [0, 1, 15, 16, 33, 64, 255, 256, 599] {
            assert_close_to_naive(&layer, &qkv, position, rows[position]);
        }
        for head in output.chunks(layer.get_padded_size()) {
            assert!(head[layer.shape.head_size..].iter().all(|&value| value == 0.0));
        }
    }
}

#[test]
fn position_63999_is_accurate_on_any_thread_count() {
    let layer = Layer::new(KvType::K16V16, 32, &[2], Halves);
    let qkv = generate_values(5, 64_000 * layer.get_row_width());
    let pages: Vec<u32> = (0..1000).collect();
    let outputs = [1, 3].map(|thread_count| {
        let mut driver = Driver::new(&layer, Kernels::detect(), thread_count, pages.len());
        driver.run_batch(&[Chunk { qkv: &qkv, pages: &pages, positions: 0..63_999, heads: 0..0 }]);
        driver.run_batch(&[Chunk { qkv: &qkv, pages: &pages, positions: 63_999..64_000, heads: 0..2 }]).remove(0)
    });
    assert_close_to_naive(&layer, &qkv, 63_999, &outputs[0]);
    assert_eq!(convert_to_bits(&outputs[0]), convert_to_bits(&outputs[1]));
}

/// A run has 2,048 tokens. The chunks and the shared prefixes end before, at and after the end of one.
#[test]
fn runs_of_spans_give_the_golden_value_on_any_thread_count() {
    let layer = Layer::new(KvType::All8, 32, &[3], Halves);
    let (qkv, pages) = (generate_values(23, 10_300 * layer.get_row_width()), Vec::from_iter(0..161));
    let ranges = [1792..1793, 2048..2050, 4352..4353, 6080..6146, 8192..8193, 10_238..10_243];
    let create_branch =
        |start: usize| [&pages[..start / 64], &[161 + start as u32 / 64, 162 + start as u32 / 64]].concat();
    let tables =
        ranges.clone().map(|range| if range.start % 64 == 0 { create_branch(range.start) } else { pages.clone() });
    let chunks =
        ranges.into_iter().zip(&tables).map(|(positions, pages)| Chunk { qkv: &qkv, pages, positions, heads: 0..3 });
    let (chunks, kernel_sets): (Vec<_>, _) = (chunks.collect(), Kernels::list_available());
    for (thread_count, &kernels) in [1, 2, 3, 5, 14, 23].into_iter().zip(kernel_sets.iter().cycle()) {
        let mut driver = Driver::new(&layer, kernels, thread_count, 300);
        driver.run_batch(&[Chunk { qkv: &qkv, pages: &pages, positions: 0..10_238, heads: 0..0 }]);
        let outputs = driver.run_batch(&chunks);
        for (chunk, output) in chunks.iter().zip(&outputs) {
            assert_eq!(driver.run_batch(std::slice::from_ref(chunk))[0], *output, "{thread_count} threads");
            if thread_count == 1 {
                assert_close_to_naive(&layer, &qkv, chunk.positions.start, &output[..96]);
            }
        }
        let hash = hash_words(convert_to_bits(&outputs.concat()).into_iter());
        assert_eq!(hash, 0x8468_cce9_dcfd_517b, "{kernels:?}, {thread_count} threads: {hash:#x}");
    }
}

/// Equal heads with one non-zero channel become constant vectors in the Hadamard transform. All weights are then equal
/// and all integers are at their limits, which gives the greatest integer sums.
#[test]
fn extreme_integer_sums_do_not_overflow() {
    for (kv_type, sign) in KvType::ALL.into_iter().flat_map(|kv_type| [(kv_type, 1.0), (kv_type, -1.0)]) {
        let mut layer = Layer::new(kv_type, 256, &[1], Halves);
        layer.shape.rope.frequencies.clear();
        let mut qkv = vec![0.0; 257 * layer.get_row_width()];
        for row in qkv.chunks_mut(layer.get_row_width()) {
            (row[0], row[256], row[512]) = (4.0, 4.0 * sign, 3.0 * sign);
        }
        // One token with other values makes the output depend on the scores.
        let last_row = &mut qkv[256 * layer.get_row_width()..];
        (last_row[256], last_row[512]) = (40.0, -5.0 * sign);
        for kernels in Kernels::list_available() {
            let output = compute_sequence(&layer, kernels, &qkv);
            for position in [255, 256] {
                assert_close_to_naive(&layer, &qkv, position, &output[position * 256..][..256]);
            }
        }
    }
}

/// A constant query has one integer of 32,000 after the Hadamard transform, which leaves no headroom for Winograd's inner
/// product. Queries with some noise have integers on both sides of that limit.
#[test]
fn queries_with_one_dominant_integer_give_equal_bits_in_full_tiles() {
    for kv_type in KvType::ALL {
        let mut layer = Layer::new(kv_type, 128, &[16], Halves);
        layer.shape.rope.frequencies.clear();
        let mut qkv = generate_values(21, 300 * layer.get_row_width());
        for (position, row) in qkv.chunks_mut(layer.get_row_width()).enumerate() {
            let (noise, offset) = ((position % 50) as f32 / 60.0, if position % 2 == 0 { 1.0 } else { -1.0 });
            row[..16 * 128].iter_mut().for_each(|value| *value = offset + noise * *value);
            // The keys that are subtracted from the dominant integer belong to the next pair of channels.
            let key = &mut row[16 * 128..17 * 128];
            (0..).zip(key).for_each(|(channel, value)| *value += if channel & 2 == 0 { 3.0 } else { -3.0 });
        }
        let outputs = Kernels::list_available().into_iter().map(|kernels| compute_sequence(&layer, kernels, &qkv));
        let outputs: Vec<_> = outputs.map(|output| convert_to_bits(&output)).collect();
        assert!(outputs.iter().all(|output| *output == outputs[0]), "{kv_type}");
    }
}

/// One dominant channel makes all integers of a transformed head equal, and a few such keys take all of a set's weight.
/// Both give the greatest 16-bit sums of byte products, which AVX2 would saturate or wrap.
#[test]
fn byte_products_near_their_limits_give_equal_bits() {
    let mut layer = Layer::new(KvType::All8, 64, &[4], Halves);
    layer.shape.rope.frequencies.clear();
    for (noise, period) in [0.0, 0.01, 1.0].into_iter().flat_map(|noise| [1, 16, 48, 128].map(|period| (noise, period)))
    {
        let mut qkv: Vec<f32> =
            generate_values(22, 300 * layer.get_row_width()).iter().map(|value| noise * value).collect();
        for (position, row) in qkv.chunks_mut(layer.get_row_width()).enumerate() {
            let key = if position % period == 0 { 9.0 } else { -9.0 };
            for (column, value) in [(0, 9.0), (64, -9.0), (129, 9.0), (194, -9.0), (256, key), (321, 127.0)] {
                row[column] += value;
            }
        }
        let outputs = Kernels::list_available().into_iter().map(|kernels| compute_sequence(&layer, kernels, &qkv));
        let outputs: Vec<_> = outputs.collect();
        assert!(outputs.iter().all(|output| *output == outputs[0]), "noise {noise}, period {period}");
        assert_close_to_naive(&layer, &qkv, 299, &outputs[0][299 * 256..]);
    }
}

/// The hashes pin version 1 of the specification. A change of any of them needs a new numerics version.
#[test]
fn every_kernel_set_gives_the_golden_values() {
    const EXPECTED_HASHES: [u64; 4] =
        [0x648b_bcd5_6456_5619, 0xf5d3_3b03_d680_c66d, 0xa2d7_36ad_30d6_0f47, 0x3380_51d2_b185_0e5a];
    for kernels in Kernels::list_available() {
        let hashes = KvType::ALL.map(|kv_type| {
            let compute_output = |layer: Layer| {
                convert_to_bits(&compute_sequence(&layer, kernels, &generate_values(6, 270 * layer.get_row_width())))
            };
            hash_words(list_layers(kv_type).into_iter().flat_map(compute_output))
        });
        assert_eq!(hashes, EXPECTED_HASHES, "kernel set {}: {hashes:#x?}", kernels.get_name());
    }
}

struct TestSequence {
    qkv: Vec<f32>,
    pages: Vec<u32>,
    expected: Vec<f32>,
    position: usize,
    token_count: usize,
}

/// Starts a sequence on `free_pages`. It shares some of the complete pages of `parent`.
fn start_sequence(
    layer: &Layer,
    parent: Option<&TestSequence>,
    free_pages: &mut Vec<u32>,
    generator: &mut ChaCha8Rng,
) -> TestSequence {
    let (mut qkv, mut pages) = (Vec::new(), Vec::new());
    if let Some(parent) = parent {
        let page_count = (parent.position / PAGE_TOKEN_COUNT).saturating_sub(generator.random_range(0..6));
        pages.extend(&parent.pages[..page_count]);
        qkv.extend(&parent.qkv[..page_count * PAGE_TOKEN_COUNT * layer.get_row_width()]);
    }
    let position = pages.len() * PAGE_TOKEN_COUNT;
    let token_count = position + if parent.is_some() { generator.random_range(1..400) } else { 1200 };
    qkv.extend(generate_values(generator.random(), (token_count - position) * layer.get_row_width()));
    pages.resize_with(token_count.div_ceil(PAGE_TOKEN_COUNT), || free_pages.pop().unwrap());
    TestSequence { expected: compute_sequence(layer, Kernels::detect(), &qkv), qkv, pages, position, token_count }
}

/// Advances random sequences by random chunks with random head subsets, and compares each row with its solo result.
fn check_random_batches(layer: &Layer, kernels: Kernels, thread_count: usize, generator: &mut ChaCha8Rng) {
    const SEQUENCE_COUNT: usize = 6;
    let mut driver = Driver::new(layer, kernels, thread_count, 64);
    let mut free_pages: Vec<u32> = (0..64).collect();
    free_pages.shuffle(generator);
    let mut sequences = vec![start_sequence(layer, None, &mut free_pages, generator)];
    let (head_count, padded_size) = (layer.get_head_count(), layer.get_padded_size());
    while sequences.len() < SEQUENCE_COUNT || sequences.iter().any(|other| other.position < other.token_count) {
        sequences.shuffle(generator);
        if sequences.len() < SEQUENCE_COUNT && sequences[0].position > 600 {
            sequences.push(start_sequence(layer, sequences.first(), &mut free_pages, generator));
        }
        let max_row_count = [1, 1, 1, 2, 8, 8, 40, 300][generator.random_range(0..8)];
        let create_chunk = |sequence| {
            let &TestSequence { ref qkv, ref pages, position, token_count, .. } = sequence;
            let end_position = token_count.min(position + generator.random_range(1..=max_row_count));
            let first_head = generator.random_range(0..=head_count);
            let subset = first_head..generator.random_range(first_head..=head_count);
            let heads = if generator.random_bool(0.7) { 0..head_count } else { subset };
            Chunk { qkv, pages, positions: position..end_position, heads }
        };
        let chunks: Vec<Chunk> = sequences.iter().map(create_chunk).collect();
        for ((output, chunk), sequence) in driver.run_batch(&chunks).iter().zip(&chunks).zip(&sequences) {
            let expected_heads = sequence.expected.chunks(padded_size).skip(chunk.positions.start * head_count);
            for (index, (actual, expected)) in output.chunks(padded_size).zip(expected_heads).enumerate() {
                let is_computed = chunk.heads.contains(&(index % head_count));
                assert_eq!(
                    convert_to_bits(actual),
                    if is_computed { convert_to_bits(expected) } else { vec![0; padded_size] },
                    "{}, {thread_count} threads, positions {:?}, query {index}",
                    kernels.get_name(),
                    chunk.positions
                );
            }
        }
        let positions: Vec<usize> = chunks.iter().map(|chunk| chunk.positions.end).collect();
        sequences.iter_mut().zip(positions).for_each(|(sequence, position)| sequence.position = position);
    }
}

#[test]
fn bits_do_not_depend_on_batch_chunks_heads_threads_pages_or_kernel_set() {
    let mut generator = ChaCha8Rng::seed_from_u64(7);
    let kernel_sets = Kernels::list_available();
    // Large heads are slow under emulation, so only one type of each kernel has them here.
    let is_selected =
        |layer: &Layer| layer.shape.head_size <= 64 || matches!(layer.shape.kv_type, KvType::K12V8 | KvType::All8);
    for (index, layer) in KvType::ALL.into_iter().flat_map(list_layers).filter(is_selected).enumerate() {
        let thread_count = [2, 3, 1, 4, 7][index % 5];
        check_random_batches(&layer, Kernels::detect(), thread_count, &mut generator);
        if layer.shape.head_size <= 32 {
            check_random_batches(&layer, kernel_sets[index % kernel_sets.len()], 3, &mut generator);
        }
    }
}

#[test]
fn non_finite_input_reaches_only_the_rows_that_depend_on_it() {
    for (kv_type, kernels) in
        KvType::ALL.into_iter().flat_map(|kv_type| Kernels::list_available().into_iter().map(move |set| (kv_type, set)))
    {
        let layer = Layer::new(kv_type, 32, &[1], Interleaved);
        let clean = generate_values(8, 300 * 96);
        let expected = compute_sequence(&layer, kernels, &clean);
        // The column is in Q, K or V.
        for (column, failed_rows) in [(5, 21..22), (37, 21..300), (69, 21..300)] {
            for value in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
                let mut qkv = clean.clone();
                qkv[21 * 96 + column] = value;
                let outputs = Driver::new(&layer, kernels, 2, 10).run_batch(&[
                    Chunk { qkv: &qkv, pages: &[0, 1, 2, 3, 4], positions: 0..300, heads: 0..1 },
                    Chunk { qkv: &clean, pages: &[5, 6, 7, 8, 9], positions: 0..300, heads: 0..1 },
                ]);
                assert_eq!(outputs[1], expected);
                for (row, (actual, expected)) in outputs[0].chunks(32).zip(expected.chunks(32)).enumerate() {
                    let is_nan = actual.iter().all(|value| value.is_nan());
                    assert!(if failed_rows.contains(&row) { is_nan } else { actual == expected }, "row {row}");
                }
            }
        }
    }
}

#[test]
fn zero_tiny_and_huge_input_gives_equal_finite_output() {
    for kv_type in KvType::ALL {
        let layer = Layer::new(kv_type, 32, &[2], Halves);
        for factor in [0.0, 1e-42, 1e-12, 1e4, 1e15] {
            let qkv: Vec<f32> = generate_values(9, 300 * 128).iter().map(|value| value * factor).collect();
            let expected = compute_sequence(&layer, Kernels::detect(), &qkv);
            assert!(expected.iter().all(|value| value.is_finite()), "factor {factor}");
            for kernels in Kernels::list_available() {
                assert_eq!(convert_to_bits(&compute_sequence(&layer, kernels, &qkv)), convert_to_bits(&expected));
            }
        }
    }
}

#[test]
fn prefix_of_a_copied_or_imported_page_continues_with_other_tokens() {
    let layer = Layer::new(KvType::default(), 32, &[2, 2], Halves);
    let first = generate_values(10, 64 * layer.get_row_width());
    let mut second = generate_values(11, first.len());
    second[..21 * layer.get_row_width()].copy_from_slice(&first[..21 * layer.get_row_width()]);
    let expected = &compute_sequence(&layer, Kernels::detect(), &second)[21 * 128..];

    let mut driver = Driver::new(&layer, Kernels::detect(), 1, 3);
    driver.run_batch(&[Chunk { qkv: &first, pages: &[1], positions: 0..64, heads: 0..0 }]);
    driver.cache.copy_page(1, 0);
    for kv_head in 0..2 {
        let mut bytes = Vec::new();
        assert!(driver.cache.export_head_page(1, kv_head, &mut bytes));
        assert!(driver.cache.import_head_page(2, kv_head, &bytes[1..]).is_err());
        driver.cache.import_head_page(2, kv_head, &bytes).unwrap();
    }
    // Committing must preserve the contents. Kernels before Linux 5.14 do not support it.
    let _ = driver.cache.get_committer().commit_pages(0, 0..100);
    for page in [0, 2] {
        assert_eq!(
            driver.run_batch(&[Chunk { qkv: &second, pages: &[page], positions: 21..64, heads: 0..4 }])[0],
            expected
        );
    }
    driver.cache.poison_page(2);
    let output = driver.run_batch(&[Chunk { qkv: &second, pages: &[2], positions: 21..22, heads: 0..4 }]);
    assert!(output[0].iter().all(|value| value.is_nan()));
}

#[test]
fn threads_read_a_shared_prefix_once_and_in_equal_shares() {
    let layer = Layer::new(KvType::default(), 32, &[2], Halves);
    let qkv = vec![0.0; 6401 * layer.get_row_width()];
    let tables = [100, 101].map(|last_page| (0..100).chain([last_page]).collect::<Vec<u32>>());
    let mut driver = Driver::new(&layer, Kernels::detect(), 4, 102);
    driver.run_batch(&tables.each_ref().map(|pages| Chunk { qkv: &qkv, pages, positions: 6400..6401, heads: 0..2 }));
    let mut addresses = HashSet::new();
    for thread_index in 0..4 {
        let mut page_count = 0;
        driver.plan.visit_kv_bytes(&driver.cache, LAYER_INDEX, thread_index, |bytes| {
            if bytes.len() == PAGE_TOKEN_COUNT * 84 {
                assert!(addresses.insert(bytes.as_ptr()));
                page_count += 1;
            }
            true
        });
        assert!((24..=28).contains(&page_count), "thread {thread_index} reads {page_count} pages");
    }
    assert_eq!(addresses.len(), 100);
}

/// Layer 0 stays poisoned, so any result that one call leaves for the next makes the output NaN.
#[test]
fn nested_prefixes_on_many_threads_use_no_result_of_the_previous_call() {
    [KvType::K12V8, KvType::All8].into_iter().for_each(check_nested_prefixes);
}

fn check_nested_prefixes(kv_type: KvType) {
    let layer = Layer::new(kv_type, 32, &[3], Halves);
    let qkv = generate_values(12, 4610 * layer.get_row_width());
    let pages: Vec<u32> = (0..73).collect();
    let create_branch = |page_count: usize| [&pages[..page_count], &[100 + page_count as u32]].concat();
    // The rows of the last sequence end in different spans.
    let sequences = [(create_branch(36), 2304..2306), (create_branch(61), 3904..3906), (pages.clone(), 4606..4610)];
    let chunks = sequences.each_ref().map(|(pages, positions)| Chunk {
        qkv: &qkv,
        pages,
        positions: positions.clone(),
        heads: 0..3,
    });
    let create_driver = |thread_count| {
        let mut driver = Driver::new(&layer, Kernels::detect(), thread_count, 162);
        driver.run_batch(&[Chunk { qkv: &qkv, pages: &pages, positions: 0..4606, heads: 0..0 }]);
        driver
    };
    let mut solo_driver = create_driver(1);
    let expected = chunks.each_ref().map(|chunk| solo_driver.run_batch(std::slice::from_ref(chunk)).remove(0));
    // 14 threads merge with a gather, and the others in a chain.
    for thread_count in [2, 5, 14] {
        let mut driver = create_driver(thread_count);
        for _ in 0..5 {
            assert_eq!(driver.run_layers(&chunks, [0, LAYER_INDEX]), expected, "{thread_count} threads");
        }
    }
}

#[test]
fn rank_without_heads_and_empty_batch_are_valid() {
    let mut driver = Driver::new(&Layer::new(KvType::default(), 64, &[], Halves), Kernels::detect(), 2, 4);
    assert_eq!(driver.run_batch(&[Chunk { qkv: &[], pages: &[3], positions: 0..5, heads: 0..0 }]), [[]]);
    assert!(driver.run_batch(&[]).is_empty());
    assert_eq!(driver.cache.get_shape().get_page_byte_count(), 0);
}

#[test]
#[should_panic(expected = "a page with a new row occurs twice in the batch")]
fn writing_a_page_that_another_sequence_reads_is_refused() {
    let layer = Layer::new(KvType::default(), 32, &[1], Halves);
    let qkv = vec![0.0; 65 * layer.get_row_width()];
    Driver::new(&layer, Kernels::detect(), 1, 2).run_batch(&[
        Chunk { qkv: &qkv, pages: &[0], positions: 3..4, heads: 0..1 },
        Chunk { qkv: &qkv, pages: &[0, 1], positions: 64..65, heads: 0..1 },
    ]);
}

#[test]
fn kv_types_have_the_documented_names_and_sizes() {
    for (name, token_byte_count) in [("k12v8", 325), (" K8V8 ", 261), ("k16v16", 517), ("All8", 261)] {
        let shape = KvShape {
            kv_type: name.parse().unwrap(),
            kv_head_count: 2,
            layers: vec![KvLayer::Grouped { head_size: 128 }; 3],
        };
        assert_eq!(shape.get_page_byte_count(), 3 * 2 * PAGE_TOKEN_COUNT * token_byte_count);
    }
    assert_eq!(KvType::default().to_string(), "k12v8");
    assert!("f16".parse::<KvType>().unwrap_err().to_string().contains("available: k12v8, k8v8, k16v16"));
}
