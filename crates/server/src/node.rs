//! Connects the server to a running node.

use std::sync::Arc;
use std::time::Duration;

use caldera_cluster::{ClusterStatus, Node};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{GroupView, KeyRing, ServeError, Server, Services};

/// How soon a change to this node's key file reaches its peers.
const KEY_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl GroupView for Node {
    fn get_status(&self) -> ClusterStatus {
        Node::get_status(self)
    }

    fn is_serving(&self) -> bool {
        Node::is_serving(self)
    }

    fn is_draining(&self) -> bool {
        Node::is_draining(self)
    }

    fn find_full_node(&self) -> Option<String> {
        Node::find_full_node(self)
    }
}

impl Server {
    /// Like `serve`, and also keeps the API keys equal on all nodes.
    pub async fn serve_node(self, node: Node, shutdown: CancellationToken) -> Result<(), ServeError> {
        let model = node.get_model_info();
        let services = Services {
            backend: Arc::new(node.get_requests()),
            text: node.get_text_model(),
            group: Arc::new(node.clone()),
            model_name: model.name,
            context_length: model.context_length,
            vocabulary_size: model.vocabulary_size,
        };
        let replication = tokio::spawn(replicate_keys(node, Arc::clone(&self.keys)));
        let result = self.serve(services, shutdown).await;
        replication.abort();
        result
    }
}

async fn replicate_keys(node: Node, ring: Arc<KeyRing>) {
    let mut peer_lists = node.subscribe_api_keys();
    let mut published_keys = None;
    loop {
        let keys = ring.get_keys();
        if published_keys.as_ref() != Some(&keys) {
            node.publish_api_keys(keys.to_json());
            published_keys = Some(keys);
        }
        // An error means that older lists were skipped. Lists only grow, and every peer forwards what it learns.
        if let Ok(Ok(json)) = timeout(KEY_POLL_INTERVAL, peer_lists.recv()).await {
            let ring = Arc::clone(&ring);
            let _ = spawn_blocking(move || ring.merge_peer_keys(&json)).await;
        }
    }
}
