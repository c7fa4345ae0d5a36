//! Fills the request store of an excluded node from a member, on a connection of its own, while the others serve.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use caldera_requests::{CopySource, RequestService};
use caldera_system::{NodeId, get_monotonic_ns};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::handlers::RequestPurpose;
use super::membership::Membership;
use super::tls::ClientStream;
use super::wire::Purpose;
use crate::formation::ChannelId;

/// Between two copies while the node stays excluded, and after a failed one.
const COPY_INTERVAL: Duration = Duration::from_secs(2);
/// A longer copy is repeated before the node returns, since the group has saved more meanwhile.
const SHORT_COPY_DURATION: Duration = Duration::from_millis(300);
const SWITCH_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PASS_COUNT: usize = 3;
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

struct CopyConnection(ClientStream);

impl CopySource for CopyConnection {
    async fn exchange_message(&mut self, message: Vec<u8>) -> Result<Vec<u8>, String> {
        let exchange = async {
            write_bytes(&mut self.0, &message).await?;
            read_bytes(&mut self.0).await
        };
        exchange.await.map_err(|error| format!("the connection to the source failed: {error:#}"))
    }
}

impl Membership {
    /// Keeps this node's store near the group's whenever the group serves without it.
    pub async fn copy_store_while_excluded(&self, requests: &RequestService) -> Infallible {
        let mut last_copy: Option<(u64, Instant)> = None;
        let mut exclusions = self.excluding_epoch_counter.subscribe();
        loop {
            let epoch = self.lock_state().formation.find_epoch_without_self().cloned();
            let is_due =
                |counter: u64| last_copy.is_none_or(|(last, time)| last != counter || time.elapsed() >= COPY_INTERVAL);
            let Some(epoch) = epoch.filter(|epoch| is_due(epoch.counter)) else {
                _ = timeout(COPY_INTERVAL, exclusions.changed()).await;
                continue;
            };
            // The return ends an epoch. Directly after a change of the configuration, no token would separate the two gaps.
            if self.lock_state().formation.is_switching_configuration(get_monotonic_ns()) {
                sleep(SWITCH_POLL_INTERVAL).await;
                continue;
            }
            // The leader is the last choice, because its store also answers the clients' reads.
            let mut result = Ok(());
            for source in (0..self.config.nodes.len()).rev().filter(|&node| epoch.members.contains(node)) {
                result = self.copy_store(requests, source, epoch.counter).await;
                if result.is_ok() {
                    break;
                }
            }
            self.report_store_copy(result.map(|()| epoch.counter));
            last_copy = Some((epoch.counter, Instant::now()));
        }
    }

    /// Takes the counter of the epoch from which the saved requests were copied.
    pub fn report_store_copy(&self, result: Result<u64>) {
        let mut state = self.lock_state();
        let problem = result.as_ref().err().map(|error| format!("it cannot copy the saved requests: {error:#}"));
        self.get_own_report(&mut state).store_copy_problem = problem;
        self.apply_event(&mut state, |formation, now_ns| formation.handle_store_copy(result.ok(), now_ns));
    }

    async fn copy_store(&self, requests: &RequestService, source: NodeId, epoch_counter: u64) -> Result<()> {
        // The epochs of one of several groups have no store, but its leader still awaits the report of a copy.
        if self.config.whole_cluster.is_some() && !self.config.is_store() {
            return Ok(());
        }
        let (route, hello) = (
            self.get_route(ChannelId::for_control(source)),
            self.create_hello(Purpose::Requests(RequestPurpose::CopyStore)),
        );
        let mut connection = CopyConnection(self.credentials.connect(route, &hello).await?.0);
        for _ in 0..MAX_PASS_COUNT {
            let start = Instant::now();
            let record_count = requests.copy_records(epoch_counter, &mut connection).await?;
            if start.elapsed() < SHORT_COPY_DURATION {
                break;
            }
            tracing::info!(
                record_count,
                duration_ms = start.elapsed().as_millis(),
                "copied saved requests from the group"
            );
        }
        Ok(())
    }
}

/// Returns with an error when the other node closes the connection. `requests` is `None` until the store is open.
pub(super) async fn answer_store_copy(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    requests: Option<RequestService>,
) -> Result<()> {
    let requests = requests.context("the request store is not open")?;
    loop {
        let answer = requests.answer_copy_query(&read_bytes(stream).await?).await?;
        write_bytes(stream, &answer).await?;
    }
}

async fn write_bytes(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> Result<()> {
    let write = async {
        stream.write_u32_le(bytes.len().try_into()?).await?;
        stream.write_all(bytes).await?;
        Ok(stream.flush().await?)
    };
    timeout(MESSAGE_TIMEOUT, write).await?
}

async fn read_bytes(stream: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>> {
    let read = async {
        let byte_count = stream.read_u32_le().await?;
        // Earlier releases saved records of any size, so the buffer grows with the bytes that arrive.
        let mut bytes = Vec::new();
        let read_count = stream.take(byte_count.into()).read_to_end(&mut bytes).await?;
        ensure!(read_count == byte_count as usize, "the connection closed after {read_count} of {byte_count} bytes");
        Ok(bytes)
    };
    timeout(MESSAGE_TIMEOUT, read).await?
}
