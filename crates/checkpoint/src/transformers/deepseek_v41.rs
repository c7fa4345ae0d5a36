//! The `config.json` and the tensor names of DeepSeek V4.1 (`deepseek_v41`), which Transformers lacks.

use caldera_kernels::RopeLayout;
use serde_json::{Map, Value};

use super::config::{ConfigFields, read_streams};
use super::names::TENSOR_NAMES;
use crate::architecture::{Architecture, Presence};
use crate::attention::AttentionKind;
use crate::binding::{ExpertNames, TensorNames, TensorSchema};
use crate::compressed::{CompressedConfig, CompressedLayer, EntryOrigin, IndexerScope};
use crate::config::{
    ExpertConfig, ModelConfig, Scoring, compute_default_attention_scale, validate_dimension, validate_layer_count,
};
use crate::error::{Result, ensure, refusal};
use crate::ngrams::{MAX_NGRAM_LENGTH, NgramConfig};
use crate::rope::{RopeParameters, RopeScaling, Yarn};
use crate::streams::StreamInput;

/// Bounds the search for primes.
const MAX_NGRAM_HEAD_COUNT: usize = 64;
const MAX_NGRAM_TABLE_COUNT: usize = 64;

pub(crate) const NAMES: TensorNames = TensorNames {
    embedding: "embed",
    output_norm: "norm",
    output: "head",
    layer_prefix: "layers.",
    attention_norm: "attn_norm",
    attention_output: "attn.wo_b",
    ffn_norm: "ffn_norm",
    shared_expert: ["ffn.shared_experts.w1", "ffn.shared_experts.w3", "ffn.shared_experts.w2"],
    router: "ffn.gate",
    selection_bias: "ffn.gate.bias",
    experts: ExpertNames::Separate { prefix: "ffn.experts.", names: ["w1", "w3", "w2"] },
    ..TENSOR_NAMES
};

/// The image encoder and the drafter.
const IGNORED_PREFIXES: &[&str] = &["vision.", "aligner.", "image_", "mtp."];

pub(super) fn read_config(json: &Map<String, Value>) -> Result<(ModelConfig, TensorSchema)> {
    let mut members: Map<String, Value> = ConfigFields(json).get("text_config")?.unwrap_or_default();
    members.extend(json.clone().into_iter().filter(|(_, value)| !value.is_null()));
    let fields = &ConfigFields(&members);
    fields.restrict("hidden_act", |name: String| name == "silu")?;
    fields.restrict("attention_bias", |has_bias: bool| !has_bias)?;
    fields.restrict("num_key_value_heads", |count: usize| count == 1)?;
    fields.restrict("rope_parameters", |_: Value| false)?;

    let layer_count = validate_layer_count(fields.require("num_hidden_layers")?)?;
    let (head_count, group_count): (usize, usize) =
        (fields.require("num_attention_heads")?, fields.require("o_groups")?);
    validate_dimension("o_groups", group_count, 1)?;
    validate_dimension("num_attention_heads", head_count, 1)?;
    ensure!(
        head_count.is_multiple_of(group_count),
        "o_groups {group_count} does not divide {head_count} attention heads"
    );
    let (rope_size, vocabulary_size) = (fields.require("qk_rope_head_dim")?, fields.require("vocab_size")?);
    validate_dimension("vocab_size", vocabulary_size, 1)?;
    let build_rope = |key, scaling| {
        let (layout, base) = (RopeLayout::Interleaved, fields.require(key)?);
        RopeParameters { layout, base, rotary_size: rope_size, scaling, divisors: None }.build_rope(rope_size)
    };
    let attention = CompressedConfig {
        group_head_count: head_count / group_count,
        entry_size: fields.require("head_dim")?,
        query_rank: fields.require("q_lora_rank")?,
        window_length: fields.require("sliding_window")?,
        rope: build_rope("compress_rope_theta", read_scaling(fields)?)?,
        index_head_count: fields.require("index_n_heads")?,
        index_head_size: fields.require("index_head_dim")?,
        top_k: fields.require("index_topk")?,
        candidate_block_count: fields.get("candidate_topk_blocks")?.unwrap_or(2048),
        candidate_block_size: fields.get("candidate_block_size")?.unwrap_or(8),
        layers: read_layers(fields, layer_count)?,
        ngrams: read_ngrams(fields, layer_count, vocabulary_size)?,
        image_token_id: fields.get("image_token_id")?,
    };
    let experts = read_experts(fields)?;
    let config = ModelConfig {
        architecture: Architecture::Deepseek41,
        layer_count,
        hidden_size: fields.require("hidden_size")?,
        head_count: group_count,
        kv_head_count: 1,
        head_size: attention.group_head_count.saturating_mul(attention.entry_size),
        value_size: fields.require("o_lora_rank")?,
        vocabulary_size,
        context_length: fields.require("max_position_embeddings")?,
        norm_epsilon: fields.require("rms_norm_eps")?,
        rope: build_rope("rope_theta", RopeScaling::None)?,
        attention_scale: compute_default_attention_scale(attention.entry_size) as f32,
        attention: AttentionKind::Compressed(attention),
        embedding_multiplier: 1.0,
        residual_multiplier: 1.0,
        logit_multiplier: 1.0,
        ffn_size: experts.shared_ffn_size,
        // The publisher's code takes 0 for no limit.
        gate_limit: Some(fields.require("swiglu_limit")?).filter(|&limit| limit != 0.0).unwrap_or(f32::INFINITY),
        experts: Some(experts),
        streams: Some(read_streams(fields, StreamInput::Previous)?),
    };
    config.validate()?;
    let schema = TensorSchema {
        names: NAMES,
        qkv_bias: Presence::Absent,
        query_key_norm: Presence::Absent,
        can_tie_output: fields.get("tie_word_embeddings")?.unwrap_or(false),
        prediction_layer_count: 0,
        prediction_names: None,
        ignored_prefixes: IGNORED_PREFIXES,
    };
    Ok((config, schema))
}

/// Unlike that of Transformers, this YaRN has no magnitude.
fn read_scaling(fields: &ConfigFields) -> Result<RopeScaling> {
    let Some(members) = fields.get::<Map<String, Value>>("rope_scaling")? else { return Ok(RopeScaling::None) };
    let (yarn, number_keys) =
        (ConfigFields(&members), ["factor", "beta_fast", "beta_slow", "original_max_position_embeddings"]);
    for key in members.keys().filter(|key| !number_keys.contains(&key.as_str())) {
        let is_yarn = |value: Value| matches!(key.as_str(), "type" | "rope_type") && value == "yarn";
        yarn.restrict(key, is_yarn).map_err(|error| refusal!("rope_scaling: {error}"))?;
    }
    number_keys.into_iter().try_for_each(|key| yarn.restrict(key, |number: f64| number > 0.0))?;
    Ok(RopeScaling::Yarn(Yarn {
        factor: yarn.require("factor")?,
        original_context_length: yarn.require("original_max_position_embeddings")?,
        beta_fast: yarn.get("beta_fast")?,
        beta_slow: yarn.get("beta_slow")?,
        is_truncated: true,
        magnitude: 1.0,
    }))
}

fn read_layer_indexes(fields: &ConfigFields, key: &str, layer_count: usize) -> Result<Vec<usize>> {
    fields.restrict(key, |indexes: Vec<usize>| {
        indexes.is_sorted_by(|left, right| left < right) && indexes.last().is_none_or(|&last| last < layer_count)
    })?;
    fields.require(key)
}

fn read_layers(fields: &ConfigFields, layer_count: usize) -> Result<Vec<CompressedLayer>> {
    // The list also covers the drafter's layers.
    fields.restrict("compress_ratios", |ratios: Vec<usize>| ratios.len() >= layer_count)?;
    let ratios: Vec<usize> = fields.require("compress_ratios")?;
    let entry_sources = read_layer_indexes(fields, "kv_source_layer_ids", layer_count)?;
    let indexers = read_layer_indexes(fields, "index_source_layer_ids", layer_count)?;
    let candidate_source = usize::try_from(fields.require::<i64>("candidate_source_layer_id")?).ok();
    fields.restrict("candidate_source_layer_id", |_: i64| {
        candidate_source.is_none_or(|index| indexers.contains(&index))
    })?;
    let describe_layer = |index: usize| CompressedLayer {
        ratio: ratios[index],
        entries: entry_sources.contains(&index).then_some(EntryOrigin::Computed),
        indexer: indexers.contains(&index).then_some(match candidate_source {
            Some(source_index) if source_index == index => IndexerScope::CandidateSource,
            Some(source_index) if source_index < index => IndexerScope::Candidates,
            _ => IndexerScope::AllEntries,
        }),
    };
    Ok((0..layer_count).map(describe_layer).collect())
}

fn read_ngrams(fields: &ConfigFields, layer_count: usize, vocabulary_size: usize) -> Result<Option<NgramConfig>> {
    fields.restrict("engram_layer_ids", |indexes: Vec<usize>| indexes.len() <= MAX_NGRAM_TABLE_COUNT)?;
    let layer_indexes = read_layer_indexes(fields, "engram_layer_ids", layer_count)?;
    if layer_indexes.is_empty() {
        return Ok(None);
    }
    fields.restrict("engram_max_ngram_size", |length: usize| length == MAX_NGRAM_LENGTH)?;
    fields.restrict("engram_n_heads", |count: usize| (1..=MAX_NGRAM_HEAD_COUNT).contains(&count))?;
    fields.restrict("engram_compressed_vocab_size", |count: usize| (1..=vocabulary_size).contains(&count))?;
    fields.restrict("engram_pad_token_id", |token_id: usize| token_id < vocabulary_size)?;
    let mut config = NgramConfig {
        head_count: fields.require("engram_n_heads")?,
        row_size: fields.require("engram_head_dim")?,
        class_count: fields.require("engram_compressed_vocab_size")?,
        padding_token_id: fields.require("engram_pad_token_id")?,
        token_classes: Default::default(),
        tables: Vec::new(),
    };
    validate_dimension("engram_head_dim", config.row_size, 32)?;
    let min_row_count = fields.require("engram_vocab_size")?;
    validate_dimension("engram_vocab_size", min_row_count, 1)?;
    config.add_tables(&layer_indexes, min_row_count);
    let row_counts = Vec::from_iter(config.tables.iter().map(|table| table.count_rows()));
    fields.restrict("engram_num_embeddings", |counts: Vec<usize>| counts == row_counts)?;
    Ok(Some(config))
}

fn read_experts(fields: &ConfigFields) -> Result<ExpertConfig> {
    fields.restrict("scoring_func", |name: String| name == "sqrtsoftplus")?;
    fields.restrict("topk_method", |name: String| name == "noaux_tc")?;
    fields.restrict("n_shared_experts", |count: usize| count == 1)?;
    fields.restrict("n_group", |count: usize| count <= 1)?;
    for key in ["first_k_dense_replace", "num_hash_layers"] {
        fields.restrict(key, |count: usize| count == 0)?;
    }
    let (ffn_size, active_count) = (fields.require("moe_intermediate_size")?, fields.require("num_experts_per_tok")?);
    Ok(ExpertConfig {
        expert_count: fields.require("n_routed_experts")?,
        active_count,
        group_count: 1,
        active_group_count: 1,
        ffn_size,
        shared_ffn_size: ffn_size,
        leading_dense_layer_count: 0,
        scoring: Scoring::SqrtSoftplus,
        normalize_weights: fields.get("norm_topk_prob")?.unwrap_or(true) && active_count > 1,
        weight_scale: fields.require("routed_scaling_factor")?,
    })
}
