//! Connects the server to a running node.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use caldera_cluster::network::Membership;
use caldera_cluster::{ClusterStatus, Node};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{GroupView, KeyRing, ServeError, Server, Services};

/// How soon a change to this node's key file reaches its peers.
const KEY_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The view of a node, whose membership answers while the rest of it is still starting.
struct NodeView {
    membership: Arc<Membership>,
    node: OnceLock<Node>,
}

impl GroupView for NodeView {
    fn get_status(&self) -> ClusterStatus {
        self.membership.get_status()
    }

    fn is_serving(&self) -> bool {
        self.node.get().is_some_and(Node::is_serving)
    }

    fn is_draining(&self) -> bool {
        self.membership.is_draining()
    }

    fn find_full_node(&self) -> Option<String> {
        self.membership.find_full_node()
    }
}

impl Server {
    /// Like `serve`, with the services of `started_node` once it arrives. Also keeps the API keys equal on all nodes.
    pub async fn serve_node(
        self,
        membership: Arc<Membership>,
        started_node: oneshot::Receiver<Node>,
        shutdown: CancellationToken,
    ) -> Result<(), ServeError> {
        let replication = tokio::spawn(replicate_keys(Arc::clone(&membership), Arc::clone(&self.keys)));
        let (view, services) = (Arc::new(NodeView { membership, node: OnceLock::new() }), Arc::new(OnceLock::new()));
        let attachment = tokio::spawn(attach_node(started_node, Arc::clone(&view), Arc::clone(&services)));
        let result = self.serve(view, services, shutdown).await;
        replication.abort();
        attachment.abort();
        result
    }
}

async fn attach_node(started_node: oneshot::Receiver<Node>, view: Arc<NodeView>, services: Arc<OnceLock<Services>>) {
    let Ok(node) = started_node.await else { return };
    let model = node.get_model_info();
    services.get_or_init(|| Services {
        backend: Arc::new(node.get_requests()),
        text: node.get_text_model(),
        model_name: model.name,
        context_length: model.context_length,
        vocabulary_size: model.vocabulary_size,
    });
    view.node.get_or_init(|| node);
}

async fn replicate_keys(membership: Arc<Membership>, ring: Arc<KeyRing>) {
    let mut peer_lists = membership.subscribe_api_keys();
    let mut published_keys = None;
    loop {
        let keys = ring.get_keys();
        if published_keys.as_ref() != Some(&keys) {
            membership.publish_api_keys(keys.to_json());
            published_keys = Some(keys);
        }
        // An error means that older lists were skipped. Lists only grow, and every peer forwards what it learns.
        if let Ok(Ok(json)) = timeout(KEY_POLL_INTERVAL, peer_lists.recv()).await {
            let ring = Arc::clone(&ring);
            let _ = spawn_blocking(move || ring.merge_peer_keys(&json)).await;
        }
    }
}
