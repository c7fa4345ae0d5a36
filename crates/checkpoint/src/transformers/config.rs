//! Translates `config.json` into a [`ModelConfig`]. Defaults are those of the Transformers configuration classes.

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::attention::read_attention;
use super::encoders::idefics;
use super::names::{MULTIMODAL_TENSOR_NAMES, TENSOR_NAMES};
use super::precedence::remove_unused_members;
use super::{deepseek_v41, glm5_next, mimo};
use crate::architecture::{Architecture, AttentionFamily, Presence};
use crate::binding::{TensorNames, TensorSchema};
use crate::config::{ExpertConfig, ModelConfig, Scoring, validate_layer_count};
use crate::error::{Result, ensure, refusal};
use crate::streams::{StreamConfig, StreamInput};

/// A JSON object in which `null` equals an omitted member.
pub(super) struct ConfigFields<'a>(pub &'a Map<String, Value>);

impl ConfigFields<'_> {
    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let value = self.0.get(key).unwrap_or(&Value::Null);
        Option::deserialize(value).map_err(|error| refusal!("{key}: {error}"))
    }

    pub fn require<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        self.get(key)?.ok_or_else(|| refusal!("{key} is missing"))
    }

    /// Refuses `key` if it is present with a value for which `is_supported` is false.
    pub fn restrict<T: DeserializeOwned>(&self, key: &str, is_supported: impl Fn(T) -> bool) -> Result<()> {
        ensure!(self.get(key)?.is_none_or(is_supported), "{key} = {} is not supported", self.0[key]);
        Ok(())
    }
}

/// Reads the members that all models with four residual streams have.
pub(super) fn read_streams(fields: &ConfigFields, input: StreamInput) -> Result<StreamConfig> {
    fields.restrict("hc_mult", |count: usize| count == caldera_kernels::STREAM_COUNT)?;
    Ok(StreamConfig {
        sinkhorn_iteration_count: fields.get("hc_sinkhorn_iters")?.unwrap_or(20),
        epsilon: fields.get("hc_eps")?.unwrap_or(1e-6),
        input,
    })
}

/// The third result is whether a member that Transformers does not use would change the configuration.
pub(crate) fn read_config(json: &Map<String, Value>) -> Result<(ModelConfig, TensorSchema, bool)> {
    let model_type: String = ConfigFields(json).require("model_type")?;
    if model_type == "kimi_k25" {
        let mut text_json: Map<String, Value> = ConfigFields(json).require("text_config")?;
        text_json.insert("model_type".to_owned(), "kimi_k2".into());
        text_json
            .extend(json.get("tie_word_embeddings").map(|value| ("tie_word_embeddings".to_owned(), value.clone())));
        let (config, schema, _) = read_config(&text_json)?;
        let ignored_prefixes = &["vision_tower.", "mm_projector."];
        return Ok((config, TensorSchema { names: MULTIMODAL_TENSOR_NAMES, ignored_prefixes, ..schema }, false));
    }
    if idefics::is_idefics(json) {
        let (config, schema, _) = read_config(&idefics::convert_config(json)?)?;
        return Ok((config, TensorSchema { names: idefics::IDEFICS_TENSOR_NAMES, ..schema }, false));
    }
    if model_type == "glm5_next" {
        return glm5_next::read_config(json).map(|(config, schema)| (config, schema, false));
    }
    if model_type == "mimo_v2" {
        let (config, schema, _) = read_config(&mimo::convert_config(json)?)?;
        let names = TensorNames { fused_qkv: Some("self_attn.qkv_proj"), has_chunked_qkv: true, ..schema.names };
        return Ok((config, TensorSchema { names, ignored_prefixes: mimo::IGNORED_PREFIXES, ..schema }, false));
    }
    let architecture = Architecture::from_model_type(&model_type)?;
    if architecture == Architecture::Deepseek41 {
        return deepseek_v41::read_config(json).map(|(config, schema)| (config, schema, false));
    }
    let (config, schema) = read_members(&remove_unused_members(json, architecture), architecture)?;
    let has_conflict = read_members(json, architecture).is_ok_and(|(other_config, _)| other_config != config);
    Ok((config, schema, has_conflict))
}

/// Returns the name of the weight file or index that replaces the default ones.
pub(super) fn get_weight_file_name(json: &Map<String, Value>) -> Result<Option<String>> {
    ConfigFields(json).get("transformers_weights")
}

pub(super) fn read_members(
    json: &Map<String, Value>,
    architecture: Architecture,
) -> Result<(ModelConfig, TensorSchema)> {
    let fields = ConfigFields(json);
    fields.restrict("hidden_act", |name: String| name == "silu" || name == "swish")?;
    fields.restrict("is_causal", |is_causal: bool| is_causal)?;
    fields.restrict("per_layer_config", |layers: Map<String, Value>| layers.is_empty())?;
    fields.restrict("mlp_bias", |has_bias: bool| !has_bias)?;
    fields.restrict("rope_interleaved", |is_interleaved: bool| !is_interleaved)?;
    fields.restrict("use_sliding_window", |is_sliding: bool| !is_sliding)?;

    let hidden_size: usize = fields.require("hidden_size")?;
    let head_count: usize = fields.require("num_attention_heads")?;
    let context_length = fields.require("max_position_embeddings")?;
    let ffn_size = fields.require("intermediate_size")?;
    let layer_count = validate_layer_count(fields.require("num_hidden_layers")?)?;
    let attention = read_attention(&fields, architecture, [layer_count, hidden_size, head_count])?;
    let is_mimo = architecture == Architecture::Mimo2;
    let is_granite = architecture == Architecture::GraniteMoe;
    let get_multiplier = |key| fields.get::<f64>(key).map(|value| value.filter(|_| is_granite).unwrap_or(1.0));
    let config = ModelConfig {
        architecture,
        layer_count,
        hidden_size,
        head_count,
        kv_head_count: attention.kv_head_count,
        head_size: attention.head_size,
        value_size: attention.value_size,
        attention: attention.kind,
        vocabulary_size: fields.require("vocab_size")?,
        context_length: attention.rope.extend_context_length(context_length),
        norm_epsilon: fields
            .get("rms_norm_eps")?
            .or(is_mimo.then_some(1e-5))
            .map_or_else(|| fields.require("rms_norm_eps"), Ok)?,
        rope: attention.rope.build_rope(attention.head_size)?,
        attention_scale: if is_granite { get_multiplier("attention_multiplier")? } else { attention.scale } as f32,
        embedding_multiplier: get_multiplier("embedding_multiplier")? as f32,
        residual_multiplier: get_multiplier("residual_multiplier")? as f32,
        logit_multiplier: (1.0 / get_multiplier("logits_scaling")?) as f32,
        ffn_size,
        gate_limit: f32::INFINITY,
        streams: None,
        experts: architecture
            .get_description()
            .scoring
            .map(|scoring| read_experts(&fields, architecture, scoring, ffn_size, layer_count))
            .transpose()?,
    };
    config.validate()?;

    let resolve_presence = |presence, key| match presence {
        Presence::Optional => {
            fields.get(key).map(|flag| if flag == Some(true) { Presence::Required } else { Presence::Absent })
        }
        Presence::Absent | Presence::Required => Ok(presence),
    };
    let schema = TensorSchema {
        names: TENSOR_NAMES,
        qkv_bias: resolve_presence(architecture.get_description().qkv_bias, "attention_bias")?,
        query_key_norm: resolve_presence(architecture.get_description().query_key_norm, "use_qk_norm")?,
        can_tie_output: fields.get("tie_word_embeddings")?.unwrap_or(architecture == Architecture::SmolLm3),
        prediction_layer_count: fields
            .get("num_nextn_predict_layers")?
            .or(fields.get("num_mtp_layers")?)
            .unwrap_or(usize::from(has_deepseek_routing(architecture))),
        prediction_names: is_mimo.then_some(["model.mtp.layers.0.", "pre_mlp_layernorm"]),
        ignored_prefixes: if is_mimo { &["model.mtp."] } else { &[] },
    };
    Ok((config, schema))
}

/// Returns whether the configuration has `first_k_dense_replace` and `n_shared_experts`.
fn has_deepseek_routing(architecture: Architecture) -> bool {
    architecture == Architecture::Glm4Moe
        || matches!(architecture.get_description().attention, AttentionFamily::Latent { .. })
}

fn read_experts(
    fields: &ConfigFields,
    architecture: Architecture,
    scoring: Scoring,
    dense_ffn_size: usize,
    layer_count: usize,
) -> Result<ExpertConfig> {
    fields.restrict("decoder_sparse_step", |step: usize| step == 1)?;
    fields.restrict("mlp_only_layers", |layers: Vec<usize>| layers.is_empty())?;
    // The defaults of the leading dense layers, the groups, the active groups and the weight scale.
    let defaults = match architecture {
        Architecture::Glm4Moe | Architecture::Mimo2 => (1, 1, 1, 1.0),
        Architecture::GlmDsa | Architecture::Glm5Next => (3, 1, 1, 2.5),
        Architecture::Deepseek2 | Architecture::Deepseek32 => (3, 8, 4, 2.5),
        _ => (0, 1, 1, 1.0),
    };
    let mut leading_dense_layer_count = fields.get("first_k_dense_replace")?.unwrap_or(defaults.0);
    if matches!(
        architecture,
        Architecture::Deepseek32 | Architecture::GlmDsa | Architecture::Glm5Next | Architecture::Mimo2
    ) && let Some(types) = fields.get::<Vec<String>>("mlp_layer_types")?
    {
        leading_dense_layer_count = types.iter().take_while(|&name| name == "dense").count();
        ensure!(
            types.len() >= layer_count && types[leading_dense_layer_count..].iter().all(|name| name == "sparse"),
            "mlp_layer_types = {types:?} is not supported: all dense layers must come first"
        );
    }
    let expert_count = fields.get("num_experts")?.or(fields.get("n_routed_experts")?);
    let ffn_size = fields.get("moe_intermediate_size")?.unwrap_or(dense_ffn_size);
    let shared_count = fields.get("n_shared_experts")?.unwrap_or(usize::from(has_deepseek_routing(architecture)));
    let group_count = fields.get("n_group")?.unwrap_or(defaults.1).max(1);
    Ok(ExpertConfig {
        expert_count: expert_count.map_or_else(|| fields.require("num_local_experts"), Ok)?,
        active_count: fields.require("num_experts_per_tok")?,
        group_count,
        active_group_count: if group_count > 1 { fields.get("topk_group")?.unwrap_or(defaults.2) } else { 1 },
        ffn_size,
        shared_ffn_size: ffn_size.saturating_mul(shared_count),
        leading_dense_layer_count,
        scoring,
        normalize_weights: fields.get("norm_topk_prob")?.unwrap_or(architecture != Architecture::Qwen3Moe),
        weight_scale: fields.get("routed_scaling_factor")?.unwrap_or(defaults.3),
    })
}
