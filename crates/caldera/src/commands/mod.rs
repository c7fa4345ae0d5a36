//! One module for each subcommand.

mod generate_model;
mod tokenize;

use anyhow::Result;
use clap::Subcommand;

use crate::logging::LogArguments;

#[derive(Subcommand)]
pub enum Command {
    /// Write a GGUF model with random weights
    GenerateModel(generate_model::GenerateModelArguments),
    /// Print the token IDs of prompts and conversations
    Tokenize(tokenize::TokenizeArguments),
}

impl Command {
    pub fn run(self, _logging: &LogArguments) -> Result<()> {
        match self {
            Self::GenerateModel(arguments) => generate_model::run(arguments),
            Self::Tokenize(arguments) => tokenize::run(arguments),
        }
    }
}
