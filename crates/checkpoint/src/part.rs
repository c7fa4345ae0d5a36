//! Divides a model into parts that can be loaded one at a time.

use crate::attention::AttentionKind;
use crate::binding::BoundModel;
use crate::config::ModelConfig;
use crate::roles::ModelTensors;
use crate::tensor::Tensor;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ModelPart {
    Embedding,
    Layer(usize),
    OutputHead,
}

impl ModelPart {
    /// Returns the parts in the order of the forward pass.
    pub fn list_parts(layer_count: usize) -> impl Iterator<Item = Self> {
        [Self::Embedding].into_iter().chain((0..layer_count).map(Self::Layer)).chain([Self::OutputHead])
    }

    /// See `Checkpoint::select_part`.
    pub(crate) fn select_model(self, config: &ModelConfig, tensors: &ModelTensors) -> BoundModel {
        let layers = if let Self::Layer(index) = self { index..index + 1 } else { 0..0 };
        let select_rows = |tensor: &Tensor, part| if self == part { tensor.clone() } else { tensor.select_rows(0..1) };
        let mut part_tensors = ModelTensors {
            embedding: select_rows(&tensors.embedding, Self::Embedding),
            prediction: None,
            layers: tensors.layers[layers.clone()].to_vec(),
            output_norm: tensors.output_norm.clone(),
            output: select_rows(&tensors.output, Self::OutputHead),
        };
        let vocabulary_size = if self == Self::OutputHead { config.vocabulary_size } else { 1 };
        let mut config = ModelConfig { layer_count: layers.len(), vocabulary_size, ..config.clone() };
        if let Some(experts) = &mut config.experts {
            experts.leading_dense_layer_count = experts.leading_dense_layer_count.saturating_sub(layers.start);
        }
        match &mut config.attention {
            AttentionKind::Grouped { layers_without_rope } => {
                layers_without_rope.retain(|index| layers.contains(index));
                layers_without_rope.iter_mut().for_each(|index| *index -= layers.start);
            }
            AttentionKind::Windowed(window) => window.is_windowed = window.is_windowed[layers].to_vec(),
            AttentionKind::Compressed(config) => config.select_part(layers, &tensors.layers, &mut part_tensors.layers),
            AttentionKind::Latent(latent) => {
                if let Some(indexer) = &mut latent.indexer {
                    indexer.has_indexer = indexer.has_indexer[layers.clone()].to_vec();
                }
                latent.delta.iter_mut().for_each(|delta| delta.is_delta = delta.is_delta[layers.clone()].to_vec());
            }
        }
        BoundModel { config, tensors: part_tensors }
    }
}
