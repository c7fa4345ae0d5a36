//! The weights of an encoder, with a checksum for each part.

use caldera_checkpoint::{
    Activation, AffineTensors, CheckpointError, EncoderLayerTensors, EncoderModel, NormTensors, StageTensors, Tensor,
    run_in_parallel,
};
use caldera_kernels::{Kernels, PANEL_WIDTH, WordMatrix, WordRows};

type Result<T> = std::result::Result<T, CheckpointError>;

#[derive(Default)]
pub struct Norm {
    pub weights: Vec<f32>,
    /// `None` for an RMS norm.
    pub biases: Option<Vec<f32>>,
    pub epsilon: f32,
}

/// See `StageTensors`.
#[derive(Default)]
pub struct Stage {
    pub matrix: WordMatrix,
    pub norm: Option<Norm>,
    pub activation: Activation,
}

/// See `EncoderLayerTensors`.
#[derive(Default)]
pub struct LayerWeights {
    pub attention_norm: Norm,
    pub qkv: Stage,
    pub head_norms: Vec<Norm>,
    pub output: Stage,
    pub mlp_norm: Norm,
    pub up: Stage,
    pub down: Stage,
}

/// See `EncoderModel`.
pub struct EncoderWeights {
    pub patch_embedding: Stage,
    /// Empty if the encoder has none.
    pub position_embedding: Vec<f32>,
    pub layers: Vec<LayerWeights>,
    pub output_norm: Norm,
    pub output_stages: Vec<Stage>,
    pub markers: Vec<Vec<f32>>,
    /// Of each of `list_parts`.
    pub checksums: Vec<u32>,
}

impl Norm {
    fn load(NormTensors { affine: AffineTensors { weight, bias }, epsilon }: &NormTensors) -> Result<Self> {
        Ok(Self {
            weights: weight.read_values()?,
            biases: bias.as_ref().map(Tensor::read_values).transpose()?,
            epsilon: *epsilon,
        })
    }
}

impl Stage {
    fn load(kernels: Kernels, tensors: &StageTensors) -> Result<Self> {
        let (mut matrix, mut rows, mut first_output) = (WordMatrix::default(), WordRows::default(), 0);
        let width = tensors.get_input_count();
        matrix.reset(tensors.count_products(), width);
        for AffineTensors { weight, bias } in &tensors.parts {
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
        Ok(Self { matrix, norm: tensors.norm.as_ref().map(Norm::load).transpose()?, activation: tensors.activation })
    }

    /// Returns the length of a row after the activation.
    pub fn get_output_count(&self) -> usize {
        self.matrix.get_output_count() / if self.activation == Activation::Gate { 2 } else { 1 }
    }

    /// Returns the multiply-adds for one row.
    pub fn count_operations(&self) -> usize {
        self.matrix.get_output_count() * self.matrix.get_width()
    }
}

impl LayerWeights {
    fn load(kernels: Kernels, tensors: &EncoderLayerTensors) -> Result<Self> {
        Ok(Self {
            attention_norm: Norm::load(&tensors.attention_norm)?,
            qkv: Stage::load(kernels, &tensors.qkv)?,
            head_norms: tensors.head_norms.iter().map(Norm::load).collect::<Result<_>>()?,
            output: Stage::load(kernels, &tensors.output)?,
            mlp_norm: Norm::load(&tensors.mlp_norm)?,
            up: Stage::load(kernels, &tensors.up)?,
            down: Stage::load(kernels, &tensors.down)?,
        })
    }

    pub fn list_stages(&self) -> [&Stage; 4] {
        [&self.qkv, &self.output, &self.up, &self.down]
    }
}

impl EncoderWeights {
    pub fn load(model: &EncoderModel, kernels: Kernels, thread_count: usize) -> Result<Self> {
        let mut layers = Vec::from_iter(model.layers.iter().map(|_| LayerWeights::default()));
        run_in_parallel(thread_count, layers.iter_mut().zip(&model.layers), |(): &mut (), (layer, tensors)| {
            LayerWeights::load(kernels, tensors).map(|weights| *layer = weights)
        })?;
        let mut weights = Self {
            patch_embedding: Stage::load(kernels, &model.patch_embedding)?,
            position_embedding: model.position_embedding.as_ref().map_or(Ok(Vec::new()), Tensor::read_values)?,
            layers,
            output_norm: Norm::load(&model.output_norm)?,
            output_stages: model
                .output_stages
                .iter()
                .map(|stage| Stage::load(kernels, stage))
                .collect::<Result<_>>()?,
            markers: model.markers.iter().map(Tensor::read_values).collect::<Result<_>>()?,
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
        model.list_tensors().iter().chain(&model.position_embedding).map(count_bytes).sum()
    }

    /// Returns all bytes on which the encoder's output depends, in parts that are not empty.
    pub fn list_parts(&self) -> Vec<&[u8]> {
        let stages = self
            .layers
            .iter()
            .flat_map(LayerWeights::list_stages)
            .chain([&self.patch_embedding])
            .chain(&self.output_stages);
        let layer_norms = self
            .layers
            .iter()
            .flat_map(|layer| [&layer.attention_norm, &layer.mlp_norm].into_iter().chain(&layer.head_norms));
        let norms = layer_norms.chain([&self.output_norm]).chain(stages.clone().flat_map(|stage| &stage.norm));
        let norm_vectors = norms.flat_map(|norm| [&norm.weights].into_iter().chain(&norm.biases));
        let vectors =
            norm_vectors.chain(&self.markers).chain([&self.position_embedding]).filter(|values| !values.is_empty());
        stages
            .flat_map(|stage| stage.matrix.list_bytes())
            .chain(vectors.map(|values| bytemuck::cast_slice(values)))
            .collect()
    }
}
