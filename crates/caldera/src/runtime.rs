//! Process-wide set-up: the async runtime, signals and core dumps.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Few, so that the cores stay with the compute threads.
const WORKER_COUNT: usize = 2;

pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_COUNT).enable_all().build()?;
    let result = runtime.block_on(future);
    // A blocking task that hangs, such as a write to a failed disk, must not prevent the exit.
    runtime.shutdown_background();
    result
}

pub struct StopSignals {
    /// Cancelled by SIGTERM, and together with `immediate`.
    pub requested: CancellationToken,
    /// Cancelled by SIGINT, and by SIGHUP if the process writes to a terminal.
    pub immediate: CancellationToken,
}

/// From this call on, SIGINT, SIGTERM and SIGHUP do not end the process by themselves.
pub fn watch_stop_signals() -> Result<StopSignals> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = signal(SignalKind::hangup())?;
    // Never true under `nohup` or a service manager.
    let has_terminal = std::io::stdout().is_terminal() || std::io::stderr().is_terminal();
    let immediate = CancellationToken::new();
    let signals = StopSignals { requested: immediate.child_token(), immediate };
    let (requested, immediate_guard) = (signals.requested.clone(), signals.immediate.clone().drop_guard());
    tokio::spawn(async move {
        loop {
            tokio::select! {
                _ = interrupt.recv() => break,
                Some(()) = terminate.recv() => requested.cancel(),
                Some(()) = hangup.recv() => match has_terminal {
                    true => break tracing::warn!("stopping after SIGHUP, since this process runs in a terminal"),
                    false => tracing::warn!("SIGHUP has no effect: it reloads no setting, and SIGTERM stops this process"),
                },
            }
        }
        drop(immediate_guard);
    });
    Ok(signals)
}

/// Returns `StopSignals::requested`.
pub fn watch_termination() -> Result<CancellationToken> {
    Ok(watch_stop_signals()?.requested)
}

/// The usual soft limit of 1,024 or 256 descriptors would cap a node's connections, and the parts of a model.
pub fn raise_descriptor_limit() -> Result<()> {
    /// Well above what a node uses, and the most that macOS accepts.
    const DESCRIPTOR_COUNT: u64 = 10_240;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let current = current.map(|current| current.max(DESCRIPTOR_COUNT).min(maximum.unwrap_or(u64::MAX)));
    setrlimit(Resource::Nofile, Rlimit { current, maximum }).context("cannot raise the limit on open files")
}

/// A core dump would hold client text.
pub fn disable_core_dumps() -> Result<()> {
    // Linux ignores a limit of 0 when it pipes dumps to a program, but a limit of 1 prevents both a pipe and a file.
    let byte_count = getrlimit(Resource::Core).maximum.map_or(1, |maximum| maximum.min(1));
    setrlimit(Resource::Core, Rlimit { current: Some(byte_count), maximum: Some(byte_count) })
        .context("cannot disable core dumps")?;
    // A hard limit of 0, as in the systemd unit, cannot be raised, and no limit applies to a dump to a socket. The flag
    // is not cleared otherwise, because that also hides the process's descriptors from its own user.
    #[cfg(target_os = "linux")]
    if byte_count == 0 || std::fs::read("/proc/sys/kernel/core_pattern").is_ok_and(|pattern| pattern.starts_with(b"@"))
    {
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)
            .context("cannot disable core dumps")?;
    }
    Ok(())
}

/// Makes SIGINT and SIGTERM end the process again. The handlers of `watch_termination` outlive their runtime.
pub fn exit_on_termination() {
    std::thread::spawn(|| {
        block_on::<()>(async {
            watch_termination()?.cancelled().await;
            std::process::exit(1)
        })
    });
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{DumpableBehavior, dumpable_behavior};

    use super::*;

    #[test]
    fn process_with_a_hard_core_limit_of_zero_is_not_dumpable() {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        assert_eq!(dumpable_behavior().unwrap(), DumpableBehavior::Dumpable);
        disable_core_dumps().unwrap();
        assert_eq!(dumpable_behavior().unwrap(), DumpableBehavior::NotDumpable);
    }
}
