//! The arithmetic of an encoder, in tasks for one thread. `docs/numerics.md` specifies it.

use std::f64::consts::FRAC_1_SQRT_2;

use caldera_checkpoint::{Activation, EncoderConfig};
use caldera_kernels::{Kernels, WORD_TILE_ROW_COUNT, WordMatrix, WordRows};

use super::patches::PatchGrid;
use super::weights::{EncoderWeights, LayerWeights, Norm, Stage};

/// The scores of this many rows stay in the L2 cache beside the keys and values of their head.
const SCORE_ROW_COUNT: usize = WORD_TILE_ROW_COUNT;
/// Keeps the rows of a transposed matrix out of each other's cache sets.
const TRANSPOSITION_PADDING: usize = 16;

/// The keys of one head, with one output for each patch, and its values, with one output for each channel.
#[derive(Default)]
pub struct HeadMatrices {
    keys: WordMatrix,
    values: WordMatrix,
}

/// The buffers of one thread.
#[derive(Default)]
pub struct Scratch {
    /// The input of the next product.
    words: WordRows,
    inputs: Vec<f32>,
    products: Vec<f32>,
    scores: Vec<f32>,
}

pub struct TaskRunner<'a> {
    pub kernels: Kernels,
    pub config: &'a EncoderConfig,
    pub weights: &'a EncoderWeights,
    pub grid: &'a PatchGrid,
    pub scratch: &'a mut Scratch,
}

/// Returns the first `length` values of `buffer`, which only grows.
fn reserve_values(buffer: &mut Vec<f32>, length: usize) -> &mut [f32] {
    buffer.resize(length.max(buffer.len()), 0.0);
    &mut buffer[..length]
}

fn add_rows<'a>(rows: &mut [f32], width: usize, terms: impl Iterator<Item = &'a [f32]>) {
    for (row, terms) in rows.chunks_exact_mut(width).zip(terms) {
        row.iter_mut().zip(terms).for_each(|(value, term)| *value += term);
    }
}

impl Norm {
    fn normalize_row(&self, kernels: Kernels, row: &mut [f32]) {
        kernels.normalize_row(row, &self.weights, self.biases.as_deref(), self.epsilon);
    }
}

impl TaskRunner<'_> {
    /// Makes `row_count` rows of `width` values, which `write_row` gives by their index, the input of the next product.
    fn set_inputs(&mut self, row_count: usize, width: usize, write_row: impl Fn(usize, &mut [f32])) {
        let inputs = reserve_values(&mut self.scratch.inputs, row_count * width);
        inputs.chunks_exact_mut(width).enumerate().for_each(|(index, row)| write_row(index, row));
        self.scratch.words.set_rows(self.kernels, width, inputs.chunks_exact(width));
    }

    fn set_normalized_inputs(&mut self, norm: &Norm, residual: &[f32]) {
        let (kernels, width) = (self.kernels, self.config.width);
        self.set_inputs(residual.len() / width, width, |index, row| {
            row.copy_from_slice(&residual[index * width..][..width]);
            norm.normalize_row(kernels, row);
        });
    }

    /// Writes the output rows of `stage` to `products`, with the stride of its matrix, and returns their total length.
    fn run_stage(&mut self, stage: &Stage) -> usize {
        let (kernels, stride, Scratch { words, products, .. }) =
            (self.kernels, stage.matrix.get_output_stride(), &mut *self.scratch);
        let products = reserve_values(products, words.get_row_count() * stride);
        kernels.multiply_words(words, &stage.matrix, products);
        for row in products.chunks_exact_mut(stride) {
            let (outputs, later_values) = row.split_at_mut(stage.get_output_count());
            stage.norm.iter().for_each(|norm| norm.normalize_row(kernels, outputs));
            match stage.activation {
                Activation::None => {}
                Activation::TanhGelu => kernels.apply_tanh_gelu(outputs),
                Activation::ExactGelu => outputs.iter_mut().for_each(|value| {
                    *value = (0.5 * f64::from(*value) * libm::erfc(-f64::from(*value) * FRAC_1_SQRT_2)) as f32;
                }),
                Activation::Gate => kernels.apply_gates(outputs, later_values, self.config.gate_limit),
            }
        }
        products.len()
    }

    fn add_stage(&mut self, stage: &Stage, residual: &mut [f32]) {
        self.run_stage(stage);
        add_rows(residual, self.config.width, self.scratch.products.chunks_exact(stage.matrix.get_output_stride()));
    }

    /// `residual` is zero, and has the rows of the patches from `first_patch` on.
    pub fn embed_patches(&mut self, first_patch: usize, residual: &mut [f32]) {
        let (width, grid, EncoderWeights { patch_embedding, position_embedding, .. }) =
            (self.config.width, self.grid, self.weights);
        let input_count = patch_embedding.matrix.get_width();
        self.set_inputs(residual.len() / width, input_count, |index, row| grid.read_patch(first_patch + index, row));
        self.add_stage(patch_embedding, residual);
        add_rows(residual, width, position_embedding.chunks_exact(width).skip(first_patch));
    }

    /// `residual` and `qkv` have the rows of the patches from `first_patch` on.
    pub fn project_qkv(&mut self, layer: &LayerWeights, first_patch: usize, residual: &[f32], qkv: &mut [f32]) {
        let EncoderConfig { width, head_count, .. } = *self.config;
        self.set_normalized_inputs(&layer.attention_norm, residual);
        self.kernels.multiply_words(&self.scratch.words, &layer.qkv.matrix, qkv);
        for (patch, row) in (first_patch..).zip(qkv.chunks_exact_mut(layer.qkv.matrix.get_output_stride())) {
            for (index, head) in row[..2 * width].chunks_exact_mut(width / head_count).enumerate() {
                layer
                    .head_norms
                    .get(index / head_count)
                    .into_iter()
                    .for_each(|norm| norm.normalize_row(self.kernels, head));
                self.grid.rotate_head(patch, head);
            }
        }
    }

    /// `qkv` has a row for every patch.
    pub fn pack_head(&mut self, qkv: &[f32], head_index: usize, head: &mut HeadMatrices) {
        let (width, patch_count) = (self.config.width, self.grid.count_patches());
        let (head_size, stride) = (width / self.config.head_count, qkv.len() / patch_count);
        let list_rows =
            |offset: usize| qkv.chunks_exact(stride).map(move |row| &row[offset + head_index * head_size..]);
        let Scratch { words, inputs, .. } = self.scratch;
        words.set_rows(self.kernels, head_size, list_rows(width));
        head.keys.reset(patch_count, head_size);
        head.keys.write_rows(0, words);

        let channel_stride = patch_count + TRANSPOSITION_PADDING;
        let channels = reserve_values(inputs, head_size * channel_stride);
        for (patch, row) in list_rows(2 * width).enumerate() {
            channels.chunks_exact_mut(channel_stride).zip(row).for_each(|(channel, &value)| channel[patch] = value);
        }
        words.set_rows(self.kernels, patch_count, channels.chunks_exact(channel_stride));
        head.values.reset(head_size, patch_count);
        head.values.write_rows(0, words);
    }

    /// Makes the attention of the queries in `qkv` the input of the next product.
    fn attend_to_heads(&mut self, heads: &[HeadMatrices], qkv: &[f32], stride: usize) {
        let (kernels, width, Scratch { words, inputs, products, scores }) =
            (self.kernels, self.config.width, &mut *self.scratch);
        let (head_size, patch_count) = (width / heads.len(), self.grid.count_patches());
        let outputs = reserve_values(inputs, qkv.len() / stride * width);
        for (first_channel, HeadMatrices { keys, values }) in (0..).step_by(head_size).zip(heads) {
            let [score_stride, value_stride] = [keys, values].map(WordMatrix::get_output_stride);
            for (qkv, outputs) in qkv.chunks(SCORE_ROW_COUNT * stride).zip(outputs.chunks_mut(SCORE_ROW_COUNT * width))
            {
                let row_count = qkv.len() / stride;
                words.set_rows(kernels, head_size, qkv.chunks_exact(stride).map(|row| &row[first_channel..]));
                words.scale_rows(std::f32::consts::LOG2_E / (head_size as f32).sqrt());
                let scores = reserve_values(scores, row_count * score_stride);
                kernels.multiply_words(words, keys, scores);
                words.set_softmax_rows(kernels, patch_count, scores.chunks_exact_mut(score_stride));
                let products = reserve_values(products, row_count * value_stride);
                kernels.multiply_words(words, values, products);
                for (output, product) in outputs.chunks_exact_mut(width).zip(products.chunks_exact(value_stride)) {
                    output[first_channel..][..head_size].copy_from_slice(&product[..head_size]);
                }
            }
        }
        words.set_rows(kernels, width, outputs.chunks_exact(width));
    }

    /// Adds the attention and the MLP of `layer` to `residual`. `qkv` has the same rows.
    pub fn complete_layer(&mut self, layer: &LayerWeights, heads: &[HeadMatrices], qkv: &[f32], residual: &mut [f32]) {
        self.attend_to_heads(heads, qkv, layer.qkv.matrix.get_output_stride());
        self.add_stage(&layer.output, residual);
        self.set_normalized_inputs(&layer.mlp_norm, residual);
        let length = self.run_stage(&layer.up);
        let Scratch { words, products, .. } = self.scratch;
        words.set_rows(
            self.kernels,
            layer.up.get_output_count(),
            products[..length].chunks_exact(layer.up.matrix.get_output_stride()),
        );
        self.add_stage(&layer.down, residual);
    }

    pub fn apply_output_norm(&mut self, residual: &mut [f32]) {
        residual
            .chunks_exact_mut(self.config.width)
            .for_each(|row| self.weights.output_norm.normalize_row(self.kernels, row));
    }

    /// Writes the rows of the cells from `first_cell` on. `input` is the whole output of the previous stage, or of the layers.
    pub fn run_output_stage(&mut self, stage_index: usize, input: &[f32], first_cell: usize, output: &mut [f32]) {
        let (stage, grid) = (&self.weights.output_stages[stage_index], self.grid);
        let (input_count, output_count) = (stage.matrix.get_width(), stage.get_output_count());
        self.set_inputs(output.len() / output_count, input_count, |index, row| match stage_index {
            0 => grid.gather_cell(input, first_cell + index, row),
            _ => row.copy_from_slice(&input[(first_cell + index) * input_count..][..input_count]),
        });
        self.run_stage(stage);
        let products = self.scratch.products.chunks_exact(stage.matrix.get_output_stride());
        output
            .chunks_exact_mut(output_count)
            .zip(products)
            .for_each(|(row, product)| row.copy_from_slice(&product[..output_count]));
    }
}
