use caldera_kernels::{ActivationForms, Activations, GatedProjection, Kernels, Matrix, Projection, WeightType};

use crate::support::{
    Configurations, Random, Tensor, create_activations, create_pool, get_panel_bytes, read_activations, to_bits,
};

const UNWRITTEN: f32 = -7.0;

#[test]
fn projections_are_near_the_f64_product_and_write_only_their_outputs() {
    let (configurations, mut random) = (Configurations::new(), Random::new(3));
    // Sorted rows allow a split by row. The last two shapes have work stealing, and the last has several chunks of rows.
    let shapes = [
        (1, 32, 1, true),
        (31, 96, 2, false),
        (64, 288, 7, true),
        (97, 512, 13, false),
        (40, 64, 17, true),
        (40, 96, 230, true),
        (70, 4096, 140, false),
    ];
    for (output_count, width, row_count, is_sorted) in shapes {
        for weight_type in WeightType::ALL {
            let (capacity, stride, first_input) = (row_count + 2, output_count + 5, 32 * random.draw_index(8));
            let inputs = first_input..first_input + width;
            let tensor = Tensor::generate(&mut random, weight_type, output_count, inputs.end);
            let (matrix, mut rows) = (tensor.pack(inputs.clone()), random.draw_rows(row_count, capacity));
            if is_sorted {
                rows.sort_unstable();
            }
            let values = random.draw_values(capacity * width);
            let label = format!("{:?}, {row_count} rows", matrix.get_layout());
            let output = configurations.compute_everywhere(&label, |kernels, pool| {
                // The job split differs between configurations too.
                let parts: Vec<_> = rows.chunks(row_count.div_ceil(pool.get_thread_count() / 2 + 1)).collect();
                let get_job = |index: usize| Projection { matrix: &matrix, rows: parts[index], output_column: 3 };
                let mut output = vec![UNWRITTEN; capacity * stride];
                kernels.project(
                    pool,
                    &create_activations(kernels, &values, width),
                    parts.len(),
                    get_job,
                    &mut output,
                    stride,
                );
                to_bits(&output)
            });
            let input = create_activations(Kernels::detect(), &values, width);
            for (row, output) in output.chunks(stride).enumerate() {
                let mut expected = vec![(f64::from(UNWRITTEN), 0.0); stride];
                if rows.contains(&(row as u32)) {
                    expected[3..3 + output_count].copy_from_slice(&tensor.multiply(inputs.clone(), &input, row));
                }
                for (&bits, (expected, tolerance)) in output.iter().zip(expected) {
                    let actual = f64::from(f32::from_bits(bits));
                    assert!((actual - expected).abs() <= tolerance, "{label}: {actual} != {expected}");
                }
            }
        }
    }
}

/// Saturating 16-bit instructions would fail here.
#[test]
fn extreme_quants_do_not_saturate() {
    let configurations = Configurations::new();
    for (weight, value) in [(-128i8, -127.0), (-128, 127.0), (127, 127.0), (127, -127.0)] {
        let block = [&half::f16::ONE.to_le_bytes()[..], &[weight as u8; 32]].concat();
        let matrix = Tensor::from_bytes(WeightType::Q8_0, block, 32).pack(0..32);
        let actual = configurations.compute_everywhere("Q8_0", |kernels, pool| {
            let (job, mut output) = (Projection { matrix: &matrix, rows: &[0], output_column: 0 }, [0.0]);
            kernels.project(pool, &create_activations(kernels, &[value; 32], 32), 1, |_| job, &mut output, 1);
            output[0]
        });
        assert_eq!(actual, 32.0 * f32::from(weight) * value);
    }
}

/// AVX2 sums several products in 16 bits, which these inputs fill as far as possible.
#[test]
fn greatest_quants_do_not_overflow_in_any_tile() {
    let configurations = Configurations::new();
    for weight_type in WeightType::ALL.into_iter().filter(|weight_type| weight_type.is_quantized()) {
        let mut block = vec![0xff; weight_type.get_block_byte_count()];
        if weight_type == WeightType::MXFP4 {
            block.fill(0x77);
        }
        for &offset in weight_type.get_scale_offsets() {
            block[offset..offset + 2].copy_from_slice(&half::f16::ONE.to_le_bytes());
        }
        let row_bytes = block.repeat(weight_type.get_row_byte_count(256) / block.len());
        let tensor = Tensor::from_bytes(weight_type, row_bytes.repeat(32), 256);
        let (matrix, weight_sum) = (tensor.pack(0..32), tensor.values[0][..32].iter().sum::<f32>());
        for (row_count, value) in (1..=6).flat_map(|row_count| [(row_count, 127.0), (row_count, -127.0)]) {
            let rows = Vec::from_iter(0..row_count as u32);
            let actual = configurations.compute_everywhere(&format!("{weight_type:?}"), |kernels, pool| {
                let input = create_activations(kernels, &vec![value; 32 * row_count], 32);
                let (job, mut output) =
                    (Projection { matrix: &matrix, rows: &rows, output_column: 0 }, vec![0.0; 32 * row_count]);
                kernels.project(pool, &input, 1, |_| job, &mut output, 32);
                output
            });
            assert_eq!(actual, vec![weight_sum * value; 32 * row_count], "{weight_type:?}");
        }
    }
}

#[test]
fn gate_limit_clamps_the_gate_from_above_and_the_up_product_on_both_sides() {
    let matrix = Tensor::repeat_row(&[1.0; 32]).pack(0..32);
    let values: Vec<f32> = [3.0, 1.0, -3.0, f32::NAN].into_iter().flat_map(|sum| [sum / 32.0; 32]).collect();
    let bits = Configurations::new().compute_everywhere("gate limit", |kernels, pool| {
        let job = GatedProjection { gate: &matrix, up: &matrix, rows: &[0, 1, 2, 3], first_output_row: 0 };
        let mut output = Activations::new(4, 32, ActivationForms::ALL);
        kernels.project_cached_gated(
            pool,
            &create_activations(kernels, &values, 32),
            (1, |_| job),
            0,
            2.0,
            &mut output,
        );
        to_bits(&[0, 1, 2, 3].map(|row| output.get_float_row(row)[0]))
    });
    for (&bits, [gate, up]) in bits.iter().zip([[2.0_f32, 2.0], [1.0, 1.0], [-3.0, -2.0]]) {
        assert!((f32::from_bits(bits) - gate / (1.0 + libm::expf(-gate)) * up).abs() < 1e-6, "gate {gate}");
    }
    assert!(f32::from_bits(bits[3]).is_nan());
}

#[test]
fn gated_projections_are_near_the_f64_formula_and_confine_nan_to_its_row() {
    let (configurations, mut random) = (Configurations::new(), Random::new(4));
    let (width, capacity, nan_row) = (160, 12, 5);
    // Many jobs, with mixed types, widths and row counts.
    let experts: Vec<([Tensor; 2], [Matrix; 2])> = (0..16)
        .map(|index| {
            let types = [index, index + index / 8 * 3].map(|index| WeightType::ALL[index % WeightType::ALL.len()]);
            let tensors =
                types.map(|weight_type| Tensor::generate(&mut random, weight_type, [64, 40, 32][index % 3], width));
            let matrices = tensors.each_ref().map(|tensor| tensor.pack(0..width));
            (tensors, matrices)
        })
        .collect();
    let job_rows: Vec<_> =
        (0..270).map(|index| random.draw_rows(if index < 48 { index % 11 } else { 1 }, capacity)).collect();
    let get_first_output_row = |index: usize| job_rows[index + 1..].iter().map(Vec::len).sum();
    let output_row_count = get_first_output_row(0) + job_rows[0].len();
    let mut values = random.draw_values(capacity * width);
    values[nan_row * width + 100] = f32::NAN;
    let output = configurations.compute_everywhere("gated", |kernels, pool| {
        let get_job = |index: usize| {
            let [gate, up] = &experts[index % 16].1;
            GatedProjection { gate, up, rows: &job_rows[index], first_output_row: get_first_output_row(index) }
        };
        let mut output = Activations::new(output_row_count, 64, ActivationForms::ALL);
        kernels.project_gated(pool, &create_activations(kernels, &values, width), job_rows.len(), get_job, &mut output);
        to_bits(&read_activations(&output))
    });
    let input = create_activations(Kernels::detect(), &values, width);
    for (index, rows) in job_rows.iter().enumerate() {
        for (&row, output) in rows.iter().zip(output.chunks(2 * 64).skip(get_first_output_row(index))) {
            let [gates, ups] =
                experts[index % 16].0.each_ref().map(|tensor| tensor.multiply(0..width, &input, row as usize));
            for ((&bits, (gate, gate_error)), (up, up_error)) in output.iter().zip(gates).zip(ups) {
                let (actual, expected) = (f64::from(f32::from_bits(bits)), gate / (1.0 + libm::exp(-gate)) * up);
                assert_eq!(actual.is_nan(), row as usize == nan_row);
                let tolerance = 2.0 * (gate_error * up.abs() + up_error * gate.abs());
                assert!(
                    actual.is_nan() || (actual - expected).abs() <= tolerance,
                    "job {index}: {actual} != {expected}"
                );
            }
        }
    }
}

#[test]
fn gated_rows_do_not_depend_on_the_batch() {
    let (configurations, mut random) = (Configurations::new(), Random::new(10));
    let [gate, up] = [(); 2].map(|()| Tensor::generate(&mut random, WeightType::Q4_0, 96, 256).pack(0..256));
    for row_count in [9, 16, 120] {
        let (values, rows) =
            (random.draw_values(2 * row_count * 256), Vec::from_iter((0..row_count as u32).map(|index| index * 3 / 2)));
        let project_in_batches = |kernels: Kernels, pool: &_, batch_row_count: usize| {
            let (input, mut output) =
                (create_activations(kernels, &values, 256), Activations::new(row_count, 96, ActivationForms::ALL));
            for (index, rows) in rows.chunks(batch_row_count).enumerate() {
                let job = GatedProjection { gate: &gate, up: &up, rows, first_output_row: index * batch_row_count };
                kernels.project_gated(pool, &input, 1, |_| job, &mut output);
            }
            to_bits(&read_activations(&output))
        };
        let actual =
            configurations.compute_everywhere("gated", |kernels, pool| project_in_batches(kernels, pool, row_count));
        assert!(actual == project_in_batches(Kernels::detect(), &create_pool(1), 1), "{row_count} rows");
    }
}

/// Jobs of up to 5 rows stream their weights in small sections if a call has many jobs, and not if it has one.
#[test]
fn streamed_jobs_equal_single_jobs() {
    let (configurations, mut random) = (Configurations::new(), Random::new(11));
    let (width, job_count, row_count) = (2304, 11, 66);
    let values = random.draw_values(job_count * width);
    let rows: Vec<_> = (1..=job_count).map(|count| random.draw_rows(count, job_count)).collect();
    for weight_type in WeightType::ALL {
        let [gate, up] = [(); 2].map(|()| Tensor::generate(&mut random, weight_type, 64, width).pack(0..width));
        let project_in_calls = |kernels: Kernels, pool: &_, call_job_count: usize| {
            let input = create_activations(kernels, &values, width);
            let mut output = Activations::new(row_count, 64, ActivationForms::ALL);
            for rows in rows.chunks(call_job_count) {
                let get_job = |index: usize| {
                    let rows = &rows[index][..];
                    GatedProjection { gate: &gate, up: &up, rows, first_output_row: (0..rows.len()).sum() }
                };
                kernels.project_gated(pool, &input, rows.len(), get_job, &mut output);
            }
            to_bits(&read_activations(&output))
        };
        let actual =
            configurations.compute_everywhere("streamed", |kernels, pool| project_in_calls(kernels, pool, job_count));
        assert!(actual == project_in_calls(Kernels::detect(), &create_pool(1), 1), "{weight_type}");
    }
}

#[test]
fn visited_bytes_of_all_threads_cover_each_weight_once_for_one_row() {
    let (kernels, mut random) = (Kernels::detect(), Random::new(5));
    let matrices =
        [96, 32, 320].map(|count| Tensor::generate(&mut random, WeightType::Q4_0, count, 2048).pack(0..2048));
    for thread_count in [1, 3, 20] {
        let (mut plain, mut gated) = (Vec::new(), Vec::new());
        for thread_index in 0..thread_count {
            let get_job = |index: usize| Projection { matrix: &matrices[index], rows: &[0], output_column: 0 };
            kernels.visit_projection_bytes(3, get_job, thread_index, thread_count, |bytes| plain.push(bytes));
            let job = GatedProjection { gate: &matrices[2], up: &matrices[2], rows: &[0], first_output_row: 0 };
            kernels.visit_gated_bytes(1, |_| job, thread_index, thread_count, |bytes| gated.push(bytes));
        }
        assert!(plain.concat() == matrices.each_ref().map(get_panel_bytes).concat());
        assert_eq!(gated.concat().len(), 2 * get_panel_bytes(&matrices[2]).len());
    }
}

fn project_two_jobs(rows: [&[u32]; 2], output_columns: [usize; 2]) {
    let (kernels, matrix) = (Kernels::detect(), Tensor::repeat_row(&[1.0; 32]).pack(0..32));
    let get_job =
        |index: usize| Projection { matrix: &matrix, rows: rows[index], output_column: output_columns[index] };
    kernels.project(&create_pool(1), &create_activations(kernels, &[1.0; 96], 32), 2, get_job, &mut [0.0; 192], 64);
}

#[test]
#[should_panic(expected = "the outputs of row 1 overlap")]
fn overlapping_jobs_are_rejected() {
    project_two_jobs([&[0, 1], &[1, 2]], [0, 31]);
}

#[test]
#[should_panic(expected = "the outputs of row 2 overlap")]
fn a_repeated_row_is_rejected() {
    project_two_jobs([&[2, 2], &[1]], [0, 32]);
}

#[test]
#[should_panic(expected = "outside an input of 3 rows")]
fn a_row_outside_the_input_is_rejected() {
    project_two_jobs([&[3], &[1]], [0, 32]);
}

#[test]
fn matrix_narrowed_to_bf16_gives_the_same_bits_and_any_other_value_prevents_narrowing() {
    let (configurations, mut random) = (Configurations::new(), Random::new(12));
    let (output_count, width, rows) = (45, 96, [0, 1, 2]);
    let truncate_value = |value: &f32| (value.to_bits() & !0xffff).to_le_bytes();
    let mut bytes: Vec<u8> = random.draw_values(output_count * width).iter().flat_map(truncate_value).collect();
    let matrix = Tensor::from_bytes(WeightType::F32, bytes.clone(), width).pack(0..width);
    let values = random.draw_values(rows.len() * width);
    let [narrow, wide] = [&matrix.narrow_to_bf16().unwrap(), &matrix].map(|matrix| {
        configurations.compute_everywhere("router", |kernels, pool| {
            let (job, mut output) = (Projection { matrix, rows: &rows, output_column: 0 }, vec![0.0; 3 * output_count]);
            kernels.project(pool, &create_activations(kernels, &values, width), 1, |_| job, &mut output, output_count);
            to_bits(&output)
        })
    });
    assert_eq!(narrow, wide);
    bytes[4 * (output_count * width - 1)] = 1;
    assert!(Tensor::from_bytes(WeightType::F32, bytes, width).pack(0..width).narrow_to_bf16().is_none());
}
