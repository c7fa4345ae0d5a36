//! Starts, restarts and stops the node processes.

use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow};
use caldera_cluster::LocalCluster;
use caldera_cluster::network::operator::OperatorClient;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStderr, Command};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::thread_migration::{InitialCores, ProcessEvent, start_thread_migration};
use crate::ERROR_PREFIX;
use crate::client::Client;
use crate::log_queue::queue_line;
use crate::logging::LogArguments;

/// From SIGTERM to SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node that fails sooner than this after its start may be in a crash loop.
const STABLE_UPTIME: Duration = Duration::from_secs(10);
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

pub struct SupervisorOptions {
    pub restarts_nodes: bool,
    /// `None` discards the nodes' logs.
    pub logging: Option<LogArguments>,
    pub migrated_cores: Option<InitialCores>,
}

#[derive(Default)]
struct SupervisorState {
    /// By rank.
    process_ids: Vec<Option<Pid>>,
    has_served: bool,
    abandoned_count: usize,
    failure: Option<Error>,
}

struct Supervisor {
    cluster: LocalCluster,
    program: PathBuf,
    options: SupervisorOptions,
    state: Mutex<SupervisorState>,
    migration_events: Option<Sender<ProcessEvent>>,
    /// Cancelled by `stop`, or after `failure` is set.
    stopping: CancellationToken,
}

pub struct LocalGroup {
    supervisor: Arc<Supervisor>,
    tasks: JoinSet<()>,
}

impl LocalGroup {
    pub fn start(cluster: LocalCluster, options: SupervisorOptions) -> Result<Self> {
        let rank_count = cluster.config.nodes.len();
        let supervisor = Arc::new(Supervisor {
            cluster,
            program: std::env::current_exe().context("cannot find the path of this program")?,
            migration_events: options.migrated_cores.as_ref().map(start_thread_migration).transpose()?,
            options,
            state: Mutex::new(SupervisorState { process_ids: vec![None; rank_count], ..SupervisorState::default() }),
            stopping: CancellationToken::new(),
        });
        let tasks = (0..rank_count).map(|rank| Arc::clone(&supervisor).supervise_node(rank)).collect();
        Ok(Self { supervisor, tasks })
    }

    pub fn get_data_directory(&self, rank: usize) -> std::path::PathBuf {
        self.supervisor.cluster.config.get_data_directory(rank)
    }

    pub fn get_url(&self, rank: usize) -> String {
        format!("http://{}", self.supervisor.cluster.config.nodes[rank].api)
    }

    /// Returns once every node is healthy, or with the error of a node that cannot start.
    pub async fn wait_until_serving(&self) -> Result<()> {
        let has_served = || self.supervisor.lock_state().has_served;
        for rank in 0..self.supervisor.cluster.config.nodes.len() {
            let client = Client::for_local_node(self.get_url(rank))?;
            while !has_served() && !client.is_healthy().await {
                self.wait_for_next_poll().await?;
            }
        }
        if self.supervisor.cluster.config.has_several_groups() {
            let client = OperatorClient::new(self.supervisor.cluster.config.clone())?;
            while !has_served()
                && !client.get_status(0).await.is_ok_and(|status| status.groups.iter().all(|group| group.is_computing))
            {
                self.wait_for_next_poll().await?;
            }
        }
        self.supervisor.lock_state().has_served = true;
        Ok(())
    }

    async fn wait_for_next_poll(&self) -> Result<()> {
        timeout(HEALTH_POLL_INTERVAL, self.wait_for_failure()).await.map_or(Ok(()), Err)
    }

    pub async fn wait_for_failure(&self) -> Error {
        self.supervisor.stopping.cancelled().await;
        self.supervisor.lock_state().failure.take().unwrap_or_else(|| anyhow!("the group has stopped"))
    }

    /// Sends SIGKILL to a node.
    pub fn kill_node(&self, rank: usize) -> Result<()> {
        let process_id = self.supervisor.lock_state().process_ids[rank];
        Ok(kill_process(process_id.with_context(|| format!("rank {rank} is not running"))?, Signal::KILL)?)
    }

    /// Returns once every node process has ended.
    pub async fn stop(self) {
        self.supervisor.stopping.cancel();
        self.tasks.join_all().await;
    }
}

impl Supervisor {
    fn lock_state(&self) -> MutexGuard<'_, SupervisorState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn set_process_id(&self, rank: usize, process_id: Option<Pid>) {
        self.lock_state().process_ids[rank] = process_id;
        if let Some(events) = &self.migration_events {
            // Migration only affects speed, so the group continues without its thread.
            let _ = events.send((rank, process_id.map(|id| id.as_raw_pid().cast_unsigned())));
        }
    }

    fn fail_group(&self, error: Error) {
        self.lock_state().failure.get_or_insert(error);
        self.stopping.cancel();
    }

    /// Clients can use the nodes before the next poll of `wait_until_serving`, so this asks whether any has had an epoch.
    async fn update_has_served(&self) {
        let Ok(client) = OperatorClient::new(self.cluster.config.clone()) else { return };
        for rank in 0..self.cluster.config.nodes.len() {
            if client
                .get_status(rank)
                .await
                .is_ok_and(|status| status.epoch.is_some() || status.last_epoch_end.is_some())
            {
                self.lock_state().has_served = true;
                return;
            }
        }
    }

    async fn supervise_node(self: Arc<Self>, rank: usize) {
        let nodes = &self.cluster.config.nodes;
        let name = &nodes[rank].name;
        let mut backoff = Duration::ZERO;
        loop {
            let started_at = Instant::now();
            let (cause, has_failed) = match self.run_node(rank).await {
                // SIGKILL and a clean exit come from outside, so neither indicates a crash loop.
                Ok((status, error_line)) => (
                    error_line.unwrap_or_else(|| status.to_string()),
                    !status.success() && status.signal() != Some(Signal::KILL.as_raw()),
                ),
                Err(error) => (format!("{error:#}"), true),
            };
            if self.stopping.is_cancelled() {
                return;
            }
            if !has_failed && !self.options.restarts_nodes && !self.lock_state().has_served {
                self.update_has_served().await;
            }
            if (has_failed || !self.options.restarts_nodes) && !self.lock_state().has_served {
                return self.fail_group(anyhow!("{name}: {cause}"));
            }
            if self.options.logging.is_some() {
                tracing::warn!(node = %name, %cause, is_restarting = self.options.restarts_nodes, "a node has exited");
            }
            if !self.options.restarts_nodes {
                self.lock_state().abandoned_count += 1;
                if self.lock_state().abandoned_count == nodes.len() {
                    self.fail_group(anyhow!("every node has exited"));
                }
                return;
            }
            let is_crash_loop = has_failed && started_at.elapsed() < STABLE_UPTIME;
            let delay = if is_crash_loop { backoff } else { Duration::ZERO };
            backoff = if is_crash_loop { (delay * 2).clamp(MIN_BACKOFF, MAX_BACKOFF) } else { Duration::ZERO };
            if self.stopping.run_until_cancelled(sleep(delay)).await.is_none() {
                return;
            }
        }
    }

    /// Runs one process to its end. Returns its status and its error message, if it printed one.
    async fn run_node(&self, rank: usize) -> Result<(ExitStatus, Option<String>)> {
        let name = &self.cluster.config.nodes[rank].name;
        let mut child = Command::new(&self.program)
            .args(["node", "--config"])
            .arg(&self.cluster.config_path)
            .args(["--name", name, "--exit-with-parent"])
            .args(self.options.logging.iter().flat_map(LogArguments::format_arguments))
            .stdin(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", self.program.display()))?;
        // `Child::wait` would close standard input, which the node takes for the end of this process.
        let _open_stdin = child.stdin.take();
        let stderr = child.stderr.take().expect("standard error is piped");
        let process_id = child.id().and_then(|id| Pid::from_raw(id as i32)).expect("the child has not been reaped");
        self.set_process_id(rank, Some(process_id));
        let wait_for_exit = async {
            let status = match self.stopping.run_until_cancelled(child.wait()).await {
                Some(status) => status,
                None => terminate_child(&mut child, process_id).await,
            };
            self.set_process_id(rank, None);
            status
        };
        let (status, error_line) = tokio::join!(wait_for_exit, self.forward_logs(name, stderr));
        Ok((status?, error_line))
    }

    /// Returns the node's error message instead of forwarding it, so that equal errors are reported once.
    async fn forward_logs(&self, name: &str, stderr: ChildStderr) -> Option<String> {
        let mut lines = BufReader::new(stderr).split(b'\n');
        let mut error_line = None;
        while let Ok(Some(line)) = lines.next_segment().await {
            let line = String::from_utf8_lossy(&line);
            if let Some(message) = line.strip_prefix(ERROR_PREFIX) {
                error_line = Some(message.to_owned());
            } else if let Some(logging) = &self.options.logging {
                queue_line(&logging.label_line(name, &line));
            }
        }
        error_line
    }
}

async fn terminate_child(child: &mut Child, process_id: Pid) -> std::io::Result<ExitStatus> {
    // SIGINT skips the handover, but a starting process may inherit it as ignored. SIGCONT wakes a stopped process.
    for signal in [Signal::INT, Signal::TERM, Signal::CONT] {
        let _ = kill_process(process_id, signal);
    }
    if timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
        child.start_kill()?;
    }
    child.wait().await
}
