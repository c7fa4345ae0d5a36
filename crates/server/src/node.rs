//! Connects the server to a running node.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use caldera_cluster::network::Membership;
use caldera_cluster::{ClusterStatus, Node};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::{GroupView, KeyRing, ServeError, Server, Services};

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
        self.keys.set_stale(membership.get_peer_count() > 0);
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
    let (mut own_keys, mut published_keys, mut merged_lists) = (ring.subscribe_keys(), None, BTreeMap::new());
    loop {
        let keys = Arc::clone(&own_keys.borrow_and_update());
        if published_keys.as_ref() != Some(&keys) {
            membership.publish_api_keys(keys.to_json());
            published_keys = Some(keys);
        }
        let lists = peer_lists.borrow_and_update().clone();
        if lists == merged_lists {
            tokio::select! {
                _ = peer_lists.changed() => {}
                _ = own_keys.changed() => {}
            }
            continue;
        }
        for (_, json) in lists.iter().filter(|&(rank, json)| merged_lists.get(rank) != Some(json)) {
            let (ring, json) = (Arc::clone(&ring), json.clone());
            let _ = spawn_blocking(move || ring.merge_peer_keys(&json)).await;
        }
        ring.set_stale(lists.len() < membership.get_peer_count());
        merged_lists = lists;
    }
}
