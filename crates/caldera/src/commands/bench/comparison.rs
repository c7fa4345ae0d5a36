//! Measures cases on several variants, for `bench step` and `bench layer`.
//!
//! Each variant is a child process with its own weights. A machine's speed drifts within seconds, so the variants take
//! turns on the same tokens, and the report gives the median of their paired ratios.

use std::io::BufReader;
use std::process::{ChildStdout, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use caldera_engine::StepShape;
use clap::Args;
use serde::{Deserialize, Serialize};

use super::case::Case;
use super::process::{WorkerProcess, read_json_line, write_json_line};
use super::report::{CaseReport, ReportFormat};

/// The threads of the previous variant spin for a few milliseconds before they park.
const VARIANT_SWITCH_DELAY: Duration = Duration::from_millis(30);

#[derive(Args)]
#[command(args_override_self = true)]
pub struct ComparisonArguments {
    /// Decode: patents-N, short-N or a list of context lengths, then xROWS for several rows per session.
    /// Prefill: prefill-TOKENS, then @POSITION to start after a context
    #[arg(value_name = "CASE", default_values = ["patents-16", "patents-16x2"])]
    pub cases: Vec<Case>,
    /// Also measure with these group options, or with this command in place of `caldera`, or both. Repeatable. Each
    /// variant holds its own copy of the weights
    #[arg(long = "variant", value_name = "[COMMAND] [OPTIONS]", allow_hyphen_values = true)]
    variants: Vec<String>,
    /// Measurements of each case and variant
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Steps in one measurement of a decode case
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub steps: u16,
    /// Print one JSON object for each case and variant
    #[arg(long)]
    json: bool,
    /// Run one variant, and answer the parent process's requests on stdin
    #[arg(long, hide = true)]
    pub worker: bool,
}

/// Another build may be the receiver.
#[derive(Serialize, Deserialize)]
pub struct MeasurementRequest {
    pub shape: StepShape,
    pub step_count: u16,
    pub seed: u32,
}

/// For one decode step or a whole prefill, or for one layer of either.
#[derive(Clone, Serialize, Deserialize)]
pub struct Measurement {
    pub duration_ns: f64,
    /// `Some` if `duration_ns` is that of one layer.
    pub complete_layer_count: Option<usize>,
    /// A name that ends in `_ns` or `_byte_count` is converted to the report's unit.
    pub counters: Vec<(String, f64)>,
    /// The sampled tokens, or hashes of the logits. Variants with equal numerics agree on it.
    #[serde(rename = "sampled_token_ids")]
    pub output: Vec<u32>,
}

/// The loop of a variant's process. It reports that the variant is ready, and answers requests until stdin is closed.
pub fn answer_requests(
    description: &str,
    mut measure: impl FnMut(&MeasurementRequest) -> Result<Measurement>,
) -> Result<()> {
    caldera_system::fix_allocator_thresholds();
    write_json_line(std::io::stdout(), &description)?;
    while let Some(request) = read_json_line(std::io::stdin().lock())? {
        write_json_line(std::io::stdout(), &measure(&request).map_err(|error| format!("{error:#}")))?;
    }
    Ok(())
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

impl ComparisonArguments {
    /// Starts the variants, measures every case on each, and prints the report.
    pub fn compare_variants(&self, format: &ReportFormat) -> Result<()> {
        let descriptions: Vec<&str> = [""].into_iter().chain(self.variants.iter().map(String::as_str)).collect();
        let start_variant = |(index, description): (usize, &&str)| {
            Variant::start_process(description).context(format!("variant {index}"))
        };
        let mut variants = descriptions.iter().enumerate().map(start_variant).collect::<Result<Vec<_>>>()?;
        let mut reports = Vec::new();
        for case in &self.cases {
            let mut measurements = vec![Vec::new(); variants.len()];
            for round in 0..self.rounds {
                let request = MeasurementRequest { shape: case.shape.clone(), step_count: self.steps, seed: round };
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
        match self.json {
            true => {
                reports.iter().try_for_each(|report| write_json_line(std::io::stdout(), &report.to_json(format)))?
            }
            false => print!("{}", format.format_table(&reports)),
        }
        for variant in variants {
            ensure!(variant.process.wait_for_exit()?.success(), "a group failed at its exit");
        }
        Ok(())
    }
}
