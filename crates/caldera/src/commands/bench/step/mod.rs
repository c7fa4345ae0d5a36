//! `caldera bench step`: times real steps of given shapes, without a server and without a warm-up.
//!
//! Each variant is a child process that holds a whole group. A machine's speed drifts within seconds, so the variants
//! take turns on the same tokens, and the report gives the median of their paired ratios.

mod case;
mod report;
mod worker;

use std::io::BufReader;
use std::process::{ChildStdout, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;

use self::case::Case;
use self::report::CaseReport;
use self::worker::{Measurement, MeasurementRequest};
use super::process::{WorkerProcess, read_json_line, write_json_line};
use crate::group::GroupArguments;

/// The threads of the previous variant spin for a few milliseconds before they park.
const VARIANT_SWITCH_DELAY: Duration = Duration::from_millis(30);

#[derive(Args)]
#[command(args_override_self = true)]
pub struct StepArguments {
    /// Decode: patents-N, short-N or a list of context lengths, then xROWS for several rows per session.
    /// Prefill: prefill-TOKENS, then @POSITION to start after a context
    #[arg(value_name = "CASE", default_values = ["patents-16", "patents-16x2"])]
    cases: Vec<Case>,
    /// Also measure with these group options, or with this command in place of `caldera`, or both. Repeatable. Each
    /// variant holds its own copy of the weights
    #[arg(long = "variant", value_name = "[COMMAND] [OPTIONS]", allow_hyphen_values = true)]
    variants: Vec<String>,
    /// Measurements of each case and variant
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Steps in one measurement of a decode case
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    steps: u16,
    /// Print one JSON object for each case and variant
    #[arg(long)]
    json: bool,
    /// Run the group, and answer the parent process's requests on stdin
    #[arg(long, hide = true)]
    worker: bool,
    #[command(flatten, next_help_heading = "Group options")]
    group: GroupArguments,
}

struct Variant {
    process: WorkerProcess,
    output: BufReader<ChildStdout>,
}

impl Variant {
    /// Starts this command line again, with the command and the further options of `description`.
    fn start_process(description: &str) -> Result<Self> {
        let mut words = description.split_whitespace().peekable();
        let mut command = match words.next_if(|word| !word.starts_with('-')) {
            Some(program) => Command::new(program),
            None => Command::new(std::env::current_exe()?),
        };
        command.args(std::iter::from_fn(|| words.next_if(|word| !word.starts_with("--"))));
        let (process, output) =
            WorkerProcess::spawn(command.args(std::env::args_os().skip(1)).args(words).arg("--worker"))?;
        let mut variant = Self { process, output };
        let group_description: String = read_json_line(&mut variant.output)?.context("the group did not start")?;
        eprintln!("{group_description} {description}");
        Ok(variant)
    }

    fn measure_case(&mut self, request: &MeasurementRequest) -> Result<Measurement> {
        write_json_line(self.process.get_input(), request)?;
        read_json_line::<Result<_, String>>(&mut self.output)?.context("the group exited")?.map_err(anyhow::Error::msg)
    }
}

pub fn run(arguments: StepArguments) -> Result<()> {
    if arguments.worker {
        return worker::run_group(&arguments.group);
    }
    let descriptions: Vec<&str> = [""].into_iter().chain(arguments.variants.iter().map(String::as_str)).collect();
    let start_variant =
        |(index, description): (usize, &&str)| Variant::start_process(description).context(format!("variant {index}"));
    let mut variants = descriptions.iter().enumerate().map(start_variant).collect::<Result<Vec<_>>>()?;
    let mut reports = Vec::new();
    for case in &arguments.cases {
        let mut measurements = vec![Vec::new(); variants.len()];
        for round in 0..arguments.rounds {
            let request = MeasurementRequest { shape: case.shape.clone(), step_count: arguments.steps, seed: round };
            for index in (0..variants.len()).map(|offset| (offset + round as usize) % descriptions.len()) {
                std::thread::sleep(VARIANT_SWITCH_DELAY);
                let measurement = variants[index].measure_case(&request);
                measurements[index].push(measurement.with_context(|| format!("{}, variant {index}", case.name))?);
            }
        }
        for (index, rounds) in measurements.iter().enumerate() {
            reports.push(CaseReport::new(case, index, rounds, &measurements[0]));
        }
    }
    match arguments.json {
        true => reports.iter().try_for_each(|report| write_json_line(std::io::stdout(), report))?,
        false => print!("{}", report::format_reports(&reports)),
    }
    for variant in variants {
        ensure!(variant.process.wait_for_exit()?.success(), "a group failed at its exit");
    }
    Ok(())
}
