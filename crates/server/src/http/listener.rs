//! Accepts connections and serves HTTP/1.1 on them, with or without TLS.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures_util::TryFutureExt;
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::http::disconnect::DisconnectDetector;
use crate::http::idle::{ConnectionActivity, IdleConnections, MIN_IDLE_DURATION, TrackedStream};
use crate::http::tls::ApiAcceptor;
use crate::limits::{HEADER_TIMEOUT, MAX_CONNECTION_COUNT, TLS_HANDSHAKE_TIMEOUT};

/// File descriptors that clients cannot take from the cables and the request store.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;
/// Bounds the headers of a request, and the output that is buffered for a client that does not read.
const MAX_BUFFER_BYTE_COUNT: usize = 64 << 10;
/// How long open responses get to send their last event.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What a new connection or a new call gets.
pub struct Frontend {
    pub address: SocketAddr,
    pub tls: Option<ApiAcceptor>,
    pub router: Router,
}

pub struct Lifetime {
    pub listener_closed: CancellationToken,
    pub shutdown: CancellationToken,
    /// Has a token from the headers of each request to the end of its response.
    pub open_responses: TaskTracker,
}

/// Returns once `shutdown` is cancelled and the open responses have ended. `get_planned_limit` returns how many connections
/// the node's current memory plan allows.
pub async fn accept_connections(
    listener: TcpListener,
    mut frontends: watch::Receiver<Frontend>,
    connection_limit: usize,
    get_planned_limit: impl Fn() -> usize,
    Lifetime { listener_closed, shutdown, open_responses }: Lifetime,
) {
    let (slots, idle_connections) = (Arc::new(Semaphore::new(connection_limit)), Arc::new(IdleConnections::default()));
    let graceful = GracefulShutdown::new();
    let mut connections = JoinSet::new();
    let mut listener = Some(listener);
    loop {
        let accept = async {
            io::Result::Ok((
                accept_stream(&mut listener, &mut frontends).await?,
                acquire_slot(&slots, connection_limit.saturating_sub(get_planned_limit()), &idle_connections).await,
            ))
        };
        let Some(Some(accepted)) = shutdown.run_until_cancelled(listener_closed.run_until_cancelled(accept)).await
        else {
            break;
        };
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((stream, slot)) => {
                let activity = idle_connections.register_connection();
                let closed = activity.closed.clone();
                let connection =
                    serve_connection(stream, frontends.clone(), graceful.watcher(), activity, open_responses.clone());
                connections.spawn(async move {
                    if let Some(Err(error)) = closed.run_until_cancelled(connection).await {
                        tracing::debug!(kind = %error.kind(), "a client connection failed");
                    }
                    drop(slot);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
    drop(listener);
    shutdown.cancelled().await;
    let _ = timeout(SHUTDOWN_TIMEOUT, graceful.shutdown()).await;
}

/// Moves `listener` whenever the address of the frontend changes.
async fn accept_stream(
    listener: &mut Option<TcpListener>,
    frontends: &mut watch::Receiver<Frontend>,
) -> io::Result<TcpStream> {
    loop {
        let address = frontends.borrow_and_update().address;
        listener.take_if(|listener| listener.local_addr().is_ok_and(|bound_address| bound_address != address));
        let listener = match listener {
            Some(listener) => listener,
            None => listener.insert(TcpListener::bind(address).await?),
        };
        tokio::select! {
            accepted = listener.accept() => return Ok(accepted?.0),
            Ok(()) = frontends.changed() => {}
        }
    }
}

/// While all but `unusable_count` slots are taken, closes the connection that has been idle longest.
async fn acquire_slot(
    slots: &Arc<Semaphore>,
    unusable_count: usize,
    idle_connections: &IdleConnections,
) -> OwnedSemaphorePermit {
    loop {
        if slots.available_permits() <= unusable_count {
            idle_connections.close_oldest_connection();
        }
        let acquisition = Arc::clone(slots).acquire_many_owned(unusable_count as u32 + 1);
        if let Ok(Ok(mut permits)) = timeout(MIN_IDLE_DURATION / 4, acquisition).await {
            return permits.split(1).expect("at least one permit was acquired");
        }
    }
}

pub fn compute_connection_limit() -> usize {
    let descriptor_count = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let unreserved_count = descriptor_count.saturating_sub(RESERVED_DESCRIPTOR_COUNT).max(descriptor_count / 4);
    unreserved_count.min(MAX_CONNECTION_COUNT as u64) as usize
}

async fn serve_connection(
    stream: TcpStream,
    frontends: watch::Receiver<Frontend>,
    watcher: Watcher,
    activity: Arc<ConnectionActivity>,
    open_responses: TaskTracker,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_user_timeout(&stream, crate::limits::SEND_TIMEOUT.as_millis() as u32)?;
    let tls = frontends.borrow().tls.clone();
    match tls {
        Some(tls) => {
            serve_http(
                timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(stream)).await??,
                frontends,
                watcher,
                activity,
                open_responses,
            )
            .await
        }
        None => serve_http(stream, frontends, watcher, activity, open_responses).await,
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    frontends: watch::Receiver<Frontend>,
    watcher: Watcher,
    activity: Arc<ConnectionActivity>,
    open_responses: TaskTracker,
) -> io::Result<()> {
    let stream = TrackedStream { stream: DisconnectDetector::new(stream), activity: Arc::clone(&activity) };
    let service = service_fn(move |request| {
        let guard = (activity.start_request(), open_responses.token());
        let keep_guard = move |frame| {
            let _ = &guard;
            frame
        };
        let router = TowerToHyperService::new(frontends.borrow().router.clone());
        router.call(request).map_ok(|response| response.map(|body| body.map_frame(keep_guard)))
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTE_COUNT)
        .serve_connection(TokioIo::new(stream), service);
    watcher.watch(connection).await.map_err(io::Error::other)
}
