//! The dialer's end of a connection with `Purpose::Configuration`.

use std::time::Duration;

use anyhow::{Context, Result};
use caldera_system::NodeSet;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::address_check::is_reachable;
use super::messages::{CommitReply, ConfigurationRequest, ConfigurationState, Preparation, ReachedPeers};
use crate::config::{ClusterConfig, NodeConfig};
use crate::configuration::{CertificateFiles, ConfigurationRecord};
use crate::network::tls::{ClientStream, Credentials, DialRoute};
use crate::network::wire::{Purpose, read_message, write_message};

/// Covers one write to a node's disk.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ConfigurationSession(ClientStream);

impl ConfigurationSession {
    pub async fn connect(credentials: &Credentials, node: &NodeConfig) -> Result<Self> {
        let hello = credentials.create_operator_hello(Purpose::Configuration);
        Ok(Self(credentials.connect(DialRoute::for_control(node), &hello).await?.0))
    }

    /// Returns whether this machine can connect to the control address of `node`. See `set_probe_listeners`.
    pub async fn can_reach_node(node: &NodeConfig) -> bool {
        is_reachable(DialRoute::for_control(node)).await
    }

    pub async fn get_state(&mut self) -> Result<ConfigurationState> {
        self.send_request(ConfigurationRequest::GetState).await
    }

    /// The node abandons the change when this session is dropped or stays silent, unless it has been committed.
    pub async fn stage_change(
        &mut self,
        record: ConfigurationRecord,
        certificates: Option<CertificateFiles>,
    ) -> Result<()> {
        self.send_request(ConfigurationRequest::Stage { record, certificates }).await
    }

    /// Lets the node accept probes on its addresses in `config`. It must stop that, with `None`, before it stages a change.
    pub async fn set_probe_listeners(&mut self, config: Option<&ClusterConfig>) -> Result<()> {
        let text = config.map(ClusterConfig::format_text).transpose()?;
        self.send_request(ConfigurationRequest::SetProbeListeners { text }).await
    }

    /// `peers` are ranks in `config`.
    pub async fn probe_channels(&mut self, config: &ClusterConfig, peers: NodeSet) -> Result<ReachedPeers> {
        self.send_request(ConfigurationRequest::ProbeChannels { text: config.format_text()?, peers }).await
    }

    pub async fn get_preparation(&mut self) -> Result<Preparation> {
        self.send_request(ConfigurationRequest::GetPreparation).await
    }

    /// `kv_token_capacity` is the least of any node after the change. After an error, the change may still take effect.
    pub async fn commit_change(&mut self, epoch_counter: u64, kv_token_capacity: usize) -> Result<CommitReply> {
        self.send_request(ConfigurationRequest::Commit { epoch_counter, kv_token_capacity }).await
    }

    pub(super) async fn send_request<T: DeserializeOwned>(&mut self, request: ConfigurationRequest) -> Result<T> {
        let answer_timeout =
            ANSWER_TIMEOUT * if matches!(request, ConfigurationRequest::Commit { .. }) { 3 } else { 1 };
        let exchange = async {
            write_message(&mut self.0, &request).await?;
            read_message::<Result<T, String>>(&mut self.0).await
        };
        let answer =
            timeout(answer_timeout, exchange).await.with_context(|| format!("no answer within {answer_timeout:?}"))?;
        answer.context("the connection failed")?.map_err(anyhow::Error::msg)
    }
}
