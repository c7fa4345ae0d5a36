//! Runs the rank and the request service in each epoch that membership forms.

mod kv_expiry;
mod merged_epoch;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use caldera_cluster::formation::EndCause;
use caldera_cluster::network::{DataLink, EpochSession, Membership, StoreClient};
use caldera_cluster::{ClusterConfig, StoreNodes};
use caldera_collective::{Communicator, CommunicatorOptions, Link, LinkEmulation, LinkKeys, Topology};
use caldera_engine::EpochError;
use caldera_requests::{
    ClusterNodes, LeaderScheduler, RequestEpoch, RequestEpochEnd, RequestService, StoreProgress, StoreState,
};
use futures_util::FutureExt;
use tokio::sync::{OnceCell, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::merged_epoch::MergedEpochFile;
use crate::observer::Observer;
use crate::plan::NodePlan;
use crate::rank_thread::RankThread;

/// A compute or store thread that has not returned this long after its epoch ended is hung, and only a restart frees it.
const STOP_TIMEOUT: Duration = Duration::from_secs(120);
/// On a slower disk, the node serves while that write continues, unless it is the store's first.
const MERGED_EPOCH_TIMEOUT: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const STORE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// An epoch shorter than this adds `RETRY_DELAY_STEP` to the delay before the next, so a lasting fault costs little CPU.
const SHORT_EPOCH_DURATION: Duration = Duration::from_millis(200);
const RETRY_DELAY_STEP: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Long enough for the other nodes to form a group without this one, which returns only once its store takes writes.
const STORE_FAILURE_DELAY: Duration = Duration::from_millis(1500);

pub struct EpochRunner {
    /// `Some` for the epochs of one of several groups, which have no store.
    pub store_client: Option<Arc<StoreClient>>,
    pub config: ClusterConfig,
    pub plan: Arc<NodePlan>,
    pub membership: Arc<Membership>,
    pub requests: RequestService,
    pub observer: Arc<Observer>,
    /// The task that saves the `StoreNodes` of `config`, or `None` if the data directory had them at the start.
    pub store_nodes_task: OnceCell<Option<AbortOnDropHandle<()>>>,
}

impl EpochRunner {
    /// Returns `Ok` after a shutdown, and an error if this process cannot continue.
    /// `rank_thread` is `None` for the epochs of the store of several groups.
    pub async fn run_epochs(
        &self,
        mut rank_thread: Option<&mut RankThread>,
        mut sessions: mpsc::UnboundedReceiver<EpochSession>,
    ) -> Result<()> {
        let stopped = self.membership.get_stop_token();
        self.membership.load_drain_cancellation().await;
        let merged_epoch_file = self.get_merged_epoch_file();
        if self.store_client.is_none() {
            let counter = merged_epoch_file.load_counter(self.requests.get_last_epoch_counter()).await;
            let directory = self.config.get_data_directory(self.membership.get_rank());
            let store_nodes = spawn_blocking(move || StoreNodes::load_file(&directory)).await?;
            if store_nodes == Some(StoreNodes::from_config(&self.config)) {
                let _ = self.store_nodes_task.set(None);
            }
            self.membership.report_merged_epoch(counter, store_nodes.as_ref());
            self.membership.load_known_machines().await?;
        }
        if let Some(rank_thread) = &mut rank_thread {
            stopped.run_until_cancelled(self.copy_store_until(rank_thread.wait_until_loaded())).await.transpose()?;
        }
        let (rank_thread, mut epoch_counter) = (rank_thread.as_deref(), 0);
        let (mut retry_delay, mut loss_count, mut purged_at) = (Duration::ZERO, 0, Instant::now());
        loop {
            let store = match self.store_client {
                // Such a group holds only what can be recomputed.
                Some(_) => StoreState { epoch_counter, is_caught_up: true, loss_count: 0 },
                None => self.requests.announce_store_state(),
            };
            if std::mem::replace(&mut loss_count, store.loss_count) != store.loss_count {
                merged_epoch_file.save_counter(0);
            }
            self.membership.report_prepared(store);
            let next_session = async {
                loop {
                    tokio::select! {
                        biased;
                        ranks = self.membership.wait_for_divergence_notice() => {
                            rank_thread.inspect(|thread| thread.handle_divergence(ranks));
                        }
                        session = sessions.recv() => return session,
                    }
                }
            };
            let Some(Some(session)) =
                stopped.run_until_cancelled(self.wait_outside_epoch(rank_thread, next_session)).await
            else {
                return Ok(());
            };
            let (start, has_joined) = (Instant::now(), AtomicBool::new(false));
            epoch_counter = session.counter;
            let has_store_failed = match rank_thread {
                Some(rank_thread) => self.run_epoch(rank_thread, session, &has_joined).await?,
                None => self.run_store(session, None, &has_joined).await,
            };
            if has_store_failed && self.config.get_max_missing_count() > 0 {
                sleep(STORE_FAILURE_DELAY).await;
            }
            self.wait_for_store().await?;
            if has_joined.into_inner() {
                purged_at = Instant::now();
            } else if let Some(rank_thread) = rank_thread {
                stopped.run_until_cancelled(self.erase_pages_if_due(rank_thread, &mut purged_at)).await;
            }
            let repair = async {
                // A node with faulty memory stays out of the epochs. It keeps running, so that the status names it.
                if let Some(rank_thread) = rank_thread
                    && matches!(rank_thread.repair_memory().await, Ok(Err(_)))
                {
                    std::future::pending::<()>().await;
                }
            };
            stopped.run_until_cancelled(self.wait_outside_epoch(rank_thread, repair)).await;
            retry_delay = match start.elapsed() < SHORT_EPOCH_DURATION {
                true => (retry_delay + RETRY_DELAY_STEP).min(MAX_RETRY_DELAY),
                false => Duration::ZERO,
            };
            sleep(retry_delay).await;
        }
    }

    fn get_merged_epoch_file(&self) -> MergedEpochFile {
        MergedEpochFile::new(&self.config.get_data_directory(self.membership.get_rank()))
    }

    async fn save_store_nodes(&self) {
        let directory = self.config.get_data_directory(self.membership.get_rank());
        let start_task =
            async || Some(StoreNodes::from_config(&self.config).start_saving(directory, STOP_TIMEOUT).await);
        self.store_nodes_task.get_or_init(start_task).await;
    }

    async fn copy_store_until<T>(&self, event: impl Future<Output = T>) -> T {
        tokio::select! {
            output = event => output,
            never = self.membership.copy_store_while_excluded(&self.requests) => match never {},
        }
    }

    /// Returns when the epoch has ended and the rank and the request service have both left it, with whether this node's
    /// request store ended it. Sets `has_joined` when the node reports that.
    async fn run_epoch(
        &self,
        rank_thread: &RankThread,
        session: EpochSession,
        has_joined: &AtomicBool,
    ) -> Result<bool> {
        let (epoch_id, members, ended) = (session.id, session.members, session.ended.clone());
        let end_epoch = |cause: EndCause| self.membership.end_epoch(epoch_id, cause);
        let connection = async {
            let data_links = self.membership.connect_links(epoch_id, members).await?;
            self.create_communicator(&session, data_links).map_err(|error| EndCause::LinkFailed(format!("{error:#}")))
        };
        let communicator = match ended.run_until_cancelled(connection).await {
            Some(Ok(communicator)) => communicator,
            Some(Err(cause)) => {
                end_epoch(cause);
                return Ok(false);
            }
            None => return Ok(false),
        };
        let link_monitor = communicator.get_monitor();
        let (control, _step_watcher) = self.membership.start_step_control(epoch_id, &communicator);
        let is_leader = session.leader == self.membership.get_rank();
        let (joined, rank_ended) = rank_thread.start_epoch(communicator, control, is_leader);
        let run_requests = async {
            let Some(Ok(scheduler)) = ended.run_until_cancelled(joined).await else { return false };
            self.observer.set_rank_joined();
            let Some(client) = &self.store_client else { return self.run_store(session, scheduler, has_joined).await };
            has_joined.store(true, Ordering::Relaxed);
            self.membership.report_joined(epoch_id);
            if let Some(scheduler) = scheduler {
                client.offer_scheduler(&self.requests, scheduler, members, &ended).await;
            }
            false
        };
        let supervise_rank = async {
            let mut rank_ended = std::pin::pin!(rank_ended.inspect(|error| {
                if is_leader && let Ok(EpochError::Diverged { ranks }) = *error {
                    self.membership.send_divergence_notice(members, ranks);
                }
            }));
            if let Some(error) = ended.run_until_cancelled(&mut rank_ended).await {
                end_epoch(match error? {
                    EpochError::Collective(error) => match error.find_damaged_link() {
                        Some(peer_rank) => EndCause::FrameDamaged { peer_rank },
                        None => EndCause::LinkFailed(error.to_string()),
                    },
                    error @ EpochError::Ended => EndCause::LinkFailed(error.to_string()),
                    error => EndCause::Failed(error.to_string()),
                });
                return Ok(());
            }
            link_monitor.abort();
            let result = timeout(STOP_TIMEOUT, rank_ended).await.map(drop);
            result.with_context(|| {
                format!("the compute thread did not stop within {STOP_TIMEOUT:?} of the end of its epoch")
            })
        };
        let (has_store_failed, rank_result) = tokio::join!(run_requests, supervise_rank);
        self.observer.clear_epoch();
        rank_result.map(|()| has_store_failed)
    }

    /// Returns whether this node's request store ended the epoch.
    async fn run_store(
        &self,
        session: EpochSession,
        scheduler: Option<LeaderScheduler>,
        has_joined: &AtomicBool,
    ) -> bool {
        // Before the merge, so that a node that is caught up also has every confirmed revocation.
        let preparation =
            async { tokio::join!(self.membership.wait_for_api_key_agreement(), self.membership.save_known_machines()) };
        if session.ended.run_until_cancelled(preparation).await.is_none() {
            return false;
        }
        let epoch_id = session.id;
        let end = self.run_requests(session, scheduler, has_joined).await;
        self.membership.end_epoch(epoch_id, EndCause::Failed(end.to_string()));
        matches!(end, RequestEpochEnd::Store(_))
    }

    fn create_communicator(&self, session: &EpochSession, data_links: Vec<DataLink>) -> Result<Communicator> {
        let (epoch_id, mut cables) = (session.id, self.config.list_cable_ranks());
        cables.retain(|&(a, b)| !session.disabled_cables.contains(&(a.min(b), a.max(b))));
        let sockets =
            data_links.iter().map(|link| Ok((link.peer_rank, link.stream.try_clone()?))).collect::<Result<_>>()?;
        let create_link = |DataLink { peer_rank, stream, send_key, receive_key }| Link {
            peer_rank,
            stream,
            keys: Some(LinkKeys { send: send_key, receive: receive_key }),
        };
        let NodePlan { settings, rank_options, .. } = &*self.plan;
        let options = CommunicatorOptions {
            rank: rank_options.rank,
            topology: Topology::from_members(self.config.nodes.len(), &cables, session.members, session.leader)?,
            epoch: epoch_id,
            emulation: LinkEmulation {
                latency_us: settings.link_latency_us.unwrap_or(0.0),
                jitter_us: settings.link_jitter_us.unwrap_or(0.0),
                gbps: settings.link_gbps,
            },
            wait_policy: rank_options.pool.wait_policy,
        };
        let communicator = Communicator::new(options, data_links.into_iter().map(create_link).collect())?;
        self.observer.set_epoch(epoch_id, communicator.get_monitor(), sockets);
        Ok(communicator)
    }

    /// Returns why the request service left the epoch.
    async fn run_requests(
        &self,
        session: EpochSession,
        scheduler: Option<LeaderScheduler>,
        has_joined: &AtomicBool,
    ) -> RequestEpochEnd {
        let nodes = session.list_store_nodes();
        let EpochSession { id, counter, may_lack_writes, has_pending_change, receiver, ended, .. } = session;
        let (send_membership, lease_membership) = (Arc::clone(&self.membership), Arc::clone(&self.membership));
        let end_token = ended.clone();
        let report_planned_end = async {
            end_token.cancelled().await;
            if self.membership.is_last_end_planned() {
                self.requests.report_planned_end();
            }
            std::future::pending().await
        };
        let list_names = |config: &ClusterConfig| config.nodes.iter().map(|node| node.name.clone()).collect();
        let cluster_nodes = ClusterNodes {
            names: list_names(self.config.whole_cluster.as_deref().unwrap_or(&self.config)),
            store_node_names: list_names(&self.config),
            witness_count: self.config.create_group_rules().store_quorum.get_witness_count(),
        };
        let epoch = RequestEpoch {
            counter,
            rank: nodes
                .iter()
                .position(|&node| node == self.membership.get_rank())
                .expect("a node is a member of its epoch"),
            node_names: nodes.iter().map(|&node| self.config.nodes[node].name.clone()).collect(),
            cluster_nodes,
            is_full: nodes.len() == self.config.nodes.len(),
            may_lack_writes,
            send: Box::new(move |peer_rank, message| send_membership.send_message(id, nodes[peer_rank], message)),
            receiver,
            lease: Box::new(move || lease_membership.has_lease(id)),
            ended,
        };
        let merged = CancellationToken::new();
        let run_service = async {
            match has_pending_change {
                // Other nodes may have adopted the change, and may be serving.
                true => self.requests.run_merge_epoch(epoch, scheduler, merged.clone()).await,
                false => self.requests.run_epoch(epoch, scheduler).await,
            }
        };
        let report_joined = async {
            while !self.requests.is_serving() && !merged.is_cancelled() {
                sleep(POLL_INTERVAL).await;
            }
            self.save_store_nodes().await;
            let save_timeout = if self.membership.has_merged_store() { MERGED_EPOCH_TIMEOUT } else { STOP_TIMEOUT };
            let counter_save = self.get_merged_epoch_file().save_counter(counter);
            let _ = timeout(save_timeout, async { tokio::join!(counter_save, self.observer.pin_models()) }).await;
            has_joined.store(true, Ordering::Relaxed);
            self.membership.report_joined(id);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            never = report_planned_end => never,
            end = run_service => end,
            never = report_joined => never,
        }
    }

    /// Keeps a node with a stuck disk out of the next epoch, so that the status names it.
    async fn wait_for_store(&self) -> Result<()> {
        for get_progress in [RequestService::get_store_progress, RequestService::get_space_check_progress] {
            // Dropping the last handle would join the stuck thread, and so prevent the exit.
            wait_for_progress(|| get_progress(&self.requests))
                .await
                .inspect_err(|_| std::mem::forget(self.requests.clone()))?;
        }
        Ok(())
    }
}

async fn wait_for_progress(get_progress: impl Fn() -> StoreProgress) -> Result<()> {
    let (first_progress, start, mut interval) = (get_progress(), Instant::now(), POLL_INTERVAL);
    while first_progress.is_busy && get_progress() == first_progress {
        ensure!(start.elapsed() < STOP_TIMEOUT, "the request store's disk has made no progress for {STOP_TIMEOUT:?}");
        sleep(interval).await;
        interval = (2 * interval).min(STORE_POLL_INTERVAL);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stuck_store_is_a_failure_and_slow_store_is_not() {
        for (write_duration_s, is_success_expected) in [(119, true), (121, false)] {
            let start = Instant::now();
            let get_progress =
                || StoreProgress { is_busy: true, progress_count: start.elapsed().as_secs() / write_duration_s };
            assert_eq!(wait_for_progress(get_progress).await.is_ok(), is_success_expected);
        }
    }
}
