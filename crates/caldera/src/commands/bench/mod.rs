//! `caldera bench`.

mod collectives;
mod process;
mod step;
mod workload;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum BenchCommand {
    /// Time all-reduces between rank processes, and print the median and p99
    Collectives(collectives::CollectivesArguments),
    /// Time steps of given shapes on random KV, by part, and compare variants in alternation
    Step(Box<step::StepArguments>),
    /// Run workloads against a server or a new local group, and print rates, gaps and step times
    Workload(Box<workload::WorkloadArguments>),
}

impl BenchCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Collectives(arguments) => collectives::run(arguments),
            Self::Step(arguments) => step::run(*arguments),
            Self::Workload(arguments) => workload::run(*arguments),
        }
    }
}
