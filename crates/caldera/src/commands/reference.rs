//! `caldera reference`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use caldera_cluster::{ByteSize, ClusterConfig};
use clap::Args;

use crate::model_source::{KernelArguments, ModelArguments, parse_weight_type};
use crate::verification::verify_records;
use crate::workload::record::read_records;

#[derive(Args)]
pub struct ReferenceArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// JSON Lines, each with a completion or chat completion request in `body` and its output in `token_ids`
    #[arg(long, value_name = "FILE")]
    records: PathBuf,
    /// The group's cluster file. Its settings apply unless an option replaces them
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    kernels: KernelArguments,
    /// Threads in all [default: the available cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The most memory to use, such as 8GiB. A larger model is loaded one layer at a time [default: the available memory]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
}

pub fn run(mut arguments: ReferenceArguments) -> Result<()> {
    caldera_system::fix_allocator_thresholds();
    let records = read_records(&arguments.records)?;
    let config = arguments.config.as_deref().map(ClusterConfig::load).transpose()?;
    if let Some(config) = &config {
        let (settings, ReferenceArguments { model, kernels, .. }) = (config.get_settings(0), &mut arguments);
        let quantize = settings.quantize.as_deref().map(parse_weight_type).transpose();
        let kv_type = settings.kv_type.as_deref().map(str::parse).transpose();
        model.quantize = model.quantize.or(quantize.map_err(|error| anyhow!("quantize: {error}"))?);
        kernels.kv_type = kernels.kv_type.or(kv_type.map_err(|error| anyhow!("kv_type: {error}"))?);
        kernels.precision = kernels.precision.or(settings.precision.as_deref().map(str::parse).transpose()?);
    }
    verify_records(
        &arguments.model.open()?,
        &arguments.kernels,
        config.as_ref(),
        &records,
        arguments.threads.map(usize::from),
        arguments.memory_limit,
    )
}
