//! `caldera demo`: a rank crash under load, checked against the reference.

use std::cell::RefCell;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::resources::get_core_count;
use clap::Args;
use indicatif::{MultiProgress, ProgressBar, ProgressDrawTarget, ProgressStyle};
use tokio::time::{sleep, timeout};

use crate::client::Client;
use crate::group::{GroupArguments, LocalGroup};
use crate::verification::verify_records;
use crate::workload::presets::create_short_sessions;
use crate::workload::record::RequestRecord;
use crate::workload::summary::WorkloadSummary;
use crate::workload::{DEFAULT_TOKEN_ID_LIMIT, Workload, WorkloadRunner};

const RANK_COUNT: usize = 8;
const KILLED_RANK: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(1);
const RUN_TIMEOUT: Duration = Duration::from_secs(600);
const PREVIEW_CHARACTER_COUNT: usize = 32;

#[derive(Args)]
pub struct DemoArguments {
    /// A GGUF file, a safetensors directory, or a Hugging Face repository [default: a generated random-weight model]
    #[arg(long, value_name = "PATH|hf:REPO|generated:SHAPE")]
    model: Option<String>,
    /// Output tokens of each session [default: 192, or 48 with fewer than 16 cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(24..))]
    tokens: Option<u32>,
}

/// One bar for each session on a terminal, and otherwise one line each second.
struct ProgressView {
    display: MultiProgress,
    bars: Vec<ProgressBar>,
    started_at: Instant,
    last_line_at: RefCell<Instant>,
}

pub fn run(arguments: DemoArguments) -> Result<()> {
    let is_small_machine = get_core_count() < 2 * RANK_COUNT;
    let token_count = arguments.tokens.unwrap_or(if is_small_machine { 48 } else { 192 });
    let sessions = create_short_sessions(token_count);
    let workload = Workload {
        name: "demo".into(),
        seed: rand::random(),
        warm: Some(true),
        append_replies: None,
        document_seed: None,
        sessions,
    };
    if arguments.model.is_none() {
        println!("Generating a 96-layer model with random weights, so its text is meaningless");
    }
    let mut options = GroupArguments::default();
    (options.compute.model, options.compute.ranks) = (arguments.model, RANK_COUNT);
    (options.compute.link_latency_us, options.compute.link_gbps) = (Some(50.0), Some(80.0));
    // A small machine cannot reach the default rate floor, so protecting it would only delay prefill.
    options.min_tokens_per_s = is_small_machine.then_some(0.0);
    println!("Starting {RANK_COUNT} node processes, joined by encrypted links of 50 us and 80 Gbps");
    let (checkpoint, records) = LocalGroup::run_temporary(&options, async |group, checkpoint, description| {
        println!("{} is serving at {} on {description}", checkpoint.get_name(), group.get_url(0));
        let token_id_limit = DEFAULT_TOKEN_ID_LIMIT.min(checkpoint.get_config().vocabulary_size as u32);
        let run = stream_through_crash(group, &workload, token_count, token_id_limit);
        timeout(RUN_TIMEOUT, run).await.context("the sessions did not finish in time")?
    })?;
    println!("Recomputing each request alone, in one process and without the crash");
    verify_records(&checkpoint, &options.compute.kernels, None, &records, None, None)
}

async fn stream_through_crash(
    group: &LocalGroup,
    workload: &Workload,
    token_count: u32,
    token_id_limit: u32,
) -> Result<Vec<RequestRecord>> {
    let client = Client::for_local_node(group.get_url(0))?;
    let runner = WorkloadRunner::connect(workload, &client, token_id_limit).await?;
    runner.warm_cache().await?;
    println!("Streaming {token_count} tokens to each of {} sessions", workload.sessions.len());
    let view = ProgressView::new(workload.sessions.len(), token_count);
    let stream_sessions = async {
        let records = runner.run_sessions(&|record| view.record_token(record)).await;
        match records.iter().find_map(|record| record.error.as_ref()) {
            Some(error) => bail!("a session failed: {error}"),
            None => Ok(records),
        }
    };
    let (records, ()) = tokio::try_join!(stream_sessions, inject_crash(group, &client, &view))?;
    view.bars.iter().for_each(ProgressBar::abandon);
    if !view.display.is_hidden() {
        println!();
    }
    println!("Every session received each token index once, in order, on its original connection");
    WorkloadSummary::new(workload, &records, view.started_at.elapsed().as_secs_f64()).print_report();
    Ok(records)
}

async fn inject_crash(group: &LocalGroup, client: &Client, view: &ProgressView) -> Result<()> {
    let final_count: u64 = view.bars.iter().filter_map(ProgressBar::length).sum();
    while view.count_tokens() < final_count / 3 {
        sleep(POLL_INTERVAL).await;
    }
    let epoch = client.get_cluster_status().await?.epoch;
    group.kill_node(KILLED_RANK)?;
    let killed_at = Instant::now();
    let get_elapsed_ms = || killed_at.elapsed().as_millis();
    view.print_event(&format!("SIGKILL to rank {KILLED_RANK}, after {} tokens", view.count_tokens()));
    while client.is_healthy().await && client.get_cluster_status().await?.epoch == epoch {
        sleep(POLL_INTERVAL).await;
    }
    view.print_event(&format!("halted {} ms after the kill: new requests get 503, and streams wait", get_elapsed_ms()));
    let halted_count = view.count_tokens();
    ensure!(halted_count < final_count, "the sessions finished before the kill; raise --tokens");
    group.wait_until_serving().await?;
    view.print_event(&format!("rank {KILLED_RANK} has restarted; a full group serves after {} ms", get_elapsed_ms()));
    while view.count_tokens() == halted_count {
        sleep(POLL_INTERVAL).await;
    }
    view.print_event(&format!("the streams continue {} ms after the kill", get_elapsed_ms()));
    Ok(())
}

impl ProgressView {
    fn new(session_count: usize, token_count: u32) -> Self {
        let is_terminal = std::io::stdout().is_terminal();
        let target = if is_terminal { ProgressDrawTarget::stdout() } else { ProgressDrawTarget::hidden() };
        let display = MultiProgress::with_draw_target(target);
        let style = ProgressStyle::with_template("session {prefix:>2} {bar:24} {pos:>3}/{len} {msg}");
        let style = style.expect("the template is valid");
        let create_bar = |index: usize| {
            display.add(ProgressBar::new(token_count.into()).with_style(style.clone()).with_prefix(index.to_string()))
        };
        let bars = (0..session_count).map(create_bar).collect();
        Self { display, bars, started_at: Instant::now(), last_line_at: RefCell::new(Instant::now()) }
    }

    fn count_tokens(&self) -> u64 {
        self.bars.iter().map(ProgressBar::position).sum()
    }

    fn record_token(&self, record: &RequestRecord) {
        let characters: Vec<char> = record.text.iter().flat_map(|text| text.chars()).collect();
        let tail = &characters[characters.len().saturating_sub(PREVIEW_CHARACTER_COUNT)..];
        let bar = &self.bars[record.session_index as usize];
        bar.set_position(record.token_ids.len() as u64);
        bar.set_message(tail.iter().map(|&next| if next.is_control() { ' ' } else { next }).collect::<String>());
        if self.display.is_hidden() && self.last_line_at.borrow().elapsed() >= PROGRESS_LINE_INTERVAL {
            self.last_line_at.replace(Instant::now());
            let counts: String = self.bars.iter().map(|bar| format!("{:>4}", bar.position())).collect();
            self.print_event(&format!("tokens:{counts}"));
        }
    }

    fn print_event(&self, text: &str) {
        self.display.suspend(|| println!("{:>6.1} s  {text}", self.started_at.elapsed().as_secs_f64()));
    }
}
