//! Translates GGUF metadata into a [`ModelConfig`].

use std::cell::RefCell;
use std::collections::BTreeSet;

use super::attention::read_attention;
use super::metadata::Metadata;
use crate::architecture::Architecture;
use crate::binding::{ExpertNames, LatentNames, PredictionNames, TensorNames, TensorSchema};
use crate::config::{ExpertConfig, ModelConfig, Scoring, validate_layer_count};
use crate::error::{Result, ensure, refusal};
use crate::rope::{RopeParameters, RopeScaling, Yarn, compute_yarn_magnitude};
use crate::tensor::TensorTable;

/// Keys under the architecture's prefix that do not affect the logits.
const IGNORED_KEYS: [&str; 3] = ["vocab_size", "rope.scaling.finetuned", "expert_group_used_count"];

pub(crate) fn get_tensor_names(architecture: Architecture) -> TensorNames {
    if architecture == Architecture::Deepseek41 {
        return crate::generate::deepseek_v41::NAMES;
    }
    TensorNames {
        embedding: "token_embd",
        output_norm: "output_norm",
        output: "output",
        layer_prefix: "blk.",
        attention_norm: "attn_norm",
        qkv: ["attn_q", "attn_k", "attn_v"],
        fused_qkv: Some("attn_qkv"),
        has_chunked_qkv: false,
        query_key_norm: ["attn_q_norm", "attn_k_norm"],
        sinks: &["attn_sinks.weight"],
        latent: LatentNames {
            query_down: ["attn_q_a", "attn_q_a_norm"],
            query_up: "attn_q_b",
            kv_down: ["attn_kv_a_mqa", "attn_kv_a_norm"],
            kv_up: "attn_kv_b",
            head_projections: Some(["attn_k_b", "attn_v_b"]),
            indexer: ["indexer.attn_q_b", "indexer.attn_k", "indexer.k_norm", "indexer.proj"],
        },
        prediction: PredictionNames {
            input: ["nextn.enorm", "nextn.hnorm", "nextn.eh_proj"],
            output_norms: ["nextn.shared_head_norm", "layer_output_norm"],
            vocabulary: ["nextn.embed_tokens", "nextn.shared_head_head"],
        },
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
pub(super) struct Hyperparameters<'a> {
    pub metadata: &'a Metadata,
    pub architecture: Architecture,
    consumed_keys: RefCell<BTreeSet<&'static str>>,
}

impl Hyperparameters<'_> {
    pub fn consume_key(&self, key: &'static str) -> String {
        self.consumed_keys.borrow_mut().insert(key);
        format!("{}.{key}", self.architecture)
    }

    pub fn get_count(&self, key: &'static str) -> Result<Option<usize>> {
        self.metadata.get_count(&self.consume_key(key))
    }

    pub fn get_float(&self, key: &'static str) -> Result<Option<f64>> {
        self.metadata.get_float(&self.consume_key(key))
    }

    fn get_bool(&self, key: &'static str) -> Result<Option<bool>> {
        self.metadata.get_bool(&self.consume_key(key))
    }

    /// Writers use both an absent key and 0 for a multiplier that is not set.
    pub fn get_multiplier(&self, key: &'static str) -> Result<Option<f64>> {
        Ok(self.get_float(key)?.filter(|&value| value != 0.0))
    }

    pub fn require<T>(&self, key: &'static str, get: fn(&Self, &'static str) -> Result<Option<T>>) -> Result<T> {
        get(self, key)?.ok_or_else(|| refusal!("metadata key \"{}.{key}\" is missing", self.architecture))
    }

    pub fn require_count(&self, key: &'static str) -> Result<usize> {
        self.require(key, Self::get_count)
    }

    /// Refuses `key` if it is present with a value for which `is_supported` is false.
    pub fn restrict_count(&self, key: &'static str, is_supported: impl Fn(usize) -> bool) -> Result<()> {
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

/// A generated model whose architecture has no GGUF hyperparameters has the text of its `config.json` under this key.
pub(crate) const CONFIG_JSON_KEY: &str = "caldera.config_json";

pub(super) fn read_config(metadata: &Metadata, table: &mut TensorTable) -> Result<(ModelConfig, TensorSchema)> {
    let name = metadata.get_string("general.architecture")?;
    let architecture: Architecture =
        name.ok_or_else(|| refusal!("metadata key \"general.architecture\" is missing"))?.parse()?;
    if let Some(text) = metadata.get_string(CONFIG_JSON_KEY)? {
        let json = serde_json::from_str(text).map_err(|error| refusal!("{CONFIG_JSON_KEY}: {error}"))?;
        let (mut config, schema, _) = crate::transformers::read_config(&json)?;
        // Each token of a generated model has its own class.
        let token_ids = 0..config.vocabulary_size as u32;
        config.get_ngrams_mut().into_iter().for_each(|ngrams| ngrams.token_classes = token_ids.clone().collect());
        let names = get_tensor_names(config.architecture);
        return Ok((config, TensorSchema { names, can_tie_output: true, ..schema }));
    }
    ensure!(
        !matches!(architecture, Architecture::Glm5Next | Architecture::Deepseek41),
        "architecture \"{architecture}\" is not supported in GGUF files: use its safetensors files"
    );
    let description = architecture.get_description();
    let keys = Hyperparameters { metadata, architecture, consumed_keys: RefCell::default() };

    let hidden_size = keys.require_count("embedding_length")?;
    let head_count = keys.require_count("attention.head_count")?;
    let prediction_layer_count = keys.get_count("nextn_predict_layers")?.unwrap_or(0);
    let layer_count = validate_layer_count(keys.require_count("block_count")?.saturating_sub(prediction_layer_count))?;
    let ffn_size = keys.get_count("feed_forward_length")?.unwrap_or(0);
    let attention = read_attention(&keys, [layer_count, hidden_size, head_count], table)?;
    let embedding_shape = table.get_shape("token_embd.weight");
    let config = ModelConfig {
        architecture,
        layer_count,
        hidden_size,
        head_count,
        kv_head_count: attention.kv_head_count,
        head_size: attention.head_size,
        value_size: attention.value_size,
        attention: attention.kind,
        vocabulary_size: embedding_shape.ok_or_else(|| refusal!("tensor \"token_embd.weight\" is missing"))?[0],
        context_length: attention.rope.extend_context_length(keys.require_count("context_length")?),
        norm_epsilon: keys.require("attention.layer_norm_rms_epsilon", Hyperparameters::get_float)? as f32,
        rope: attention.rope.build_rope(attention.head_size)?,
        attention_scale: keys.get_multiplier("attention.scale")?.unwrap_or(attention.scale) as f32,
        embedding_multiplier: keys.get_multiplier("embedding_scale")?.unwrap_or(1.0) as f32,
        residual_multiplier: keys.get_multiplier("residual_scale")?.unwrap_or(1.0) as f32,
        logit_multiplier: (1.0 / keys.get_multiplier("logit_scale")?.unwrap_or(1.0)) as f32,
        ffn_size,
        gate_limit: f32::INFINITY,
        experts: read_experts(&keys, ffn_size, layer_count, table)?,
        streams: None,
    };
    ensure!(
        keys.get_bool("attention.causal")? != Some(false),
        "{architecture}.attention.causal = false is not supported"
    );
    keys.refuse_unconsumed_keys()?;
    config.validate()?;
    let mut names = get_tensor_names(architecture);
    let gate_up = "ffn_gate_up_exps.weight";
    if table.list_names().any(|name| name.ends_with(gate_up)) {
        names.experts = ExpertNames::Fused { gate_up, down: "ffn_down_exps.weight" };
    }
    let schema = TensorSchema {
        names,
        qkv_bias: description.qkv_bias,
        query_key_norm: description.query_key_norm,
        can_tie_output: true,
        prediction_layer_count,
        prediction_names: None,
        ignored_prefixes: &[],
    };
    Ok((config, schema))
}

pub(super) fn read_rope(keys: &Hyperparameters, head_size: usize, table: &mut TensorTable) -> Result<RopeParameters> {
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
        Some(_) => {
            let tensor = table.take("rope_freqs.weight", &[rotary_size.min(head_size) / 2])?;
            tensor.file.has_weights().then(|| tensor.read_values()).transpose()?
        }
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

fn read_experts(
    keys: &Hyperparameters,
    dense_ffn_size: usize,
    layer_count: usize,
    table: &TensorTable,
) -> Result<Option<ExpertConfig>> {
    let Some(default_scoring) = keys.architecture.get_description().scoring else {
        keys.restrict_count("expert_count", |count| count == 0)?;
        keys.restrict_count("expert_used_count", |count| count == 0)?;
        return Ok(None);
    };
    keys.restrict_count("expert_gating_func", |function_id| function_id <= 2)?;
    let scoring = match keys.get_count("expert_gating_func")? {
        Some(1) => Scoring::Softmax,
        Some(2) => Scoring::Sigmoid,
        // DeepSeek V2 shares its architecture name with later models, and has no selection bias.
        _ if keys.architecture == Architecture::Deepseek2
            && !table.list_names().any(|name| name.contains("exp_probs_b")) =>
        {
            Scoring::Softmax
        }
        _ => default_scoring,
    };
    // Models with softmax scores rank their groups by another rule.
    keys.restrict_count("expert_group_count", |count| count <= 1 || scoring == Scoring::Sigmoid)?;
    let group_count = keys.get_count("expert_group_count")?.unwrap_or(1).max(1);
    let is_dense = |layer_index: &usize| table.get_shape(&format!("blk.{layer_index}.ffn_gate.weight")).is_some();
    let ffn_size = keys.get_count("expert_feed_forward_length")?.unwrap_or(dense_ffn_size);
    let shared_count = keys.get_count("expert_shared_count")?.unwrap_or(0);
    Ok(Some(ExpertConfig {
        expert_count: keys.require_count("expert_count")?,
        active_count: keys.require_count("expert_used_count")?,
        group_count,
        active_group_count: if group_count > 1 { keys.require_count("expert_group_used_count")? } else { 1 },
        ffn_size,
        shared_ffn_size: keys
            .get_count("expert_shared_feed_forward_length")?
            .unwrap_or(shared_count.saturating_mul(ffn_size)),
        leading_dense_layer_count: keys
            .get_count("leading_dense_block_count")?
            .unwrap_or_else(|| (0..layer_count).take_while(is_dense).count()),
        scoring,
        normalize_weights: keys
            .get_bool("expert_weights_norm")?
            .unwrap_or(keys.architecture.get_description().gguf_normalizes_weights),
        weight_scale: keys.get_multiplier("expert_weights_scale")?.unwrap_or(1.0) as f32,
    }))
}
