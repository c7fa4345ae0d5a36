//! The supported architectures, as descriptions of what distinguishes each from `llama`.

use std::fmt;
use std::str::FromStr;

use caldera_kernels::RopeLayout;

use crate::config::Scoring;
use crate::error::{CheckpointError, Result, refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Architecture {
    Llama,
    Qwen2,
    Qwen3,
    Qwen3Moe,
    GraniteMoe,
    Glm4Moe,
    SmolLm3,
    Deepseek2,
    Deepseek32,
    GlmDsa,
    Mimo2,
    Deepseek41,
    Glm5Next,
}

/// Whether a group of tensors occurs in each layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Absent,
    Optional,
    Required,
}

pub(crate) struct Description {
    /// The value of `general.architecture` in GGUF.
    pub gguf_name: &'static str,
    /// The value of `model_type` in `config.json`.
    pub model_type: &'static str,
    /// GGUF converters permute the Q and K rows of some architectures. Safetensors files use `Halves`, except
    /// for latent attention.
    pub gguf_rope_layout: RopeLayout,
    pub gguf_ffn_norm_name: &'static str,
    pub qkv_bias: Presence,
    pub query_key_norm: Presence,
    /// `None` for a dense architecture.
    pub scoring: Option<Scoring>,
    /// Whether the routing weights are normalized in a GGUF file that does not say.
    pub gguf_normalizes_weights: bool,
    pub attention: AttentionFamily,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AttentionFamily {
    Grouped,
    Windowed,
    Compressed,
    /// The layout is that of the indexer's RoPE, in both file formats.
    Latent {
        indexer: Option<RopeLayout>,
    },
}

const LLAMA: Description = Description {
    gguf_name: "llama",
    model_type: "llama",
    gguf_rope_layout: RopeLayout::Interleaved,
    gguf_ffn_norm_name: "ffn_norm",
    qkv_bias: Presence::Optional,
    query_key_norm: Presence::Absent,
    scoring: None,
    gguf_normalizes_weights: true,
    attention: AttentionFamily::Grouped,
};
const QWEN2: Description = Description {
    gguf_name: "qwen2",
    model_type: "qwen2",
    gguf_rope_layout: RopeLayout::Halves,
    qkv_bias: Presence::Required,
    ..LLAMA
};
const QWEN3: Description = Description {
    gguf_name: "qwen3",
    model_type: "qwen3",
    gguf_rope_layout: RopeLayout::Halves,
    query_key_norm: Presence::Required,
    ..LLAMA
};
const QWEN3_MOE: Description =
    Description { gguf_name: "qwen3moe", model_type: "qwen3_moe", scoring: Some(Scoring::Softmax), ..QWEN3 };
const GRANITE_MOE: Description =
    Description { gguf_name: "granitemoe", model_type: "granitemoe", scoring: Some(Scoring::Softmax), ..LLAMA };
const GLM4_MOE: Description = Description {
    gguf_name: "glm4moe",
    model_type: "glm4_moe",
    gguf_rope_layout: RopeLayout::Halves,
    gguf_ffn_norm_name: "post_attention_norm",
    qkv_bias: Presence::Optional,
    query_key_norm: Presence::Optional,
    scoring: Some(Scoring::Sigmoid),
    gguf_normalizes_weights: false,
    ..LLAMA
};
const SMOLLM3: Description = Description { gguf_name: "smollm3", model_type: "smollm3", ..LLAMA };
const DEEPSEEK2: Description = Description {
    gguf_name: "deepseek2",
    model_type: "deepseek_v3",
    qkv_bias: Presence::Absent,
    scoring: Some(Scoring::Sigmoid),
    gguf_normalizes_weights: false,
    attention: AttentionFamily::Latent { indexer: None },
    ..LLAMA
};
const DEEPSEEK32: Description = Description {
    gguf_name: "deepseek32",
    model_type: "deepseek_v32",
    attention: AttentionFamily::Latent { indexer: Some(RopeLayout::Halves) },
    ..DEEPSEEK2
};
const GLM_DSA: Description = Description {
    gguf_name: "glm-dsa",
    model_type: "glm_moe_dsa",
    attention: AttentionFamily::Latent { indexer: Some(RopeLayout::Interleaved) },
    ..DEEPSEEK2
};
const MIMO2: Description = Description {
    gguf_name: "mimo2",
    model_type: "mimo_v2_flash",
    gguf_rope_layout: RopeLayout::Halves,
    qkv_bias: Presence::Absent,
    scoring: Some(Scoring::Sigmoid),
    attention: AttentionFamily::Windowed,
    ..LLAMA
};
const GLM5_NEXT: Description = Description { gguf_name: "glm5_next", model_type: "glm5_next", ..GLM_DSA };
const DEEPSEEK41: Description = Description {
    gguf_name: "deepseek41",
    model_type: "deepseek_v41",
    qkv_bias: Presence::Absent,
    scoring: Some(Scoring::SqrtSoftplus),
    attention: AttentionFamily::Compressed,
    ..LLAMA
};

impl Architecture {
    pub const ALL: [Self; 13] = [
        Self::Llama,
        Self::Qwen2,
        Self::Qwen3,
        Self::Qwen3Moe,
        Self::GraniteMoe,
        Self::Glm4Moe,
        Self::SmolLm3,
        Self::Deepseek2,
        Self::Deepseek32,
        Self::GlmDsa,
        Self::Mimo2,
        Self::Deepseek41,
        Self::Glm5Next,
    ];

    pub(crate) fn get_description(self) -> &'static Description {
        match self {
            Self::Llama => &LLAMA,
            Self::Qwen2 => &QWEN2,
            Self::Qwen3 => &QWEN3,
            Self::Qwen3Moe => &QWEN3_MOE,
            Self::GraniteMoe => &GRANITE_MOE,
            Self::Glm4Moe => &GLM4_MOE,
            Self::SmolLm3 => &SMOLLM3,
            Self::Deepseek2 => &DEEPSEEK2,
            Self::Deepseek32 => &DEEPSEEK32,
            Self::GlmDsa => &GLM_DSA,
            Self::Mimo2 => &MIMO2,
            Self::Deepseek41 => &DEEPSEEK41,
            Self::Glm5Next => &GLM5_NEXT,
        }
    }

    /// Returns the GGUF name, such as `qwen3moe`.
    pub fn get_name(self) -> &'static str {
        self.get_description().gguf_name
    }

    pub fn has_experts(self) -> bool {
        self.get_description().scoring.is_some()
    }

    pub(crate) fn from_model_type(model_type: &str) -> Result<Self> {
        // Kimi K2 has the architecture of DeepSeek V3 under its own name.
        let model_type = if model_type == "kimi_k2" { DEEPSEEK2.model_type } else { model_type };
        Self::find_by_name(model_type, |description| description.model_type)
    }

    fn find_by_name(name: &str, get_name: fn(&Description) -> &'static str) -> Result<Self> {
        let names = Self::ALL.map(|architecture| get_name(architecture.get_description()));
        let index = names.iter().position(|&candidate| candidate == name);
        index
            .map(|index| Self::ALL[index])
            .ok_or_else(|| refusal!("unsupported architecture {name:?} (supported: {})", names.join(", ")))
    }
}

impl FromStr for Architecture {
    type Err = CheckpointError;

    fn from_str(name: &str) -> Result<Self> {
        Self::find_by_name(name, |description| description.gguf_name)
    }
}

impl fmt::Display for Architecture {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}
