//! Which member of `config.json` Transformers uses when several describe the same thing, and which members it ignores.

use serde_json::{Map, Value};

use crate::architecture::Architecture;

/// Returns `json` without the members that Transformers overrides or ignores for `architecture`.
pub(super) fn remove_unused_members(json: &Map<String, Value>, architecture: Architecture) -> Map<String, Value> {
    let mut json = json.clone();
    json.retain(|key, value| !value.is_null() || key == "attention_value_scale");
    if architecture != Architecture::Mimo2
        && json.get("rope_scaling").and_then(Value::as_object).is_some_and(|members| !members.is_empty())
        && let Some(base) = json.remove("rope_parameters").as_ref().and_then(|members| members.get("rope_theta"))
        && !json.contains_key("rope_theta")
        && json["rope_scaling"].get("rope_theta").is_none()
    {
        tracing::warn!(
            "config.json: as in Transformers, rope_scaling replaces all of rope_parameters, including its rope_theta \
             of {base}; to keep that value, move the members of rope_scaling into rope_parameters"
        );
    }
    if json.contains_key("original_max_position_embeddings") {
        for key in ["rope_scaling", "rope_parameters"] {
            if let Some(Value::Object(members)) = json.get_mut(key) {
                members.remove("original_max_position_embeddings");
            }
        }
    }
    for key in list_ignored_routing_keys(architecture) {
        json.remove(*key);
    }
    if json.contains_key("num_local_experts") {
        json.retain(|key, _| key != "num_experts" && key != "n_routed_experts");
    }
    json
}

fn list_ignored_routing_keys(architecture: Architecture) -> &'static [&'static str] {
    match architecture {
        Architecture::Qwen3Moe => {
            &["n_routed_experts", "n_shared_experts", "first_k_dense_replace", "routed_scaling_factor", "n_group"]
        }
        Architecture::GraniteMoe => &[
            "num_experts",
            "n_routed_experts",
            "n_shared_experts",
            "first_k_dense_replace",
            "routed_scaling_factor",
            "n_group",
            "norm_topk_prob",
            "moe_intermediate_size",
            "decoder_sparse_step",
            "mlp_only_layers",
        ],
        Architecture::Glm4Moe => &["num_experts", "decoder_sparse_step", "mlp_only_layers"],
        Architecture::Mimo2 => &["num_experts", "n_shared_experts", "first_k_dense_replace"],
        Architecture::Deepseek2 => &["num_experts"],
        _ => &[],
    }
}
