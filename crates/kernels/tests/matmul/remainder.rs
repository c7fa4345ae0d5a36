//! Products whose input has the remainder form, against the `f64` product of the unrounded input.

use caldera_kernels::{ActivationForms, Kernels, Projection, ReducedProjection, WeightType};

use crate::support::{Configurations, REMAINDER_FORMS, Random, Tensor, create_activations_with_forms, to_bits};

const OUTPUT_COUNT: usize = 64;
/// More than one section of a panel.
const WIDTH: usize = 2048;
const MULTIPLIER: f32 = 65536.0;

fn compute_relative_error(actual: impl Iterator<Item = f64>, expected: &[f64]) -> f64 {
    let square_sum: f64 =
        actual.zip(expected).map(|(actual, expected)| (actual - expected) * (actual - expected)).sum();
    (square_sum / expected.iter().map(|value| value * value).sum::<f64>()).sqrt()
}

#[test]
fn the_remainder_divides_the_error_of_products_by_100() {
    let (configurations, mut random) = (Configurations::new(), Random::new(11));
    let weight_types = WeightType::ALL.into_iter().filter(|weight_type| weight_type.is_quantized());
    for (weight_type, row_count) in weight_types.flat_map(|weight_type| [(weight_type, 1), (weight_type, 23)]) {
        let tensor = Tensor::generate(&mut random, weight_type, OUTPUT_COUNT, WIDTH);
        let (matrix, values) = (tensor.pack(0..WIDTH), random.draw_values(row_count * WIDTH));
        let (rows, multipliers) = (Vec::from_iter(0..row_count as u32), vec![MULTIPLIER; row_count]);
        let multiply = |row: &[f32], weights: &[f32]| -> f64 {
            row.iter().zip(weights).map(|(&value, &weight)| f64::from(value) * f64::from(weight)).sum()
        };
        let expected: Vec<f64> =
            values.chunks(WIDTH).flat_map(|row| tensor.values.iter().map(|weights| multiply(row, weights))).collect();
        let projection = Projection { matrix: &matrix, rows: &rows, output_column: 0 };
        let reduction = ReducedProjection {
            matrix: &matrix,
            slice_width: 64,
            input_rows: &rows,
            input_column: 0,
            output_rows: &rows,
            multipliers: &multipliers,
        };
        let [coarse, fine] = [ActivationForms::ALL, REMAINDER_FORMS].map(|forms| {
            let (bits, sums) = configurations.compute_everywhere(weight_type.get_name(), |kernels, pool| {
                let input = create_activations_with_forms(kernels, &values, WIDTH, forms);
                let (mut products, mut sums) = (vec![0.0; expected.len()], vec![0; expected.len()]);
                kernels.project(pool, &input, 1, |_| projection, &mut products, OUTPUT_COUNT);
                // Four jobs for each row select the buffer of 32-bit sums.
                kernels.project_reduced(pool, &input, 4, |_| reduction, &mut sums, &mut vec![0; row_count]);
                (to_bits(&products), sums)
            });
            [
                compute_relative_error(bits.iter().map(|&bits| f32::from_bits(bits).into()), &expected),
                compute_relative_error(sums.iter().map(|&sum| sum as f64 / f64::from(4.0 * MULTIPLIER)), &expected),
            ]
        });
        assert!(100.0 * fine[0] < coarse[0] && 100.0 * fine[1] < coarse[1], "{weight_type}: {fine:?}, {coarse:?}");
    }
}

#[test]
fn zero_tiny_and_non_finite_blocks_keep_their_meaning() {
    let values = [[0.0; 32], [1e-35; 32], [f32::INFINITY; 32]].concat();
    for kernels in Kernels::list_available() {
        let row = create_activations_with_forms(kernels, &values, values.len(), REMAINDER_FORMS).dequantize_row(0);
        assert!(row[..64] == [0.0; 64] && row[64..].iter().all(|value| value.is_nan()));
    }
}
