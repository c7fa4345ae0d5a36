//! The members of `config.json` that describe each kind of attention.

use caldera_kernels::RopeLayout;
use serde_json::{Map, Value};

use super::config::ConfigFields;
use super::glm5_next;
use crate::architecture::{Architecture, AttentionFamily};
use crate::attention::{
    AttentionKind, AttentionParameters, IndexerConfig, LatentConfig, WindowConfig, is_indexing_layer,
};
use crate::config::compute_default_attention_scale;
use crate::error::{Result, ensure, refusal};
use crate::rope::{RopeParameters, RopeScaling, Yarn, compute_yarn_magnitude};

pub(super) fn read_attention(
    fields: &ConfigFields,
    architecture: Architecture,
    [layer_count, hidden_size, head_count]: [usize; 3],
) -> Result<AttentionParameters> {
    let family = architecture.get_description().attention;
    if family != AttentionFamily::Grouped {
        fields.restrict("attention_bias", |has_bias: bool| !has_bias)?;
    }
    match family {
        _ if architecture == Architecture::Glm5Next => {
            return glm5_next::read_attention(fields, layer_count, head_count);
        }
        AttentionFamily::Windowed => return read_windowed(fields, layer_count),
        AttentionFamily::Latent { indexer } => return read_latent(fields, architecture, layer_count, indexer),
        AttentionFamily::Compressed => unreachable!("{architecture} has its own reader"),
        AttentionFamily::Grouped => {}
    }
    fields.restrict("layer_types", |types: Vec<String>| types.iter().all(|name| name == "full_attention"))?;
    let default_head_size = if architecture == Architecture::Qwen3 { 128 } else { hidden_size / head_count.max(1) };
    let head_size = fields.get("head_dim")?.unwrap_or(default_head_size);
    let mut layers_without_rope = Vec::new();
    if architecture == Architecture::SmolLm3 {
        let interval: usize = fields.get("no_rope_layer_interval")?.unwrap_or(4);
        // Despite its name, the list has 1 for a layer with RoPE.
        let flags: Option<Vec<usize>> = fields.get("no_rope_layers")?;
        fields.restrict("no_rope_layers", |flags: Vec<usize>| flags.len() >= layer_count)?;
        let lacks_rope =
            |&index: &usize| flags.as_ref().map_or((index + 1).is_multiple_of(interval), |flags| flags[index] == 0);
        layers_without_rope.extend((0..layer_count).filter(lacks_rope));
    }
    Ok(AttentionParameters {
        kind: AttentionKind::Grouped { layers_without_rope },
        kv_head_count: fields.get("num_key_value_heads")?.unwrap_or(head_count),
        head_size,
        value_size: head_size,
        rope: read_rope(fields, &ConfigFields(&merge_rope_members(fields)?), architecture, head_size)?,
        scale: compute_default_attention_scale(head_size),
    })
}

fn read_windowed(fields: &ConfigFields, layer_count: usize) -> Result<AttentionParameters> {
    let type_names = ["full_attention", "sliding_attention"];
    fields
        .restrict("layer_types", |types: Vec<String>| types.iter().all(|name| type_names.contains(&name.as_str())))?;
    let is_windowed: Vec<bool> = match fields.get::<Vec<String>>("layer_types")? {
        Some(types) => types.iter().map(|name| name == type_names[1]).collect(),
        None => (0..layer_count).map(|index| index > 0 && !(index + 1).is_multiple_of(6)).collect(),
    };
    let head_size = fields.get("head_dim")?.unwrap_or(192);
    let kv_head_count: usize = fields.require("num_key_value_heads")?;
    let nested_members: Map<String, Value> = fields.get("rope_parameters")?.unwrap_or_default();
    let read_type_rope = |type_name: &str, default_base: f64| {
        let mut members: Map<String, Value> = ConfigFields(&nested_members).get(type_name)?.unwrap_or_default();
        members.entry("rope_theta").or_insert(default_base.into());
        members.entry("partial_rotary_factor").or_insert(0.334.into());
        read_rope(fields, &ConfigFields(&members), Architecture::Mimo2, head_size)
    };
    let (rope, window_rope) = (read_type_rope(type_names[0], 5e6)?, read_type_rope(type_names[1], 1e4)?);
    // The publisher's own code reads these members, which Transformers ignores. They must describe the same model.
    fields.restrict("hybrid_layer_pattern", |flags: Vec<u8>| {
        flags.iter().map(|&flag| flag != 0).eq(is_windowed.iter().copied())
    })?;
    fields.restrict("rope_scaling", |members: Map<String, Value>| !members.contains_key("factor"))?;
    fields.restrict("rope_theta", |base: f64| base == rope.base)?;
    fields.restrict("swa_rope_theta", |base: f64| base == window_rope.base)?;
    let window = WindowConfig {
        is_windowed,
        window_length: match fields.get::<usize>("sliding_window_size")? {
            Some(earlier_token_count) => earlier_token_count.saturating_add(1),
            None => fields.get("sliding_window")?.unwrap_or(129),
        },
        full_kv_head_count: kv_head_count,
        window_kv_head_count: fields.get("swa_num_key_value_heads")?.unwrap_or(kv_head_count.saturating_mul(2)),
        rope: window_rope.build_rope(head_size)?,
        value_scale: match fields.0.contains_key("attention_value_scale") {
            true => fields.get("attention_value_scale")?.unwrap_or(1.0),
            false => 0.707,
        },
    };
    Ok(AttentionParameters {
        kind: AttentionKind::Windowed(window),
        kv_head_count,
        head_size,
        value_size: fields.get("v_head_dim")?.unwrap_or(128),
        rope,
        scale: compute_default_attention_scale(head_size),
    })
}

fn read_latent(
    fields: &ConfigFields,
    architecture: Architecture,
    layer_count: usize,
    indexer_layout: Option<RopeLayout>,
) -> Result<AttentionParameters> {
    let rope_size: usize = fields.require("qk_rope_head_dim")?;
    let head_size = rope_size.saturating_add(fields.require("qk_nope_head_dim")?);
    let members = merge_rope_members(fields)?;
    let mut rope = read_rope(fields, &ConfigFields(&members), architecture, rope_size)?;
    if architecture != Architecture::Deepseek2 || fields.get("rope_interleave")?.unwrap_or(true) {
        rope.layout = RopeLayout::Interleaved;
    }
    // This attention factor applies to all channels, and not only to the rotated ones.
    let magnitude =
        match ConfigFields(&members).get("mscale_all_dim")?.filter(|_| !matches!(rope.scaling, RopeScaling::None)) {
            Some(multiplier) => compute_yarn_magnitude(ConfigFields(&members).require("factor")?, multiplier),
            None => 1.0,
        };
    let latent = LatentConfig {
        delta: None,
        query_rank: fields.get("q_lora_rank")?,
        latent_size: fields.require("kv_lora_rank")?,
        rope_size,
        indexer: indexer_layout.map(|layout| read_indexer(fields, architecture, layer_count, layout)).transpose()?,
    };
    Ok(AttentionParameters {
        kind: AttentionKind::Latent(latent),
        kv_head_count: 1,
        head_size,
        value_size: fields.require("v_head_dim")?,
        rope,
        scale: compute_default_attention_scale(head_size) * magnitude * magnitude,
    })
}

pub(super) fn read_indexer(
    fields: &ConfigFields,
    architecture: Architecture,
    layer_count: usize,
    rope_layout: RopeLayout,
) -> Result<IndexerConfig> {
    let get_member = |key: &str| fields.0.get(key).filter(|value| !value.is_null());
    let has_indexer = match get_member("indexer_types").or(get_member("index_topk_pattern")) {
        _ if architecture != Architecture::GlmDsa => vec![true; layer_count],
        Some(Value::String(letters)) => letters.chars().map(|letter| letter != 'S').take(layer_count).collect(),
        Some(Value::Array(types)) => types.iter().map(|name| name != "shared").take(layer_count).collect(),
        Some(value) => return Err(refusal!("the indexer types {value} are neither a list nor a string")),
        None => {
            let offset = fields.get("index_skip_topk_offset")?.unwrap_or(2);
            let interval = fields.get("index_topk_freq")?.unwrap_or(1);
            (0..layer_count).map(|index| is_indexing_layer(index, offset, interval)).collect()
        }
    };
    Ok(IndexerConfig {
        pool_size: 1,
        head_count: fields.require("index_n_heads")?,
        head_size: fields.require("index_head_dim")?,
        top_k: fields.require("index_topk")?,
        rope_layout,
        has_indexer,
    })
}

/// Transformers 5 moved `rope_scaling`, `rope_theta` and `partial_rotary_factor` into `rope_parameters`.
fn merge_rope_members(fields: &ConfigFields) -> Result<Map<String, Value>> {
    let mut members: Map<String, Value> = fields.get("rope_parameters")?.unwrap_or_default();
    members.extend(fields.get::<Map<String, Value>>("rope_scaling")?.unwrap_or_default());
    Ok(members)
}

/// Some members that `rope` lacks are taken from `fields`.
fn read_rope(
    fields: &ConfigFields,
    rope: &ConfigFields,
    architecture: Architecture,
    head_size: usize,
) -> Result<RopeParameters> {
    let context_length: usize = fields.require("max_position_embeddings")?;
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
    let is_partial = matches!(architecture, Architecture::Glm4Moe | Architecture::Mimo2);
    let rotary_fraction = get_number("partial_rotary_factor")?.unwrap_or(if is_partial { 0.5 } else { 1.0 });
    ensure!(
        is_partial || rotary_fraction == 1.0,
        "partial_rotary_factor = {rotary_fraction} is not supported for architecture {architecture}"
    );
    Ok(RopeParameters {
        layout: RopeLayout::Halves,
        base: get_number("rope_theta")?.unwrap_or(if architecture == Architecture::SmolLm3 { 2e6 } else { 1e4 }),
        rotary_size: (head_size as f64 * rotary_fraction) as usize,
        scaling,
        divisors: None,
    })
}
