//! The shapes of generated models, and their GGUF hyperparameters.

use caldera_kernels::WeightType;

use crate::architecture::Architecture;
use crate::error::{Result, ensure, refusal};
use crate::gguf::Metadata;

/// The types of the matrices, except routers. A K-quant is replaced by Q8_0 in rows that are not a multiple of 256.
#[derive(Clone, Debug, PartialEq)]
pub enum WeightTypeMix {
    Uniform(WeightType),
    /// The matrices take these types in turn, in file order.
    Cycle(Vec<WeightType>),
}

/// Biases, norms, multipliers, shared experts and partial RoPE follow the published models of `architecture`.
#[derive(Clone, Debug, PartialEq)]
pub struct GeneratedShape {
    pub name: String,
    pub architecture: Architecture,
    pub layer_count: usize,
    pub hidden_size: usize,
    pub head_count: usize,
    pub kv_head_count: usize,
    pub head_size: usize,
    /// Width of the dense MLP and of each expert.
    pub ffn_size: usize,
    /// Ignored for a dense architecture, as is `active_expert_count`.
    pub expert_count: usize,
    pub active_expert_count: usize,
    /// At least 512.
    pub vocabulary_size: usize,
    pub context_length: usize,
    pub has_tied_embeddings: bool,
    pub weight_types: WeightTypeMix,
    /// The standard deviation of the logarithm of a router row's norm. 0 gives uniform routing.
    pub routing_skew: f32,
    /// Added to the logit of token `t + 1` if the final hidden state is the embedding of token `t`.
    pub successor_logit: f32,
}

impl GeneratedShape {
    pub const PRESET_NAMES: [&str; 7] =
        ["narrow-96", "wide-moe", "full-width", "full-width-draft", "rank-pair", "tiny", "tiny-moe"];

    /// `narrow-96` (183 MB) has 96 layers, so it is bound by collective latency. `wide-moe` (5.8 GB) has four layers
    /// shaped like those of Qwen3-235B. `full-width` (23 GB) is 4 of the 96 layers of a 1T model, and
    /// `full-width-draft` (26 MB) is its draft model. `rank-pair` (12 GB) is the part of 8 such layers that 2 of 8 ranks
    /// own. `tiny` and `tiny-moe` (under 2 MB) are for tests.
    pub fn from_name(name: &str) -> Result<Self> {
        let narrow = Self {
            name: name.to_owned(),
            architecture: Architecture::Llama,
            layer_count: 96,
            hidden_size: 512,
            head_count: 16,
            kv_head_count: 4,
            head_size: 32,
            ffn_size: 1536,
            expert_count: 8,
            active_expert_count: 2,
            vocabulary_size: 32_768,
            context_length: 65_536,
            has_tied_embeddings: false,
            weight_types: WeightTypeMix::Uniform(WeightType::Q4_0),
            routing_skew: 0.0,
            successor_logit: 0.0,
        };
        let wide_moe = Self {
            architecture: Architecture::Qwen3Moe,
            layer_count: 4,
            hidden_size: 4096,
            head_count: 64,
            head_size: 128,
            expert_count: 128,
            active_expert_count: 8,
            ..narrow.clone()
        };
        let full_width = Self { hidden_size: 7168, expert_count: 310, ..wide_moe.clone() };
        let tiny = Self { layer_count: 2, hidden_size: 128, ffn_size: 256, vocabulary_size: 2048, ..narrow.clone() };
        match name {
            "narrow-96" => Ok(narrow),
            "wide-moe" => Ok(wide_moe),
            "full-width" => Ok(Self { routing_skew: 0.3, successor_logit: 21.7, ..full_width }),
            "full-width-draft" => Ok(Self { layer_count: 4, successor_logit: 80.0, ..narrow }),
            "rank-pair" => Ok(Self { layer_count: 8, head_count: 16, kv_head_count: 1, ffn_size: 384, ..full_width }),
            "tiny" => Ok(tiny),
            "tiny-moe" => Ok(Self { architecture: Architecture::Qwen3Moe, ..tiny }),
            _ => Err(refusal!("unknown model preset {name:?} (presets: {})", Self::PRESET_NAMES.join(", "))),
        }
    }

    pub(super) fn validate_distributions(&self) -> Result<()> {
        let Self { routing_skew, successor_logit, .. } = *self;
        ensure!((0.0..=3.0).contains(&routing_skew), "the routing skew is {routing_skew}, expected 0 to 3");
        ensure!(
            (0.0..=1000.0).contains(&successor_logit),
            "the successor logit is {successor_logit}, expected 0 to 1000"
        );
        ensure!(
            successor_logit == 0.0 || !self.has_tied_embeddings,
            "the successor logit is {successor_logit}, but a model with tied embeddings needs 0"
        );
        Ok(())
    }

    pub(super) fn get_leading_dense_layer_count(&self) -> usize {
        match self.architecture {
            Architecture::Glm4Moe => 1,
            architecture if architecture.has_experts() => 0,
            _ => self.layer_count,
        }
    }

    pub(super) fn build_metadata(&self) -> Metadata {
        let mut counts = vec![
            ("block_count", self.layer_count),
            ("embedding_length", self.hidden_size),
            ("feed_forward_length", self.ffn_size),
            ("attention.head_count", self.head_count),
            ("attention.head_count_kv", self.kv_head_count),
            ("attention.key_length", self.head_size),
            ("attention.value_length", self.head_size),
            ("vocab_size", self.vocabulary_size),
            ("context_length", self.context_length),
            ("rope.dimension_count", self.head_size),
        ];
        let mut floats = vec![("rope.freq_base", 1e6f32), ("attention.layer_norm_rms_epsilon", 1e-5)];
        let mut metadata = Metadata::default();
        if self.architecture.has_experts() {
            counts.push(("expert_count", self.expert_count));
            counts.push(("expert_used_count", self.active_expert_count));
            counts.push(("expert_feed_forward_length", self.ffn_size));
        }
        if self.architecture == Architecture::GraniteMoe {
            floats.extend([
                ("attention.scale", 0.125),
                ("embedding_scale", 1.5),
                ("residual_scale", 0.7),
                ("logit_scale", 1.25),
            ]);
        }
        if self.architecture == Architecture::Glm4Moe {
            counts.push(("rope.dimension_count", self.head_size / 2));
            counts.push(("leading_dense_block_count", self.get_leading_dense_layer_count()));
            counts.extend([("expert_shared_count", 1), ("expert_gating_func", 2)]);
            floats.push(("expert_weights_scale", 2.5));
            metadata.insert("glm4moe.expert_weights_norm", true);
        }
        metadata.insert("general.architecture", self.architecture.get_name());
        metadata.insert("general.name", self.name.as_str());
        metadata.insert("general.quantization_version", 2u32);
        for (key, count) in counts {
            metadata.insert(format!("{}.{key}", self.architecture), count as u32);
        }
        for (key, value) in floats {
            metadata.insert(format!("{}.{key}", self.architecture), value);
        }
        metadata
    }
}
