//! Shows other threads whether the thread of a task still runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use tokio::sync::Notify;

/// The watchdog counts checks and not time, so a pause of the whole process counts as one.
const WATCHDOG_CHECK_COUNT: u32 = 21;

#[derive(Default)]
pub struct ThreadProbe {
    ping: Notify,
    reply_count: AtomicU64,
}

impl ThreadProbe {
    /// Runs `task`, and replies to `send_ping` whenever `task` yields.
    pub async fn run_task<T>(&self, task: impl Future<Output = T>) -> T {
        let mut task = std::pin::pin!(task);
        loop {
            tokio::select! {
                biased;
                () = self.ping.notified() => {
                    self.reply_count.fetch_add(1, Ordering::Relaxed);
                }
                output = &mut task => return output,
            }
        }
    }

    /// Returns the number of replies to earlier pings.
    pub fn send_ping(&self) -> u64 {
        let reply_count = self.reply_count.load(Ordering::Relaxed);
        self.ping.notify_one();
        reply_count
    }

    /// Calls `on_hang` once there has been no reply for `timeout`, unless the result is dropped first.
    /// The watchdog has its own thread, because the hung one may hold a lock that blocks every worker of a runtime.
    pub fn start_watchdog(
        self: Arc<Self>,
        timeout: Duration,
        on_hang: impl FnOnce() + Send + 'static,
    ) -> std::io::Result<Sender<()>> {
        let (guard, receiver) = channel();
        std::thread::Builder::new().name("watchdog".into()).spawn(move || {
            let (mut previous_count, mut failed_check_count) = (self.send_ping(), 0);
            while receiver.recv_timeout(timeout / WATCHDOG_CHECK_COUNT) == Err(RecvTimeoutError::Timeout) {
                let reply_count = self.send_ping();
                failed_check_count = if reply_count == previous_count { failed_check_count + 1 } else { 0 };
                previous_count = reply_count;
                if failed_check_count == WATCHDOG_CHECK_COUNT {
                    return on_hang();
                }
            }
        })?;
        Ok(guard)
    }
}
