//! The configuration and the tensors of a model's image encoder.

use crate::tensor::Tensor;

/// A pre-norm transformer over the patches of one tile, and the projection of its output to rows of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct EncoderConfig {
    /// The placeholder whose embeddings the encoder's rows replace.
    pub image_token_id: u32,
    pub width: usize,
    pub head_count: usize,
    pub mlp_width: usize,
    pub norm_epsilon: f32,
    /// The side of a patch, in pixels.
    pub patch_size: usize,
    /// A square of this many patches on each side yields one row.
    pub merge_size: usize,
    /// The model's hidden size.
    pub output_size: usize,
    pub tiling: Tiling,
}

/// How an image becomes tiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tiling {
    /// The side of every tile, in pixels.
    pub tile_size: usize,
    /// An image is first resized to this longest edge.
    pub longest_edge: usize,
    /// Whether tiles of the image's parts precede that of the whole image.
    pub is_split: bool,
}

/// The weights and the bias of a matrix or a norm.
#[derive(Clone, Debug)]
pub struct AffineTensors {
    pub weight: Tensor,
    pub bias: Option<Tensor>,
}

#[derive(Clone, Debug)]
pub struct EncoderLayerTensors {
    pub attention_norm: AffineTensors,
    pub qkv: [AffineTensors; 3],
    pub output: AffineTensors,
    pub mlp_norm: AffineTensors,
    pub up: AffineTensors,
    pub down: AffineTensors,
}

#[derive(Clone, Debug)]
pub struct EncoderModel {
    pub config: EncoderConfig,
    /// Its inputs are ordered by color, then by row and column of the patch.
    pub patch_embedding: AffineTensors,
    /// One row for each patch of a tile.
    pub position_embedding: Tensor,
    pub layers: Vec<EncoderLayerTensors>,
    pub output_norm: AffineTensors,
    /// Its inputs are ordered by patch, then by channel.
    pub projection: AffineTensors,
}

impl EncoderModel {
    /// The order defines the tensor indexes, which are part of stored data.
    pub(crate) fn list_tensors_mut(&mut self) -> Vec<&mut Tensor> {
        let Self { config: _, patch_embedding, position_embedding, layers, output_norm, projection } = self;
        let mut parts = vec![patch_embedding];
        for EncoderLayerTensors { attention_norm, qkv: [query, key, value], output, mlp_norm, up, down } in layers {
            parts.extend([attention_norm, query, key, value, output, mlp_norm, up, down]);
        }
        parts.extend([output_norm, projection]);
        let tensors = parts.into_iter().flat_map(|AffineTensors { weight, bias }| [weight].into_iter().chain(bias));
        [position_embedding].into_iter().chain(tensors).collect()
    }

    pub fn list_tensors(&self) -> Vec<Tensor> {
        self.clone().list_tensors_mut().into_iter().map(|tensor| tensor.clone()).collect()
    }
}
