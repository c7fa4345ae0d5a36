//! The configuration and the tensors of a model's image encoder.

use crate::tensor::Tensor;

/// A pre-norm transformer over the patches of one tile, and the stages that turn its output into rows of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct EncoderConfig {
    /// The placeholder whose embeddings the encoder's rows replace.
    pub image_token_id: u32,
    pub width: usize,
    pub head_count: usize,
    /// The side of a patch, in pixels.
    pub patch_size: usize,
    /// A patch is repeated this many times, as the frames of a video.
    pub frame_count: usize,
    /// The mean and the standard deviation of red, green and blue, on a scale from 0 to 1.
    pub color_statistics: [[f32; 3]; 2],
    /// Of a RoPE whose first angles follow a patch's row, and the others its column.
    pub rope_base: Option<f64>,
    /// Bounds the operands of every gated product.
    pub gate_limit: f32,
    /// A square of this many patches on each side is a *cell*, which yields one row. Missing patches are zero.
    pub merge_size: usize,
    /// Whether the values of a cell are ordered by channel and then by patch, instead of the reverse.
    pub is_channel_major: bool,
    pub tiling: Tiling,
}

/// How an image becomes tiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
pub enum Tiling {
    /// The image is resized to `longest_edge`. With `is_split`, squares of its parts precede the square of the whole image.
    Squares { tile_size: usize, longest_edge: usize, is_split: bool },
    /// One tile of whole cells, which is black to the right of the image and below it.
    Padded { min_token_count: usize, max_token_count: usize },
    /// One tile of whole patches, which is grey around the image. Its rows have `EncoderModel::markers`.
    Centered { min_pixel_count: usize, max_token_count: usize },
}

#[derive(Clone, Debug)]
pub struct AffineTensors {
    pub weight: Tensor,
    pub bias: Option<Tensor>,
}

/// A layer norm if it has a bias, and otherwise an RMS norm.
#[derive(Clone, Debug)]
pub struct NormTensors {
    pub affine: AffineTensors,
    pub epsilon: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Activation {
    #[default]
    None,
    TanhGelu,
    ExactGelu,
    /// The first half of the outputs is the gate of the second, as in the MLPs of the model.
    Gate,
}

/// A product, an optional norm, and an activation.
#[derive(Clone, Debug)]
pub struct StageTensors {
    /// The matrix has the rows of all of them.
    pub parts: Vec<AffineTensors>,
    pub norm: Option<NormTensors>,
    pub activation: Activation,
}

#[derive(Clone, Debug)]
pub struct EncoderLayerTensors {
    pub attention_norm: NormTensors,
    /// Its outputs are the queries, the keys and the values.
    pub qkv: StageTensors,
    /// For each head of the queries and of the keys, or none.
    pub head_norms: Vec<NormTensors>,
    pub output: StageTensors,
    pub mlp_norm: NormTensors,
    pub up: StageTensors,
    pub down: StageTensors,
}

#[derive(Clone, Debug)]
pub struct EncoderModel {
    pub config: EncoderConfig,
    /// Its inputs are ordered by color, by frame, and by row and column of the patch.
    pub patch_embedding: StageTensors,
    /// One row for each patch of a tile.
    pub position_embedding: Option<Tensor>,
    pub layers: Vec<EncoderLayerTensors>,
    pub output_norm: NormTensors,
    /// From the values of a cell to a row of the model.
    pub output_stages: Vec<StageTensors>,
    /// The rows before the image, after each of its rows of cells, and after the image. Or none.
    pub markers: Vec<Tensor>,
}

impl StageTensors {
    pub(crate) fn new(parts: impl Into<Vec<AffineTensors>>, activation: Activation) -> Self {
        Self { parts: parts.into(), norm: None, activation }
    }

    /// Returns the number of rows of the matrix.
    pub fn count_products(&self) -> usize {
        self.parts.iter().map(|part| part.weight.row_count).sum()
    }

    pub fn get_input_count(&self) -> usize {
        self.parts[0].weight.column_count
    }
}

impl EncoderModel {
    /// The order defines the tensor indexes, which are part of stored data.
    pub(crate) fn list_tensors_mut(&mut self) -> Vec<&mut Tensor> {
        let Self { config: _, patch_embedding, position_embedding, layers, output_norm, output_stages, markers } = self;
        let (mut stages, mut norms) = (vec![patch_embedding], vec![output_norm]);
        for EncoderLayerTensors { attention_norm, qkv, head_norms, output, mlp_norm, up, down } in layers {
            stages.extend([qkv, output, up, down]);
            norms.extend([attention_norm, mlp_norm].into_iter().chain(head_norms));
        }
        let mut parts = Vec::new();
        for stage in stages.into_iter().chain(output_stages) {
            parts.extend(&mut stage.parts);
            norms.extend(&mut stage.norm);
        }
        parts.extend(norms.into_iter().map(|norm| &mut norm.affine));
        let tensors = parts.into_iter().flat_map(|AffineTensors { weight, bias }| [weight].into_iter().chain(bias));
        tensors.chain(position_embedding).chain(markers).collect()
    }

    pub fn list_tensors(&self) -> Vec<Tensor> {
        self.clone().list_tensors_mut().into_iter().map(|tensor| tensor.clone()).collect()
    }
}
