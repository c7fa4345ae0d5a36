//! Every product reports a flipped bit in its weights, and reports nothing for intact ones.

use std::sync::Arc;

use caldera_kernels::{
    ActivationForms, Activations, GatedProjection, Kernels, Matrix, Projection, ReducedProjection, WeightType,
    compute_checksum,
};
use caldera_system::{HugeBuffer, PoolOptions, ThreadPool};

use crate::support::*;

const OUTPUT_COUNT: usize = 160;
const MAX_ROW_COUNT: usize = 70;
const PRODUCT_NAMES: [&str; 4] = ["plain", "gated", "reduced", "buffered"];

fn copy_with_mask(matrix: &Matrix, offset: usize, mask: u8) -> Matrix {
    let mut buffer = HugeBuffer::new(matrix.get_bytes().len()).unwrap();
    buffer.copy_from_slice(matrix.get_bytes());
    buffer[offset] ^= mask;
    Matrix::new(matrix.get_layout(), 0, Arc::new(buffer), 0)
}

/// Returns whether the product has set the mismatch flag of `matrix`.
fn run_product(
    name: &str,
    (kernels, pool): (Kernels, &ThreadPool),
    matrix: &Matrix,
    input: &Activations,
    rows: &[u32],
) -> bool {
    match name {
        "plain" => {
            let (job, mut output) =
                (Projection { matrix, rows, output_column: 0 }, vec![0.0; MAX_ROW_COUNT * OUTPUT_COUNT]);
            kernels.project(pool, input, 1, |_| job, &mut output, OUTPUT_COUNT);
        }
        "gated" => {
            let job = GatedProjection { gate: matrix, up: matrix, rows, first_output_row: 0 };
            kernels.project_gated(
                pool,
                input,
                1,
                |_| job,
                &mut Activations::new(MAX_ROW_COUNT, OUTPUT_COUNT, ActivationForms::ALL),
            );
        }
        _ => {
            let multipliers = &vec![16.0; rows.len()];
            let job = ReducedProjection {
                matrix,
                slice_width: 32 << (rows.len() % 2),
                input_rows: rows,
                input_column: 0,
                output_rows: rows,
                multipliers,
            };
            let (mut sums, job_count) = (vec![0; MAX_ROW_COUNT * OUTPUT_COUNT], if name == "buffered" { 3 } else { 1 });
            kernels.project_reduced(pool, input, job_count, |_| job, &mut sums, &mut [0; MAX_ROW_COUNT]);
        }
    }
    matrix.get_mismatch_flag().take_mismatch()
}

/// The types run concurrently, because together they take many minutes under emulation.
#[test]
fn products_report_exactly_the_matrices_with_a_flipped_bit() {
    std::thread::scope(|scope| {
        for (weight_type, seed) in WeightType::ALL.into_iter().zip(41..) {
            scope.spawn(move || assert_products_report_flips(weight_type, Random::new(seed)));
        }
    });
}

fn assert_products_report_flips(weight_type: WeightType, mut random: Random) {
    let configurations = Configurations::new();
    for (inputs, forms) in [(96..256, REMAINDER_FORMS), (0..2304, ActivationForms::ALL)] {
        let matrix = Tensor::generate(&mut random, weight_type, OUTPUT_COUNT, inputs.end).pack(inputs.clone());
        let values = random.draw_values(MAX_ROW_COUNT * inputs.len());
        let input = create_activations_with_forms(Kernels::detect(), &values, inputs.len(), forms);
        let layout = matrix.get_layout().get_unit_layout();
        for row_count in [1, 2, 5, 14, MAX_ROW_COUNT] {
            let (rows, index) = (Vec::from_iter(0..row_count as u32), random.draw_index(layout.unit_count));
            let (panel, checksum) = (layout.locate_units(index..index + 1), layout.locate_checksums(index..index + 1));
            let regions = [panel.start..panel.start + 64, panel.end - 64..panel.end, panel, checksum];
            let flips = regions.map(|bytes| (bytes.start + random.draw_index(bytes.len()), 1 << random.draw_index(8)));
            for (offset, mask) in flips.into_iter().chain([(0, 0)]) {
                let copy = copy_with_mask(&matrix, offset, mask);
                assert_eq!(copy.is_intact(Kernels::detect()), mask == 0);
                for name in PRODUCT_NAMES {
                    let label = format!("{name}, {weight_type}, {row_count} rows, offset {offset}, mask {mask}");
                    let has_mismatch = configurations.compute_everywhere(&label, |kernels, pool| {
                        run_product(name, (kernels, pool), &copy, &input, &rows)
                    });
                    assert_eq!(has_mismatch, mask != 0, "{label}");
                }
            }
        }
    }
}

#[test]
fn narrowing_a_damaged_matrix_reports_it() {
    let matrix = Tensor::repeat_row(&[1.5; 64]).pack(0..64);
    for mask in [0, 1] {
        let narrowed = copy_with_mask(&matrix, 1003, mask).narrow_to_bf16().unwrap();
        assert_eq!(narrowed.get_mismatch_flag().has_mismatch(), mask != 0);
    }
}

#[test]
fn checksum_detects_opposite_flips_of_one_bit_in_two_words_of_a_line() {
    for bit in 0..27 {
        let checksums = (0..16).map(|lane| {
            let mut words = [0_u32; 16];
            words[lane] = 1 << bit;
            compute_checksum(bytemuck::cast_slice(&words))
        });
        assert_eq!(std::collections::HashSet::<u32>::from_iter(checksums).len(), 16, "bit {bit}");
    }
}

/// The inputs start inside a super-block, and the second panel has padding outputs.
#[test]
fn every_flipped_bit_of_a_matrix_is_reported_or_changes_no_product() {
    let (kernels, pool) = (Kernels::detect(), ThreadPool::new(&PoolOptions::with_parked_threads(1)));
    let (inputs, output_count, mut random) = (224..288, 33, Random::new(7));
    let input = create_activations(kernels, &random.draw_values(inputs.len()), inputs.len());
    for weight_type in WeightType::ALL {
        let matrix = Tensor::generate(&mut random, weight_type, output_count, 512).pack(inputs.clone());
        let mut buffer = Arc::new(HugeBuffer::new(matrix.get_bytes().len()).unwrap());
        Arc::get_mut(&mut buffer).unwrap().copy_from_slice(matrix.get_bytes());
        let compute_product = |buffer: &Arc<HugeBuffer>| {
            let matrix = &Matrix::new(matrix.get_layout(), inputs.start, Arc::clone(buffer), 0);
            let (job, mut output) = (Projection { matrix, rows: &[0], output_column: 0 }, vec![0.0; output_count]);
            kernels.project(&pool, &input, 1, |_| job, &mut output, output_count);
            (!matrix.get_mismatch_flag().has_mismatch()).then(|| Vec::from_iter(output.into_iter().map(f32::to_bits)))
        };
        let expected = compute_product(&buffer).unwrap();
        for (offset, bit) in (0..buffer.len()).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
            Arc::get_mut(&mut buffer).unwrap()[offset] ^= 1 << bit;
            let is_safe = compute_product(&buffer).is_none_or(|output| output == expected);
            assert!(is_safe, "{weight_type}, offset {offset}, bit {bit}");
            Arc::get_mut(&mut buffer).unwrap()[offset] ^= 1 << bit;
        }
    }
}

/// Returns what a flip of `bit` in each of `words` adds to their checksum.
fn list_flip_differences(words: &[u32], bit: usize) -> Vec<u32> {
    let intact_checksum = compute_checksum(bytemuck::cast_slice(words));
    let compute_difference = |index: usize| {
        let mut damaged_words = words.to_vec();
        damaged_words[index] ^= 1 << bit;
        compute_checksum(bytemuck::cast_slice(&damaged_words)).wrapping_sub(intact_checksum)
    };
    (0..words.len()).map(compute_difference).collect()
}

fn count_cancelling_pairs(differences: &[u32]) -> usize {
    let count_partners =
        |index: usize| differences[..index].iter().filter(|other| other.wrapping_add(differences[index]) == 0).count();
    (0..differences.len()).map(count_partners).sum()
}

#[test]
fn checksum_detects_flips_of_the_top_bit_of_two_words() {
    for words in [vec![0; 32], vec![1_f32.to_bits(); 32], Vec::from_iter(1..=32)] {
        assert_eq!(count_cancelling_pairs(&list_flip_differences(&words, 31)), 0, "{words:x?}");
    }
}

/// Words 1 and 17 are in the same lane. See journal/bugs/flips-cancel-in-checksum.md.
#[test]
#[should_panic(expected = "the exchange keeps the checksum")]
fn known_issue_checksum_detects_two_exchanged_words() {
    let mut words = Vec::from_iter(1..=32_u32);
    let intact_checksum = compute_checksum(bytemuck::cast_slice(&words));
    words.swap(1, 17);
    assert_ne!(compute_checksum(bytemuck::cast_slice(&words)), intact_checksum, "the exchange keeps the checksum");
}

/// 4,096 bits form 8.4 million pairs.
#[test]
fn fewer_than_one_in_a_million_pairs_of_flips_cancel() {
    let words = Vec::from_iter(Random::new(3).draw_values(128).into_iter().map(f32::to_bits));
    let differences = Vec::from_iter((0..32).flat_map(|bit| list_flip_differences(&words, bit)));
    let pair_count = count_cancelling_pairs(&differences);
    assert!(pair_count < 8, "{pair_count} pairs cancel");
}
