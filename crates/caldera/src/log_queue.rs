//! Writes standard error from its own thread, so that a reader that stops reading blocks no other thread.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, Once, PoisonError};
use std::time::Duration;

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTE_COUNT: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

struct Queue {
    bytes: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue { bytes: Vec::new(), dropped_line_count: 0, is_writing: false });
static QUEUE_CHANGED: Condvar = Condvar::new();

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Each `write` must be one or more whole lines.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        static WRITER_START: Once = Once::new();
        WRITER_START.call_once(|| drop(std::thread::Builder::new().name("log".to_owned()).spawn(run_writer)));
        let mut queue = lock_queue();
        if queue.bytes.len() < MAX_QUEUED_BYTE_COUNT {
            queue.bytes.extend_from_slice(lines);
        } else {
            queue.dropped_line_count += 1;
        }
        QUEUE_CHANGED.notify_all();
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn queue_line(line: &str) {
    let _ = LogWriter.write_all(format!("{line}\n").as_bytes());
}

/// Returns when the queue is written, or after `FLUSH_TIMEOUT`.
pub fn flush_queue() {
    let is_pending = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
    drop(QUEUE_CHANGED.wait_timeout_while(lock_queue(), FLUSH_TIMEOUT, is_pending));
}

fn run_writer() {
    loop {
        let queue = QUEUE_CHANGED.wait_while(lock_queue(), |queue| queue.bytes.is_empty());
        let mut queue = queue.unwrap_or_else(PoisonError::into_inner);
        let (bytes, dropped_line_count) =
            (std::mem::take(&mut queue.bytes), std::mem::take(&mut queue.dropped_line_count));
        queue.is_writing = true;
        drop(queue);
        // One write for each line keeps lines whole in a pipe that several processes share.
        let _ = bytes.split_inclusive(|&byte| byte == b'\n').try_for_each(|line| io::stderr().write_all(line));
        if dropped_line_count > 0 {
            tracing::warn!(dropped_line_count, "log lines were dropped, because standard error was not read");
        }
        lock_queue().is_writing = false;
        QUEUE_CHANGED.notify_all();
    }
}
