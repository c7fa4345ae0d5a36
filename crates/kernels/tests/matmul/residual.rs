use caldera_kernels::{ActivationForms, Activations, Kernels, ResidualUpdate};
use caldera_system::ThreadPool;

use crate::support::{Configurations, Random, read_activations, to_bits};

const OLD_QUANTUM: f32 = 1.0 / 4096.0;
const EPSILON: f32 = 1e-5;

/// Floats are stored as bits.
#[derive(PartialEq)]
pub struct Outcome {
    pub residual: Vec<u32>,
    pub quanta: Vec<u32>,
    failed: Vec<bool>,
    /// For each row, the float form and then the quantized form.
    pub output: Vec<u32>,
}

pub fn advance_rows(
    kernels: Kernels,
    pool: &ThreadPool,
    residual: &[f32],
    sums: Option<&[i64]>,
    bias: Option<&[f32]>,
    norm_weight: &[f32],
) -> Outcome {
    let row_count = residual.len() / norm_weight.len();
    let expected_checksum = kernels.compute_sum_checksum(sums.unwrap_or_default());
    let (mut residual, mut sums) = (residual.to_vec(), sums.map(<[i64]>::to_vec));
    let (mut quanta, mut failed) = (vec![OLD_QUANTUM; row_count], vec![false; row_count]);
    let mut output = Activations::new(row_count, norm_weight.len(), ActivationForms::ALL);
    let update = ResidualUpdate {
        first_output_row: 0,
        row_count,
        residual: &mut residual,
        sums: sums.as_deref_mut(),
        bias,
        quanta: &mut quanta,
        failed: &mut failed,
        fraction_bits: 14,
        norm_weight,
        epsilon: EPSILON,
    };
    assert_eq!(kernels.advance_residual(pool, update, &mut output), expected_checksum);
    assert!(sums.iter().flatten().all(|&sum| sum == 0));
    Outcome {
        residual: to_bits(&residual),
        quanta: to_bits(&quanta),
        failed,
        output: to_bits(&read_activations(&output)),
    }
}

#[test]
fn rows_are_updated_and_normalized() {
    let (configurations, mut random) = (Configurations::new(), Random::new(8));
    // The last two are split by column on some thread counts.
    for (row_count, width) in [(1, 32), (3, 96), (37, 576), (1, 2080), (3, 2048)] {
        let (residual, bias, weights) =
            (random.draw_values(row_count * width), random.draw_values(width), random.draw_values(width));
        let mut sums: Vec<i64> = residual.iter().map(|_| (random.draw_value() * 1e5) as i64).collect();
        sums[7] = -(1 << 45) - 12_345;
        // The least value that does not fit in 32 bits.
        sums[19] = 1 << 31;
        let outcome = configurations.compute_everywhere("residual", |kernels, pool| {
            advance_rows(kernels, pool, &residual, Some(&sums), Some(&bias), &weights)
        });
        let expected: Vec<f32> = (0..sums.len())
            .map(|index| residual[index] + sums[index] as f32 * OLD_QUANTUM + bias[index % width])
            .collect();
        assert_eq!(outcome.residual, to_bits(&expected));
        assert_eq!(outcome.failed, vec![false; row_count]);
        for (row, values) in expected.chunks(width).enumerate() {
            let mean_square =
                values.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>() / width as f64;
            let expected_quantum = libm::exp2(libm::log2(mean_square.sqrt()).floor() - 14.0);
            assert_eq!(f64::from(f32::from_bits(outcome.quanta[row])), expected_quantum);
            for ((&bits, value), weight) in outcome.output[2 * row * width..].iter().zip(values).zip(&weights) {
                let expected = f64::from(value * weight) / (mean_square + f64::from(EPSILON)).sqrt();
                assert!((f64::from(f32::from_bits(bits)) - expected).abs() <= 1e-6 * expected.abs());
            }
        }
    }
}

#[test]
fn quanta_and_failures_are_defined_for_extreme_rows() {
    // The value of every column, floor(log2(rms)) as the quantum uses it, and whether the row fails.
    let cases = [
        (1.0, 0, false),
        (0.999, -1, false),
        (0.5, -1, false),
        (0.499, -2, false),
        (-2.0, 1, false),
        (0.0, -16, false),
        (1e-30, -16, false),
        (1e30, 0, true),
        (f32::INFINITY, 0, true),
        (f32::NAN, 0, true),
    ];
    let residual: Vec<f32> = cases.iter().flat_map(|case| [case.0; 32]).collect();
    let outcome = Configurations::new()
        .compute_everywhere("extremes", |kernels, pool| advance_rows(kernels, pool, &residual, None, None, &[1.0; 32]));
    for (row, (value, exponent, is_failed)) in cases.into_iter().enumerate() {
        assert_eq!(f32::from_bits(outcome.quanta[row]), libm::ldexpf(1.0, exponent - 14), "{value}");
        assert_eq!(outcome.failed[row], is_failed, "{value}");
        assert!(
            outcome.output[64 * row..][..64].iter().all(|&bits| f32::from_bits(bits).is_nan() == is_failed),
            "{value}"
        );
    }
}
