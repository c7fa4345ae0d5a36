//! Products of 16-bit rows, and the elementwise functions of image encoders.

use caldera_kernels::{Kernels, MAX_WORD_ROW_WIDTH, WordMatrix, WordRows};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_values(seed: u64, count: usize) -> Vec<f32> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    (0..count).map(|_| libm::powf(generator.random_range(-2.0..2.0), 3.0)).collect()
}

/// Returns the result of the first kernel set, after comparing the bits of all others with it.
fn run_kernel_sets(compute: impl Fn(Kernels) -> Vec<f32>) -> Vec<f32> {
    let results: Vec<_> = Kernels::list_available().into_iter().map(compute).collect();
    let list_bits =
        |values: &[f32]| Vec::from_iter(values.iter().map(|value| (!value.is_nan()).then(|| value.to_bits())));
    assert!(results.iter().all(|result| list_bits(result) == list_bits(&results[0])), "the kernel sets differ");
    results[0].clone()
}

/// The bias of an output is its index.
fn multiply_values(inputs: &[f32], weights: &[f32], width: usize) -> Vec<f32> {
    run_kernel_sets(|kernels| {
        let (mut rows, mut matrix) = (WordRows::default(), WordMatrix::default());
        rows.set_rows(kernels, width, weights.chunks(width));
        matrix.reset(weights.len() / width, width);
        matrix.write_rows(0, &rows);
        matrix.get_biases_mut().iter_mut().zip(0..).for_each(|(bias, index)| *bias = index as f32);
        rows.set_rows(kernels, width, inputs.chunks(width));
        let mut output = vec![0.0; inputs.len() / width * matrix.get_output_stride()];
        kernels.multiply_words(&rows, &matrix, &mut output);
        output.chunks(matrix.get_output_stride()).flat_map(|row| &row[..matrix.get_output_count()]).copied().collect()
    })
}

fn compute_dot(left: &[f32], right: &[f32]) -> f64 {
    left.iter().zip(right).map(|(&left, &right)| f64::from(left) * f64::from(right)).sum()
}

#[test]
fn product_is_close_to_binary64_and_independent_of_the_other_rows() {
    for (row_count, output_count, width) in [(1, 1, 1), (3, 33, 72), (9, 64, 588), (21, 70, 3072)] {
        let (inputs, weights) = (create_values(1, row_count * width), create_values(2, output_count * width));
        let output = multiply_values(&inputs, &weights, width);
        for (input, actual_row) in inputs.chunks(width).zip(output.chunks(output_count)) {
            assert_eq!(multiply_values(input, &weights, width), actual_row);
            for (index, (weight, &actual)) in weights.chunks(width).zip(actual_row).enumerate() {
                let error = f64::from(actual) - index as f64 - compute_dot(input, weight);
                let norm_product = (compute_dot(input, input) * compute_dot(weight, weight)).sqrt();
                assert!(error.abs() <= 5e-5 * norm_product + 1e-5, "width {width}: error {error}");
            }
        }
    }
}

/// Equal values round in the same direction, which gives the greatest possible norm.
#[test]
fn product_of_parallel_rows_does_not_overflow() {
    for width in [1, 2, 3, 100, 4096, 130_121, MAX_WORD_ROW_WIDTH] {
        let values = vec![-3.0; width];
        let ratio = multiply_values(&values, &values, width)[0] / (9.0 * width as f32);
        assert!((ratio - 1.0).abs() < 0.01, "width {width}: ratio {ratio}");
    }
}

#[test]
fn non_finite_value_reaches_only_its_row() {
    let inputs = [[1.0, f32::NAN], [f32::INFINITY, 1.0], [1e30, 0.0], [1e-30, 0.0], [0.0, 2.0]];
    let output = multiply_values(inputs.as_flattened(), &[1.0, 1.0], 2);
    assert!(output[..3].iter().all(|value| value.is_nan()) && output[3] == 0.0 && (output[4] - 2.0).abs() < 1e-3);
}

#[test]
fn elementwise_functions_are_close_to_binary64() {
    let values = create_values(3, 77);
    let apply = |function: fn(Kernels, &mut [f32])| {
        run_kernel_sets(|kernels| {
            let mut results = values.clone();
            function(kernels, &mut results);
            results
        })
    };
    let gelus = apply(|kernels, values| kernels.apply_tanh_gelu(values));
    let weights = run_kernel_sets(|kernels| {
        let (mut rows, mut identity, mut output) = (WordRows::default(), WordMatrix::default(), vec![0.0; 96]);
        let diagonal = Vec::from_iter((0..77 * 77).map(|index| f32::from(index % 78 == 0)));
        rows.set_rows(kernels, 77, diagonal.chunks(77));
        identity.reset(77, 77);
        identity.write_rows(0, &rows);
        rows.set_softmax_rows(kernels, 77, values.clone().chunks_mut(77));
        kernels.multiply_words(&rows, &identity, &mut output);
        output
    });
    let norms = apply(|kernels, values| kernels.normalize_row(values, &[2.0; 77], Some(&[0.5; 77]), 0.1));
    let rms_norms = apply(|kernels, values| kernels.normalize_row(values, &[2.0; 77], None, 0.1));
    let gates = apply(|kernels, values| kernels.apply_gates(values, &[-3.0; 80], 1.5));
    let power_sum: f64 = values.iter().map(|&value| libm::exp2(value.into())).sum();
    let root_mean_square = (compute_dot(&values, &values) / 77.0 + 0.1).sqrt();
    let mean = compute_dot(&values, &[1.0; 77]) / 77.0;
    let deviation = (compute_dot(&values, &values) / 77.0 - mean * mean + 0.1).sqrt();
    for (index, x) in values.iter().copied().map(f64::from).enumerate() {
        let gelu = 0.5 * x * (1.0 + libm::tanh((2.0 / std::f64::consts::PI).sqrt() * (x + 0.044715 * x * x * x)));
        let gate = -1.5 * x.min(1.5) / (1.0 + libm::exp(-x.min(1.5)));
        let expected =
            [gelu, libm::exp2(x) / power_sum, (x - mean) / deviation * 2.0 + 0.5, x / root_mean_square * 2.0, gate];
        for (actual, expected) in
            [&gelus, &weights, &norms, &rms_norms, &gates].map(|results| results[index]).into_iter().zip(expected)
        {
            assert!((f64::from(actual) - expected).abs() < 1e-5, "x = {x}: {actual}, expected {expected}");
        }
    }
}
