//! The configuration of the server, and the `[api]` table of the cluster file.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use caldera_cluster::{CertificateUse, ClusterConfig, NodeConfig};
pub use caldera_node::DEFAULT_MAX_OUTPUT_TOKEN_COUNT;
use serde::Deserialize;

use crate::http::listener::compute_connection_limit;
use crate::http::tls::{ApiAcceptor, TlsFiles};
use crate::{NodeOrigin, ServeError};

const DEFAULT_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Node.js waits 300 s for the response headers.
const MAX_HEADER_DELAY: Duration = Duration::from_secs(270);

#[derive(Clone, Debug)]
pub struct ServerOptions {
    pub address: SocketAddr,
    /// Holds the API keys.
    pub data_directory: PathBuf,
    /// Required unless `address` is a loopback address.
    pub tls: Option<TlsFiles>,
    /// Host names, without a port, of reverse proxies in front of this server.
    pub allowed_hosts: Vec<String>,
    /// The other nodes, on which the chat page can resume.
    pub peers: Vec<NodeOrigin>,
    /// Equal on all nodes, and public. A page compares it before it sends its key to one of `peers`.
    pub group_id: String,
    /// The longest silence in a stream. The chat page reconnects after 30 s of it.
    pub keep_alive_interval: Duration,
    /// After this time, a call without `stream` gets its response headers before its result.
    pub max_header_delay: Duration,
    /// At this count, a new connection replaces the one that has been idle longest, or waits for one.
    pub connection_limit: usize,
    /// It lowers the output limit of every request.
    pub max_output_token_count: u32,
    /// Replaces the model's own name in the API.
    pub model_name: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ApiSettings {
    /// Use TLS on loopback too.
    tls: Option<bool>,
    #[serde(default)]
    allowed_hosts: Vec<String>,
    keep_alive_s: Option<f64>,
    max_output_tokens: Option<NonZeroU32>,
    model_name: Option<String>,
}

impl ServerOptions {
    pub fn new(address: SocketAddr, data_directory: PathBuf) -> Self {
        Self {
            address,
            data_directory,
            tls: None,
            allowed_hosts: Vec::new(),
            peers: Vec::new(),
            group_id: String::new(),
            keep_alive_interval: DEFAULT_KEEP_ALIVE_INTERVAL,
            max_header_delay: MAX_HEADER_DELAY,
            connection_limit: compute_connection_limit(),
            max_output_token_count: DEFAULT_MAX_OUTPUT_TOKEN_COUNT,
            model_name: None,
        }
    }

    /// Returns `None` for a loopback address without TLS.
    pub fn create_tls_acceptor(&self) -> Result<Option<ApiAcceptor>, ServeError> {
        if self.tls.is_none() && !self.address.ip().is_loopback() {
            return Err(ServeError::TlsRequired(self.address));
        }
        self.tls.as_ref().map(TlsFiles::create_acceptor).transpose()
    }

    pub fn from_config(config: &ClusterConfig, rank: usize) -> Result<Self, ServeError> {
        let node = &config.nodes[rank];
        let settings: ApiSettings = config
            .api
            .clone()
            .try_into()
            .map_err(|error| ServeError::Settings(format!("{error}").replace('\n', " ")))?;
        let keep_alive_s = settings.keep_alive_s.unwrap_or(DEFAULT_KEEP_ALIVE_INTERVAL.as_secs_f64());
        if !(0.01..=20.0).contains(&keep_alive_s) {
            return Err(ServeError::Settings(format!(
                "keep_alive_s is {keep_alive_s}; set it to a value from 0.01 to 20"
            )));
        }
        let allowed_hosts: Vec<String> = settings.allowed_hosts.iter().map(|host| host.trim().into()).collect();
        let is_host_name =
            |host: &str| host.parse::<axum::http::uri::Authority>().is_ok_and(|authority| authority.host() == host);
        if let Some(host) = allowed_hosts.iter().find(|host| !is_host_name(host)) {
            return Err(ServeError::Settings(format!(
                "allowed_hosts has {host:?}; write a host name without a scheme or port"
            )));
        }
        // A node that cannot read this file does not start.
        let authority =
            std::fs::read(CertificateUse::Cluster.get_authority_path(&config.get_certificate_directory(rank)));
        let uses_tls = |node: &NodeConfig| settings.tls.unwrap_or(!node.api.ip().is_loopback());
        // To a browser on another machine, a loopback address means that machine.
        let is_page_local = node.api.ip().is_loopback() && allowed_hosts.is_empty();
        let is_reachable = |peer: &&NodeConfig| {
            peer.name != node.name && peer.api.port() != 0 && (is_page_local || !peer.api.ip().is_loopback())
        };
        let peers = config.nodes.iter().filter(is_reachable).map(|peer| NodeOrigin::from_config(peer, uses_tls(peer)));
        Ok(Self {
            peers: peers.collect(),
            tls: uses_tls(node).then(|| TlsFiles::from_config(config, rank)),
            group_id: blake3::hash(&authority.unwrap_or_default()).to_string(),
            allowed_hosts,
            keep_alive_interval: Duration::from_secs_f64(keep_alive_s),
            max_output_token_count: settings.max_output_tokens.map_or(DEFAULT_MAX_OUTPUT_TOKEN_COUNT, u32::from),
            model_name: settings.model_name.map(|name| name.trim().to_owned()).filter(|name| !name.is_empty()),
            ..Self::new(node.api, config.get_data_directory(rank))
        })
    }
}
