//! The `config.json` of MiMo V2.5 and later (`mimo_v2`), which only the publisher's own code reads.

use serde_json::{Map, Value, json};

use super::config::ConfigFields;
use crate::error::Result;

/// The encoders of images and audio, and the multi-token-prediction layers.
pub(super) const IGNORED_PREFIXES: &[&str] = &["visual.", "audio_encoder.", "speech_embeddings.", "model.mtp."];

/// Returns the same model in the members of Transformers' `mimo_v2_flash`.
pub(super) fn convert_config(json: &Map<String, Value>) -> Result<Map<String, Value>> {
    let fields = ConfigFields(json);
    let (base, window_base): (f64, f64) = (fields.require("rope_theta")?, fields.require("swa_rope_theta")?);
    let rotary_fraction: f64 = fields.require("partial_rotary_factor")?;
    let create_rope = |base| json!({"rope_theta": base, "partial_rotary_factor": rotary_fraction});
    let is_unscaled = |members: Map<String, Value>| {
        members.iter().all(|(key, value)| match key.as_str() {
            "type" | "rope_type" => value == "default",
            "rope_theta" => value.as_f64() == Some(base),
            "partial_rotary_factor" => value.as_f64() == Some(rotary_fraction),
            _ => false,
        })
    };
    fields.restrict("rope_parameters", is_unscaled)?;
    fields.restrict("rope_scaling", is_unscaled)?;
    fields.restrict("scoring_func", |name: String| name == "sigmoid")?;
    fields.restrict("attention_projection_layout", |name: String| name == "fused_qkv" || name == "split")?;
    let list_types = |key, names: [&str; 2]| -> Result<Value> {
        Ok(fields.require::<Vec<u8>>(key)?.into_iter().map(|flag| names[usize::from(flag != 0)]).collect())
    };
    // Here both members count the query's own token.
    let window_length =
        fields.get("sliding_window")?.map_or_else(|| fields.require::<usize>("sliding_window_size"), Ok)?;
    let members = [
        ("model_type", json!("mimo_v2_flash")),
        ("layer_types", list_types("hybrid_layer_pattern", ["full_attention", "sliding_attention"])?),
        ("mlp_layer_types", list_types("moe_layer_freq", ["dense", "sparse"])?),
        (
            "rope_parameters",
            json!({"full_attention": create_rope(base), "sliding_attention": create_rope(window_base)}),
        ),
        ("rms_norm_eps", fields.require("layernorm_epsilon")?),
        ("attention_value_scale", json!(fields.get::<f64>("attention_value_scale")?)),
        ("sliding_window", json!(window_length)),
        ("sliding_window_size", Value::Null),
    ];
    Ok(json.clone().into_iter().chain(members.map(|(key, value)| (key.to_owned(), value))).collect())
}
