use std::io::{Read, Write};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use caldera_cluster::formation::StoreState;
use caldera_cluster::network::{Credentials, DataLink, EpochSession, LocalNode, LocalProgress, Membership, NodeReport};
use caldera_cluster::{
    CableConfig, ClusterConfig, ClusterStatus, GroupState, LocalClusterOptions, Settings, write_local_cluster,
};
use caldera_system::{MAX_RANK_COUNT, NodeSet};
use tempfile::TempDir;
use tokio::sync::mpsc;

/// The product's limit for halting.
pub const HALT_TIMEOUT: Duration = Duration::from_secs(2);
pub const TIMEOUT: Duration = Duration::from_secs(15);

/// Returns three nodes in a ring, of which a group may lack one.
pub fn create_failover_config() -> (ClusterConfig, TempDir) {
    let (mut config, directory) = create_config(3);
    config.cables.push(CableConfig { a: config.cables[0].a.clone(), b: config.cables[1].b.clone() });
    config.settings.max_missing_nodes = Some(1);
    (config, directory)
}

/// Returns a cluster of `rank_count` nodes in a chain, on ports that no other test uses.
pub fn create_config(rank_count: usize) -> (ClusterConfig, TempDir) {
    let directory = TempDir::new().unwrap();
    let options = LocalClusterOptions {
        group_count: 1,
        directory: directory.path().to_owned(),
        rank_count,
        first_api_port: 0,
        cables: (1..rank_count).map(|rank| (rank - 1, rank)).collect(),
        settings: Settings { model: Some("model.gguf".into()), ..Settings::default() },
        api: Default::default(),
    };
    let cluster = write_local_cluster(options, |_, _| Ok(())).unwrap();
    // The ports stay reserved until this process ends.
    std::mem::forget(cluster.ports);
    (cluster.config, directory)
}

pub fn load_credentials(config: &ClusterConfig, rank: usize) -> Credentials {
    Credentials::load(&config.get_certificate_directory(rank), &config.nodes[rank].name).unwrap()
}

#[derive(Default)]
pub struct ScriptedRank {
    pub progress: LocalProgress,
    pub is_waiting: bool,
    pub epoch_id: Option<u64>,
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
    /// What the collectives measured on each cable at the formation.
    pub bandwidth_gbps: Option<f64>,
    /// The member that the steps do without, as the leader reports it.
    pub excluded_node: Option<usize>,
    pub links: Vec<DataLink>,
    pub messages: Vec<(usize, Vec<u8>)>,
}

#[derive(Default)]
pub struct SharedRank(pub Mutex<ScriptedRank>);

impl LocalNode for SharedRank {
    fn update_report(&self, report: &mut NodeReport) -> LocalProgress {
        let mut rank = self.0.lock().unwrap();
        rank.progress.network_poll_count += u64::from(rank.is_waiting);
        report.epoch_id = rank.epoch_id;
        report.covered_absences = NodeSet::from_count(MAX_RANK_COUNT);
        for link in &mut report.links {
            (link.sent_byte_count, link.received_byte_count) = (rank.sent_byte_count, rank.received_byte_count);
            link.bandwidth_gbps = rank.bandwidth_gbps;
        }
        report.statistics.get_or_insert_default().scheduler.get_or_insert_default().excluded_node = rank.excluded_node;
        rank.progress
    }
}

pub struct TestNode {
    pub membership: Arc<Membership>,
    pub rank: Arc<SharedRank>,
}

impl TestNode {
    pub async fn start_loading(config: &ClusterConfig, rank: usize, credentials: Credentials) -> Self {
        let shared_rank = Arc::new(SharedRank::default());
        let started = Membership::start(config.clone(), rank, credentials, "test".to_owned(), shared_rank.clone());
        let (membership, sessions) = started.await.unwrap();
        tokio::spawn(run_epochs(Arc::clone(&membership), Arc::clone(&shared_rank), sessions));
        Self { membership, rank: shared_rank }
    }

    pub fn finish_loading(self, model_hash: &str) -> Self {
        self.membership.report_identity(vec![("model hash".to_owned(), model_hash.to_owned())]);
        self.membership.report_prepared(StoreState::default());
        self
    }

    pub async fn start(config: &ClusterConfig, rank: usize) -> Self {
        Self::start_loading(config, rank, load_credentials(config, rank)).await.finish_loading("aaaa")
    }

    pub fn get_status(&self) -> ClusterStatus {
        self.membership.get_status()
    }

    pub fn get_problem(&self) -> String {
        self.get_status().problem.unwrap_or_default()
    }

    pub fn get_epoch_id(&self) -> u64 {
        self.rank.0.lock().unwrap().epoch_id.unwrap()
    }
}

async fn run_epochs(
    membership: Arc<Membership>,
    rank: Arc<SharedRank>,
    mut sessions: mpsc::UnboundedReceiver<EpochSession>,
) {
    while let Some(EpochSession { id, counter, members, mut receiver, ended, .. }) = sessions.recv().await {
        let work = async {
            match membership.connect_links(id, members).await {
                Ok(links) => {
                    let links = tokio::task::spawn_blocking(move || exchange_keys(links)).await.unwrap();
                    *rank.0.lock().unwrap() = ScriptedRank { epoch_id: Some(id), links, ..ScriptedRank::default() };
                    membership.report_joined(id);
                }
                Err(cause) => membership.end_epoch(id, cause),
            }
            while let Some(message) = receiver.recv().await {
                rank.0.lock().unwrap().messages.push(message);
            }
        };
        ended.run_until_cancelled(work).await;
        membership.report_prepared(StoreState { epoch_counter: counter, is_caught_up: true, loss_count: 0 });
    }
}

/// Writes on each bare socket at once, and checks that the first bytes read are the peer's and not TLS records.
fn exchange_keys(mut links: Vec<DataLink>) -> Vec<DataLink> {
    for link in &mut links {
        link.stream.set_nonblocking(false).unwrap();
        link.stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        link.stream.write_all(&link.send_key).unwrap();
    }
    for link in &mut links {
        let mut peer_send_key = [0; 32];
        link.stream.read_exact(&mut peer_send_key).unwrap();
        assert_eq!(peer_send_key, link.receive_key);
        assert_ne!(link.send_key, link.receive_key);
    }
    links
}

pub async fn start_group(config: &ClusterConfig) -> Vec<TestNode> {
    let mut nodes = Vec::new();
    for rank in 0..config.nodes.len() {
        nodes.push(TestNode::start(config, rank).await);
    }
    wait_until_serving(&nodes).await;
    nodes
}

pub async fn wait_until(timeout: Duration, description: &str, condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < timeout, "not within {timeout:?}: {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub async fn wait_until_serving(nodes: &[TestNode]) {
    let is_serving = |node: &TestNode| {
        let status = node.get_status();
        status.state == GroupState::Serving && status.epoch == nodes[0].get_status().epoch
    };
    wait_until(TIMEOUT, "all nodes serve", || nodes.iter().all(is_serving)).await;
}

/// Waits until every node has left its first epoch, and returns the reason that the leader gives.
pub async fn wait_until_halted(nodes: &[TestNode]) -> String {
    wait_until(HALT_TIMEOUT, "all nodes halt", || nodes.iter().all(|node| node.get_status().ended_epoch_count > 0))
        .await;
    nodes[0].get_status().last_epoch_end.unwrap().reason
}
