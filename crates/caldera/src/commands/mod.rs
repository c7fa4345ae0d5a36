//! One module for each subcommand.

mod bench;
mod demo;
mod generate_model;
mod keys;
mod node;
mod reference;
mod tokenize;
mod up;

use anyhow::Result;
use clap::Subcommand;

use crate::logging::LogArguments;

#[derive(Subcommand)]
pub enum Command {
    /// Stream 16 sessions from 8 ranks, kill a rank, and compare the output with the reference
    Demo(demo::DemoArguments),
    /// Start and supervise a group of nodes on this machine
    Up(Box<up::UpArguments>),
    /// Run one node of a cluster file
    Node(node::NodeArguments),
    /// Recompute recorded requests in one process, and fail on any difference
    Reference(reference::ReferenceArguments),
    /// Measure a workload or the collectives
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    /// Create, list and revoke API keys
    Keys(keys::KeysArguments),
    /// Write a GGUF model with random weights
    GenerateModel(generate_model::GenerateModelArguments),
    /// Print the token IDs of prompts and conversations
    Tokenize(tokenize::TokenizeArguments),
}

impl Command {
    pub fn run(self, logging: &LogArguments) -> Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Up(arguments) => up::run(*arguments, logging),
            Self::Node(arguments) => node::run(arguments),
            Self::Reference(arguments) => reference::run(arguments),
            Self::Bench(command) => command.run(),
            Self::Keys(arguments) => keys::run(arguments),
            Self::GenerateModel(arguments) => generate_model::run(arguments),
            Self::Tokenize(arguments) => tokenize::run(arguments),
        }
    }
}
