//! The choices of arithmetic that affect the logits. See `journal/precision.md`.

use std::fmt;
use std::str::FromStr;

use caldera_checkpoint::{Architecture, AttentionKind, Checkpoint, GeneratedShape, ModelConfig};
use caldera_kernels::{ActivationForms, KvType, WeightType};

use crate::ModelError;

/// How finely activations and partial sums are rounded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Precision {
    /// 8-bit activations, whose error is small next to that of weights with fewer than 8 bits.
    #[default]
    Standard,
    /// About 16-bit activations, for twice the arithmetic in quantized matrices, and finer partial sums.
    High,
}

#[derive(Debug, thiserror::Error)]
#[error("precision {0:?} is unknown; available: standard, high")]
pub struct PrecisionError(String);

impl Precision {
    pub const ALL: [Self; 2] = [Self::Standard, Self::High];

    /// Returns the version in docs/numerics.md. A change of any logit or sampled token needs an unused number.
    pub fn get_numerics_version(self) -> u32 {
        match self {
            Self::Standard => 1,
            Self::High => 2,
        }
    }

    /// Nodes compare this text, so that of version 1 stays as it was released.
    pub fn describe_version(self) -> String {
        match self {
            Self::Standard => self.get_numerics_version().to_string(),
            Self::High => format!("{} (precision = {self})", self.get_numerics_version()),
        }
    }

    /// The quantum of a row's reduction is `2^(floor(log2(rms(residual))) - fraction_bits)`.
    pub fn get_fraction_bits(self) -> u32 {
        match self {
            Self::Standard => 14,
            Self::High => 16,
        }
    }

    /// Returns the forms to store for matrices that need `forms`.
    pub fn extend_forms(self, forms: ActivationForms) -> ActivationForms {
        ActivationForms { remainder: forms.quantized && self == Self::High, ..forms }
    }
}

impl fmt::Display for Precision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Standard => "standard",
            Self::High => "high",
        })
    }
}

impl FromStr for Precision {
    type Err = PrecisionError;

    fn from_str(name: &str) -> Result<Self, PrecisionError> {
        let is_match = |precision: &Self| precision.to_string().eq_ignore_ascii_case(name.trim());
        Self::ALL.into_iter().find(is_match).ok_or_else(|| PrecisionError(name.to_owned()))
    }
}

/// Returns the KV type for a new installation, if it differs from the default. Trained 4-bit weights of these architectures
/// were measured with it, in `journal/attention-8bit.md`. A file of random weights belongs to no such family.
pub fn recommend_kv_type(checkpoint: &Checkpoint) -> Option<KvType> {
    use WeightType::*;
    let is_measured = matches!(
        checkpoint.get_config().architecture,
        Architecture::Llama | Architecture::GraniteMoe | Architecture::SmolLm3
    );
    // A Q4_K_M file has Q5_0 matrices if their widths are no multiple of 256.
    let is_4_bit =
        matches!(checkpoint.get_tensors().find_main_weight_type(), Q4_0 | Q4_1 | Q4K | IQ4NL | IQ4XS | MXFP4 | Q5_0);
    (is_measured && is_4_bit && GeneratedShape::from_name(checkpoint.get_name()).is_err()).then_some(KvType::All8)
}

/// With the model and a request's tokens, these determine the logits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Numerics {
    pub precision: Precision,
    pub kv_type: KvType,
}

impl Numerics {
    /// An absent `precision` follows the weights of `checkpoint`, and an absent `kv_type` follows the precision.
    pub fn resolve(
        checkpoint: &Checkpoint,
        precision: Option<Precision>,
        kv_type: Option<KvType>,
    ) -> Result<Self, ModelError> {
        let is_mostly_8_bit = checkpoint.get_tensors().is_mostly_8_bit_or_wider();
        let precision = precision.unwrap_or(if is_mostly_8_bit { Precision::High } else { Precision::Standard });
        let default_kv_type = match precision {
            Precision::Standard => KvType::K12V8,
            Precision::High => KvType::K16V16,
        };
        let numerics = Self { precision, kv_type: kv_type.unwrap_or(default_kv_type) };
        numerics.check_model(checkpoint.get_config()).map(|()| numerics)
    }

    /// Fails if the model's kind of attention lacks the KV type.
    pub fn check_model(self, config: &ModelConfig) -> Result<(), ModelError> {
        match (self.kv_type, &config.attention) {
            (KvType::All8, AttentionKind::Windowed(_)) => Err(ModelError::UnsupportedKvType { kind: "windowed" }),
            (KvType::All8, AttentionKind::Latent(_)) => Err(ModelError::UnsupportedKvType { kind: "latent" }),
            (KvType::All8, AttentionKind::Compressed(_)) => Err(ModelError::UnsupportedKvType { kind: "compressed" }),
            _ => Ok(()),
        }
    }
}
