//! Connects the server to a running node.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use caldera_cluster::ClusterStatus;
use caldera_cluster::network::{Membership, StoreClient};
use caldera_node::Node;
use caldera_system::release_free_memory;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::{GroupView, KeyRing, NodeMode, ServeError, Server, ServerOptions, ServerUpdate, Services};

const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MIN_READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_READ_RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// The view of a node, whose membership answers while the rest of it is still starting.
struct NodeView {
    membership: Arc<Membership>,
    node: OnceLock<Node>,
}

impl GroupView for NodeView {
    fn get_status(&self) -> ClusterStatus {
        self.get_store_client().map_or_else(|| self.membership.get_current().get_status(), |client| client.get_status())
    }

    fn get_store_client(&self) -> Option<Arc<StoreClient>> {
        self.membership.get_store_client()
    }

    fn is_serving(&self) -> bool {
        self.node.get().is_some_and(Node::is_serving)
    }

    fn is_store_member(&self) -> bool {
        self.is_serving() && self.node.get().is_some_and(|node| node.get_requests().is_serving())
    }

    fn get_node_mode(&self) -> NodeMode {
        if self.membership.get_current().is_departing() {
            NodeMode::Departing
        } else if self.get_store_client().is_some_and(|client| client.has_faulty_memory()) {
            NodeMode::Relaying
        } else if let Some(client) = self.get_store_client().filter(|client| client.is_connected()) {
            if client.has_rejoined() { NodeMode::Normal } else { NodeMode::Forwarding }
        } else if self.node.get().is_some_and(|node| node.get_requests().is_relaying()) {
            if self.membership.has_recent_planned_store_end() { NodeMode::Forwarding } else { NodeMode::Relaying }
        } else if self.membership.has_recent_planned_store_end() && !self.is_serving() {
            NodeMode::ChangingEpoch
        } else {
            NodeMode::Normal
        }
    }

    fn get_request_memory(&self) -> Option<usize> {
        self.membership.get_request_memory()
    }

    fn is_draining(&self) -> bool {
        match self.get_store_client() {
            Some(client) => client.get_admission().is_draining,
            None => self.membership.get_current().is_draining(),
        }
    }

    fn find_full_node(&self) -> Option<String> {
        match self.get_store_client() {
            Some(client) => client.get_admission().full_node,
            None => self.membership.get_current().find_full_node(),
        }
    }
}

impl Server {
    /// Like `serve`, with the services of `started_node` once it arrives. Also keeps the API keys equal on all nodes.
    pub async fn serve_node(
        mut self,
        membership: Arc<Membership>,
        started_node: oneshot::Receiver<Node>,
        shutdown: CancellationToken,
    ) -> Result<(), ServeError> {
        self.open_responses = membership.get_open_responses();
        let (view, services) = (Arc::new(NodeView { membership, node: OnceLock::new() }), Arc::new(OnceLock::new()));
        let keys = Arc::clone(&self.keys);
        let store_client = view.get_store_client().inspect(|client| keys.set_store_client(Arc::clone(client)));
        let replication = if let Some(client) = store_client.filter(|client| client.store_membership.is_none()) {
            keys.set_stale(true);
            tokio::spawn(follow_keys(client, keys))
        } else {
            let membership = view.membership.get_store_membership().unwrap_or_else(|| view.membership.get_current());
            keys.set_membership(Arc::clone(&membership));
            keys.set_stale(membership.get_peer_count() > 0);
            tokio::spawn(replicate_keys(membership, keys))
        };
        let (update_sender, updates) = mpsc::unbounded_channel();
        self.updates = updates;
        let attachment = tokio::spawn(attach_node(
            started_node,
            Arc::clone(&self.keys),
            Arc::clone(&view),
            Arc::clone(&services),
            update_sender,
        ));
        let result = self.serve(view, services, shutdown).await;
        replication.abort();
        attachment.abort();
        result
    }
}

/// Sets `services`, and then sends an update for each new configuration of the node.
async fn attach_node(
    started_node: oneshot::Receiver<Node>,
    keys: Arc<KeyRing>,
    view: Arc<NodeView>,
    services: Arc<OnceLock<Services>>,
    updates: mpsc::UnboundedSender<ServerUpdate>,
) {
    let Ok(node) = started_node.await else { return };
    // This runs while the weights load. Otherwise the first constrained request would wait for it, as would the running
    // ones when this node becomes the leader. Its temporary memory is released before a prompt allocates its buffers.
    let requests = node.get_requests();
    let _ = spawn_blocking(move || {
        // The ring refers to the request service, so a strong reference would keep both from being dropped.
        let keys = Arc::downgrade(&keys);
        requests.set_revocation_probe(move |metadata| keys.upgrade().is_some_and(|keys| keys.is_revoked(metadata)));
        requests.get_grammars().build_token_tries();
        release_free_memory();
    })
    .await;
    services.get_or_init(|| create_services(&node, &view));
    let (node, mut version) = (view.node.get_or_init(|| node), view.membership.get_config().applied_version);
    while let Some((config, rank)) = node.wait_for_config(version).await {
        version = config.applied_version;
        let load_options = move || {
            let options = ServerOptions::from_config(&config, rank)?;
            options.create_tls_acceptor().map(|tls| (options, tls))
        };
        match spawn_blocking(load_options).await {
            Ok(Ok((options, tls))) => {
                _ = updates.send(ServerUpdate { options, tls, services: create_services(node, &view) })
            }
            Ok(Err(error)) => tracing::error!("the HTTP server keeps its previous configuration: {error}"),
            Err(_) => return,
        }
    }
}

fn create_services(node: &Node, view: &NodeView) -> Services {
    let (model, status) = (node.get_model_info(), view.get_status());
    Services {
        backend: Arc::new(node.get_requests()),
        text: node.get_text_model(),
        grammars: node.get_requests().get_grammars(),
        model_name: model.name,
        system_fingerprint: node.get_system_fingerprint(),
        weight_type: status.weight_type,
        context_length: model.context_length,
        vocabulary_size: model.vocabulary_size,
    }
}

async fn follow_keys(client: Arc<StoreClient>, ring: Arc<KeyRing>) {
    let replace_keys = move |json: &[u8]| {
        ring.set_stale(!ring.replace_keys(json));
    };
    match client.follow_api_keys(Arc::new(replace_keys)).await {}
}

async fn replicate_keys(mut membership: Arc<Membership>, ring: Arc<KeyRing>) {
    loop {
        let replicate = async {
            membership.wait_for_admission().await;
            tokio::join!(
                merge_peer_keys(&membership, &ring),
                publish_keys(&membership, &ring),
                save_keys(&membership, &ring),
                retry_unreadable_files(&ring)
            );
        };
        membership = tokio::select! {
            () = replicate => return,
            successor = membership.wait_for_successor() => successor,
        };
    }
}

/// Backs off exponentially, since each read of a bad sector can stall the disk.
async fn retry_unreadable_files(ring: &Arc<KeyRing>) {
    let mut interval = MIN_READ_RETRY_INTERVAL;
    loop {
        tokio::time::sleep(interval).await;
        let ring = Arc::clone(ring);
        let Ok(are_all_merged) = spawn_blocking(move || ring.merge_unreadable_files()).await else { return };
        interval = if are_all_merged { MIN_READ_RETRY_INTERVAL } else { MAX_READ_RETRY_INTERVAL.min(2 * interval) };
    }
}

/// A long list takes too long to decode or encode for the threads that send heartbeats.
async fn merge_peer_keys(membership: &Membership, ring: &Arc<KeyRing>) {
    let (mut receiver, mut merged_lists) = (membership.subscribe_api_keys(), BTreeMap::new());
    loop {
        let peer_keys = receiver.borrow_and_update().clone();
        for (rank, json) in &peer_keys.lists {
            if merged_lists.get(rank) != Some(json) {
                let (ring, json) = (Arc::clone(ring), json.clone());
                let Ok(()) = spawn_blocking(move || ring.merge_peer_keys(&json)).await else { return };
            }
        }
        let was_stale = ring.is_stale();
        ring.set_stale(peer_keys.is_incomplete(membership.get_peer_count()));
        if was_stale && !ring.is_stale() {
            let ring = Arc::clone(ring);
            spawn_blocking(move || ring.update_key_marker());
        }
        merged_lists = peer_keys.lists;
        let Ok(()) = receiver.changed().await else { return };
    }
}

async fn publish_keys(membership: &Membership, ring: &KeyRing) {
    let mut receiver = ring.subscribe_keys();
    loop {
        let keys = Arc::clone(&receiver.borrow_and_update());
        membership.set_has_api_keys(keys.has_had_keys());
        let Ok((json, digest)) = spawn_blocking(move || (keys.to_json(), keys.compute_digest())).await else { return };
        membership.publish_api_keys(json, digest);
        let Ok(()) = receiver.changed().await else { return };
    }
}

/// Keys take effect even while they cannot be saved, but no revocation is confirmed then.
async fn save_keys(membership: &Membership, ring: &Arc<KeyRing>) {
    let mut receiver = ring.subscribe_keys();
    loop {
        let (keys, ring) = (Arc::clone(&receiver.borrow_and_update()), Arc::clone(ring));
        let save_list = move || {
            ring.update_key_marker();
            ring.save_keys(&keys).map(|()| (keys.compute_digest(), ring.has_unreadable_file()))
        };
        let Ok(result) = spawn_blocking(save_list).await else {
            return;
        };
        match result {
            // `digest` may lack the keys of an unreadable file that has just been merged and deleted.
            Ok(_) if receiver.has_changed().unwrap_or(false) => {}
            Ok((digest, has_unreadable_file)) => {
                membership.report_saved_api_keys(digest, has_unreadable_file);
                let Ok(()) = receiver.changed().await else { return };
            }
            Err(error) => {
                tracing::warn!(%error, "cannot save the API keys");
                tokio::time::sleep(SAVE_RETRY_INTERVAL).await;
            }
        }
    }
}
