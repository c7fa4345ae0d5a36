//! `caldera reference`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use caldera_cluster::ClusterConfig;
use clap::Args;

use crate::model_source::{KernelArguments, ModelArguments};
use crate::verification::verify_records;
use crate::workload::record::read_records;

#[derive(Args)]
pub struct ReferenceArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// JSON Lines, each with a completion or chat completion request in `body` and its output in `token_ids`
    #[arg(long, value_name = "FILE")]
    records: PathBuf,
    /// The group's cluster file, if it sets [settings.sampling] or max_output_tokens
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    kernels: KernelArguments,
    /// Threads in all [default: the available cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn run(arguments: ReferenceArguments) -> Result<()> {
    let records = read_records(&arguments.records)?;
    let config = arguments.config.as_deref().map(ClusterConfig::load).transpose()?;
    verify_records(
        &arguments.model.open()?,
        &arguments.kernels,
        config.as_ref(),
        &records,
        arguments.threads.map(usize::from),
    )
}
