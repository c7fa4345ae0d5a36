//! The forms of the normalized residual that the whole model reads, so that all ranks agree on what to exchange.

use caldera_checkpoint::{Checkpoint, LayerTensors, Tensor};
use caldera_kernels::ActivationForms;

use super::region::{Encoding, Region};

#[derive(Clone, Copy, Debug)]
pub struct InputForms {
    pub attention: ActivationForms,
    /// Without those of the router, which only the owner of a row runs.
    pub mlp: ActivationForms,
}

fn combine_forms<'a>(tensors: impl Iterator<Item = &'a Tensor>) -> ActivationForms {
    let get_type = |tensor: &Tensor| Region::new(tensor.clone(), Encoding::Packed).get_layout().weight_type;
    tensors.fold(ActivationForms::default(), |forms, tensor| forms | get_type(tensor).get_activation_forms())
}

fn list_attention_readers(layer: &LayerTensors) -> Vec<&Tensor> {
    let query_down = layer.latent.as_ref().and_then(|latent| latent.query_down.as_ref());
    let mut tensors = vec![query_down.map_or(&layer.query, |[matrix, _]| matrix)];
    tensors.extend(layer.key_value.iter().flatten());
    if let Some(latent) = &layer.latent {
        tensors.push(&latent.kv_down);
        tensors.extend(latent.indexer.iter().flat_map(|indexer| [&indexer.query, &indexer.key, &indexer.head_weights]));
    }
    tensors
}

impl InputForms {
    pub(super) fn new(checkpoint: &Checkpoint) -> Self {
        let layers = &checkpoint.get_tensors().layers;
        let mlps = layers.iter().flat_map(|layer| layer.dense.iter().chain(&layer.experts));
        Self {
            attention: combine_forms(layers.iter().flat_map(list_attention_readers)),
            mlp: combine_forms(mlps.flat_map(|mlp| [&mlp.gate, &mlp.up])),
        }
    }
}
