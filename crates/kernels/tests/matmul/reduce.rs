use caldera_kernels::{Kernels, Projection, ReducedProjection, WeightType};

use crate::support::{Configurations, Random, Tensor, create_activations, create_pool, get_panel_bytes};

/// The specification, applied to the dot products that `project` gives for each slice.
fn add_expected_contributions(
    tensor: &Tensor,
    values: &[f32],
    job: ReducedProjection<'_>,
    sums: &mut [i64],
    failures: &mut [i64],
) {
    let (kernels, pool, layout) = (Kernels::detect(), create_pool(1), job.matrix.get_layout());
    for start in (0..layout.input_count).step_by(job.slice_width) {
        let inputs = start..layout.input_count.min(start + job.slice_width);
        let get_slice = |&row: &u32| values[row as usize * layout.input_count..][inputs.clone()].to_vec();
        let input =
            create_activations(kernels, &job.input_rows.iter().flat_map(get_slice).collect::<Vec<_>>(), inputs.len());
        let (matrix, rows) = (tensor.pack(inputs), Vec::from_iter(0..job.input_rows.len() as u32));
        let mut dots = vec![0.0; rows.len() * layout.output_count];
        let projection = Projection { matrix: &matrix, rows: &rows, output_column: 0 };
        kernels.project(&pool, &input, 1, |_| projection, &mut dots, layout.output_count);
        for ((dots, &row), &multiplier) in dots.chunks(layout.output_count).zip(job.output_rows).zip(job.multipliers) {
            for (sum, &dot) in sums[row as usize * layout.output_count..].iter_mut().zip(dots) {
                let contribution = f64::from(dot) * f64::from(multiplier);
                if contribution.abs() < (1u64 << 47) as f64 {
                    *sum += contribution.round_ties_even() as i64;
                } else {
                    failures[row as usize] = 1;
                }
            }
        }
    }
}

#[test]
fn sums_equal_the_specification_for_any_grouping_of_slices() {
    let (configurations, mut random) = (Configurations::new(), Random::new(6));
    let (all_types, two_types) = (&WeightType::ALL[..], &[WeightType::Q4_0, WeightType::BF16][..]);
    // Output count, input count, slice width, row count and whether the output rows are sorted, which allows a split by
    // row. The large shapes have work stealing, several chunks of rows, and the buffer of 32-bit sums.
    let shapes = [
        (all_types, (32, 32, 32, 1, true)),
        (all_types, (64, 192, 32, 7, false)),
        (all_types, (96, 352, 96, 13, false)),
        (all_types, (96, 96, 32, 41, true)),
        // `project` cuts so long a panel into sections, and the reduced product does not.
        (all_types, (32, 7168, 7168, 7, false)),
        (two_types, (64, 64, 32, 950, true)),
        (two_types, (256, 4096, 1024, 140, false)),
        (two_types, (1024, 64, 32, 700, false)),
    ];
    for (types, (output_count, width, slice_width, row_count, is_sorted)) in shapes {
        for &weight_type in types {
            let tensor = Tensor::generate(&mut random, weight_type, output_count, width);
            let mut values = random.draw_values(row_count * width);
            values[row_count / 2 * width + width - 1] = if row_count > 1 { f32::INFINITY } else { 1.0 };
            let output_row_count = row_count / 4 + 3;
            let input_rows = random.draw_rows(row_count, row_count);
            let mut output_rows: Vec<u32> =
                (0..row_count).map(|_| random.draw_index(output_row_count) as u32).collect();
            if is_sorted {
                output_rows.sort_unstable();
            }
            // The large multipliers reach the limit of the fast path, 64-bit sums and failure.
            let draw_multiplier = |index| random.draw_value() * [1e6, 1e11, 1e14].get(index % 23).unwrap_or(&1e4);
            let multipliers: Vec<f32> = (0..row_count).map(draw_multiplier).collect();
            let matrix = tensor.pack(0..width);
            let job = ReducedProjection {
                matrix: &matrix,
                slice_width,
                input_rows: &input_rows,
                input_column: 0,
                output_rows: &output_rows,
                multipliers: &multipliers,
            };
            let initial = (vec![5; output_row_count * output_count], vec![0; output_row_count]);
            let label = format!("{:?}, {row_count} rows", matrix.get_layout());
            let actual = configurations.compute_everywhere(&label, |kernels, pool| {
                let job_width = width.div_ceil(pool.get_thread_count() / 2 + 1).next_multiple_of(slice_width);
                let matrices: Vec<_> = (0..width)
                    .step_by(job_width)
                    .map(|start| tensor.pack(start..width.min(start + job_width)))
                    .collect();
                let get_job = |index: usize| ReducedProjection {
                    matrix: &matrices[index],
                    input_column: index * job_width,
                    ..job
                };
                let (input, (mut sums, mut failures)) = (create_activations(kernels, &values, width), initial.clone());
                let checksum = kernels.project_reduced(pool, &input, matrices.len(), get_job, &mut sums, &mut failures);
                assert_eq!(checksum, kernels.compute_sum_checksum(&Vec::from_iter(sums.iter().map(|sum| sum - 5))));
                (sums, failures)
            });
            let mut expected = initial;
            add_expected_contributions(&tensor, &values, job, &mut expected.0, &mut expected.1);
            assert!(actual == expected, "{label}");
            assert!(
                row_count == 1 || actual.1.contains(&1) && actual.1.contains(&0),
                "{label}: the test needs both outcomes"
            );
        }
    }
}

/// Threads share the stripes of these jobs, and the large multipliers take the 64-bit path while they do.
#[test]
fn experts_that_share_rows_add_each_contribution_once() {
    let (configurations, mut random) = (Configurations::new(), Random::new(8));
    let (output_count, width, row_count, job_count) = (1280, 192, 40, 300);
    let tensor = Tensor::generate(&mut random, WeightType::Q4_0, output_count, width);
    let (matrix, values) = (tensor.pack(0..width), random.draw_values(row_count * width));
    let rows: Vec<_> = (0..job_count).map(|index| random.draw_rows(1 + index % 8, row_count)).collect();
    let get_job = |index: usize| ReducedProjection {
        matrix: &matrix,
        slice_width: 96,
        input_rows: &rows[index],
        input_column: 0,
        output_rows: &rows[index],
        multipliers: &(if index.is_multiple_of(7) { &[1e8; 8] } else { &[100.0; 8] })[..rows[index].len()],
    };
    let mut expected = (vec![0; row_count * output_count], vec![0; row_count]);
    let actual = configurations.compute_everywhere("experts", |kernels, pool| {
        let (input, (mut sums, mut failures)) = (create_activations(kernels, &values, width), expected.clone());
        let checksum = kernels.project_reduced(pool, &input, job_count, get_job, &mut sums, &mut failures);
        assert_eq!(checksum, kernels.compute_sum_checksum(&sums));
        (sums, failures)
    });
    for index in 0..job_count {
        add_expected_contributions(&tensor, &values, get_job(index), &mut expected.0, &mut expected.1);
    }
    assert!(actual == expected);
}

/// Returns the sum and the failure flag of `job_count` jobs of `slice_count` slices whose dot product is `dot`.
fn reduce_equal_slices(
    configurations: &Configurations,
    dot: f32,
    multiplier: f32,
    slice_count: usize,
    job_count: usize,
) -> (i64, i64) {
    let width = 32 * slice_count;
    let matrix = Tensor::repeat_row(&vec![1.0; width]).pack(0..width);
    let values: Vec<f32> = (0..width).map(|index| if index % 32 == 0 { dot } else { 0.0 }).collect();
    let job = ReducedProjection {
        matrix: &matrix,
        slice_width: 32,
        input_rows: &[0],
        input_column: 0,
        output_rows: &[0],
        multipliers: &[multiplier],
    };
    configurations.compute_everywhere("equal slices", |kernels, pool| {
        let (mut sums, mut failures) = ([0; 32], [0]);
        kernels.project_reduced(
            pool,
            &create_activations(kernels, &values, width),
            job_count,
            |_| job,
            &mut sums,
            &mut failures,
        );
        assert_eq!(sums, [sums[0]; 32]);
        (sums[0], failures[0])
    })
}

#[test]
fn contributions_round_ties_to_even_and_fail_at_the_limit() {
    let configurations = Configurations::new();
    let (narrow_limit, limit) = (1i64 << 22, 1i64 << 47);
    let cases = [
        (0.5, 1.0, (0, 0)),
        (1.5, 1.0, (2, 0)),
        (-2.5, 1.0, (-2, 0)),
        // The exact product is above 2.5, but it would be a tie after rounding to f32.
        (2.5f32.next_up(), 1.0f32.next_down(), (3, 0)),
        (narrow_limit as f32 - 0.5, 1.0, (narrow_limit, 0)),
        (narrow_limit as f32 + 1.5, 1.0, (narrow_limit + 2, 0)),
        (narrow_limit as f32, -1.0, (-narrow_limit, 0)),
        (narrow_limit as f32 + 0.5, -1.0, (-narrow_limit, 0)),
        (narrow_limit as f32 + 1.0, -1.0, (-narrow_limit - 1, 0)),
        (narrow_limit as f32 * 6.0, -1.0, (-6 * narrow_limit, 0)),
        ((limit as f32).next_down(), 1.0, (limit - (1 << 23), 0)),
        (limit as f32, 1.0, (0, 1)),
        (limit as f32, -1.0, (0, 1)),
        (f32::NAN, 1.0, (0, 1)),
        (0.0, f32::INFINITY, (0, 1)),
    ];
    for (dot, multiplier, expected) in cases {
        assert_eq!(reduce_equal_slices(&configurations, dot, multiplier, 1, 1), expected, "{dot} * {multiplier}");
    }
}

#[test]
fn many_narrow_contributions_do_not_overflow_32_bits() {
    let configurations = Configurations::new();
    for dot in [(1i64 << 22) - 1, -(1 << 22)] {
        for (slice_count, job_count) in [(512, 1), (513, 1), (1100, 1), (2, 256), (3, 256), (6, 300)] {
            let actual = reduce_equal_slices(&configurations, dot as f32, 1.0, slice_count, job_count);
            assert_eq!(actual, (dot * (slice_count * job_count) as i64, 0));
        }
    }
}

#[test]
fn visited_bytes_of_all_threads_cover_each_weight_once() {
    let matrix = Tensor::generate(&mut Random::new(7), WeightType::Q8_0, 320, 2048).pack(0..2048);
    let job = ReducedProjection {
        matrix: &matrix,
        slice_width: 32,
        input_rows: &[0],
        input_column: 0,
        output_rows: &[0],
        multipliers: &[],
    };
    for thread_count in [1, 3, 20] {
        let mut visited = Vec::new();
        for thread_index in 0..thread_count {
            Kernels::detect().visit_reduced_bytes(1, |_| job, thread_index, thread_count, |bytes| visited.push(bytes));
        }
        assert!(visited.concat() == get_panel_bytes(&matrix));
    }
}
