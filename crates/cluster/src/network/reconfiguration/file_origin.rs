//! A cluster file that differs from the node's record may be the bundle of a change that the node has missed.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;

use super::client::ConfigurationSession;
use super::configurator::Configurator;
use super::messages::{AdoptedRecord, ConfigurationRequest, RecordReply};
use crate::config::{ClusterConfig, NodeConfig};
use crate::configuration::{SavedConfiguration, is_equivalent};
use crate::installation::check_data_directory;
use crate::network::tls::Credentials;
use crate::resources::check_directory_unlocked;

/// For peers that start at the same time. The service's next start asks again.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Configurator {
    /// After an `AmbiguousFileError`: saves the record of a peer if that is newer, and `file` has its configuration.
    pub async fn adopt_record_of_file(file: &ClusterConfig, name: &str) -> Result<()> {
        let rank = file.get_rank(name)?;
        let (name, saved) = (&file.nodes[rank].name, SavedConfiguration::load_copies(file, rank)?);
        let Ok(credentials) = Credentials::from_config(&saved.complete_config(file.clone(), file, rank)?, rank) else {
            return Ok(());
        };
        let get_record = async |peer: &NodeConfig| {
            let request = ConfigurationRequest::GetRecord { known_version: saved.record.version };
            ConfigurationSession::connect(&credentials, peer).await?.send_request::<RecordReply>(request).await
        };
        let (peers, start) = (Vec::from_iter(file.nodes.iter().filter(|node| node.name != *name)), Instant::now());
        let replies = loop {
            let replies = Vec::from_iter(join_all(peers.iter().copied().map(get_record)).await.into_iter().flatten());
            if !replies.is_empty() || peers.is_empty() || start.elapsed() >= PEER_TIMEOUT {
                break replies;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let latest = replies.into_iter().max_by_key(|reply| reply.version).and_then(|reply| reply.record);
        let Some(AdoptedRecord { record, .. }) = latest else { return Ok(()) };
        if !is_equivalent(record.parse_config()?, file) {
            return Ok(());
        }
        check_data_directory(file, rank)?;
        check_directory_unlocked(&file.get_data_directory(rank))?;
        let mut successor = saved.create_successor(record, file, file)?;
        if saved.applied_text.is_none() {
            successor.upgraded_version = saved.record.version;
        }
        successor.save_copies(file, rank)
    }
}
