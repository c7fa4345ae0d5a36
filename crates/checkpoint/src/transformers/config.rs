//! Translates `config.json` into a [`ModelConfig`]. Defaults are those of the Transformers configuration classes.

use caldera_kernels::RopeLayout;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::precedence::remove_unused_members;
use crate::architecture::{Architecture, Presence};
use crate::binding::{ExpertNames, TensorNames, TensorSchema};
use crate::config::{ExpertConfig, ModelConfig, Scoring, compute_default_attention_scale};
use crate::error::{Result, ensure, refusal};
use crate::rope::{RopeParameters, RopeScaling, Yarn, compute_yarn_magnitude};
use crate::tensor::TensorTable;

const TENSOR_NAMES: TensorNames = TensorNames {
    embedding: "model.embed_tokens",
    output_norm: "model.norm",
    output: "lm_head",
    layer_prefix: "model.layers.",
    attention_norm: "input_layernorm",
    qkv: ["self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj"],
    query_key_norm: ["self_attn.q_norm", "self_attn.k_norm"],
    attention_output: "self_attn.o_proj",
    ffn_norm: "post_attention_layernorm",
    dense: ["mlp.gate_proj", "mlp.up_proj", "mlp.down_proj"],
    shared_expert: ["mlp.shared_experts.gate_proj", "mlp.shared_experts.up_proj", "mlp.shared_experts.down_proj"],
    router: "mlp.gate",
    selection_bias: "mlp.gate.e_score_correction_bias",
    experts: ExpertNames::Separate { prefix: "mlp.experts.", names: ["gate_proj", "up_proj", "down_proj"] },
};

/// The router, gate-up and down names of the layouts that fuse all experts of a layer.
const FUSED_EXPERT_NAMES: [[&str; 3]; 3] = [
    ["block_sparse_moe.router.layer", "block_sparse_moe.input_linear.weight", "block_sparse_moe.output_linear.weight"],
    ["block_sparse_moe.router", "block_sparse_moe.experts.gate_up_proj", "block_sparse_moe.experts.down_proj"],
    ["mlp.gate", "mlp.experts.gate_up_proj", "mlp.experts.down_proj"],
];

/// The expert layout depends on the Transformers version that saved the model, not on `config.json`.
pub(super) fn detect_expert_names(table: &TensorTable, names: &mut TensorNames) {
    for [router, gate_up, down] in FUSED_EXPERT_NAMES {
        if table.list_names().any(|name| name.ends_with(gate_up)) {
            (names.router, names.experts) = (router, ExpertNames::Fused { gate_up, down });
        }
    }
}

/// A JSON object in which `null` equals an omitted member.
struct Fields<'a>(&'a Map<String, Value>);

impl Fields<'_> {
    fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let value = self.0.get(key).unwrap_or(&Value::Null);
        Option::deserialize(value).map_err(|error| refusal!("{key}: {error}"))
    }

    fn require<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        self.get(key)?.ok_or_else(|| refusal!("{key} is missing"))
    }

    /// Refuses `key` if it is present with a value for which `is_supported` is false.
    fn restrict<T: DeserializeOwned>(&self, key: &str, is_supported: impl Fn(T) -> bool) -> Result<()> {
        ensure!(self.get(key)?.is_none_or(is_supported), "{key} = {} is not supported", self.0[key]);
        Ok(())
    }
}

/// The third result is whether a member that Transformers does not use would change the configuration.
pub(super) fn read_config(json: &Map<String, Value>) -> Result<(ModelConfig, TensorSchema, bool)> {
    let architecture = Architecture::from_model_type(&Fields(json).require::<String>("model_type")?)?;
    let (config, schema) = read_members(&remove_unused_members(json, architecture), architecture)?;
    let has_conflict = read_members(json, architecture).is_ok_and(|(other_config, _)| other_config != config);
    Ok((config, schema, has_conflict))
}

/// Returns the name of the weight file or index that replaces the default ones.
pub(super) fn get_weight_file_name(json: &Map<String, Value>) -> Result<Option<String>> {
    Fields(json).get("transformers_weights")
}

fn read_members(json: &Map<String, Value>, architecture: Architecture) -> Result<(ModelConfig, TensorSchema)> {
    let fields = Fields(json);
    ensure!(
        fields.get::<Value>("quantization_config")?.is_none(),
        "quantization_config is not supported; use the unquantized model or a GGUF file"
    );
    fields.restrict("hidden_act", |name: String| name == "silu" || name == "swish")?;
    fields.restrict("is_causal", |is_causal: bool| is_causal)?;
    fields.restrict("per_layer_config", |layers: Map<String, Value>| layers.is_empty())?;
    fields.restrict("mlp_bias", |has_bias: bool| !has_bias)?;
    fields.restrict("rope_interleaved", |is_interleaved: bool| !is_interleaved)?;
    fields.restrict("use_sliding_window", |is_sliding: bool| !is_sliding)?;
    fields.restrict("layer_types", |types: Vec<String>| types.iter().all(|name| name == "full_attention"))?;

    let hidden_size: usize = fields.require("hidden_size")?;
    let head_count: usize = fields.require("num_attention_heads")?;
    let default_head_size = if architecture == Architecture::Qwen3 { 128 } else { hidden_size / head_count.max(1) };
    let head_size = fields.get("head_dim")?.unwrap_or(default_head_size);
    let context_length = fields.require("max_position_embeddings")?;
    let ffn_size = fields.require("intermediate_size")?;
    let rope = read_rope(&fields, architecture, head_size, context_length)?;
    let is_granite = architecture == Architecture::GraniteMoe;
    let get_multiplier = |key| fields.get::<f64>(key).map(|value| value.filter(|_| is_granite).unwrap_or(1.0));
    let config = ModelConfig {
        architecture,
        layer_count: fields.require("num_hidden_layers")?,
        hidden_size,
        head_count,
        kv_head_count: fields.get("num_key_value_heads")?.unwrap_or(head_count),
        head_size,
        vocabulary_size: fields.require("vocab_size")?,
        context_length: rope.extend_context_length(context_length),
        norm_epsilon: fields.require("rms_norm_eps")?,
        rope: rope.build_rope(head_size)?,
        attention_scale: if is_granite {
            get_multiplier("attention_multiplier")?
        } else {
            compute_default_attention_scale(head_size)
        } as f32,
        embedding_multiplier: get_multiplier("embedding_multiplier")? as f32,
        residual_multiplier: get_multiplier("residual_multiplier")? as f32,
        logit_multiplier: (1.0 / get_multiplier("logits_scaling")?) as f32,
        ffn_size,
        experts: architecture
            .get_description()
            .scoring
            .map(|scoring| read_experts(&fields, architecture, scoring, ffn_size))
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
        can_tie_output: fields.get("tie_word_embeddings")?.unwrap_or(false),
        prediction_layer_count: fields.get("num_nextn_predict_layers")?.or(fields.get("num_mtp_layers")?).unwrap_or(0),
    };
    Ok((config, schema))
}

fn read_rope(
    fields: &Fields,
    architecture: Architecture,
    head_size: usize,
    context_length: usize,
) -> Result<RopeParameters> {
    // Transformers 5 moved `rope_scaling`, `rope_theta` and `partial_rotary_factor` into `rope_parameters`.
    let mut members: Map<String, Value> = fields.get("rope_parameters")?.unwrap_or_default();
    members.extend(fields.get::<Map<String, Value>>("rope_scaling")?.unwrap_or_default());
    let rope = Fields(&members);
    let get_number = |key| -> Result<Option<f64>> { Ok(rope.get(key)?.or(fields.get(key)?)) };
    let get_nonzero = |key| rope.get::<f64>(key).map(|value| value.filter(|&value| value != 0.0));
    let original_context_length = get_number("original_max_position_embeddings")?.unwrap_or(context_length as f64);
    let scaling = match rope.get::<String>("rope_type")?.or(rope.get("type")?).as_deref() {
        None | Some("default") => RopeScaling::None,
        Some("linear") => RopeScaling::Linear { factor: rope.require("factor")? },
        Some("llama3") => RopeScaling::Llama3 {
            factor: rope.require("factor")?,
            low_frequency_factor: rope.require("low_freq_factor")?,
            high_frequency_factor: rope.require("high_freq_factor")?,
            original_context_length,
        },
        Some("yarn") => {
            let factor = rope.get("factor")?.unwrap_or(context_length as f64 / original_context_length);
            let default_magnitude = match get_nonzero("mscale")?.zip(get_nonzero("mscale_all_dim")?) {
                Some((scale, all_scale)) => {
                    compute_yarn_magnitude(factor, scale) / compute_yarn_magnitude(factor, all_scale)
                }
                None => compute_yarn_magnitude(factor, 1.0),
            };
            RopeScaling::Yarn(Yarn {
                factor,
                original_context_length,
                beta_fast: get_nonzero("beta_fast")?,
                beta_slow: get_nonzero("beta_slow")?,
                is_truncated: rope.get("truncate")?.unwrap_or(true),
                magnitude: rope.get("attention_factor")?.unwrap_or(default_magnitude),
            })
        }
        Some(name) => {
            return Err(refusal!("unsupported RoPE scaling type {name:?} (supported: default, linear, llama3, yarn)"));
        }
    };
    let is_partial = architecture == Architecture::Glm4Moe;
    let rotary_fraction = get_number("partial_rotary_factor")?.unwrap_or(if is_partial { 0.5 } else { 1.0 });
    ensure!(
        is_partial || rotary_fraction == 1.0,
        "partial_rotary_factor = {rotary_fraction} is not supported for architecture {architecture}"
    );
    Ok(RopeParameters {
        layout: RopeLayout::Halves,
        base: get_number("rope_theta")?.unwrap_or(10_000.0),
        rotary_size: (head_size as f64 * rotary_fraction) as usize,
        scaling,
        divisors: None,
    })
}

fn read_experts(
    fields: &Fields,
    architecture: Architecture,
    scoring: Scoring,
    dense_ffn_size: usize,
) -> Result<ExpertConfig> {
    fields.restrict("n_group", |count: usize| count <= 1)?;
    fields.restrict("decoder_sparse_step", |step: usize| step == 1)?;
    fields.restrict("mlp_only_layers", |layers: Vec<usize>| layers.is_empty())?;
    let expert_count = fields.get("num_experts")?.or(fields.get("n_routed_experts")?);
    let ffn_size = fields.get("moe_intermediate_size")?.unwrap_or(dense_ffn_size);
    let glm_default = usize::from(architecture == Architecture::Glm4Moe);
    Ok(ExpertConfig {
        expert_count: expert_count.map_or_else(|| fields.require("num_local_experts"), Ok)?,
        active_count: fields.require("num_experts_per_tok")?,
        ffn_size,
        shared_ffn_size: ffn_size.saturating_mul(fields.get("n_shared_experts")?.unwrap_or(glm_default)),
        leading_dense_layer_count: fields.get("first_k_dense_replace")?.unwrap_or(glm_default),
        scoring,
        normalize_weights: fields.get("norm_topk_prob")?.unwrap_or(architecture != Architecture::Qwen3Moe),
        weight_scale: fields.get("routed_scaling_factor")?.unwrap_or(1.0),
    })
}
