//! One rank's part of a model.

use caldera_checkpoint::{Checkpoint, ModelConfig};
use caldera_kernels::{ActivationForms, Kernels, KvShape, KvType, MismatchFlag};

use crate::cost::ModelWork;
use crate::{ModelError, Numerics, RankShare, RankWeights, get_kv_shape};

/// The immutable part of one rank's model.
pub struct ModelShard {
    pub config: ModelConfig,
    pub share: RankShare,
    pub weights: RankWeights,
    pub kernels: Kernels,
    pub numerics: Numerics,
    pub work: ModelWork,
    /// If `Some`, each pass totals this rank's partial sums again before it reduces them, and sets the flag if they differ
    /// from their checksum. That locates a recurring `CollectiveError::ChecksumMismatch`, but reads all sums once more, so
    /// it is `None` until there was one. See journal/sum-checksum.md.
    pub sum_mismatch_flag: Option<MismatchFlag>,
}

impl ModelShard {
    /// `weights` are those of `share` in `checkpoint`.
    pub fn new(
        checkpoint: &Checkpoint,
        share: RankShare,
        mut weights: RankWeights,
        kernels: Kernels,
        numerics: Numerics,
    ) -> Result<Self, ModelError> {
        numerics.check_model(checkpoint.get_config())?;
        if numerics.kv_type == KvType::All8 {
            weights.load_balance_factors(checkpoint, &share)?;
            checkpoint.verify_unchanged()?;
        }
        let (config, work) = (checkpoint.get_config().clone(), ModelWork::new(checkpoint, numerics));
        Ok(Self { config, share, weights, kernels, numerics, work, sum_mismatch_flag: None })
    }

    pub fn get_activation_forms(&self) -> ActivationForms {
        self.numerics.precision.extend_forms(self.weights.get_activation_forms())
    }

    pub fn get_kv_shape(&self) -> KvShape {
        get_kv_shape(&self.config, self.numerics.kv_type, self.share.kv_heads.len())
    }

    /// Applies the output norm to a row of `BatchState::list_hidden_states`. A multi-token-prediction layer reads the
    /// result, both from the model and from its own previous step.
    pub fn normalize_hidden_state(&self, hidden_state: &[f32]) -> impl Iterator<Item = f32> {
        let mean_square = hidden_state.iter().map(|value| value * value).sum::<f32>() / hidden_state.len() as f32;
        let factor = 1.0 / (mean_square + self.config.norm_epsilon).sqrt();
        hidden_state.iter().zip(&*self.weights.output_norm).map(move |(value, weight)| value * factor * weight)
    }
}
