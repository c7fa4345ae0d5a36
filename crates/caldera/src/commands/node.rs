//! `caldera node`: the HTTP server and the node runtime in one process.

use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use caldera_cluster::configuration::AmbiguousFileError;
use caldera_cluster::network::Configurator;
use caldera_cluster::{ClusterConfig, OwnCertificate};
use caldera_node::{ModelReplaced, Node, NodeOptions};
use caldera_server::{KeyFile, ServeError, Server, ServerOptions};
use caldera_system::SystemThread;
use clap::Args;
use tokio_util::sync::CancellationToken;

use crate::ERROR_PREFIX;
use crate::log_queue::{flush_queue, queue_line};
use crate::runtime::{StopSignals, block_on, watch_stop_signals};

/// Above the shutdown timeouts of the node and the server together.
const FORCED_EXIT_DELAY: Duration = Duration::from_secs(5);
/// Also the value of `packaging/caldera@.service`.
const DEFAULT_STOP_TIMEOUT_S: u64 = 300;
const BIND_TIMEOUT: Duration = Duration::from_secs(3);
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct NodeArguments {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// This node's name in the cluster file
    #[arg(long)]
    name: String,
    /// After SIGTERM, the longest wait for the handover and for open responses [default: 300 with max_missing_nodes, else 0]
    #[arg(long, value_name = "SECONDS", env = "CALDERA_STOP_TIMEOUT_S")]
    stop_timeout_s: Option<u64>,
    /// Exit when the parent process does. The parent must hold the other end of standard input
    #[arg(long, hide = true)]
    exit_with_parent: bool,
}

pub fn run(arguments: NodeArguments) -> Result<()> {
    let (program, cores) = (std::env::current_exe(), SystemThread::CURRENT.list_allowed_cores());
    match run_until_stopped(arguments) {
        Err(error) if error.is::<ModelReplaced>() => {
            tracing::warn!("{error}");
            flush_queue();
            // The new program would inherit this thread's restriction to the service cores.
            SystemThread::CURRENT.set_allowed_cores(&cores);
            Err(std::process::Command::new(program?).args(std::env::args_os().skip(1)).exec()).context(error)
        }
        outcome => outcome,
    }
}

fn run_until_stopped(arguments: NodeArguments) -> Result<()> {
    if arguments.exit_with_parent {
        watch_parent()?;
    }
    let validate_config =
        |config: &ClusterConfig, rank| Ok(ServerOptions::from_config(config, rank)?.create_tls_acceptor().map(drop)?);
    let file = ClusterConfig::load(&arguments.config)?;
    let open_configurator = || Configurator::open(file.clone(), &arguments.name, validate_config);
    let configurator = match open_configurator() {
        Err(error) if error.is::<AmbiguousFileError>() => {
            block_on(Configurator::adopt_record_of_file(&file, &arguments.name)).and_then(|()| open_configurator())
        }
        result => result,
    }?;
    let (mut config, rank) = configurator.resolve_config()?;
    KeyFile::new(&config.get_data_directory(rank)).flag_legacy_list()?;
    block_on(async {
        let StopSignals { requested: termination, immediate: immediate_stop } = watch_stop_signals()?;
        let uses_tls = ServerOptions::from_config(&config, rank)?.tls.is_some();
        let server = bind_server(&config, rank).await?;
        if uses_tls && let Err(error) = OwnCertificate::new(&config, rank).update_copy() {
            tracing::error!(
                "cannot keep a copy of the API certificate, so a rebuilt bundle would replace it: {error:#}"
            );
        }
        config.nodes[rank].api = server.get_address();
        let start = Node::start(NodeOptions { config, name: arguments.name, configurator });
        let Some((membership, startup)) = termination.run_until_cancelled(start).await.transpose()? else {
            return Ok(());
        };
        let (listener_token, stopping_membership) = (server.get_listener_token(), membership.clone());
        let prepare_stop = async {
            termination.cancelled().await;
            tracing::info!("this node is stopping");
            let can_hand_over = stopping_membership.get_current().get_config().get_max_missing_count() > 0;
            let default_stop_timeout_s = if can_hand_over { DEFAULT_STOP_TIMEOUT_S } else { 0 };
            let stop_timeout = Duration::from_secs(arguments.stop_timeout_s.unwrap_or(default_stop_timeout_s));
            if !stop_timeout.is_zero() {
                listener_token.cancel();
                immediate_stop.run_until_cancelled(stopping_membership.prepare_stop(stop_timeout)).await;
            }
        };
        let server_shutdown = CancellationToken::new();
        let (node_sender, started_node) = tokio::sync::oneshot::channel();
        let run_node = async {
            let _shutdown_guard = server_shutdown.drop_guard_ref();
            let Some(node) = termination.run_until_cancelled(startup).await.transpose()? else { return Ok(()) };
            let _ = node_sender.send(node.clone());
            let outcome = tokio::select! {
                () = prepare_stop => Ok(()),
                error = node.wait_for_failure() => {
                    schedule_forced_exit(&error);
                    Err(error)
                }
            };
            // The node stops first, so that the server can still send each open stream its error event.
            node.shutdown().await;
            outcome
        };
        let serve = async {
            // The server has its own runtime, so that no amount of client work delays a heartbeat.
            let serve_node = server.serve_node(membership, started_node, server_shutdown.clone());
            let served = tokio::task::spawn_blocking(|| block_on(async { Ok(serve_node.await?) })).await;
            immediate_stop.cancel();
            served?
        };
        let (outcome, served) = tokio::join!(run_node, serve);
        served?;
        outcome
    })
}

/// A grammar compiler of a killed predecessor holds a copy of its listener from `fork` until `exec`.
async fn bind_server(config: &ClusterConfig, rank: usize) -> Result<Server> {
    let mut deadline = None;
    loop {
        match Server::bind(ServerOptions::from_config(config, rank)?) {
            Err(ServeError::Bind { address, cause })
                if cause.kind() == ErrorKind::AddrInUse && deadline.is_none_or(|time| Instant::now() < time) =>
            {
                deadline.get_or_insert_with(|| {
                    tracing::warn!("waiting up to {BIND_TIMEOUT:?} until another process releases {address}");
                    Instant::now() + BIND_TIMEOUT
                });
                tokio::time::sleep(BIND_RETRY_INTERVAL).await;
            }
            result => return Ok(result?),
        }
    }
}

/// A hung thread may hold a lock that the shutdown needs.
fn schedule_forced_exit(error: &anyhow::Error) {
    let line = format!("{ERROR_PREFIX}{error:#}");
    std::thread::spawn(move || {
        std::thread::sleep(FORCED_EXIT_DELAY);
        queue_line(&line);
        flush_queue();
        std::process::exit(1);
    });
}

/// The kernel closes the parent's end of the pipe however the parent ends, SIGKILL included.
fn watch_parent() -> Result<()> {
    // Unlike the thread below, this also ends a node that is stopped by SIGSTOP.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    std::thread::Builder::new().name("parent-watch".into()).spawn(|| {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(1);
    })?;
    Ok(())
}
