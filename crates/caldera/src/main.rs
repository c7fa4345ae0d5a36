//! The `caldera` command.

// Unlike the standard macros, these do not panic when the reader of a pipe has exited.
#[macro_use(print, println, eprintln)]
extern crate anstream;

mod capacity;
mod client;
mod commands;
mod group;
mod log_queue;
mod logging;
mod model_source;
mod reference_plan;
mod runtime;
mod table;
mod text_file;
mod verification;
mod workload;

use std::process::ExitCode;

use clap::Parser;

/// Starts the last line of a failed command. `caldera up` recognizes it in a node's output.
const ERROR_PREFIX: &str = "error: ";

/// Tensor-parallel LLM inference on CPUs, with output that is exact across rank counts and crashes.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LogArguments,
}

fn main() -> ExitCode {
    let CommandLine { command, logging } = CommandLine::parse();
    logging.install_logger();
    let setup = runtime::disable_core_dumps().and_then(|()| runtime::raise_descriptor_limit());
    let exit_code = match setup.and_then(|()| command.run(&logging)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            log_queue::queue_line(&format!("{ERROR_PREFIX}{error:#}").replace('\n', " "));
            ExitCode::FAILURE
        }
    };
    log_queue::flush_queue();
    exit_code
}
