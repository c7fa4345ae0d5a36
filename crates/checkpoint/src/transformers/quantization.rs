//! The member `quantization_config` of `config.json`.

use serde_json::{Map, Value};

use super::config::ConfigFields;
use crate::error::{Result, ensure, refusal};
use crate::separate_scales::Quantization;

const MAX_BLOCK_SIZE: usize = 1 << 20;
/// One scale for each row.
const ROW_BLOCK_SHAPE: [usize; 2] = [1, MAX_BLOCK_SIZE];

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
            fields.restrict("weight_block_size", is_valid_block_shape)?;
            let has_mxfp4 = fields.get::<String>("store_dtype")?.is_some_and(|name| name == "mxfp4");
            Ok(Quantization::Fp8 { block_shape: fields.get("weight_block_size")?.unwrap_or([128, 128]), has_mxfp4 })
        }
        "fbgemm_fp8" => Ok(Quantization::Fp8 { block_shape: ROW_BLOCK_SHAPE, has_mxfp4: false }),
        "compressed-tensors" => {
            for key in ["transform_config", "sparsity_config"] {
                fields.restrict(key, |members: Map<String, Value>| members.is_empty())?;
            }
            match fields.get::<String>("format")?.as_deref() {
                Some("float-quantized" | "naive-quantized") => read_float_scheme(fields),
                _ => read_int4_scheme(fields),
            }
        }
        name => {
            Err(refusal!("quant_method {name:?} is not supported (supported: fp8, fbgemm_fp8, compressed-tensors)"))
        }
    }
}

fn is_valid_block_shape(shape: [usize; 2]) -> bool {
    shape.iter().all(|size| (1..=MAX_BLOCK_SIZE).contains(size))
}

/// The targets of a group are not evaluated, so all groups that have blocks must agree on their shape.
fn read_float_scheme(fields: &ConfigFields) -> Result<Quantization> {
    let groups: Map<String, Value> = fields.require("config_groups")?;
    let mut block_shapes = Vec::new();
    for name in groups.keys() {
        let members = ConfigFields(&ConfigFields(&groups).require(name)?).require("weights")?;
        let weights = ConfigFields(&members);
        ensure!(weights.require::<String>("type")? == "float", "type = {} is not supported", members["type"]);
        weights.restrict("num_bits", |bit_count: usize| bit_count == 8)?;
        weights.restrict("symmetric", |is_symmetric: bool| is_symmetric)?;
        match weights.require::<String>("strategy")?.as_str() {
            "tensor" | "channel" => {}
            "group" => block_shapes.push([1, weights.require("group_size")?]),
            "block" => block_shapes.push(weights.require("block_structure")?),
            name => return Err(refusal!("strategy = {name:?} is not supported")),
        }
    }
    block_shapes.dedup();
    let block_shape = block_shapes.first().copied().unwrap_or(ROW_BLOCK_SHAPE);
    ensure!(
        block_shapes.len() <= 1 && is_valid_block_shape(block_shape),
        "config_groups must have one valid group_size or block_structure, not {block_shapes:?}"
    );
    Ok(Quantization::Fp8 { block_shape, has_mxfp4: false })
}

fn read_int4_scheme(fields: &ConfigFields) -> Result<Quantization> {
    fields.restrict("format", |name: String| name == "pack-quantized")?;
    fields.restrict("kv_cache_scheme", |members: Map<String, Value>| members.is_empty())?;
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
