//! The golden values of numerics versions 1 and 2. They are read from the specification, so that it cannot become stale.

use caldera_kernels::{ActivationForms, Activations, GatedProjection, Projection, ReducedProjection, WeightType};

use crate::residual::advance_rows;
use crate::support::{
    Configurations, REMAINDER_FORMS, Random, Tensor, create_activations_with_forms, read_activations, to_bits,
};

const SPECIFICATION: &str = include_str!("../../../../docs/numerics.md");

/// 64-bit FNV-1a of the little-endian bytes.
fn compute_hash<T: bytemuck::Pod>(values: &[T]) -> String {
    let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
    format!("`{:016x}`", bytemuck::cast_slice(values).iter().fold(0xcbf2_9ce4_8422_2325, mix))
}

fn compute_product_hashes(
    configurations: &Configurations,
    weight_type: WeightType,
    forms: ActivationForms,
) -> [String; 3] {
    let mut random = Random::new(100);
    let [gate, up] = [(); 2].map(|()| Tensor::generate(&mut random, weight_type, 64, 512).pack(96..448));
    let (values, rows) = (random.draw_values(11 * 352), Vec::from_iter(0..11));
    let multipliers: Vec<f32> = rows.iter().map(|&row| random.draw_value() * (1u64 << (3 * row)) as f32).collect();
    configurations.compute_everywhere(weight_type.get_name(), |kernels, pool| {
        let input = create_activations_with_forms(kernels, &values, 352, forms);
        let mut plain = vec![0.0; 11 * 64];
        kernels.project(
            pool,
            &input,
            1,
            |_| Projection { matrix: &gate, rows: &rows, output_column: 0 },
            &mut plain,
            64,
        );
        let mut gated = Activations::new(11, 64, forms);
        let job = GatedProjection { gate: &gate, up: &up, rows: &rows, first_output_row: 0 };
        kernels.project_gated(pool, &input, 1, |_| job, &mut gated);
        let mut sums = vec![0; 11 * 64];
        let job = ReducedProjection {
            matrix: &up,
            slice_width: 64,
            input_rows: &rows,
            input_column: 0,
            output_rows: &rows,
            multipliers: &multipliers,
        };
        kernels.project_reduced(pool, &input, 1, |_| job, &mut sums, &mut [0; 11]);
        [compute_hash(&to_bits(&plain)), compute_hash(&to_bits(&read_activations(&gated))), compute_hash(&sums)]
    })
}

fn compute_vector_rows(configurations: &Configurations) -> Vec<String> {
    let mut random = Random::new(101);
    let (values, bias, weights) = (random.draw_values(4 * 256), random.draw_values(256), random.draw_values(256));
    let sums: Vec<i64> = values.iter().map(|_| (random.draw_value() * 1e8) as i64).collect();
    configurations.compute_everywhere("vector functions", |kernels, pool| {
        let outcome = advance_rows(kernels, pool, &values, Some(&sums), Some(&bias), &weights);
        let (mut exponentials, mut examples) = (values.clone(), [1.0, -10.0, 88.0]);
        kernels.exp_in_place(&mut exponentials);
        kernels.exp_in_place(&mut examples);
        vec![
            format!(
                "| Residual step, hash | {} |",
                compute_hash(&[outcome.residual, outcome.quanta, outcome.output].concat())
            ),
            format!("| `exp`, hash | {} |", compute_hash(&exponentials)),
            format!("| `exp` of 1, -10 and 88, bits | `{:08x?}` |", to_bits(&examples)),
            format!("| `sum`, bits | `{:08x}` |", kernels.sum(&values).to_bits()),
        ]
    })
}

#[test]
fn results_equal_the_golden_values_in_the_specification() {
    let configurations = Configurations::new();
    let format_row = |weight_type, forms: ActivationForms| {
        let (suffix, hashes) = (
            if forms.remainder { " with remainder" } else { "" },
            compute_product_hashes(&configurations, weight_type, forms),
        );
        format!("| {weight_type}{suffix} | {} |", hashes.join(" | "))
    };
    let mut table_rows = compute_vector_rows(&configurations);
    for weight_type in WeightType::ALL {
        table_rows.push(format_row(weight_type, ActivationForms::ALL));
        table_rows.extend(weight_type.is_quantized().then(|| format_row(weight_type, REMAINDER_FORMS)));
    }
    table_rows.retain(|row| !SPECIFICATION.contains(row));
    assert!(
        table_rows.is_empty(),
        "the arithmetic changed, which needs a new numerics version:\n{}",
        table_rows.join("\n")
    );
}
