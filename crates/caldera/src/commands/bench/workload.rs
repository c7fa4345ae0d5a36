//! `caldera bench workload`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::ClusterStatus;
use caldera_server::KeyFile;
use clap::{Arg, Args};

use crate::client::Client;
use crate::group::{GroupArguments, LocalGroup};
use crate::runtime::block_on;
use crate::text_file::read_text_file;
use crate::verification::verify_records;
use crate::workload::presets::{PRESET_NAMES, create_preset};
use crate::workload::record::{RequestRecord, write_records};
use crate::workload::summary::{DraftSummary, WorkloadSummary, compute_step_times};
use crate::workload::{DEFAULT_TOKEN_ID_LIMIT, OWNER_HEADER, Workload, WorkloadRunner};

/// Other nodes' step times reach the queried node with their heartbeats.
const STATISTICS_DELAY: Duration = Duration::from_millis(400);
const GROUP_HEADING: &str = "Group options";

/// Clap creates no argument group for a struct with flattened fields, so the heading identifies them.
fn add_url_conflict(argument: Arg) -> Arg {
    if argument.get_help_heading() == Some(GROUP_HEADING) { argument.conflicts_with("url") } else { argument }
}

#[derive(Args)]
#[command(mut_args = add_url_conflict)]
pub struct WorkloadArguments {
    /// Workload files, or the presets drafting, short-16, single, long-documents, cold-prompts, prefill, prefill-9000,
    /// peak-16, tool-results, patents-1 to patents-16, new-document, patents-16-new-document and working-day
    #[arg(value_name = "WORKLOAD", default_value = "drafting")]
    workloads: Vec<String>,
    /// A running server [default: start a local group with the group options]
    #[arg(long)]
    url: Option<String>,
    #[arg(long, env = "CALDERA_API_KEY", hide_env_values = true, value_name = "KEY")]
    api_key: Option<String>,
    /// The PEM certificate of the authority that signed the server's certificate
    #[arg(long, value_name = "FILE", requires = "url")]
    ca_certificate: Option<PathBuf>,
    /// The seed of the prompts [default: that of the file, or random for a preset]
    #[arg(long)]
    seed: Option<u32>,
    /// The seed of the documents alone, so that a running server keeps them cached between runs [default: --seed]
    #[arg(long, value_name = "SEED")]
    document_seed: Option<u32>,
    /// Multiplies all start and think times, to fit the load to a slower or faster group
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    time_scale: f64,
    /// Prompts use token IDs below this value
    #[arg(long, value_name = "N", default_value_t = DEFAULT_TOKEN_ID_LIMIT)]
    token_id_limit: u32,
    /// Write each request and its tokens as JSON Lines, for `caldera reference`
    #[arg(long, value_name = "FILE")]
    records: Option<PathBuf>,
    /// Afterwards, compare every request with the reference
    #[arg(long, conflicts_with = "url")]
    verify: bool,
    /// Print one JSON object for each workload
    #[arg(long)]
    json: bool,
    /// The limit for each workload, including its warm-up
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    timeout_s: u64,
    #[command(flatten, next_help_heading = GROUP_HEADING)]
    group: GroupArguments,
}

pub fn run(arguments: WorkloadArguments) -> Result<()> {
    let workloads = arguments.workloads.iter().map(|name| load_workload(name, &arguments));
    let workloads = workloads.collect::<Result<Vec<_>>>()?;
    if let Some(url) = &arguments.url {
        let client = Client::new(url.clone(), arguments.api_key.clone(), arguments.ca_certificate.as_deref())?;
        return block_on(run_workloads(&arguments, &workloads, &client, arguments.token_id_limit)).map(drop);
    }
    let (checkpoint, records) = LocalGroup::run_temporary(&arguments.group, async |group, checkpoint, description| {
        eprintln!("{} on {description}", checkpoint.get_name());
        let token_id_limit = arguments.token_id_limit.min(checkpoint.get_config().vocabulary_size as u32);
        let key_file = KeyFile::new(&group.get_data_directory(0));
        let create_key = || key_file.update(|keys| keys.create_key("benchmark", Some(OWNER_HEADER)));
        let api_key = workloads.iter().any(Workload::has_owners).then(create_key).transpose()?;
        run_workloads(&arguments, &workloads, &Client::new(group.get_url(0), api_key, None)?, token_id_limit).await
    })?;
    if arguments.verify {
        verify_records(&checkpoint, &arguments.group.compute.kernels, None, &records, None, None)?;
    }
    Ok(())
}

fn load_workload(name: &str, arguments: &WorkloadArguments) -> Result<Workload> {
    let mut workload = match create_preset(&name.to_lowercase(), rand::random()) {
        Some(preset) => preset,
        None if !Path::new(name).exists() => bail!("{name} is neither a file nor one of {}", PRESET_NAMES.join(", ")),
        None => serde_json::from_str(&read_text_file(Path::new(name))?).context(name.to_owned())?,
    };
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    workload.document_seed = arguments.document_seed.or(workload.document_seed);
    workload.scale_delays(arguments.time_scale);
    workload.validate().context(name.to_owned())?;
    Ok(workload)
}

async fn run_workloads(
    arguments: &WorkloadArguments,
    workloads: &[Workload],
    client: &Client,
    token_id_limit: u32,
) -> Result<Vec<RequestRecord>> {
    let mut all_records = Vec::new();
    for workload in workloads {
        let measurement = measure_workload(workload, client, token_id_limit);
        let outcome = tokio::time::timeout(Duration::from_secs(arguments.timeout_s), measurement).await;
        let (summary, records) = outcome.with_context(|| format!("{} exceeded --timeout-s", workload.name))??;
        match arguments.json {
            true => println!("{}", serde_json::to_string(&summary)?),
            false => summary.print_report(),
        }
        all_records.extend(records);
        if let Some(path) = &arguments.records {
            write_records(path, &all_records)?;
        }
        let first_error = summary.first_error.unwrap_or_default();
        ensure!(summary.error_count == 0, "{} requests failed; the first: {first_error}", summary.error_count);
    }
    Ok(all_records)
}

async fn measure_workload(
    workload: &Workload,
    client: &Client,
    token_id_limit: u32,
) -> Result<(WorkloadSummary, Vec<RequestRecord>)> {
    let runner = WorkloadRunner::connect(workload, client, token_id_limit).await?;
    let warmup_started_at = Instant::now();
    let warmup_token_count = runner.warm_cache().await?;
    let warmup_s = warmup_started_at.elapsed().as_secs_f64();
    let status_before = read_settled_status(client).await;
    let started_at = Instant::now();
    let records = runner.run_sessions(&|_| {}).await;
    let mut summary = WorkloadSummary::new(workload, &records, started_at.elapsed().as_secs_f64());
    summary.record_warmup(warmup_token_count, warmup_s);
    if let Some((before, after)) = status_before.zip(read_settled_status(client).await) {
        summary.drafts = DraftSummary::new(&before, &after);
        summary.ranks = compute_step_times(&before, &after);
    }
    Ok((summary, records))
}

/// Returns `None` for a server that is not Caldera.
async fn read_settled_status(client: &Client) -> Option<ClusterStatus> {
    tokio::time::sleep(STATISTICS_DELAY).await;
    client.get_cluster_status().await.ok()
}
