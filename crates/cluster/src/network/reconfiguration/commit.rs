//! The two writes of a change, and the copies of the record to nodes that have missed the second.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use caldera_system::NodeId;
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::client::ConfigurationSession;
use super::messages::{AdoptedRecord, CommitReply, ConfigurationRequest, RecordReply};
use crate::config::NodeConfig;
use crate::configuration::{ConfigurationRecord, NodeIdentity, check_stores};
use crate::formation::{EndCause, Epoch, Stage};
use crate::network::membership::Membership;
use crate::network::tls::Credentials;

/// The interval between two comparisons of records with a disconnected peer doubles up to the maximum.
const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
const NEW_NODE_DELAY: Duration = Duration::from_millis(250);

impl Membership {
    /// Starts the tasks that complete interrupted changes.
    pub(in crate::network) fn start_reconfiguration_tasks(self: &Arc<Self>) {
        let Ok(configurator) = self.get_configurator() else { return };
        let counter = configurator.saved.borrow().pending_change.as_ref().map(|change| change.epoch_counter);
        let served_counter = configurator.served_epoch_file.get_counter();
        self.apply_event(&mut self.lock_state(), |formation, now_ns| {
            formation.handle_saved_counters(served_counter, counter, now_ns)
        });
        let membership = Arc::clone(self);
        self.spawn_task(async move {
            loop {
                membership.reconfiguration.epoch_joined.notified().await;
                if let Err(error) = membership.save_served_epoch().await {
                    tracing::warn!("{error:#}");
                }
                if let Err(error) = membership.settle_pending_change().await {
                    tracing::error!("cannot complete an interrupted `caldera apply`: {error:#}");
                }
            }
        });
        for peer in (0..self.config.nodes.len()).filter(|&peer| peer != self.rank) {
            self.spawn_task(Arc::clone(self).exchange_records_while_disconnected(peer));
        }
    }

    async fn save_served_epoch(&self) -> Result<()> {
        let counter = self.lock_state().formation.get_own_announcement().served_epoch_counter;
        let configurator = self.get_configurator()?;
        spawn_blocking(move || configurator.save_served_epoch(counter)).await?
    }

    /// Returns the current epoch, if this node leads it and its merge is complete.
    fn find_led_epoch(&self) -> Option<Epoch> {
        let state = self.lock_state();
        let own = state.formation.get_own_announcement();
        own.epoch.clone().filter(|_| own.stage == Stage::Serving && state.formation.get_leader() == Some(self.rank))
    }

    /// After an error, the change may be pending on some members.
    pub(super) async fn commit_change(
        &self,
        epoch_counter: u64,
        record: &ConfigurationRecord,
        kv_token_capacity: usize,
    ) -> Result<CommitReply> {
        let epoch = self.find_led_epoch().filter(|epoch| epoch.counter == epoch_counter && !epoch.has_pending_change);
        let Some(epoch) = epoch else { return Ok(CommitReply::Refused("the group has changed its epoch".to_owned())) };
        if let Err(error) = check_stores(&self.config, &record.parse_config()?, epoch.members) {
            return Ok(CommitReply::Refused(format!("{error:#}")));
        }
        let context_length = self.local.get_context_length().unwrap_or(usize::MAX);
        if let Some(requests) = self.local.get_requests().filter(|_| kv_token_capacity < context_length)
            && let Err(length) = requests.limit_request_length(epoch.counter, kv_token_capacity)
        {
            return Ok(CommitReply::RequestTooLong(length.min(context_length)));
        }
        self.write_change(&epoch, record).await.map(|()| CommitReply::Committed)
    }

    async fn settle_pending_change(&self) -> Result<()> {
        let own = self.lock_state().formation.get_own_announcement().clone();
        if let Some(counter) = own.pending_change_counter.filter(|&counter| counter < own.served_epoch_counter) {
            // The announced counter may stay, since `served_epoch_counter` outranks it.
            self.get_configurator()?.save_pending_change(counter, None).await?;
        }
        let Some(epoch) = self.find_led_epoch().filter(|epoch| epoch.has_pending_change) else { return Ok(()) };
        let holder = self.lock_state().formation.find_pending_change_holder(epoch.members);
        let record = match holder.filter(|&holder| holder != self.rank) {
            Some(holder) => self.send_request(holder, ConfigurationRequest::GetPending).await,
            None => holder.context("no member has the change").and_then(|_| self.get_pending_record()),
        };
        let end_epoch =
            |error: &anyhow::Error| self.end_epoch(epoch.compute_id(), EndCause::Failed(format!("{error:#}")));
        let record = record.inspect_err(end_epoch)?;
        // After a refusal, the epoch lasts until another node returns, and confirms nothing.
        check_stores(&self.config, &record.parse_config()?, epoch.members)?;
        self.write_change(&epoch, &record).await
    }

    /// The epoch ends after its first write, so no two changes have one counter.
    async fn write_change(&self, epoch: &Epoch, record: &ConfigurationRecord) -> Result<()> {
        let epoch_id = epoch.compute_id();
        if let Err(error) = self.set_pending_on_members(epoch, Some(record)).await {
            // Only this leader could have let a node adopt a change that began in this epoch.
            let is_withdrawn = !epoch.has_pending_change && self.set_pending_on_members(epoch, None).await.is_ok();
            tracing::warn!("cannot commit the change: {error:#}");
            let cause = if is_withdrawn { EndCause::ChangeWithdrawn } else { EndCause::Failed(format!("{error:#}")) };
            self.end_epoch(epoch_id, cause);
            return Err(error);
        }
        let record = AdoptedRecord { record: record.clone(), running_text: None };
        // The epoch serves until every member has written its bundle, so a slow disk does not extend the switch. A member
        // that fails gets the record from its peers.
        let adoptions = epoch.members.without(self.rank).iter().map(|peer| {
            let (credentials, node, record) =
                (self.credentials.clone(), self.config.nodes[peer].clone(), record.clone());
            // The task outlives this membership, which stops if the epoch ends earlier.
            tokio::spawn(async move {
                ConfigurationSession::connect(&credentials, &node)
                    .await?
                    .send_request::<()>(ConfigurationRequest::Adopt(record))
                    .await
            })
        });
        let (adoptions, configurator) = (Vec::from_iter(adoptions), self.get_configurator()?);
        let result = configurator.adopt_record(record).await;
        join_all(adoptions).await;
        self.end_epoch(epoch_id, EndCause::Reconfigured);
        result
    }

    async fn set_pending_on_members(&self, epoch: &Epoch, record: Option<&ConfigurationRecord>) -> Result<()> {
        let epoch_id = epoch.compute_id();
        let set_pending = |node: NodeId| async move {
            let result = match node == self.rank {
                true => self.set_pending_change(epoch_id, record.cloned()).await,
                false => {
                    self.send_request(node, ConfigurationRequest::SetPending { epoch_id, record: record.cloned() })
                        .await
                }
            };
            result.with_context(|| format!("{} did not save the change", self.config.nodes[node].name))
        };
        join_all(epoch.members.iter().map(set_pending)).await.into_iter().collect()
    }

    pub(super) async fn set_pending_change(&self, epoch_id: u64, record: Option<ConfigurationRecord>) -> Result<()> {
        let (configurator, is_withdrawal) = (self.get_configurator()?, record.is_none());
        let counter = {
            let mut state = self.lock_state();
            ensure!(state.is_in_epoch(epoch_id), "the epoch has ended");
            let is_expected = |record| state.formation.has_pending_change() || configurator.is_staged(record);
            ensure!(record.as_ref().is_none_or(is_expected), "it has not prepared for the change");
            let counter = state.formation.get_own_announcement().last_epoch_counter;
            // The next epoch may form during the write.
            self.apply_event(&mut state, |formation, now_ns| formation.handle_pending_change(Some(counter), now_ns));
            counter
        };
        let result = configurator.save_pending_change(counter, record).await;
        let saved_counter = configurator.saved.borrow().pending_change.as_ref().map(|change| change.epoch_counter);
        let mut state = self.lock_state();
        let is_latest = state.formation.get_own_announcement().pending_change_counter == Some(counter);
        let has_adopted = configurator.saved.borrow().record.version > self.config.applied_version;
        if (is_withdrawal || result.is_err()) && is_latest && !has_adopted {
            self.apply_event(&mut state, |formation, now_ns| formation.handle_pending_change(saved_counter, now_ns));
        }
        result
    }

    pub(super) fn get_pending_record(&self) -> Result<ConfigurationRecord> {
        let change = self.get_configurator()?.saved.borrow().pending_change.clone();
        Ok(change.context("the change is no longer pending")?.record)
    }

    async fn send_request<T: DeserializeOwned>(&self, peer: NodeId, request: ConfigurationRequest) -> Result<T> {
        ConfigurationSession::connect(&self.credentials, &self.config.nodes[peer]).await?.send_request(request).await
    }

    /// Nodes with different versions refuse each other's channels, so a connected peer has this node's version.
    async fn exchange_records_while_disconnected(self: Arc<Self>, peer: NodeId) {
        let (start, mut interval) = (Instant::now(), MIN_EXCHANGE_INTERVAL);
        let mut earlier_nodes: Option<Vec<NodeConfig>> = None;
        loop {
            sleep(interval).await;
            interval = MAX_EXCHANGE_INTERVAL.min(2 * interval);
            // A new node copies the saved requests while the others serve, and not in the merge of their first epoch.
            let is_early = self.reconfiguration.can_serve_without_new_nodes() && start.elapsed() < NEW_NODE_DELAY;
            let is_due = !is_early && self.lock_state().formation.get_announcement(peer).is_none();
            if is_due && self.exchange_records(&self.credentials, &self.config.nodes[peer], false).await.is_err() {
                let Ok(configurator) = self.get_configurator() else { return };
                let (identity, known_nodes) = (NodeIdentity::from(&self.config.nodes[peer]), earlier_nodes.take());
                let list_alternatives = move || {
                    let list_nodes = || configurator.get_adopted_record().record.list_node_addresses(&identity);
                    (configurator.load_staged_credentials(), known_nodes.unwrap_or_else(list_nodes))
                };
                let Ok((staged_credentials, nodes)) = spawn_blocking(list_alternatives).await else { return };
                let nodes = earlier_nodes.insert(nodes);
                if let Some(credentials) = staged_credentials
                    && credentials.authority_hash != self.credentials.authority_hash
                {
                    let _ = self.exchange_records(&credentials, &self.config.nodes[peer], true).await;
                }
                // A peer that has missed a change of its address still listens on an earlier one.
                for node in nodes.iter().filter(|node| node.control != self.config.nodes[peer].control) {
                    let _ = self.exchange_records(&self.credentials, node, false).await;
                }
            }
        }
    }

    /// `is_staged` says that `credentials` are those of the staged certificates.
    async fn exchange_records(&self, credentials: &Credentials, peer: &NodeConfig, is_staged: bool) -> Result<()> {
        let configurator = self.get_configurator()?;
        let mut session = ConfigurationSession::connect(credentials, peer).await?;
        let own_record = configurator.get_adopted_record();
        let own_version = own_record.record.version;
        let reply: RecordReply =
            session.send_request(ConfigurationRequest::GetRecord { known_version: own_version }).await?;
        match reply.record {
            Some(adopted) => {
                // Further changes may have followed the one for which they were staged.
                if is_staged {
                    configurator.confirm_staged_certificates(adopted.record.clone()).await?;
                }
                configurator.adopt_record(adopted).await
            }
            None if reply.version < own_version => session.send_request(ConfigurationRequest::Adopt(own_record)).await,
            None => Ok(()),
        }
    }
}
