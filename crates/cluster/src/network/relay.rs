//! Connects the request service of an excluded node to that of a member, on a connection of its own.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use caldera_requests::{RelayEnd, RelayLink, RequestService};
use caldera_system::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};

use super::handlers::RequestPurpose;
use super::membership::Membership;
use super::wire::{FRAGMENT_BYTE_COUNT, Hello, Purpose, read_message, write_message};
use crate::formation::{ChannelId, HEARTBEAT_INTERVAL_NS, LEASE_DURATION_NS, Stage};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_nanos(HEARTBEAT_INTERVAL_NS);
const READ_TIMEOUT: Duration = Duration::from_nanos(LEASE_DURATION_NS);
/// The interval between attempts doubles up to the maximum, and restarts with each epoch.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(400);
pub(super) const EXCLUSION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Part of a message of a `RelayLink`. The default value is a keep-alive.
#[derive(Default, Serialize, Deserialize)]
struct RelayFragment {
    bytes: Bytes,
    is_last: bool,
}

impl Membership {
    /// Keeps this node's streams running whenever the group serves without it. It must not share a thread with
    /// `RequestService::run_epoch`, since a hang of that thread is one cause of an exclusion.
    pub async fn relay_while_excluded(&self, requests: &RequestService) -> Infallible {
        let count_exclusions = async {
            loop {
                let was_disconnected = self.is_excluded() && !requests.is_relaying();
                sleep(EXCLUSION_CHECK_INTERVAL).await;
                requests.leave_ended_epoch();
                if was_disconnected && self.is_excluded() {
                    requests.record_exclusion(EXCLUSION_CHECK_INTERVAL);
                }
            }
        };
        let relay_in_each_epoch = async {
            let mut exclusions = self.excluding_epoch_counter.subscribe();
            loop {
                let is_excluded = exclusions.borrow_and_update().is_some();
                tokio::select! {
                    _ = exclusions.changed() => {}
                    never = self.relay_through_members(requests), if is_excluded => match never {},
                }
            }
        };
        tokio::select! {
            never = count_exclusions => never,
            never = relay_in_each_epoch => never,
        }
    }

    async fn relay_through_members(&self, requests: &RequestService) -> Infallible {
        let (mut retry_interval, mut attempt_count) = (MIN_RETRY_INTERVAL, 0);
        loop {
            if let Some(member) = self.list_serving_peers().into_iter().cycle().nth(attempt_count) {
                let Err(error) = self.relay_through_member(requests, member).await;
                tracing::debug!(member = self.config.nodes[member].name, "a relay session ended: {error:#}");
            }
            sleep(retry_interval).await;
            (retry_interval, attempt_count) = (MAX_RETRY_INTERVAL.min(2 * retry_interval), attempt_count + 1);
        }
    }

    /// Returns the connected peers that serve in the epoch that lacks this node.
    fn list_serving_peers(&self) -> Vec<NodeId> {
        let formation = &self.lock_state().formation;
        let Some(epoch) = formation.find_epoch_without_self() else { return Vec::new() };
        let is_serving = |&node: &NodeId| {
            let announcement = formation.get_announcement(node);
            announcement.is_some_and(|peer| peer.stage == Stage::Serving && peer.epoch.as_ref() == Some(epoch))
        };
        epoch.members.iter().filter(is_serving).collect()
    }

    async fn relay_through_member(&self, requests: &RequestService, member: NodeId) -> Result<Infallible> {
        let (route, hello) = (
            self.get_route(ChannelId::for_control(member)),
            self.create_hello(Purpose::Requests(RequestPurpose::Relay)),
        );
        let stream = self.credentials.connect(route, &hello).await?.0;
        run_session(stream, |link| requests.relay_calls(link)).await
    }
}

/// `requests` is `None` until the store is open.
pub(super) async fn answer_relay(
    stream: impl AsyncRead + AsyncWrite,
    requests: Option<RequestService>,
    hello: Hello,
) -> Result<()> {
    let requests = requests.context("the request store is not open")?;
    let serve_link = async |link| match hello.purpose {
        Purpose::Requests(RequestPurpose::StoreRelay) => {
            requests.serve_storeless_node(link, hello.name, hello.request_retention_s).await
        }
        _ => requests.serve_relay(link).await,
    };
    run_session(stream, serve_link).await.map(drop)
}

pub(super) async fn answer_group(stream: impl AsyncRead + AsyncWrite, requests: Option<RequestService>) -> Result<()> {
    let requests = requests.context("the request store is not open")?;
    run_session(stream, |link| requests.serve_group(link)).await.map(drop)
}

/// Carries the messages of `run_service` on `stream`, and returns why the session ended.
pub(super) async fn run_session<F: Future<Output = RelayEnd>>(
    stream: impl AsyncRead + AsyncWrite,
    run_service: impl FnOnce(RelayLink) -> F,
) -> Result<Infallible> {
    let (service_link, RelayLink { sender, mut receiver }) = RelayLink::create_pair();
    let (mut reader, mut writer) = tokio::io::split(stream);
    let read_messages = async {
        let mut message = Vec::new();
        loop {
            let fragment: RelayFragment = timeout(READ_TIMEOUT, read_message(&mut reader)).await??;
            message.extend_from_slice(&fragment.bytes);
            if fragment.is_last {
                sender.send(std::mem::take(&mut message))?;
            }
        }
    };
    let write_messages = async {
        loop {
            let Ok(message) = timeout(KEEP_ALIVE_INTERVAL, receiver.recv()).await else {
                write_message(&mut writer, &RelayFragment::default()).await?;
                continue;
            };
            let mut message = Bytes::from(message.ok_or(RelayEnd::Closed)?);
            while !message.is_empty() {
                let bytes = message.split_to(message.len().min(FRAGMENT_BYTE_COUNT));
                write_message(&mut writer, &RelayFragment { bytes, is_last: message.is_empty() }).await?;
            }
        }
    };
    tokio::select! {
        biased;
        end = run_service(service_link) => Err(end.into()),
        result = write_messages => result,
        result = read_messages => result,
    }
}
