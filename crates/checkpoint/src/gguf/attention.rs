//! The GGUF hyperparameters of each kind of attention.

use std::collections::HashSet;

use caldera_kernels::RopeLayout;

use super::config::{Hyperparameters, read_rope};
use super::metadata::{Metadata, MetadataValue};
use crate::architecture::{Architecture, AttentionFamily};
use crate::attention::{
    AttentionKind, AttentionParameters, IndexerConfig, LatentConfig, WindowConfig, is_indexing_layer,
};
use crate::config::{ModelConfig, compute_default_attention_scale};
use crate::error::{Result, ensure, refusal};
use crate::rope::{RopeParameters, RopeScaling, compute_yarn_magnitude};
use crate::tensor::TensorTable;

/// GGUF files do not record which layers of SmolLM3 have no RoPE: each fourth.
const SMOLLM3_LAYER_INTERVAL: usize = 4;
/// GLM-5.2 introduced both this context length and shared indexers.
const GLM_5_2_CONTEXT_LENGTH: usize = 1 << 20;

pub(super) fn read_attention(
    keys: &Hyperparameters,
    [layer_count, hidden_size, head_count]: [usize; 3],
    table: &mut TensorTable,
) -> Result<AttentionParameters> {
    let head_size = keys.get_count("attention.key_length")?.unwrap_or(hidden_size / head_count.max(1));
    let rope = read_rope(keys, head_size, table)?;
    let grouped = AttentionParameters {
        kind: AttentionKind::Grouped { layers_without_rope: Vec::new() },
        kv_head_count: head_count,
        head_size,
        value_size: keys.get_count("attention.value_length")?.unwrap_or(head_size),
        rope,
        scale: compute_default_attention_scale(head_size),
    };
    match keys.architecture.get_description().attention {
        AttentionFamily::Windowed => read_windowed(keys, layer_count, grouped),
        AttentionFamily::Latent { indexer } => read_latent(keys, layer_count, indexer, grouped, table),
        AttentionFamily::Compressed => unreachable!("{} has its own reader", keys.architecture),
        AttentionFamily::Grouped => {
            let context_length = grouped.rope.extend_context_length(keys.require_count("context_length")?);
            keys.restrict_count("attention.value_length", |size| size == head_size)?;
            keys.restrict_count("attention.sliding_window", |length| length == 0 || length >= context_length)?;
            let lacks_rope = |index: &usize| {
                keys.architecture == Architecture::SmolLm3 && (index + 1).is_multiple_of(SMOLLM3_LAYER_INTERVAL)
            };
            Ok(AttentionParameters {
                kind: AttentionKind::Grouped { layers_without_rope: (0..layer_count).filter(lacks_rope).collect() },
                kv_head_count: keys.get_count("attention.head_count_kv")?.unwrap_or(head_count),
                ..grouped
            })
        }
    }
}

fn read_windowed(
    keys: &Hyperparameters,
    layer_count: usize,
    grouped: AttentionParameters,
) -> Result<AttentionParameters> {
    let pattern_key = keys.consume_key("attention.sliding_window_pattern");
    let mut is_windowed =
        keys.metadata.get_flags(&pattern_key)?.ok_or_else(|| refusal!("metadata key {pattern_key:?} is missing"))?;
    let count_key = keys.consume_key("attention.head_count_kv");
    let counts: Vec<usize> = match keys.metadata.get(&count_key) {
        Some(MetadataValue::Array(_)) => {
            keys.metadata.get_integers(&count_key)?.into_iter().flatten().map(|count| count as usize).collect()
        }
        _ => vec![keys.require_count("attention.head_count_kv")?; layer_count],
    };
    ensure!(counts.len() >= layer_count, "{count_key} has {} entries, expected {layer_count}", counts.len());
    // The lists may also cover the multi-token-prediction layers.
    is_windowed.truncate(layer_count);
    let find_count = |is_window: bool| {
        let mut matches =
            counts.iter().zip(&is_windowed).filter(|(_, flag)| **flag == is_window).map(|(count, _)| *count);
        let count = matches.next().unwrap_or(counts[0]);
        ensure!(matches.all(|other| other == count), "{count_key} differs between layers of one attention type");
        Ok(count)
    };
    let (full_kv_head_count, window_kv_head_count) = (find_count(false)?, find_count(true)?);
    let window_rope = RopeParameters {
        base: keys.get_float("rope.freq_base_swa")?.unwrap_or(grouped.rope.base),
        scaling: RopeScaling::None,
        divisors: None,
        ..grouped.rope
    };
    let window = WindowConfig {
        is_windowed,
        window_length: keys.require_count("attention.sliding_window")?,
        full_kv_head_count,
        window_kv_head_count,
        rope: window_rope.build_rope(grouped.head_size)?,
        value_scale: keys.get_multiplier("attention.value_scale")?.unwrap_or(1.0) as f32,
    };
    let kv_head_count = full_kv_head_count.min(window_kv_head_count);
    Ok(AttentionParameters { kind: AttentionKind::Windowed(window), kv_head_count, ..grouped })
}

fn read_latent(
    keys: &Hyperparameters,
    layer_count: usize,
    indexer_layout: Option<RopeLayout>,
    mut grouped: AttentionParameters,
    table: &TensorTable,
) -> Result<AttentionParameters> {
    // Newer files describe the latent vector as one KV head, and the heads' own sizes under these keys.
    keys.get_count("attention.head_count_kv")?;
    let head_size = keys.get_count("attention.key_length_mla")?.unwrap_or(grouped.head_size);
    let value_size = keys.get_count("attention.value_length_mla")?.unwrap_or(grouped.value_size);
    let mut scale = compute_default_attention_scale(head_size);
    let log_multiplier = keys.get_multiplier("rope.scaling.yarn_log_multiplier")?;
    if let (RopeScaling::Yarn(yarn), Some(log_multiplier)) = (&mut grouped.rope.scaling, log_multiplier) {
        // The attention factor then applies to all channels, and not only to the rotated ones.
        let magnitude = compute_yarn_magnitude(yarn.factor, 10.0 * log_multiplier);
        (yarn.magnitude, scale) = (1.0, scale * magnitude * magnitude);
    }
    let latent = LatentConfig {
        delta: None,
        query_rank: keys.get_count("attention.q_lora_rank")?.filter(|&rank| rank > 0),
        latent_size: keys.require_count("attention.kv_lora_rank")?,
        rope_size: grouped.rope.rotary_size,
        indexer: indexer_layout.map(|layout| read_indexer(keys, layer_count, layout, table)).transpose()?,
    };
    Ok(AttentionParameters {
        kind: AttentionKind::Latent(latent),
        kv_head_count: 1,
        head_size,
        value_size,
        scale,
        ..grouped
    })
}

/// Returns whether the indexers of all layers have different norm weights. Copies of a norm stay equal, because vectors
/// are never quantized. Returns false for files without weights.
fn has_distinct_indexers(layer_count: usize, table: &TensorTable) -> Result<bool> {
    let norms = (0..layer_count).map(|index| table.read_bytes(&format!("blk.{index}.indexer.k_norm.weight")));
    Ok(norms.collect::<Result<HashSet<_>>>()?.len() == layer_count)
}

/// Returns whether the header is like that of an early conversion of GLM-5.2: a long context, indexer tensors in every
/// layer, and no indexer types.
fn may_omit_schedule(metadata: &Metadata, architecture: Architecture, has_indexer: &[bool]) -> bool {
    architecture == Architecture::GlmDsa
        && matches!(metadata.get_count("glm-dsa.context_length"), Ok(Some(GLM_5_2_CONTEXT_LENGTH..)))
        && metadata.get("glm-dsa.attention.indexer.types").is_none()
        && !has_indexer.contains(&false)
}

fn create_glm_5_2_schedule(layer_count: usize) -> Vec<bool> {
    (0..layer_count).map(|index| is_indexing_layer(index, 3, 4)).collect()
}

/// Returns whether release 0.5.0, which assumed GLM-5.2's schedule from the header alone, ran fewer indexers than `config`.
pub(crate) fn has_corrected_schedule(metadata: &Metadata, config: &ModelConfig) -> bool {
    config.get_latent().and_then(|latent| latent.indexer.as_ref()).is_some_and(
        |IndexerConfig { has_indexer, .. }| {
            may_omit_schedule(metadata, config.architecture, has_indexer)
                && *has_indexer != create_glm_5_2_schedule(has_indexer.len())
        },
    )
}

fn read_indexer(
    keys: &Hyperparameters,
    layer_count: usize,
    rope_layout: RopeLayout,
    table: &TensorTable,
) -> Result<IndexerConfig> {
    let has_tensors = |index| table.get_shape(&format!("blk.{index}.indexer.attn_q_b.weight")).is_some();
    let mut has_indexer: Vec<bool> = (0..layer_count).map(has_tensors).collect();
    if let Some(flags) = keys.metadata.get_flags(&keys.consume_key("attention.indexer.types"))? {
        has_indexer = flags.into_iter().take(layer_count).collect();
    } else if may_omit_schedule(keys.metadata, keys.architecture, &has_indexer)
        && !has_distinct_indexers(layer_count, table)?
    {
        // The first conversions of GLM-5.2 copied the indexers into the layers that share them, and recorded no types.
        has_indexer = create_glm_5_2_schedule(layer_count);
    }
    // It describes the indexer's layer norm, whose epsilon is fixed.
    keys.get_float("attention.layer_norm_epsilon")?;
    Ok(IndexerConfig {
        pool_size: 1,
        head_count: keys.require_count("attention.indexer.head_count")?,
        head_size: keys.require_count("attention.indexer.key_length")?,
        top_k: keys.require_count("attention.indexer.top_k")?,
        rope_layout,
        has_indexer,
    })
}
