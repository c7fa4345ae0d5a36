//! The weights of an encoder, with a checksum for each part.

use caldera_checkpoint::{AffineTensors, CheckpointError, EncoderLayerTensors, EncoderModel, Tensor, run_in_parallel};
use caldera_kernels::{Kernels, PANEL_WIDTH, WordMatrix, WordRows};

/// The weights and the biases of a layer norm.
#[derive(Default)]
pub struct Norm(pub [Vec<f32>; 2]);

#[derive(Default)]
pub struct LayerWeights {
    pub attention_norm: Norm,
    /// The outputs are the queries, the keys and the values.
    pub qkv: WordMatrix,
    pub output: WordMatrix,
    pub mlp_norm: Norm,
    pub up: WordMatrix,
    pub down: WordMatrix,
}

pub struct EncoderWeights {
    pub patch_embedding: WordMatrix,
    pub position_embedding: Vec<f32>,
    pub layers: Vec<LayerWeights>,
    pub output_norm: Norm,
    pub projection: WordMatrix,
    /// Of each of `list_parts`.
    pub checksums: Vec<u32>,
}

fn load_norm(AffineTensors { weight, bias }: &AffineTensors) -> Result<Norm, CheckpointError> {
    let biases = bias.as_ref().map(Tensor::read_values).transpose()?;
    Ok(Norm([weight.read_values()?, biases.unwrap_or_else(|| vec![0.0; weight.column_count])]))
}

/// Returns one matrix with the rows of all `parts`.
fn load_matrix(kernels: Kernels, parts: &[AffineTensors]) -> Result<WordMatrix, CheckpointError> {
    let (mut matrix, mut rows, mut first_output) = (WordMatrix::default(), WordRows::default(), 0);
    let width = parts[0].weight.column_count;
    matrix.reset(parts.iter().map(|part| part.weight.row_count).sum(), width);
    for AffineTensors { weight, bias } in parts {
        let batch_row_count = PANEL_WIDTH.next_multiple_of(weight.get_row_alignment());
        for first_row in (0..weight.row_count).step_by(batch_row_count) {
            let values =
                weight.select_rows(first_row..weight.row_count.min(first_row + batch_row_count)).read_values()?;
            rows.set_rows(kernels, width, values.chunks_exact(width));
            matrix.write_rows(first_output + first_row, &rows);
        }
        if let Some(bias) = bias {
            matrix.get_biases_mut()[first_output..][..weight.row_count].copy_from_slice(&bias.read_values()?);
        }
        first_output += weight.row_count;
    }
    Ok(matrix)
}

impl LayerWeights {
    fn load(kernels: Kernels, tensors: &EncoderLayerTensors) -> Result<Self, CheckpointError> {
        let load_single = |part| load_matrix(kernels, std::slice::from_ref(part));
        Ok(Self {
            attention_norm: load_norm(&tensors.attention_norm)?,
            qkv: load_matrix(kernels, &tensors.qkv)?,
            output: load_single(&tensors.output)?,
            mlp_norm: load_norm(&tensors.mlp_norm)?,
            up: load_single(&tensors.up)?,
            down: load_single(&tensors.down)?,
        })
    }
}

impl EncoderWeights {
    pub fn load(model: &EncoderModel, kernels: Kernels, thread_count: usize) -> Result<Self, CheckpointError> {
        let mut layers = Vec::from_iter(model.layers.iter().map(|_| LayerWeights::default()));
        run_in_parallel(thread_count, layers.iter_mut().zip(&model.layers), |(): &mut (), (layer, tensors)| {
            LayerWeights::load(kernels, tensors).map(|weights| *layer = weights)
        })?;
        let mut weights = Self {
            patch_embedding: load_matrix(kernels, std::slice::from_ref(&model.patch_embedding))?,
            position_embedding: model.position_embedding.read_values()?,
            layers,
            output_norm: load_norm(&model.output_norm)?,
            projection: load_matrix(kernels, std::slice::from_ref(&model.projection))?,
            checksums: Vec::new(),
        };
        weights.checksums = weights.list_parts().into_iter().map(|bytes| kernels.compute_checksum(bytes)).collect();
        Ok(weights)
    }

    /// Exceeds the size of the result of `load` by a few percent at most.
    pub fn predict_byte_count(model: &EncoderModel) -> usize {
        let count_bytes = |tensor: &Tensor| match tensor.row_count {
            1 => tensor.column_count * size_of::<f32>(),
            row_count => WordMatrix::predict_byte_count(row_count, tensor.column_count),
        };
        // The position embedding has twice the size of a matrix.
        model.list_tensors().iter().chain([&model.position_embedding]).map(count_bytes).sum()
    }

    /// Returns all bytes on which the encoder's output depends.
    pub fn list_parts(&self) -> Vec<&[u8]> {
        let layers = self.layers.iter();
        let matrices = layers.clone().flat_map(|layer| [&layer.qkv, &layer.output, &layer.up, &layer.down]);
        let matrices = matrices.chain([&self.patch_embedding, &self.projection]).flat_map(WordMatrix::list_bytes);
        let norms = layers.flat_map(|layer| [&layer.attention_norm, &layer.mlp_norm]).chain([&self.output_norm]);
        let vectors = norms.flat_map(|norm| &norm.0).chain([&self.position_embedding]);
        matrices.chain(vectors.map(|values| bytemuck::cast_slice(values))).collect()
    }
}
