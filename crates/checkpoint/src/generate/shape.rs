//! The shapes of generated models, and their GGUF hyperparameters.

use caldera_kernels::WeightType;

use super::deepseek_v41::{self, GeneratedNgrams};
use crate::architecture::{Architecture, AttentionFamily};
use crate::config::Scoring;
use crate::error::{Result, ensure, refusal};
use crate::gguf::{CONFIG_JSON_KEY, Metadata};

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
    /// Ignored unless the architecture has experts. Their width is `ffn_size` as well.
    pub has_leading_dense_layer: bool,
    pub has_prediction_layer: bool,
    pub attention: GeneratedAttention,
    /// Ignored unless the architecture has n-gram tables.
    pub ngrams: GeneratedNgrams,
}

/// The sizes that only latent, sparse and windowed attention have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GeneratedAttention {
    pub value_size: usize,
    /// The rotated channels of a head.
    pub rope_size: usize,
    pub query_rank: usize,
    pub latent_size: usize,
    pub index_head_count: usize,
    pub index_head_size: usize,
    /// The indexer's top-k, or the window's length.
    pub attended_token_count: usize,
    /// One layer in this many, starting with layer 0, has an indexer or has no window.
    pub layer_interval: usize,
    pub window_kv_head_count: usize,
}

impl GeneratedShape {
    pub const PRESET_NAMES: [&str; 17] = [
        "narrow-96",
        "wide-moe",
        "full-width",
        "full-width-draft",
        "rank-pair",
        "glm-5",
        "glm-53-flash",
        "mimo-pro",
        "kimi-k2",
        "deepseek-v41-flash",
        "tiny",
        "tiny-moe",
        "tiny-mtp",
        "tiny-sparse",
        "tiny-windowed",
        "tiny-compressed",
        "tiny-delta",
    ];

    /// `narrow-96` (183 MB) has 96 layers, so it is bound by collective latency. `wide-moe` (5.8 GB) has four layers
    /// shaped like those of Qwen3-235B. `full-width` (23 GB) is 4 of the 96 layers of a 1T model, and
    /// `full-width-draft` (26 MB) is its draft model. `rank-pair` (12 GB) is the part of 8 such layers that 2 of 8 ranks
    /// own. `glm-5`, `glm-53-flash`, `mimo-pro` and `kimi-k2` have the sizes of GLM-5.2, GLM-5.3-Flash,
    /// MiMo-V2.5-Pro and Kimi K2, with experts in every
    /// layer. `deepseek-v41-flash` has the sizes of that model, with its two n-gram tables from 40 layers on, and one from 20.
    /// Those that start with `tiny` (under 3 MB) are for tests.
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
            has_leading_dense_layer: true,
            has_prediction_layer: false,
            attention: GeneratedAttention {
                value_size: 64,
                rope_size: 16,
                query_rank: 96,
                latent_size: 64,
                index_head_count: 6,
                index_head_size: 32,
                attended_token_count: 37,
                layer_interval: 2,
                window_kv_head_count: 8,
            },
            ngrams: GeneratedNgrams { layers_per_table: 2, head_count: 2, row_size: 32, min_column_row_count: 100 },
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
        let large = Self {
            ffn_size: 2048,
            expert_count: 384,
            routing_skew: 0.3,
            has_leading_dense_layer: false,
            ..wide_moe.clone()
        };
        let large_attention = GeneratedAttention {
            value_size: 128,
            rope_size: 64,
            query_rank: 1536,
            latent_size: 512,
            index_head_count: 32,
            index_head_size: 128,
            attended_token_count: 2048,
            layer_interval: 4,
            window_kv_head_count: 8,
        };
        match name {
            "narrow-96" => Ok(narrow),
            "wide-moe" => Ok(wide_moe),
            "full-width" => Ok(Self { routing_skew: 0.3, successor_logit: 21.7, ..full_width }),
            "full-width-draft" => Ok(Self { layer_count: 4, successor_logit: 80.0, ..narrow }),
            "rank-pair" => Ok(Self { layer_count: 8, head_count: 16, kv_head_count: 1, ffn_size: 384, ..full_width }),
            "glm-5" => Ok(Self {
                architecture: Architecture::GlmDsa,
                layer_count: 78,
                hidden_size: 6144,
                head_size: 256,
                expert_count: 256,
                vocabulary_size: 154_880,
                attention: GeneratedAttention { value_size: 256, query_rank: 2048, ..large_attention },
                ..large
            }),
            "glm-53-flash" => Ok(Self {
                architecture: Architecture::Glm5Next,
                layer_count: 45,
                head_size: 256,
                expert_count: 288,
                vocabulary_size: 154_880,
                attention: GeneratedAttention { value_size: 256, rope_size: 0, ..large_attention },
                ..large
            }),
            "mimo-pro" => Ok(Self {
                architecture: Architecture::Mimo2,
                layer_count: 70,
                hidden_size: 6144,
                head_count: 128,
                kv_head_count: 8,
                head_size: 192,
                vocabulary_size: 152_576,
                attention: GeneratedAttention { attended_token_count: 128, layer_interval: 7, ..large_attention },
                ..large
            }),
            "kimi-k2" => Ok(Self {
                architecture: Architecture::Deepseek2,
                layer_count: 61,
                hidden_size: 7168,
                head_size: 192,
                vocabulary_size: 163_840,
                attention: large_attention,
                ..large
            }),
            "deepseek-v41-flash" => Ok(Self {
                architecture: Architecture::Deepseek41,
                layer_count: 40,
                hidden_size: 5120,
                kv_head_count: 8,
                ffn_size: 2304,
                active_expert_count: 6,
                vocabulary_size: 129_280,
                weight_types: WeightTypeMix::Uniform(WeightType::MXFP4),
                attention: GeneratedAttention {
                    value_size: 1024,
                    query_rank: 1280,
                    attended_token_count: 512,
                    ..large_attention
                },
                ngrams: GeneratedNgrams {
                    layers_per_table: 20,
                    head_count: 8,
                    row_size: 256,
                    min_column_row_count: 16_000_000,
                },
                ..large
            }),
            "tiny" => Ok(tiny),
            "tiny-compressed" => {
                Ok(Self { architecture: Architecture::Deepseek41, layer_count: 5, ffn_size: 96, ..tiny })
            }
            "tiny-mtp" => Ok(Self { architecture: Architecture::Glm4Moe, has_prediction_layer: true, ..tiny }),
            "tiny-sparse" => Ok(Self { architecture: Architecture::GlmDsa, layer_count: 3, head_size: 48, ..tiny }),
            "tiny-windowed" => Ok(Self { architecture: Architecture::Mimo2, layer_count: 3, ..tiny }),
            "tiny-delta" => Ok(Self { architecture: Architecture::Glm5Next, layer_count: 3, ..tiny }),
            "tiny-moe" => Ok(Self { architecture: Architecture::Qwen3Moe, ..tiny }),
            _ => Err(refusal!("unknown model preset {name:?} (presets: {})", Self::PRESET_NAMES.join(", "))),
        }
    }

    /// Returns the layer count of the model that a result of `from_name` represents.
    pub fn get_complete_layer_count(&self) -> usize {
        match self.name.as_str() {
            "full-width" | "rank-pair" => 96,
            "wide-moe" => 94,
            _ => self.layer_count,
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
            Architecture::Qwen3Moe | Architecture::GraniteMoe => 0,
            architecture if architecture.has_experts() => usize::from(self.has_leading_dense_layer),
            _ => self.layer_count,
        }
    }

    pub(super) fn has_shared_expert(&self) -> bool {
        self.architecture.get_description().scoring == Some(Scoring::Sigmoid)
            && self.architecture != Architecture::Mimo2
    }

    /// Includes the multi-token-prediction layer.
    pub(super) fn count_blocks(&self) -> usize {
        self.layer_count + usize::from(self.has_prediction_layer)
    }

    /// Returns whether the layer has an indexer or has no window, if the architecture has those.
    pub(super) fn is_global_layer(&self, layer_index: usize) -> bool {
        self.architecture == Architecture::Glm5Next || layer_index.is_multiple_of(self.attention.layer_interval)
    }

    pub(super) fn get_layer_kv_head_count(&self, layer_index: usize) -> usize {
        let is_windowed = self.architecture == Architecture::Mimo2 && !self.is_global_layer(layer_index);
        if is_windowed { self.attention.window_kv_head_count } else { self.kv_head_count }
    }

    /// Replaces the entries that describe grouped attention, if the architecture has another kind.
    fn add_attention_metadata(&self, metadata: &mut Metadata) {
        let (family, sizes) = (self.architecture.get_description().attention, &self.attention);
        let get_key = |key: &str| format!("{}.{key}", self.architecture);
        let mut counts = vec![("rope.dimension_count", sizes.rope_size)];
        match family {
            AttentionFamily::Grouped | AttentionFamily::Compressed => return,
            AttentionFamily::Windowed => {
                let list_values = |get_value: &dyn Fn(usize) -> usize| {
                    Vec::from_iter((0..self.count_blocks()).map(|index| get_value(index) as u32))
                };
                metadata.insert(
                    get_key("attention.head_count_kv"),
                    list_values(&|index| self.get_layer_kv_head_count(index)),
                );
                metadata.insert(
                    get_key("attention.sliding_window_pattern"),
                    list_values(&|index| usize::from(!self.is_global_layer(index))),
                );
                metadata.insert(get_key("rope.freq_base_swa"), 1e4f32);
                metadata.insert(get_key("attention.value_scale"), 0.707f32);
                counts.extend([
                    ("attention.value_length", sizes.value_size),
                    ("attention.sliding_window", sizes.attended_token_count),
                ]);
            }
            AttentionFamily::Latent { indexer } => {
                counts.extend([
                    ("attention.head_count_kv", 1),
                    ("attention.key_length", sizes.latent_size + sizes.rope_size),
                    ("attention.value_length", sizes.latent_size),
                    ("attention.key_length_mla", self.head_size),
                    ("attention.value_length_mla", sizes.value_size),
                    ("attention.q_lora_rank", sizes.query_rank),
                    ("attention.kv_lora_rank", sizes.latent_size),
                ]);
                let indexer_counts = [
                    ("attention.indexer.head_count", sizes.index_head_count),
                    ("attention.indexer.key_length", sizes.index_head_size),
                    ("attention.indexer.top_k", sizes.attended_token_count),
                ];
                counts.extend(indexer_counts.into_iter().filter(|_| indexer.is_some()));
            }
        }
        for (key, count) in counts {
            metadata.insert(get_key(key), count as u32);
        }
    }

    pub(super) fn build_metadata(&self) -> Metadata {
        let mut counts = vec![
            ("block_count", self.count_blocks()),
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
        }
        counts.extend(self.has_prediction_layer.then_some(("nextn_predict_layers", 1)));
        if self.has_shared_expert() {
            counts.push(("leading_dense_block_count", self.get_leading_dense_layer_count()));
            counts.extend([("expert_shared_count", 1), ("expert_gating_func", 2)]);
            floats.push(("expert_weights_scale", 2.5));
            metadata.insert(format!("{}.expert_weights_norm", self.architecture), true);
        }
        metadata.insert("general.architecture", self.architecture.get_name());
        metadata.insert("general.name", self.name.as_str());
        metadata.insert("general.quantization_version", 2u32);
        if self.architecture == Architecture::Deepseek41 {
            metadata.insert(CONFIG_JSON_KEY, deepseek_v41::build_config(self).to_string().as_str());
            return metadata;
        }
        if self.architecture == Architecture::Glm5Next {
            metadata.insert(CONFIG_JSON_KEY, self.build_glm5_next_config().to_string().as_str());
            return metadata;
        }
        for (key, count) in counts {
            metadata.insert(format!("{}.{key}", self.architecture), count as u32);
        }
        for (key, value) in floats {
            metadata.insert(format!("{}.{key}", self.architecture), value);
        }
        self.add_attention_metadata(&mut metadata);
        metadata
    }
}
