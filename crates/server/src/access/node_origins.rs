//! The web origins of the group's nodes. A node's chat page may call the other nodes, so that it can resume there.

use std::net::SocketAddr;

use caldera_cluster::NodeConfig;
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct NodeOrigin {
    pub name: String,
    /// With an IP address, such as `https://10.0.0.1:8080`.
    pub url: String,
    /// The same with the node's name, or with `localhost` for a loopback address.
    #[serde(skip)]
    alias: String,
}

impl NodeOrigin {
    pub fn new(name: &str, address: SocketAddr, uses_tls: bool) -> Self {
        let (scheme, default_port) = if uses_tls { ("https", 443) } else { ("http", 80) };
        // Browsers omit the default port from `Origin`.
        let port_suffix = if address.port() == default_port { String::new() } else { format!(":{}", address.port()) };
        let format_origin = |host: &str| format!("{scheme}://{host}{port_suffix}");
        let host = if address.is_ipv6() { format!("[{}]", address.ip()) } else { address.ip().to_string() };
        // A loopback listener refuses every other name as a `Host`, so no page of this group has it as its origin.
        let alias = if address.ip().is_loopback() { "localhost" } else { name };
        Self { name: name.to_owned(), url: format_origin(&host), alias: format_origin(alias) }
    }

    /// A node that listens on all interfaces is reached at its control address, which its certificate names.
    pub fn from_config(node: &NodeConfig, uses_tls: bool) -> Self {
        let ip = if node.api.ip().is_unspecified() { node.control.ip() } else { node.api.ip() };
        Self::new(&node.name, SocketAddr::new(ip, node.api.port()), uses_tls)
    }

    pub(super) fn matches_origin(&self, origin: &str) -> bool {
        self.url == origin || self.alias == origin
    }
}
