//! The arithmetic of an encoder, in tasks for one thread. `docs/numerics.md` specifies it.

use caldera_checkpoint::EncoderConfig;
use caldera_kernels::{Kernels, WORD_TILE_ROW_COUNT, WordMatrix, WordRows};

use super::weights::{EncoderWeights, LayerWeights, Norm};
use crate::raster::Raster;

/// The scores of this many rows stay in the L2 cache beside the keys and values of their head.
const SCORE_ROW_COUNT: usize = 2 * WORD_TILE_ROW_COUNT;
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
    words: WordRows,
    inputs: Vec<f32>,
    products: Vec<f32>,
    scores: Vec<f32>,
}

pub struct TaskRunner<'a> {
    pub kernels: Kernels,
    pub config: &'a EncoderConfig,
    pub weights: &'a EncoderWeights,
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

impl TaskRunner<'_> {
    /// Makes the first `row_count` rows of `inputs` the input of the next product.
    fn quantize_inputs(&mut self, row_count: usize, width: usize) {
        let Scratch { words, inputs, .. } = self.scratch;
        words.set_rows(self.kernels, width, inputs[..row_count * width].chunks_exact(width));
    }

    fn normalize_rows(&mut self, norm: &Norm, residual: &[f32]) -> &[f32] {
        let (EncoderConfig { width, norm_epsilon, .. }, [weights, biases]) = (*self.config, &norm.0);
        let inputs = reserve_values(&mut self.scratch.inputs, residual.len());
        for (row, target) in residual.chunks_exact(width).zip(inputs.chunks_exact_mut(width)) {
            self.kernels.apply_layer_norm(row, [weights, biases], norm_epsilon, target);
        }
        inputs
    }

    fn add_product(&mut self, matrix: &WordMatrix, residual: &mut [f32]) {
        let (width, stride) = (self.config.width, matrix.get_output_stride());
        let products = reserve_values(&mut self.scratch.products, residual.len() / width * stride);
        self.kernels.multiply_words(&self.scratch.words, matrix, products);
        add_rows(residual, width, products.chunks_exact(stride));
    }

    /// `residual` is zero, and has the rows of the patches from `first_patch` on.
    pub fn embed_patches(&mut self, raster: &Raster, first_patch: usize, residual: &mut [f32]) {
        let EncoderConfig { width, patch_size, .. } = *self.config;
        let (row_count, column_count, input_count) =
            (residual.len() / width, raster.width / patch_size, 3 * patch_size.pow(2));
        let inputs = reserve_values(&mut self.scratch.inputs, row_count * input_count);
        for (patch, input) in (first_patch..).zip(inputs.chunks_exact_mut(input_count)) {
            let corner = (patch / column_count * raster.width + patch % column_count) * patch_size;
            for (line_index, line) in input.chunks_exact_mut(patch_size).enumerate() {
                let samples =
                    &raster.get_plane(line_index / patch_size)[corner + line_index % patch_size * raster.width..];
                line.iter_mut().zip(samples).for_each(|(value, &sample)| *value = f32::from(sample) / 127.5 - 1.0);
            }
        }
        self.quantize_inputs(row_count, input_count);
        self.add_product(&self.weights.patch_embedding, residual);
        add_rows(residual, width, self.weights.position_embedding[first_patch * width..].chunks_exact(width));
    }

    pub fn project_qkv(&mut self, layer: &LayerWeights, residual: &[f32], qkv: &mut [f32]) {
        self.normalize_rows(&layer.attention_norm, residual);
        self.quantize_inputs(residual.len() / self.config.width, self.config.width);
        self.kernels.multiply_words(&self.scratch.words, &layer.qkv, qkv);
    }

    /// `qkv` has a row of `stride` values for every patch.
    pub fn pack_head(&mut self, qkv: &[f32], stride: usize, head_index: usize, head: &mut HeadMatrices) {
        let (width, patch_count) = (self.config.width, qkv.len() / stride);
        let head_size = width / self.config.head_count;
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

    /// Writes the attention of the queries in `qkv` to `inputs`.
    fn attend_to_heads(&mut self, heads: &[HeadMatrices], qkv: &[f32], stride: usize) {
        let (kernels, width, Scratch { words, inputs, products, scores }) =
            (self.kernels, self.config.width, &mut *self.scratch);
        let head_size = width / heads.len();
        let outputs = reserve_values(inputs, qkv.len() / stride * width);
        for (first_channel, HeadMatrices { keys, values }) in (0..).step_by(head_size).zip(heads) {
            let [score_stride, value_stride] = [keys, values].map(WordMatrix::get_output_stride);
            for (qkv, outputs) in qkv.chunks(SCORE_ROW_COUNT * stride).zip(outputs.chunks_mut(SCORE_ROW_COUNT * width))
            {
                let (row_count, patch_count) = (qkv.len() / stride, keys.get_output_count());
                words.set_rows(kernels, head_size, qkv.chunks_exact(stride).map(|row| &row[first_channel..]));
                words.scale_rows(std::iter::repeat(1.0 / (head_size as f32).sqrt()));
                let scores = reserve_values(scores, row_count * score_stride);
                kernels.multiply_words(words, keys, scores);
                let mut factors = [0.0; SCORE_ROW_COUNT];
                for (row, factor) in scores.chunks_exact_mut(score_stride).zip(&mut factors) {
                    *factor = 1.0 / kernels.exponentiate_scores(&mut row[..patch_count]);
                }
                words.set_rows(kernels, patch_count, scores.chunks_exact(score_stride));
                words.scale_rows(factors);
                let products = reserve_values(products, row_count * value_stride);
                kernels.multiply_words(words, values, products);
                for (output, product) in outputs.chunks_exact_mut(width).zip(products.chunks_exact(value_stride)) {
                    output[first_channel..][..head_size].copy_from_slice(&product[..head_size]);
                }
            }
        }
    }

    /// Adds the attention and the MLP of `layer` to `residual`. `qkv` has the same rows.
    pub fn complete_layer(&mut self, layer: &LayerWeights, heads: &[HeadMatrices], qkv: &[f32], residual: &mut [f32]) {
        let EncoderConfig { width, mlp_width, .. } = *self.config;
        let (row_count, stride) = (residual.len() / width, layer.up.get_output_stride());
        self.attend_to_heads(heads, qkv, layer.qkv.get_output_stride());
        self.quantize_inputs(row_count, width);
        self.add_product(&layer.output, residual);

        self.normalize_rows(&layer.mlp_norm, residual);
        self.quantize_inputs(row_count, width);
        let products = reserve_values(&mut self.scratch.products, row_count * stride);
        self.kernels.multiply_words(&self.scratch.words, &layer.up, products);
        self.kernels.apply_tanh_gelu(products);
        self.scratch.words.set_rows(self.kernels, mlp_width, products.chunks_exact(stride));
        self.add_product(&layer.down, residual);
    }

    pub fn apply_output_norm(&mut self, residual: &mut [f32]) {
        let values = self.normalize_rows(&self.weights.output_norm, residual);
        residual.copy_from_slice(values);
    }

    /// Writes the rows from `first_row` on. `states` has every patch of a grid with `column_count` columns.
    pub fn project_output(&mut self, states: &[f32], column_count: usize, first_row: usize, output: &mut [f32]) {
        let EncoderConfig { width, merge_size, output_size, .. } = *self.config;
        let (row_count, input_count) = (output.len() / output_size, merge_size.pow(2) * width);
        let inputs = reserve_values(&mut self.scratch.inputs, row_count * input_count);
        let cell_column_count = column_count / merge_size;
        for (cell, input) in (first_row..).zip(inputs.chunks_exact_mut(input_count)) {
            let corner = (cell / cell_column_count * column_count + cell % cell_column_count) * merge_size;
            for (line_index, line) in input.chunks_exact_mut(merge_size * width).enumerate() {
                line.copy_from_slice(&states[(corner + line_index * column_count) * width..][..line.len()]);
            }
        }
        self.quantize_inputs(row_count, input_count);
        let stride = self.weights.projection.get_output_stride();
        let products = reserve_values(&mut self.scratch.products, row_count * stride);
        self.kernels.multiply_words(&self.scratch.words, &self.weights.projection, products);
        for (row, product) in output.chunks_exact_mut(output_size).zip(products.chunks_exact(stride)) {
            row.copy_from_slice(&product[..output_size]);
        }
    }
}
