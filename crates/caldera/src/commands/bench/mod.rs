//! `caldera bench`.

mod workload;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum BenchCommand {
    /// Run workloads against a server or a new local group, and print rates, gaps and step times
    Workload(Box<workload::WorkloadArguments>),
}

impl BenchCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Workload(arguments) => workload::run(*arguments),
        }
    }
}
