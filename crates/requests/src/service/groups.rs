//! Drives both ends of the group sessions.
//!
//! A group's leader keeps a link to every store node, and the one that leads opens a session on it. So a new leader of
//! the store needs no handshake.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::{FuturesOrdered, FuturesUnordered};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{RelayEnd, RelayLink, RequestService, Shared};
use crate::api::RequestId;
use crate::epoch::LeaderScheduler;
use crate::group_session::{ClusterMembers, GroupCommand, GroupDescription, GroupReport, GroupSessionId, GroupWorker};
use crate::leader::Leader;
use crate::message::Message;
use crate::record::encode_value;
use crate::store::{StoreCommand, StoreError, StoreReply};

/// How often a link checks that another session of its group has not replaced its own.
const REPLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// How often a group without a session asks a store which requests in its KV are erased. A handover takes less.
const CACHE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const CACHE_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a group's next epoch waits for the store to receive `GroupReport::PlannedEnd`.
const PLANNED_END_TIMEOUT: Duration = Duration::from_millis(200);

/// The receiver of the link reports that it is closed.
pub(super) fn send_session_message(sender: &UnboundedSender<Vec<u8>>, message: &impl Serialize) {
    let _ = sender.send(encode_value(message));
}

async fn receive_session_message<T: DeserializeOwned>(link: &mut RelayLink) -> Result<T, RelayEnd> {
    decode_session_message(&link.receiver.recv().await.ok_or(RelayEnd::Closed)?)
}

/// Returns all reports that have arrived, with consecutive events joined. The leader scans its requests once for each
/// result, so with a long queue it would otherwise fall ever further behind the group's steps.
async fn receive_reports(link: &mut RelayLink) -> Result<Vec<GroupReport>, RelayEnd> {
    let mut reports = vec![receive_session_message(link).await?];
    while let Ok(bytes) = link.receiver.try_recv() {
        match (reports.last_mut(), decode_session_message(&bytes)?) {
            (Some(GroupReport::Events(events)), GroupReport::Events(later_events)) => events.extend(later_events),
            (_, report) => reports.push(report),
        }
    }
    Ok(reports)
}

fn decode_session_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, RelayEnd> {
    postcard::from_bytes_exact(bytes).map_err(|_| RelayEnd::Protocol)
}

/// What one epoch of a group offers to the store.
pub struct GroupOffer {
    pub scheduler: LeaderScheduler,
    pub description: GroupDescription,
    /// The later values of `GroupDescription::is_draining`.
    pub drain_states: watch::Receiver<bool>,
}

/// Closes its session when it is dropped.
struct GroupSessionGuard<'a>(&'a Shared, GroupSessionId);

impl Drop for GroupSessionGuard<'_> {
    fn drop(&mut self) {
        self.0.lock_node().group_senders.remove(&self.1);
        self.0.update_node(|node| node.get_leader_mut().map(|leader| leader.close_group_session(self.1)));
    }
}

impl RequestService {
    /// Returns those of `ids` that this node's store has erased or never had. A node in no group purges their KV.
    pub async fn list_erased_ids(&self, ids: Vec<RequestId>) -> Result<Vec<RequestId>, StoreError> {
        let reply = self.execute_store_command(StoreCommand::ListErased(ids)).await?;
        let StoreReply::Ids(erased_ids) = reply else { unreachable!("ListErased returns Ids") };
        Ok(erased_ids)
    }

    pub fn get_cluster_members(&self) -> ClusterMembers {
        self.shared.router.get_cluster_members()
    }

    /// Counts the open streams of this node's own clients.
    pub fn get_stream_count(&self) -> usize {
        self.shared.router.update_clients(|clients, _| clients.get_stream_count())
    }

    /// Reports that the store's epoch has ended without a fault. Call it before `run_epoch` returns.
    pub fn report_planned_end(&self) {
        self.shared.update_node(|node| node.get_leader_mut().map(Leader::disregard_epoch_end));
    }

    /// Takes the retention of each node without a store, by this node's cluster file. Call it before the first epoch.
    pub fn set_storeless_nodes(&self, retentions: BTreeMap<String, Duration>) {
        self.shared.update_node(|node| node.set_storeless_nodes(retentions));
    }

    /// `serve_relay` for a node without a store, whose own file may have another retention than this node's.
    pub async fn serve_storeless_node(&self, link: RelayLink, node_name: String, retention_s: u64) -> RelayEnd {
        let message = Message::NodeRetention { node_name, retention_ms: retention_s.saturating_mul(1000) };
        let report_retention = async { self.shared.update_node(|node| node.send_to_leader(message)) };
        // The session opens first, so it ends unless the message reaches its leader.
        tokio::join!(biased; self.serve_relay(link), report_retention).0
    }

    /// Runs the store's end of `link`. It waits until this node leads, and returns at the end of that epoch at the latest.
    pub async fn serve_group(&self, mut link: RelayLink) -> RelayEnd {
        let (shared, mut counters) = (&*self.shared, self.shared.led_epoch_counter.subscribe());
        let Ok(Some(epoch_counter)) = counters.wait_for(Option::is_some).await.map(|counter| *counter) else {
            return RelayEnd::EpochChanged;
        };
        let session_id = rand::random_range(1..GroupSessionId::MAX);
        let _guard = GroupSessionGuard(shared, session_id);
        shared.lock_node().group_senders.insert(session_id, link.sender.clone());
        send_session_message(&link.sender, &GroupCommand::Open { epoch_counter });
        let mut is_open = false;
        loop {
            let reports = tokio::select! {
                _ = counters.changed() => Err(RelayEnd::EpochChanged),
                reports = receive_reports(&mut link) => reports,
                () = sleep(REPLACEMENT_CHECK_INTERVAL), if is_open => {
                    match shared.lock_node().node.get_leader().is_some_and(|leader| leader.has_group_session(session_id)) {
                        true => continue,
                        false => Err(RelayEnd::Closed),
                    }
                }
            };
            let handle_report = |report| {
                shared.update_node(|node| {
                    // The counter is cleared before the next epoch starts.
                    let leader = node.get_leader_mut().filter(|_| *counters.borrow() == Some(epoch_counter));
                    leader
                        .ok_or(RelayEnd::EpochChanged)?
                        .handle_group_report(session_id, report)
                        .map_err(|_| RelayEnd::Protocol)
                })
            };
            let has_ended = reports.as_ref().is_ok_and(|reports| matches!(reports[..], [.., GroupReport::PlannedEnd]));
            if let Err(end) = reports.and_then(|reports| reports.into_iter().try_for_each(handle_report)) {
                return end;
            }
            if has_ended {
                return RelayEnd::Closed;
            }
            is_open = true;
            // The link's keep-alives share this task.
            tokio::task::yield_now().await;
        }
    }

    /// Runs the group's end of each of `links`, until `epoch_end` returns whether the end was planned.
    /// `confirm_members` completes once every member has answered a new message.
    /// `list_erased_ids` calls the function of that name on any store node, and returns `None` if none answers.
    pub async fn compute_for_store<F: Future<Output = ()>, G: Future<Output = Option<Vec<RequestId>>>>(
        &self,
        GroupOffer { scheduler: LeaderScheduler { handle, mut events }, description, mut drain_states }: GroupOffer,
        mut links: UnboundedReceiver<RelayLink>,
        confirm_members: impl Fn() -> F,
        list_erased_ids: impl Fn(Vec<RequestId>) -> G,
        epoch_end: impl Future<Output = bool>,
    ) {
        let mut worker = GroupWorker::new(self.shared.lock_node().node.get_settings(), handle, description);
        let mut epoch_end = std::pin::pin!(epoch_end);
        tokio::select! {
            Some(recovered_cache) = events.recv() => worker.handle_events(recovered_cache),
            _ = &mut epoch_end => return,
        };
        let mut idle_links = FuturesUnordered::new();
        // With the counter of the store's epoch.
        let mut session = None::<(RelayLink, u64)>;
        // A deletion counts every member as reached, so the answer to a `Sync` after a purge waits for them all.
        let (mut pending_syncs, mut has_purged) = (FuturesOrdered::new(), false);
        // Stores without a majority expire requests, and no leader then purges their KV.
        let (mut cache_checks, mut answered_at) = (FuturesUnordered::new(), Instant::now());
        let mut checked_at = answered_at;
        let is_end_planned = loop {
            let report = tokio::select! {
                is_planned = &mut epoch_end => break is_planned,
                () = sleep_until(checked_at + CACHE_CHECK_INTERVAL), if session.is_none() && cache_checks.is_empty() => {
                    cache_checks.push(timeout(CACHE_CHECK_TIMEOUT, list_erased_ids(worker.list_cached_ids())));
                    None
                }
                Some(answer) = cache_checks.next() => {
                    checked_at = Instant::now();
                    if let Ok(Some(ids)) = answer {
                        answered_at = checked_at;
                        worker.purge_requests(ids);
                    } else if answered_at.elapsed() >= self.shared.lock_node().node.get_settings().options.retention {
                        // Any request may have expired by now, and KV can be recomputed.
                        worker.purge_requests(worker.list_cached_ids());
                    }
                    None
                }
                step_events = events.recv() => match step_events {
                    Some(step_events) => worker.handle_events(step_events),
                    None => break epoch_end.await,
                },
                Ok(()) = drain_states.changed() => {
                    worker.description.is_draining = *drain_states.borrow_and_update();
                    Some(GroupReport::Draining(worker.description.is_draining))
                }
                Some(_) = pending_syncs.next() => worker.handle_command(GroupCommand::Sync),
                Some(mut link) = links.recv() => {
                    idle_links.push(async move { (receive_session_message(&mut link).await, link) });
                    None
                }
                Some((command, link)) = idle_links.next() => match command {
                    Ok(command @ GroupCommand::Open { epoch_counter })
                        if session.as_ref().is_none_or(|&(_, counter)| counter <= epoch_counter) =>
                    {
                        (session, pending_syncs) = (Some((link, epoch_counter)), FuturesOrdered::new());
                        cache_checks.clear();
                        worker.handle_command(command)
                    }
                    _ => None,
                },
                Some(command) = async { Some(receive_session_message(&mut session.as_mut()?.0).await) } => match command {
                    Ok(GroupCommand::Sync) if has_purged || !pending_syncs.is_empty() => {
                        pending_syncs.push_back(OptionFuture::from(std::mem::take(&mut has_purged).then(&confirm_members)));
                        None
                    }
                    Ok(command) => {
                        has_purged |= matches!(command, GroupCommand::Purge(_));
                        worker.handle_command(command)
                    }
                    Err(end) => {
                        tracing::warn!("the session with the store's leader ended: {end}");
                        (session, answered_at, checked_at) = (None, Instant::now(), Instant::now());
                        worker.end_session();
                        None
                    }
                },
            };
            if let Some((report, (link, _))) = report.zip(session.as_ref()) {
                send_session_message(&link.sender, &report);
            }
        };
        if let Some((mut link, _)) = session.filter(|_| is_end_planned) {
            send_session_message(&link.sender, &GroupReport::PlannedEnd);
            let _ = timeout(PLANNED_END_TIMEOUT, async { while link.receiver.recv().await.is_some() {} }).await;
        }
    }
}
