//! Counts each sync of the store's thread as progress. One command can need many, and only a single slow one is a stall.
//!
//! The counter is thread-local because SQLite's VFS has no context, and because the token log's own thread shares this
//! code and must not hide a stall of the store's.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

thread_local! {
    static PROGRESS_COUNT: RefCell<Option<Arc<AtomicU64>>> = const { RefCell::new(None) };
}

pub(super) fn set_thread_counter(progress_count: Arc<AtomicU64>) {
    PROGRESS_COUNT.set(Some(progress_count));
}

/// Has no effect on a thread without `set_thread_counter`.
pub(super) fn record_thread_progress() {
    PROGRESS_COUNT.with_borrow(|count| count.as_ref().map(|count| count.fetch_add(1, Ordering::Relaxed)));
}

pub(super) fn sync_with_progress(file: &File) -> io::Result<()> {
    file.sync_all().inspect(|()| record_thread_progress())
}
