//! Translates GGUF metadata into a [`ModelConfig`].

use std::cell::RefCell;
use std::collections::BTreeSet;

use super::metadata::Metadata;
use crate::architecture::Architecture;
use crate::binding::{ExpertNames, TensorNames, TensorSchema};
use crate::config::{ExpertConfig, ModelConfig, Scoring, compute_default_attention_scale};
use crate::error::{Result, ensure, refusal};
use crate::rope::{RopeParameters, RopeScaling, Yarn, compute_yarn_magnitude};
use crate::tensor::TensorTable;

/// Keys under the architecture's prefix that do not affect the logits.
const IGNORED_KEYS: [&str; 3] = ["vocab_size", "rope.scaling.finetuned", "expert_group_used_count"];

pub(crate) fn get_tensor_names(architecture: Architecture) -> TensorNames {
    TensorNames {
        embedding: "token_embd",
        output_norm: "output_norm",
        output: "output",
        layer_prefix: "blk.",
        attention_norm: "attn_norm",
        qkv: ["attn_q", "attn_k", "attn_v"],
        query_key_norm: ["attn_q_norm", "attn_k_norm"],
        attention_output: "attn_output",
        ffn_norm: architecture.get_description().gguf_ffn_norm_name,
        dense: ["ffn_gate", "ffn_up", "ffn_down"],
        shared_expert: ["ffn_gate_shexp", "ffn_up_shexp", "ffn_down_shexp"],
        router: "ffn_gate_inp",
        selection_bias: "exp_probs_b.bias",
        experts: ExpertNames::Stacked(["ffn_gate_exps", "ffn_up_exps", "ffn_down_exps"]),
    }
}

/// Reads the keys under an architecture's prefix, and records which it has read.
struct Hyperparameters<'a> {
    metadata: &'a Metadata,
    architecture: Architecture,
    consumed_keys: RefCell<BTreeSet<&'static str>>,
}

impl Hyperparameters<'_> {
    fn consume_key(&self, key: &'static str) -> String {
        self.consumed_keys.borrow_mut().insert(key);
        format!("{}.{key}", self.architecture)
    }

    fn get_count(&self, key: &'static str) -> Result<Option<usize>> {
        self.metadata.get_count(&self.consume_key(key))
    }

    fn get_float(&self, key: &'static str) -> Result<Option<f64>> {
        self.metadata.get_float(&self.consume_key(key))
    }

    fn get_bool(&self, key: &'static str) -> Result<Option<bool>> {
        self.metadata.get_bool(&self.consume_key(key))
    }

    /// Writers use both an absent key and 0 for a multiplier that is not set.
    fn get_multiplier(&self, key: &'static str) -> Result<Option<f64>> {
        Ok(self.get_float(key)?.filter(|&value| value != 0.0))
    }

    fn require<T>(&self, key: &'static str, get: fn(&Self, &'static str) -> Result<Option<T>>) -> Result<T> {
        get(self, key)?.ok_or_else(|| refusal!("metadata key \"{}.{key}\" is missing", self.architecture))
    }

    fn require_count(&self, key: &'static str) -> Result<usize> {
        self.require(key, Self::get_count)
    }

    /// Refuses `key` if it is present with a value for which `is_supported` is false.
    fn restrict_count(&self, key: &'static str, is_supported: impl Fn(usize) -> bool) -> Result<()> {
        match self.get_count(key)? {
            Some(value) if !is_supported(value) => {
                Err(refusal!("{}.{key} = {value} is not supported", self.architecture))
            }
            _ => Ok(()),
        }
    }

    fn refuse_unconsumed_keys(&self) -> Result<()> {
        let prefix = format!("{}.", self.architecture);
        for key in self.metadata.iter().filter_map(|(key, _)| key.strip_prefix(&prefix)) {
            let is_known = self.consumed_keys.borrow().contains(key) || IGNORED_KEYS.contains(&key);
            ensure!(is_known, "metadata key {:?} is not supported", format!("{prefix}{key}"));
        }
        Ok(())
    }
}

pub(super) fn read_config(metadata: &Metadata, table: &mut TensorTable) -> Result<(ModelConfig, TensorSchema)> {
    let name = metadata.get_string("general.architecture")?;
    let architecture: Architecture =
        name.ok_or_else(|| refusal!("metadata key \"general.architecture\" is missing"))?.parse()?;
    let description = architecture.get_description();
    let keys = Hyperparameters { metadata, architecture, consumed_keys: RefCell::default() };

    let hidden_size = keys.require_count("embedding_length")?;
    let head_count = keys.require_count("attention.head_count")?;
    let head_size = keys.get_count("attention.key_length")?.unwrap_or(hidden_size / head_count.max(1));
    let prediction_layer_count = keys.get_count("nextn_predict_layers")?.unwrap_or(0);
    let ffn_size = keys.get_count("feed_forward_length")?.unwrap_or(0);
    let rope = read_rope(&keys, head_size, table)?;
    let embedding_shape = table.get_shape("token_embd.weight");
    let config = ModelConfig {
        architecture,
        layer_count: keys.require_count("block_count")?.saturating_sub(prediction_layer_count),
        hidden_size,
        head_count,
        kv_head_count: keys.get_count("attention.head_count_kv")?.unwrap_or(head_count),
        head_size,
        vocabulary_size: embedding_shape.ok_or_else(|| refusal!("tensor \"token_embd.weight\" is missing"))?[0],
        context_length: rope.extend_context_length(keys.require_count("context_length")?),
        norm_epsilon: keys.require("attention.layer_norm_rms_epsilon", Hyperparameters::get_float)? as f32,
        rope: rope.build_rope(head_size)?,
        attention_scale: keys.get_multiplier("attention.scale")?.unwrap_or(compute_default_attention_scale(head_size))
            as f32,
        embedding_multiplier: keys.get_multiplier("embedding_scale")?.unwrap_or(1.0) as f32,
        residual_multiplier: keys.get_multiplier("residual_scale")?.unwrap_or(1.0) as f32,
        logit_multiplier: (1.0 / keys.get_multiplier("logit_scale")?.unwrap_or(1.0)) as f32,
        ffn_size,
        experts: read_experts(&keys, ffn_size)?,
    };
    keys.restrict_count("attention.value_length", |size| size == head_size)?;
    keys.restrict_count("attention.sliding_window", |length| length == 0 || length >= config.context_length)?;
    ensure!(
        keys.get_bool("attention.causal")? != Some(false),
        "{architecture}.attention.causal = false is not supported"
    );
    keys.refuse_unconsumed_keys()?;
    config.validate()?;
    let schema = TensorSchema {
        names: get_tensor_names(architecture),
        qkv_bias: description.qkv_bias,
        query_key_norm: description.query_key_norm,
        can_tie_output: true,
        prediction_layer_count,
    };
    Ok((config, schema))
}

fn read_rope(keys: &Hyperparameters, head_size: usize, table: &mut TensorTable) -> Result<RopeParameters> {
    let factor =
        keys.get_multiplier("rope.scaling.factor")?.or(keys.get_multiplier("rope.scale_linear")?).unwrap_or(1.0);
    let original_context_length = keys.get_count("rope.scaling.original_context_length")?;
    let scaling = match keys.metadata.get_string(&keys.consume_key("rope.scaling.type"))? {
        Some("none") => RopeScaling::None,
        None | Some("linear") => RopeScaling::Linear { factor },
        Some("yarn") => RopeScaling::Yarn(Yarn {
            factor,
            original_context_length: original_context_length.unwrap_or(keys.require_count("context_length")?) as f64,
            beta_fast: keys.get_multiplier("rope.scaling.yarn_beta_fast")?,
            beta_slow: keys.get_multiplier("rope.scaling.yarn_beta_slow")?,
            is_truncated: true,
            magnitude: keys
                .get_multiplier("rope.scaling.yarn_attn_factor")?
                .unwrap_or(compute_yarn_magnitude(factor, 1.0)),
        }),
        Some(name) => return Err(refusal!("unsupported RoPE scaling type {name:?} (supported: none, linear, yarn)")),
    };
    let rotary_size = keys.get_count("rope.dimension_count")?.unwrap_or(head_size);
    let divisors = match table.get_shape("rope_freqs.weight") {
        Some(_) => Some(table.take("rope_freqs.weight", &[rotary_size.min(head_size) / 2])?.read_values()?),
        None => None,
    };
    let layout = keys.architecture.get_description().gguf_rope_layout;
    Ok(RopeParameters {
        layout,
        base: keys.get_float("rope.freq_base")?.unwrap_or(10_000.0),
        rotary_size,
        scaling,
        divisors,
    })
}

fn read_experts(keys: &Hyperparameters, dense_ffn_size: usize) -> Result<Option<ExpertConfig>> {
    let Some(default_scoring) = keys.architecture.get_description().scoring else {
        keys.restrict_count("expert_count", |count| count == 0)?;
        keys.restrict_count("expert_used_count", |count| count == 0)?;
        return Ok(None);
    };
    keys.restrict_count("expert_group_count", |count| count <= 1)?;
    keys.restrict_count("expert_gating_func", |function_id| function_id <= 2)?;
    let ffn_size = keys.get_count("expert_feed_forward_length")?.unwrap_or(dense_ffn_size);
    let shared_count = keys.get_count("expert_shared_count")?.unwrap_or(0);
    Ok(Some(ExpertConfig {
        expert_count: keys.require_count("expert_count")?,
        active_count: keys.require_count("expert_used_count")?,
        ffn_size,
        shared_ffn_size: keys
            .get_count("expert_shared_feed_forward_length")?
            .unwrap_or(shared_count.saturating_mul(ffn_size)),
        leading_dense_layer_count: keys.get_count("leading_dense_block_count")?.unwrap_or(0),
        scoring: match keys.get_count("expert_gating_func")? {
            Some(1) => Scoring::Softmax,
            Some(2) => Scoring::Sigmoid,
            _ => default_scoring,
        },
        // Files of the softmax architectures do not record this option; their published models all normalize.
        normalize_weights: keys.get_bool("expert_weights_norm")?.unwrap_or(default_scoring == Scoring::Softmax),
        weight_scale: keys.get_multiplier("expert_weights_scale")?.unwrap_or(1.0) as f32,
    }))
}
