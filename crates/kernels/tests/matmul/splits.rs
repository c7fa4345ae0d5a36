//! Splits that give each thread the weights that it has prefetched.

use caldera_kernels::{ActivationForms, Activations, GatedProjection, Kernels, Matrix, Projection, WeightType};

use crate::support::*;

const WIDTH: usize = 4864;

#[track_caller]
fn assert_each_weight_visited_once<'a>(mut visited: Vec<&'a [u8]>, matrices: impl IntoIterator<Item = &'a Matrix>) {
    let mut expected = Vec::from_iter(matrices.into_iter().map(get_panel_bytes));
    [&mut visited, &mut expected].into_iter().for_each(|parts| parts.sort_by_key(|bytes| bytes.as_ptr()));
    assert!(visited.concat() == expected.concat());
}

#[test]
fn threads_that_share_a_long_panel_give_the_bits_of_one_thread() {
    let (configurations, large_pool, mut random) = (Configurations::new(), create_pool(29), Random::new(60));
    let values = random.draw_values(15 * WIDTH);
    let rows = [random.draw_rows(1, 15), random.draw_rows(15, 15)];
    for weight_type in WeightType::ALL {
        let matrices =
            [70, 32].map(|count| Tensor::generate(&mut random, weight_type, count, WIDTH + 96).pack(96..WIDTH + 96));
        for forms in [ActivationForms::ALL, REMAINDER_FORMS] {
            let input = create_activations_with_forms(Kernels::detect(), &values, WIDTH, forms);
            let project = |kernels: Kernels, pool: &_| {
                let mut output = vec![0.0; 15 * 102];
                let get_job = |index: usize| Projection {
                    matrix: &matrices[index],
                    rows: &rows[index],
                    output_column: 70 * index,
                };
                kernels.project(pool, &input, 2, get_job, &mut output, 102);
                to_bits(&output)
            };
            let expected = configurations.compute_everywhere(&format!("{weight_type}, {forms:?}"), project);
            assert!(project(Kernels::detect(), &large_pool) == expected, "{weight_type}, {forms:?}");
        }
        assert!(matrices.iter().all(|matrix| !matrix.get_mismatch_flag().has_mismatch()), "{weight_type}");
    }
}

#[test]
fn threads_without_a_block_are_skipped_in_the_chain_of_a_panel() {
    let (kernels, mut random) = (Kernels::detect(), Random::new(61));
    let matrix = &Tensor::generate(&mut random, WeightType::F32, 32, 512).pack(0..512);
    let input = create_activations(kernels, &random.draw_values(512), 512);
    let [expected, actual] = [1, 40].map(|thread_count| {
        let (job, mut output) = (Projection { matrix, rows: &[0], output_column: 0 }, [0.0; 32]);
        kernels.project(&create_pool(thread_count), &input, 1, |_| job, &mut output, 32);
        to_bits(&output)
    });
    assert_eq!((actual, matrix.get_mismatch_flag().has_mismatch()), (expected, false));
}

#[test]
fn threads_read_equal_shares_of_a_router() {
    let matrix = &Tensor::generate(&mut Random::new(62), WeightType::F32, 310, 1024).pack(0..1024);
    let block_byte_count = 32 * 32 * size_of::<f32>();
    for thread_count in [3, 28, 94] {
        let (job, mut visited) = (Projection { matrix, rows: &[0, 1], output_column: 0 }, Vec::new());
        for thread_index in 0..thread_count {
            let mut byte_count = 0;
            Kernels::detect().visit_projection_bytes(
                1,
                |_| job,
                thread_index,
                thread_count,
                |bytes| {
                    byte_count += bytes.len();
                    visited.push(bytes);
                },
            );
            assert!(byte_count.abs_diff(get_panel_bytes(matrix).len() / thread_count) <= block_byte_count);
        }
        assert_each_weight_visited_once(visited, [matrix]);
    }
}

#[test]
fn cached_jobs_change_no_bit_and_their_parts_cover_each_weight_once() {
    let (configurations, mut random) = (Configurations::new(), Random::new(63));
    let matrices = [96, 64, 32, 96]
        .map(|count| [(); 2].map(|()| Tensor::generate(&mut random, WeightType::Q4_0, count, WIDTH).pack(0..WIDTH)));
    let rows = [2, 60, 1, 7].map(|row_count| random.draw_rows(row_count, 60));
    let input = create_activations(Kernels::detect(), &random.draw_values(60 * WIDTH), WIDTH);
    let get_job = |index: usize| {
        let [gate, up] = &matrices[index];
        GatedProjection { gate, up, rows: &rows[index], first_output_row: 60 * index }
    };
    let outputs = [0, 1, 3, 4].map(|cached_job_count| {
        configurations.compute_everywhere(&format!("{cached_job_count} cached jobs"), |kernels, pool| {
            let mut output = Activations::new(190, 96, ActivationForms::ALL);
            kernels.project_cached_gated(pool, &input, (4, get_job), cached_job_count, f32::INFINITY, &mut output);
            to_bits(&read_activations(&output))
        })
    });
    assert!(outputs.iter().all(|output| *output == outputs[0]));
    for thread_count in [1, 4, 20] {
        let (pairs, mut visited) = (matrices.iter().map(|pair| pair.each_ref()), Vec::new());
        for thread_index in 0..thread_count {
            Kernels::detect()
                .visit_cached_bytes(pairs.clone(), thread_index, thread_count, |bytes| visited.push(bytes));
        }
        assert_each_weight_visited_once(visited, matrices.as_flattened());
    }
}
