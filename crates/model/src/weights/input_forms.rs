//! The forms of the normalized residual that the whole model reads, so that all ranks agree on what to exchange.

use caldera_checkpoint::{Checkpoint, Tensor};
use caldera_kernels::ActivationForms;

use super::region::{Encoding, Region};
use crate::mixers::list_input_matrices;

#[derive(Clone, Copy, Debug)]
pub struct InputForms {
    pub attention: ActivationForms,
    /// Without those of the router, which only the root of a row runs.
    pub mlp: ActivationForms,
}

fn combine_forms<'a>(tensors: impl Iterator<Item = &'a Tensor>) -> ActivationForms {
    let get_type = |tensor: &Tensor| Region::new(tensor.clone(), Encoding::Packed).get_layout().weight_type;
    tensors.fold(ActivationForms::default(), |forms, tensor| forms | get_type(tensor).get_activation_forms())
}

impl InputForms {
    pub(super) fn new(checkpoint: &Checkpoint) -> Self {
        let layers = &checkpoint.get_tensors().layers;
        let mlps = layers.iter().flat_map(|layer| layer.dense.iter().chain(&layer.experts));
        Self {
            attention: combine_forms(layers.iter().flat_map(|layer| list_input_matrices(&layer.mixer))),
            mlp: combine_forms(mlps.flat_map(|mlp| [&mlp.gate, &mlp.up])),
        }
    }
}
