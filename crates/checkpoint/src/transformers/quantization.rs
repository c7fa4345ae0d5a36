//! The member `quantization_config` of `config.json`.

use serde_json::{Map, Value};

use super::config::ConfigFields;
use crate::error::{Result, ensure, refusal};
use crate::separate_scales::Quantization;

const MAX_BLOCK_SIZE: usize = 1 << 20;

pub(super) fn read_quantization(json: &Map<String, Value>) -> Result<Quantization> {
    let text_json: Map<String, Value> = ConfigFields(json).get("text_config")?.unwrap_or_default();
    let members =
        ConfigFields(json).get("quantization_config")?.or(ConfigFields(&text_json).get("quantization_config")?);
    let Some(members): Option<Map<String, Value>> = members else { return Ok(Quantization::None) };
    read_scheme(&ConfigFields(&members)).map_err(|error| refusal!("quantization_config: {error}"))
}

fn read_scheme(fields: &ConfigFields) -> Result<Quantization> {
    match fields.require::<String>("quant_method")?.as_str() {
        "fp8" => {
            let is_valid = |shape: [usize; 2]| shape.iter().all(|size| (1..=MAX_BLOCK_SIZE).contains(size));
            fields.restrict("weight_block_size", is_valid)?;
            let has_mxfp4 = fields.get::<String>("store_dtype")?.is_some_and(|name| name == "mxfp4");
            Ok(Quantization::Fp8 { block_shape: fields.get("weight_block_size")?.unwrap_or([128, 128]), has_mxfp4 })
        }
        "compressed-tensors" => read_int4_scheme(fields),
        name => Err(refusal!("quant_method {name:?} is not supported (supported: fp8, compressed-tensors)")),
    }
}

fn read_int4_scheme(fields: &ConfigFields) -> Result<Quantization> {
    fields.restrict("format", |name: String| name == "pack-quantized")?;
    for key in ["transform_config", "sparsity_config", "kv_cache_scheme"] {
        fields.restrict(key, |members: Map<String, Value>| members.is_empty())?;
    }
    let groups: Map<String, Value> = fields.require("config_groups")?;
    let mut group_sizes = Vec::new();
    for name in groups.keys() {
        let group = ConfigFields(&groups).require(name)?;
        ConfigFields(&group).restrict("input_activations", |_: Value| false)?;
        let members = ConfigFields(&group).require("weights")?;
        let weights = ConfigFields(&members);
        ensure!(weights.require::<usize>("num_bits")? == 4, "num_bits = {} is not supported", members["num_bits"]);
        weights.restrict("type", |name: String| name == "int")?;
        weights.restrict("symmetric", |is_symmetric: bool| is_symmetric)?;
        weights
            .restrict("group_size", |size: usize| size.is_multiple_of(32) && (1..=MAX_BLOCK_SIZE).contains(&size))?;
        group_sizes.push(weights.require("group_size")?);
    }
    group_sizes.dedup();
    match group_sizes[..] {
        [group_size] => Ok(Quantization::Int4 { group_size }),
        _ => Err(refusal!("config_groups must have one group_size, not {group_sizes:?}")),
    }
}
