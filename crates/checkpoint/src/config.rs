//! The format-independent hyperparameters that the forward pass consumes.

use caldera_kernels::{MAX_HEAD_SIZE, Rope};

use crate::architecture::Architecture;
use crate::attention::AttentionKind;
use crate::error::{Result, ensure};
use crate::streams::StreamConfig;

/// Upper bound of every dimension. It keeps products of two dimensions far from overflow.
const MAX_DIMENSION: usize = 1 << 24;
/// Configurations have lists with one entry for each layer.
const MAX_LAYER_COUNT: usize = 4096;

#[derive(Clone, Debug, PartialEq)]
pub struct ModelConfig {
    pub architecture: Architecture,
    /// Excludes multi-token-prediction layers.
    pub layer_count: usize,
    pub hidden_size: usize,
    pub head_count: usize,
    /// The unit in which ranks store KV. It is 1 for latent attention.
    pub kv_head_count: usize,
    /// Of queries and keys.
    pub head_size: usize,
    pub value_size: usize,
    pub attention: AttentionKind,
    pub vocabulary_size: usize,
    pub context_length: usize,
    pub norm_epsilon: f32,
    pub rope: Rope,
    /// Multiplies the dot product of a query and a key.
    pub attention_scale: f32,
    pub embedding_multiplier: f32,
    /// Multiplies the attention output (including its bias) and the MLP output before they are added to the residual.
    pub residual_multiplier: f32,
    pub logit_multiplier: f32,
    /// Width of the MLP of a dense layer.
    pub ffn_size: usize,
    /// In every MLP, the greatest gate product and the greatest magnitude of the up product. Infinite in most models.
    pub gate_limit: f32,
    pub experts: Option<ExpertConfig>,
    /// `None` for one residual stream.
    pub streams: Option<StreamConfig>,
}

/// Routing: score all router logits; select the `active_count` highest of score plus selection bias; take the selected
/// scores without the bias; divide them by their sum if `normalize_weights`; multiply them by `weight_scale`.
#[derive(Clone, Debug, PartialEq)]
pub struct ExpertConfig {
    pub expert_count: usize,
    pub active_count: usize,
    /// The experts form this many consecutive groups. A row chooses only from the `active_group_count` groups whose two
    /// highest selection scores have the greatest sum.
    pub group_count: usize,
    pub active_group_count: usize,
    pub ffn_size: usize,
    /// Width of the shared expert, which every token uses with weight 1; 0 if there is none.
    pub shared_ffn_size: usize,
    pub leading_dense_layer_count: usize,
    pub scoring: Scoring,
    pub normalize_weights: bool,
    pub weight_scale: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scoring {
    Softmax,
    Sigmoid,
    SqrtSoftplus,
}

impl ModelConfig {
    /// Returns the expert configuration of layer `layer_index`, or `None` if that layer is dense.
    pub fn get_layer_experts(&self, layer_index: usize) -> Option<&ExpertConfig> {
        self.experts.as_ref().filter(|experts| layer_index >= experts.leading_dense_layer_count)
    }

    /// Returns whether all RoPE frequencies match their checksums.
    pub fn is_rope_intact(&self) -> bool {
        self.rope.is_intact()
            && self.get_compressed().is_none_or(|config| config.rope.is_intact())
            && !matches!(&self.attention, AttentionKind::Windowed(window) if !window.rope.is_intact())
    }

    /// Returns the width of the dense MLP or shared expert of layer `layer_index`, or 0 if it has neither.
    pub fn get_dense_ffn_size(&self, layer_index: usize) -> usize {
        self.get_layer_experts(layer_index).map_or(self.ffn_size, |experts| experts.shared_ffn_size)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        validate_layer_count(self.layer_count)?;
        validate_dimension("hidden size", self.hidden_size, 32)?;
        validate_dimension("head count", self.head_count, 1)?;
        validate_dimension("KV head count", self.kv_head_count, 1)?;
        validate_dimension("vocabulary size", self.vocabulary_size, 1)?;
        validate_dimension("context length", self.context_length, 1)?;
        match self.attention {
            AttentionKind::Compressed(_) => validate_dimension("query size of a group", self.head_size, 1)?,
            _ => validate_head_size(self.head_size)?,
        }
        ensure!(
            self.head_count.is_multiple_of(self.kv_head_count),
            "head count {} is not a multiple of KV head count {}",
            self.head_count,
            self.kv_head_count
        );
        self.validate_attention()?;
        if self.get_layer_experts(0).is_none() {
            validate_dimension("FFN width", self.ffn_size, 32)?;
        }
        validate_factor("RMS norm epsilon", self.norm_epsilon.into())?;
        validate_factor("attention scale", self.attention_scale.into())?;
        validate_factor("embedding multiplier", self.embedding_multiplier.into())?;
        validate_factor("residual multiplier", self.residual_multiplier.into())?;
        validate_factor("logit multiplier", self.logit_multiplier.into())?;
        ensure!(self.gate_limit > 0.0, "swiglu_limit {} is not positive", self.gate_limit);
        self.streams.iter().try_for_each(StreamConfig::validate)?;
        let Some(experts) = &self.experts else { return Ok(()) };
        validate_dimension("expert count", experts.expert_count, 1)?;
        validate_dimension("expert FFN width", experts.ffn_size, 32)?;
        if experts.shared_ffn_size > 0 {
            validate_dimension("shared expert FFN width", experts.shared_ffn_size, 32)?;
        }
        ensure!(
            (1..=experts.expert_count).contains(&experts.active_count),
            "active expert count {} is outside 1..={}",
            experts.active_count,
            experts.expert_count
        );
        let ExpertConfig { expert_count, active_count, group_count, active_group_count, .. } = *experts;
        ensure!(
            group_count == 1
                || (expert_count.is_multiple_of(group_count)
                    && expert_count / group_count >= 2
                    && (active_count.div_ceil(expert_count / group_count)..=group_count).contains(&active_group_count)),
            "{active_count} of {expert_count} experts cannot be chosen from {active_group_count} of {group_count} groups"
        );
        validate_factor("expert weight scale", experts.weight_scale.into())
    }
}

pub(crate) fn validate_layer_count(layer_count: usize) -> Result<usize> {
    ensure!((1..=MAX_LAYER_COUNT).contains(&layer_count), "layer count {layer_count} is outside 1..={MAX_LAYER_COUNT}");
    Ok(layer_count)
}

pub(crate) fn validate_dimension(name: &str, value: usize, multiple: usize) -> Result<()> {
    ensure!((1..=MAX_DIMENSION).contains(&value), "{name} {value} is outside 1..={MAX_DIMENSION}");
    ensure!(
        value.is_multiple_of(multiple),
        "{name} {value} is not a multiple of {multiple}, as every rank count needs"
    );
    Ok(())
}

pub(crate) fn validate_head_size(head_size: usize) -> Result<()> {
    ensure!(head_size <= MAX_HEAD_SIZE, "head size {head_size} exceeds {MAX_HEAD_SIZE}");
    validate_dimension("head size", head_size, 2)
}

pub(crate) fn validate_factor(name: &str, value: f64) -> Result<()> {
    ensure!(value.is_finite() && value > 0.0, "{name} {value} is not a positive finite number");
    Ok(())
}

pub(crate) fn compute_default_attention_scale(head_size: usize) -> f64 {
    1.0 / libm::sqrt(head_size as f64)
}
