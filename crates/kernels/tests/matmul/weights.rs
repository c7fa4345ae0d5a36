use caldera_kernels::{Kernels, Projection, WeightType};

use crate::support::{Configurations, Random, Tensor, create_activations, to_bits};

#[test]
fn dequantization_equals_the_gguf_package() {
    for weight_type in WeightType::ALL {
        let fixture =
            std::fs::read(format!("{}/tests/fixtures/{weight_type}.bin", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let (blocks, values) = fixture.split_at(weight_type.get_row_byte_count(512));
        let expected: Vec<f32> = values.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
        assert_eq!(Tensor::from_bytes(weight_type, blocks.to_vec(), 512).values, [expected], "{weight_type}");
    }
}

/// An input row with a single 127 has a scale of exactly 1, so the product shows each packed weight.
#[test]
fn packing_preserves_every_weight_at_every_phase() {
    let (configurations, mut random) = (Configurations::new(), Random::new(1));
    for weight_type in WeightType::ALL {
        let tensor = Tensor::generate(&mut random, weight_type, 33, 512);
        for first_input in (0..=288).step_by(32) {
            let (width, rows) = (64, Vec::from_iter(0..64));
            let matrix = tensor.pack(first_input..first_input + width);
            let values: Vec<f32> =
                (0..width * width).map(|index| if index % (width + 1) == 0 { 127.0 } else { 0.0 }).collect();
            let output = configurations.compute_everywhere(weight_type.get_name(), |kernels, pool| {
                let (input, mut output) = (create_activations(kernels, &values, width), vec![0.0; width * 33]);
                let job = Projection { matrix: &matrix, rows: &rows, output_column: 0 };
                kernels.project(pool, &input, 1, |_| job, &mut output, 33);
                output
            });
            for (index, actual) in output.into_iter().enumerate() {
                let expected = tensor.values[index % 33][first_input + index / 33] * 127.0;
                // Types with minima subtract the minimum after rounding a term of up to 127 * 31 * 63 * 0.001.
                let tolerance = if weight_type.get_scale_offsets().len() == 2 { 4e-5 } else { 2e-7 * expected.abs() };
                assert!(
                    (actual - expected).abs() <= tolerance,
                    "{weight_type} at {first_input}: {actual} != {expected}"
                );
            }
        }
    }
}

#[test]
fn activation_blocks_round_to_nearest_and_define_extreme_inputs() {
    let mut values = Random::new(2).draw_values(6 * 32);
    values[..32].fill(0.0);
    values[..5].copy_from_slice(&[-127.0, 0.5, 1.5, 2.5, -125.5]);
    values[32..64].fill(1e-38);
    (values[64], values[127]) = (f32::NAN, f32::NEG_INFINITY);
    for kernels in Kernels::list_available() {
        let input = create_activations(kernels, &values, values.len());
        assert_eq!(to_bits(input.get_float_row(0)), to_bits(&values));
        let actual = input.dequantize_row(0);
        assert_eq!(actual[..5], [-127.0, 0.0, 2.0, 2.0, -126.0]);
        assert_eq!(actual[32..64], [0.0; 32]);
        assert!(actual[64..128].iter().all(|value| value.is_nan()));
        for (actual, expected) in actual[128..].chunks(32).zip(values[128..].chunks(32)) {
            let step = expected.iter().fold(0.0, |max, value| value.abs().max(max)) / 127.0;
            assert!(actual.iter().zip(expected).all(|(actual, expected)| (actual - expected).abs() <= 0.501 * step));
        }
    }
}

#[test]
fn kernel_sets_are_selected_by_name() {
    for kernels in Kernels::list_available() {
        assert_eq!(Kernels::from_name(&kernels.get_name().to_uppercase()).unwrap(), kernels);
    }
    let message = Kernels::from_name("sse").unwrap_err().to_string();
    assert!(message.contains("\"sse\"") && message.contains("portable"), "{message}");
    // Lets a run under emulation fail instead of silently testing only the portable kernels.
    if let Ok(name) = std::env::var("CALDERA_EXPECTED_KERNELS") {
        assert_eq!(Kernels::detect().get_name(), name);
    }
}
