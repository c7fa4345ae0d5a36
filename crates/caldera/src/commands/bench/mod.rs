//! `caldera bench`.

mod case;
mod collectives;
mod comparison;
mod layer;
mod process;
mod report;
mod step;
mod workload;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum BenchCommand {
    /// Time all-reduces between rank processes, and print the median and p99
    Collectives(collectives::CollectivesArguments),
    /// Time a layer of one rank with all threads against recorded peers, by part, and compare variants in alternation
    Layer(Box<layer::LayerArguments>),
    /// Time steps of given shapes on random KV, by part, and compare variants in alternation
    Step(Box<step::StepArguments>),
    /// Run workloads against a server or a new local group, and print rates, gaps and step times
    Workload(Box<workload::WorkloadArguments>),
}

impl BenchCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Collectives(arguments) => collectives::run(arguments),
            Self::Layer(arguments) => layer::run(&arguments),
            Self::Step(arguments) => step::run(&arguments),
            Self::Workload(arguments) => workload::run(*arguments),
        }
    }
}
