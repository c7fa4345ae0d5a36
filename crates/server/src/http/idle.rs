//! Tracks which connections are idle, so that the listener can close the oldest of them when it needs a slot.
//!
//! A connection is idle from its start until the headers of a request are complete, and again once the response is flushed.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;

/// A connection gets this long to complete its TLS handshake and send a request.
pub const MIN_IDLE_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct IdleConnections {
    /// By connection ID: since when it is idle, and the token that closes it.
    connections: Mutex<BTreeMap<u64, (Instant, CancellationToken)>>,
    last_id: AtomicU64,
}

impl IdleConnections {
    fn lock_connections(&self) -> MutexGuard<'_, BTreeMap<u64, (Instant, CancellationToken)>> {
        self.connections.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn register_connection(self: &Arc<Self>) -> Arc<ConnectionActivity> {
        let activity = ConnectionActivity {
            registry: Arc::clone(self),
            id: self.last_id.fetch_add(1, Ordering::Relaxed),
            closed: CancellationToken::new(),
            is_response_complete: AtomicBool::new(false),
        };
        activity.mark_idle();
        Arc::new(activity)
    }

    /// Has no effect unless a connection has been idle for `MIN_IDLE_DURATION`.
    pub fn close_oldest_connection(&self) {
        let mut connections = self.lock_connections();
        let oldest = connections.iter().map(|(&id, &(idle_since, _))| (idle_since, id)).min();
        let closable = oldest.filter(|(idle_since, _)| idle_since.elapsed() >= MIN_IDLE_DURATION);
        if let Some((_, closed)) = closable.and_then(|(_, id)| connections.remove(&id)) {
            closed.cancel();
        }
    }
}

pub struct ConnectionActivity {
    registry: Arc<IdleConnections>,
    id: u64,
    pub closed: CancellationToken,
    /// The whole response is produced, and may still be buffered.
    is_response_complete: AtomicBool,
}

impl ConnectionActivity {
    fn mark_idle(&self) {
        self.registry.lock_connections().insert(self.id, (Instant::now(), self.closed.clone()));
    }

    /// The guard must live as long as the response's body.
    pub fn start_request(self: &Arc<Self>) -> RequestGuard {
        self.is_response_complete.store(false, Ordering::Relaxed);
        self.registry.lock_connections().remove(&self.id);
        RequestGuard(Arc::clone(self))
    }
}

impl Drop for ConnectionActivity {
    fn drop(&mut self) {
        self.registry.lock_connections().remove(&self.id);
    }
}

pub struct RequestGuard(Arc<ConnectionActivity>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.is_response_complete.store(true, Ordering::Relaxed);
    }
}

/// Marks its connection as idle when a complete response has been flushed.
pub struct TrackedStream<S> {
    pub stream: S,
    pub activity: Arc<ConnectionActivity>,
}

impl<S: AsyncRead + Unpin> AsyncRead for TrackedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TrackedStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.activity.is_response_complete.swap(false, Ordering::Relaxed) {
            self.activity.mark_idle();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
