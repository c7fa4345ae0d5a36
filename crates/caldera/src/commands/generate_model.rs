//! `caldera generate-model`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use caldera_checkpoint::{Checkpoint, GeneratedModel, GeneratedShape, WeightTypeMix, generate_model};
use caldera_kernels::WeightType;
use clap::Args;

use crate::model_source::{open_checkpoint, parse_weight_type};

#[derive(Args)]
pub struct GenerateModelArguments {
    /// The GGUF file to write
    path: PathBuf,
    #[arg(long, default_value = "narrow-96", value_parser = GeneratedShape::PRESET_NAMES, ignore_case = true)]
    shape: String,
    /// The number of layers [default: that of the shape]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=GeneratedModel::MAX_LAYER_COUNT as i64))]
    layers: Option<u16>,
    /// The number of KV heads, which must divide that of the query heads [default: that of the shape]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    kv_heads: Option<u16>,
    /// The number of tokens [default: that of the shape]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(512..=1 << 20))]
    vocabulary_size: Option<u32>,
    /// The type of every matrix [default: that of the shape]
    #[arg(long, value_name = "TYPE", value_parser = parse_weight_type)]
    weight_type: Option<WeightType>,
    /// How much more popular some experts are than others; 0 routes uniformly [default: that of the shape]
    #[arg(long, value_name = "SKEW")]
    routing_skew: Option<f32>,
    /// How strongly token t predicts token t + 1, which sets a draft model's acceptance [default: that of the shape]
    #[arg(long, value_name = "LOGIT")]
    successor_logit: Option<f32>,
    /// Equal options give an identical file
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub fn run(arguments: GenerateModelArguments) -> Result<()> {
    let is_generated = |checkpoint: Checkpoint| GeneratedShape::PRESET_NAMES.contains(&checkpoint.get_name());
    ensure!(
        arguments.path.metadata().map_or(true, |metadata| metadata.len() == 0)
            || open_checkpoint(&arguments.path, None).is_ok_and(is_generated),
        "{} exists and is not a generated model; delete it, or choose another path",
        arguments.path.display()
    );
    let mut shape = GeneratedShape::from_name(&arguments.shape.to_lowercase())?;
    if let Some(weight_type) = arguments.weight_type {
        shape.weight_types = WeightTypeMix::Uniform(weight_type);
    }
    shape.layer_count = arguments.layers.map_or(shape.layer_count, usize::from);
    shape.kv_head_count = arguments.kv_heads.map_or(shape.kv_head_count, usize::from);
    ensure!(
        shape.head_count.is_multiple_of(shape.kv_head_count),
        "--kv-heads {} does not divide the {} query heads",
        shape.kv_head_count,
        shape.head_count
    );
    shape.vocabulary_size = arguments.vocabulary_size.map_or(shape.vocabulary_size, |size| size as usize);
    shape.routing_skew = arguments.routing_skew.unwrap_or(shape.routing_skew);
    shape.successor_logit = arguments.successor_logit.unwrap_or(shape.successor_logit);
    Ok(generate_model(&arguments.path, &shape, arguments.seed)?)
}
