//! Random weights and inputs, and the naive product.

use std::ops::Range;

use caldera_kernels::{
    ActivationForms, Activations, Kernels, Matrix, MatrixLayout, MatrixSource, WeightType, dequantize_row,
};
use caldera_system::{PoolOptions, ThreadPool};
use half::{bf16, f16};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const REMAINDER_FORMS: ActivationForms = ActivationForms { remainder: true, ..ActivationForms::ALL };

/// Derives all values from the raw ChaCha stream, which is stable across versions, as the golden hashes require.
pub struct Random(ChaCha8Rng);

impl Random {
    pub fn new(seed: u8) -> Self {
        Self(ChaCha8Rng::from_seed([seed; 32]))
    }

    pub fn draw_index(&mut self, count: usize) -> usize {
        self.0.next_u32() as usize % count
    }

    /// Returns a value in `[-1, 1)`.
    pub fn draw_value(&mut self) -> f32 {
        self.0.next_u32() as i32 as f32 / 2_147_483_648.0
    }

    /// One value in 100 is an outlier.
    pub fn draw_values(&mut self, count: usize) -> Vec<f32> {
        (0..count).map(|_| self.draw_value() * if self.draw_index(100) == 0 { 50.0 } else { 1.0 }).collect()
    }

    /// Returns `count` distinct rows below `capacity`, in random order.
    pub fn draw_rows(&mut self, count: usize, capacity: usize) -> Vec<u32> {
        let mut rows: Vec<u32> = (0..capacity as u32).collect();
        (0..count).map(|_| rows.swap_remove(self.draw_index(rows.len()))).collect()
    }
}

/// A GGUF tensor.
pub struct Tensor {
    pub weight_type: WeightType,
    bytes: Vec<u8>,
    pub values: Vec<Vec<f32>>,
}

impl Tensor {
    /// Rows are padded to a multiple of 256 weights.
    pub fn generate(random: &mut Random, weight_type: WeightType, output_count: usize, input_count: usize) -> Self {
        let input_count = input_count.next_multiple_of(256);
        let row_byte_count = weight_type.get_row_byte_count(input_count);
        let mut bytes: Vec<u8> = (0..output_count * row_byte_count).map(|_| random.draw_index(256) as u8).collect();
        for block in bytes.chunks_exact_mut(weight_type.get_block_byte_count()) {
            if weight_type == WeightType::MXFP4 {
                block[0] = 120 + block[0] % 4;
            }
            let magnitude = match weight_type {
                WeightType::Q4_0 | WeightType::Q4_1 | WeightType::Q5_0 | WeightType::Q5_1 => 0.1,
                WeightType::Q8_0 | WeightType::IQ4NL => 0.01,
                WeightType::Q3K | WeightType::Q4K | WeightType::Q5K => 0.001,
                WeightType::Q6K | WeightType::IQ4XS => 0.0002,
                _ => 1.0,
            };
            for &offset in if weight_type.is_quantized() { weight_type.get_scale_offsets() } else { &[0] } {
                let value = random.draw_value() * magnitude;
                match weight_type {
                    WeightType::F32 => block.copy_from_slice(&value.to_le_bytes()),
                    WeightType::BF16 => block.copy_from_slice(&bf16::from_f32(value).to_le_bytes()),
                    _ => block[offset..offset + 2].copy_from_slice(&f16::from_f32(value).to_le_bytes()),
                }
            }
        }
        Self::from_bytes(weight_type, bytes, input_count)
    }

    pub fn from_bytes(weight_type: WeightType, bytes: Vec<u8>, input_count: usize) -> Self {
        let dequantize = |row| {
            let mut values = vec![0.0; input_count];
            dequantize_row(weight_type, row, &mut values);
            values
        };
        let values = bytes.chunks_exact(weight_type.get_row_byte_count(input_count)).map(dequantize).collect();
        Self { weight_type, bytes, values }
    }

    /// Returns an F32 tensor of 32 equal rows.
    pub fn repeat_row(row: &[f32]) -> Self {
        Self::from_bytes(WeightType::F32, bytemuck::cast_slice(row).repeat(32), row.len())
    }

    pub fn pack(&self, inputs: Range<usize>) -> Matrix {
        let output_count = self.values.len();
        let layout = MatrixLayout { weight_type: self.weight_type, output_count, input_count: inputs.len() };
        let row_byte_count = self.bytes.len() / output_count;
        Matrix::from_source(layout, MatrixSource { bytes: &self.bytes, row_byte_count, first_input: inputs.start })
            .unwrap()
    }

    /// Returns, for each output, the `f64` product of columns `inputs` and `row`, and a bound on the error in `f32`.
    pub fn multiply(&self, inputs: Range<usize>, activations: &Activations, row: usize) -> Vec<(f64, f64)> {
        let values = if self.weight_type.is_quantized() {
            activations.dequantize_row(row)
        } else {
            activations.get_float_row(row).to_vec()
        };
        let multiply_row = |weights: &Vec<f32>| {
            let terms = weights[inputs.clone()]
                .iter()
                .zip(&values)
                .map(|(&weight, &value)| f64::from(weight) * f64::from(value));
            terms.fold((0.0, 0.0), |(sum, error), term| (sum + term, error + 2e-6 * term.abs()))
        };
        self.values.iter().map(multiply_row).collect()
    }
}

pub fn create_activations(kernels: Kernels, values: &[f32], width: usize) -> Activations {
    create_activations_with_forms(kernels, values, width, ActivationForms::ALL)
}

pub fn create_activations_with_forms(
    kernels: Kernels,
    values: &[f32],
    width: usize,
    forms: ActivationForms,
) -> Activations {
    let mut activations = Activations::new(values.len() / width, width, forms);
    for (row, values) in values.chunks_exact(width).enumerate() {
        kernels.write_row(&mut activations, row, values);
    }
    activations
}

/// Returns the packed bytes without the prefix and the checksums.
pub fn get_panel_bytes(matrix: &Matrix) -> &[u8] {
    let layout = matrix.get_layout().get_unit_layout();
    &matrix.get_bytes()[layout.locate_units(0..layout.unit_count)]
}

pub fn create_pool(thread_count: usize) -> ThreadPool {
    ThreadPool::new(&PoolOptions::with_parked_threads(thread_count))
}

/// Returns the bits of `values`, with one representation for every NaN.
pub fn to_bits(values: &[f32]) -> Vec<u32> {
    values.iter().map(|value| if value.is_nan() { u32::MAX } else { value.to_bits() }).collect()
}

/// Returns the float form and the quantized form of every row.
pub fn read_activations(activations: &Activations) -> Vec<f32> {
    let read_row = |row| [activations.get_float_row(row).to_vec(), activations.dequantize_row(row)].concat();
    (0..activations.get_row_capacity()).flat_map(read_row).collect()
}

/// Every kernel set with several thread counts. The first entry is the portable set on one thread.
pub struct Configurations(Vec<(Kernels, ThreadPool)>);

impl Configurations {
    pub fn new() -> Self {
        let mut entries = Vec::new();
        for (index, kernels) in Kernels::list_available().into_iter().enumerate() {
            let thread_counts: &[usize] = if index == 0 { &[1, 2] } else { &[1, 3, 7] };
            entries.extend(thread_counts.iter().map(|&thread_count| (kernels, create_pool(thread_count))));
        }
        Self(entries)
    }

    /// Asserts that `compute` gives the same result in every configuration, and returns that result.
    pub fn compute_everywhere<T: PartialEq>(&self, label: &str, compute: impl Fn(Kernels, &ThreadPool) -> T) -> T {
        let expected = compute(self.0[0].0, &self.0[0].1);
        for (kernels, pool) in &self.0[1..] {
            let (name, thread_count) = (kernels.get_name(), pool.get_thread_count());
            assert!(compute(*kernels, pool) == expected, "{label}: {name} on {thread_count} threads differs");
        }
        expected
    }
}
