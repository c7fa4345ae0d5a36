//! The configuration of GLM-5.3-Flash: delta-rule layers between sparse latent attention without RoPE.

use caldera_kernels::{DeltaShape, RopeLayout};
use serde_json::{Map, Value, json};

use super::attention::read_indexer;
use super::config::{ConfigFields, read_members, read_streams};
use crate::architecture::Architecture;
use crate::attention::{AttentionKind, AttentionParameters, IndexerConfig, LatentConfig};
use crate::binding::{TensorNames, TensorSchema};
use crate::config::{ModelConfig, compute_default_attention_scale};
use crate::delta::DeltaConfig;
use crate::error::{Result, ensure};
use crate::rope::RopeParameters;
use crate::streams::StreamInput;

const DELTA_TYPE_NAME: &str = "linear_attention";
const SPARSE_TYPE_NAMES: [&str; 3] = ["indexed_attention", "deepseek_sparse_attention", "full_attention"];

/// Returns the members of `text_config`, with the defaults of Transformers for the omitted ones.
fn complete_members(json: &Map<String, Value>) -> Result<Map<String, Value>> {
    let text_json: Map<String, Value> = ConfigFields(json).require("text_config")?;
    let Value::Object(mut members) = json!({
        "vocab_size": 154_880, "hidden_size": 4096, "intermediate_size": 12_288, "moe_intermediate_size": 2048,
        "num_hidden_layers": 45, "num_attention_heads": 64, "n_routed_experts": 288, "num_experts_per_tok": 8,
        "routed_scaling_factor": 2.5, "kv_lora_rank": 512, "q_lora_rank": 1536, "v_head_dim": 256,
        "qk_nope_head_dim": 256, "max_position_embeddings": 1 << 20, "rms_norm_eps": 1e-5, "swiglu_limit": 10.0,
        "index_topk": 2048, "index_head_dim": 128, "index_n_heads": 32, "index_kpool": 16, "linear_head_dim": 128,
        "linear_num_heads": 64, "linear_conv_kernel_dim": 4, "linear_lower_bound": -5.0,
    }) else {
        unreachable!("the literal is an object")
    };
    // A null bound selects another decay function, so it differs from an omitted one.
    members.extend(text_json.into_iter().filter(|(key, value)| !value.is_null() || key == "linear_lower_bound"));
    if let Some(linear) = ConfigFields(&members).get::<Map<String, Value>>("linear_attn_config")? {
        let keys = [
            ("head_dim", "linear_head_dim"),
            ("num_heads", "linear_num_heads"),
            ("short_conv_kernel_size", "linear_conv_kernel_dim"),
            ("gate_lower_bound", "linear_lower_bound"),
        ];
        members.extend(
            keys.into_iter().filter_map(|(key, flat_key)| Some((flat_key.to_owned(), linear.get(key)?.clone()))),
        );
        if members["linear_lower_bound"].is_null() && ConfigFields(&linear).get("safe_gate")?.unwrap_or(true) {
            members["linear_lower_bound"] = (-5.0).into();
        }
    }
    if let Some(count) = members.remove("num_local_experts") {
        members["n_routed_experts"] = count;
    }
    // Transformers ignores these.
    members.retain(|key, _| key != "first_k_dense_replace" && key != "num_experts");
    members.insert("tie_word_embeddings".to_owned(), json.get("tie_word_embeddings").cloned().unwrap_or_default());
    Ok(members)
}

pub(super) fn read_config(json: &Map<String, Value>) -> Result<(ModelConfig, TensorSchema)> {
    let members = complete_members(json)?;
    let (fields, (config, schema)) = (ConfigFields(&members), read_members(&members, Architecture::Glm5Next)?);
    let streams = Some(read_streams(&fields, StreamInput::Current)?);
    let config = ModelConfig { gate_limit: fields.require("swiglu_limit")?, streams, ..config };
    config.validate()?;
    let names = TensorNames {
        embedding: "model.language_model.embed_tokens",
        output_norm: "model.language_model.norm",
        layer_prefix: "model.language_model.layers.",
        ..schema.names
    };
    Ok((config, TensorSchema { names, ignored_prefixes: &["model.visual."], ..schema }))
}

/// `fields` are the result of `complete_members`.
pub(super) fn read_attention(
    fields: &ConfigFields,
    layer_count: usize,
    head_count: usize,
) -> Result<AttentionParameters> {
    fields.restrict("qk_rope_head_dim", |size: usize| size == 0)?;
    fields.restrict("index_kpool_always_select_tail", |is_selected: bool| is_selected)?;
    fields.restrict("num_key_value_heads", |count: usize| count == head_count)?;
    fields.restrict("linear_num_heads", |count: usize| count == head_count)?;
    fields.restrict("layer_types", |types: Vec<String>| {
        types.len() >= layer_count
            && types.iter().all(|name| name == DELTA_TYPE_NAME || SPARSE_TYPE_NAMES.contains(&name.as_str()))
    })?;
    ensure!(!fields.0["linear_lower_bound"].is_null(), "linear_lower_bound = null is not supported");
    let is_delta: Vec<bool> = match fields.get::<Vec<String>>("layer_types")? {
        Some(types) => types[..layer_count].iter().map(|name| name == DELTA_TYPE_NAME).collect(),
        None => (0..layer_count).map(|index| index % 4 != 3).collect(),
    };
    let indexer = read_indexer(fields, Architecture::GlmDsa, layer_count, RopeLayout::Halves)?;
    ensure!(
        indexer.has_indexer.len() == layer_count
            && is_delta.iter().zip(&indexer.has_indexer).all(|(is_delta, has_indexer)| is_delta | has_indexer),
        "indexer_types is not supported unless each of the {layer_count} layers is linear attention or \"full\""
    );
    let indexer = IndexerConfig {
        has_indexer: is_delta.iter().map(|is_delta| !is_delta).collect(),
        pool_size: fields.require("index_kpool")?,
        ..indexer
    };
    ensure!(indexer.pool_size != 1, "index_kpool = 1 is not supported");
    let shape = DeltaShape {
        head_size: fields.require("linear_head_dim")?,
        tap_count: fields.require("linear_conv_kernel_dim")?,
    };
    let latent = LatentConfig {
        query_rank: Some(fields.require("q_lora_rank")?),
        latent_size: fields.require("kv_lora_rank")?,
        rope_size: 0,
        indexer: Some(indexer),
        delta: Some(DeltaConfig { is_delta, shape, min_log_decay: fields.require("linear_lower_bound")? }),
    };
    let head_size = fields.require("qk_nope_head_dim")?;
    Ok(AttentionParameters {
        kind: AttentionKind::Latent(latent),
        kv_head_count: 1,
        head_size,
        value_size: fields.require("v_head_dim")?,
        rope: RopeParameters::ABSENT,
        scale: compute_default_attention_scale(head_size),
    })
}
