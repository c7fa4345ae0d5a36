//! One rank's part of a model.

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{ActivationForms, Kernels, KvShape};

use crate::{Numerics, RankShare, RankWeights};

/// The immutable part of one rank's model.
pub struct ModelShard {
    pub config: ModelConfig,
    pub share: RankShare,
    pub weights: RankWeights,
    pub kernels: Kernels,
    pub numerics: Numerics,
}

impl ModelShard {
    pub fn get_activation_forms(&self) -> ActivationForms {
        self.numerics.precision.extend_forms(self.weights.get_activation_forms())
    }

    pub fn get_kv_shape(&self) -> KvShape {
        KvShape {
            kv_type: self.numerics.kv_type,
            layer_count: self.config.layer_count,
            kv_head_count: self.share.kv_heads.len(),
            head_size: self.config.head_size,
        }
    }
}
