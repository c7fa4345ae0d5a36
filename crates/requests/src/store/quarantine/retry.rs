//! Reads the unreadable blocks of a quarantined file again, on a thread of its own: a failing read can take seconds.

use std::io;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use caldera_system::panic_guard::PanicGuard;

pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum RetryResult {
    /// No block was readable in an attempt that started at this time.
    Failed(Instant),
    /// At least one block is readable. No result follows.
    Readable,
}

/// `retry_reads` returns whether a block has become readable. The thread ends when the receiver is dropped.
pub(super) fn start_retries(
    retry_reads: impl Fn() -> bool + Send + 'static,
    initial_delay: Duration,
) -> io::Result<mpsc::Receiver<RetryResult>> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().name("store-retry".into()).spawn(move || {
        let _guard = PanicGuard::new();
        std::thread::sleep(initial_delay);
        loop {
            std::thread::sleep(RETRY_INTERVAL);
            let started_at = Instant::now();
            if retry_reads() {
                return sender.send(RetryResult::Readable);
            }
            sender.send(RetryResult::Failed(started_at))?;
        }
    })?;
    Ok(receiver)
}
