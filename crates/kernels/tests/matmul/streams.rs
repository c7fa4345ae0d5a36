use std::sync::Arc;

use caldera_kernels::{
    Kernels, Matrix, STREAM_COEFFICIENT_COUNT, STREAM_COUNT, StreamAddends, StreamQuanta, StreamWeights, Streams,
    WeightType,
};
use caldera_system::{HugeBuffer, ThreadPool};

use crate::support::{Configurations, Random, Tensor, create_pool, to_bits};

/// More than one slice, the last of them narrower, and more than one block of rows.
const WIDTH: usize = 288;
const ROW_COUNT: usize = 47;
const STAGE_COUNT: usize = 3;
const EPSILON: f32 = 1e-3;
const SCALES: [f32; 3] = [0.05, 0.07, 0.09];

struct Case {
    tensor: Tensor,
    biases: Vec<f32>,
    /// The embeddings, and then the output of each stage.
    addends: Vec<Vec<f32>>,
    is_input_delayed: bool,
}

impl Case {
    fn new(is_input_delayed: bool) -> Self {
        let mut random = Random::new(9);
        Self {
            tensor: Tensor::generate(&mut random, WeightType::F32, STREAM_COEFFICIENT_COUNT, STREAM_COUNT * WIDTH),
            biases: Vec::from_iter((0..STREAM_COEFFICIENT_COUNT).map(|_| random.draw_value())),
            addends: Vec::from_iter((0..=STAGE_COUNT).map(|_| random.draw_values(ROW_COUNT * WIDTH))),
            is_input_delayed,
        }
    }

    /// Returns the input of each stage and of the output head, and the failure of each row.
    fn run_kernels(&self, kernels: Kernels, pool: &ThreadPool, matrix: &Matrix) -> (Vec<f32>, Vec<bool>) {
        let (mut streams, rows, mut inputs) = (Streams::new(ROW_COUNT, WIDTH), 0..ROW_COUNT, Vec::new());
        let (mut quanta, mut failed) = (vec![0.0; ROW_COUNT], vec![false; ROW_COUNT]);
        streams.begin_rows(rows.clone());
        for (stage, mut values) in self.addends.iter().cloned().enumerate() {
            let addends = StreamAddends { values: &mut values, sums: None, quanta: &quanta };
            kernels.add_to_streams(pool, &mut streams, rows.clone(), addends);
            assert!(values.iter().all(|&value| value == 0.0));
            let weights = StreamWeights {
                matrix,
                scales: &SCALES,
                biases: &self.biases,
                norm_epsilon: EPSILON,
                epsilon: EPSILON,
                sinkhorn_iteration_count: 3,
                is_input_delayed: self.is_input_delayed,
            };
            let quanta = StreamQuanta { quanta: &mut quanta, failed: &mut failed, fraction_bits: 14 };
            match stage {
                STAGE_COUNT => streams.set_final_weights(rows.clone(), self.is_input_delayed),
                _ => kernels.weight_streams(pool, &mut streams, rows.clone(), weights, quanta),
            }
            kernels.collapse_streams(pool, &mut streams, rows.clone(), &mut values);
            inputs.extend(values);
        }
        (inputs, failed)
    }

    /// Returns the input weights, the output weights and the mixture.
    fn compute_coefficients(&self, streams: &[f64]) -> Vec<f64> {
        let epsilon = f64::from(EPSILON);
        let rms = (streams.iter().map(|value| value * value).sum::<f64>() / streams.len() as f64 + epsilon).sqrt();
        let compute_coefficient = |index: usize| {
            let terms = self.tensor.values[index].iter().zip(streams).map(|(&weight, value)| f64::from(weight) * value);
            let logit =
                terms.sum::<f64>() / rms * f64::from(SCALES[(index / 4).min(2)]) + f64::from(self.biases[index]);
            let sigmoid = 1.0 / (1.0 + libm::exp(-logit));
            [sigmoid + epsilon, 2.0 * sigmoid, libm::exp(logit)][(index / 4).min(2)]
        };
        let mut coefficients = Vec::from_iter((0..STREAM_COEFFICIENT_COUNT).map(compute_coefficient));
        for iteration in 0..6 {
            let old = coefficients[8..].to_vec();
            for (index, weight) in coefficients[8..].iter_mut().enumerate() {
                let get_peer = |peer| old[if iteration % 2 == 0 { index / 4 * 4 + peer } else { peer * 4 + index % 4 }];
                let sum: f64 = (0..4).map(get_peer).sum();
                *weight = if iteration == 0 { *weight / sum + epsilon } else { *weight / (sum + epsilon) };
            }
        }
        coefficients
    }

    /// Returns the input of each stage for `row`.
    fn compute_expected_inputs(&self, row: usize) -> Vec<Vec<f64>> {
        let get_addend = |stage: usize, index: usize| f64::from(self.addends[stage][row * WIDTH + index % WIDTH]);
        let mut streams = Vec::from_iter((0..STREAM_COUNT * WIDTH).map(|index| get_addend(0, index)));
        let collapse = |streams: &[f64], weights: &[f64]| {
            let sum_column = |column| (0..4).map(|stream| weights[stream] * streams[stream * WIDTH + column]).sum();
            Vec::<f64>::from_iter((0..WIDTH).map(sum_column))
        };
        let (mut previous, mut inputs) = (vec![1.0, 0.0, 0.0, 0.0], Vec::new());
        for stage in 1..=STAGE_COUNT {
            let current = self.compute_coefficients(&streams);
            inputs.push(collapse(&streams, if self.is_input_delayed { &previous } else { &current }));
            let mixtures =
                (0..4).flat_map(|to| collapse(&streams, &[0, 1, 2, 3].map(|from| current[8 + 4 * from + to])));
            let add_output =
                |(index, mixed): (usize, f64)| mixed + current[4 + index / WIDTH] * get_addend(stage, index);
            streams = mixtures.enumerate().map(add_output).collect();
            previous = current;
        }
        inputs.push(collapse(&streams, if self.is_input_delayed { &previous } else { &[0.25; 4] }));
        inputs
    }
}

#[test]
fn streams_are_near_the_f64_formula_and_confine_nan_to_its_row() {
    let (configurations, nan_row) = (Configurations::new(), 5);
    for mut case in [false, true].map(Case::new) {
        case.addends[1][nan_row * WIDTH + 7] = f32::NAN;
        let matrix = case.tensor.pack(0..STREAM_COUNT * WIDTH);
        let (bits, failed) = configurations.compute_everywhere("streams", |kernels, pool| {
            let (inputs, failed) = case.run_kernels(kernels, pool, &matrix);
            (to_bits(&inputs), failed)
        });
        assert_eq!(failed, Vec::from_iter((0..ROW_COUNT).map(|row| row == nan_row)));
        assert!(!matrix.get_mismatch_flag().has_mismatch());
        for row in (0..ROW_COUNT).filter(|&row| row != nan_row) {
            for (stage, expected) in case.compute_expected_inputs(row).into_iter().enumerate() {
                for (&bits, expected) in bits[(stage * ROW_COUNT + row) * WIDTH..].iter().zip(expected) {
                    let actual = f64::from(f32::from_bits(bits));
                    assert!((actual - expected).abs() < 1e-3, "row {row}, stage {stage}: {actual}, not {expected}");
                }
            }
        }
    }
}

#[test]
fn a_flipped_bit_in_the_stream_matrix_sets_its_mismatch_flag() {
    let case = Case::new(false);
    let intact = case.tensor.pack(0..STREAM_COUNT * WIDTH);
    for offset in [0, 130 * WIDTH, 4 * 128 * WIDTH - 1] {
        let mut buffer = HugeBuffer::new(intact.get_bytes().len()).unwrap();
        buffer.copy_from_slice(intact.get_bytes());
        buffer[offset] ^= 1;
        let matrix = Matrix::new(intact.get_layout(), 0, Arc::new(buffer), 0);
        case.run_kernels(Kernels::detect(), &create_pool(3), &matrix);
        assert!(matrix.get_mismatch_flag().has_mismatch(), "byte {offset}");
    }
}
