//! Slice services in one process, joined by socket pairs.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, ReadBuffers, generate_model};
use caldera_model::{Partition, list_share_areas};
use caldera_system::NodeSet;

use crate::*;

type RunningNode = (Arc<SliceService>, Arc<TestPeers>);

#[derive(Default)]
pub struct Network {
    services: Mutex<BTreeMap<usize, RunningNode>>,
    /// All reads of replies fail after this many bytes.
    pub remaining_byte_count: AtomicI64,
    /// The next large read has a wrong bit.
    pub has_bit_error: AtomicBool,
    pub is_complete: AtomicBool,
    pub has_formed_group: AtomicBool,
    /// The ranks for which `Peers::is_serving_clients` holds.
    pub serving_ranks: Mutex<NodeSet>,
    /// Lower ranks cannot dial the last rank.
    pub has_nat: AtomicBool,
}

struct TestPeers {
    network: Arc<Network>,
    rank: usize,
    rank_count: usize,
    is_stopped: AtomicBool,
}

struct FaultyStream(UnixStream, Arc<Network>);

impl Read for FaultyStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        if self.1.remaining_byte_count.fetch_sub(count as i64, SeqCst) <= 0 {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        buffer[0] ^= u8::from(count > 2000 && self.1.has_bit_error.swap(false, SeqCst));
        Ok(count)
    }
}

impl Write for FaultyStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.0.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Peers for TestPeers {
    fn get_own_name(&self) -> String {
        self.rank.to_string()
    }

    fn list_names(&self) -> Vec<String> {
        (0..self.rank_count).map(|rank| rank.to_string()).collect()
    }

    fn connect(&self, name: &str) -> Result<Box<dyn Connection>> {
        ensure!(
            !self.network.has_nat.load(SeqCst) || name.parse() != Ok(self.rank_count - 1),
            "the node is behind NAT"
        );
        let (service, _) = lock_mutex(&self.network.services).get(&name.parse()?).context("the node is down")?.clone();
        let (client, server) = UnixStream::pair()?;
        std::thread::spawn(move || service.answer_request(Box::new(server)));
        Ok(Box::new(FaultyStream(client, Arc::clone(&self.network))))
    }

    /// Node 2 has a cable only to node 1.
    fn find_next_hop(&self, name: &str) -> String {
        if self.rank == 2 { "1" } else { name }.to_owned()
    }

    fn get_process_id(&self, name: &str) -> Option<u64> {
        lock_mutex(&self.network.services).get(&name.parse().ok()?).map(|(service, _)| Arc::as_ptr(service) as u64)
    }

    fn is_waiting(&self, name: &str) -> bool {
        let node = lock_mutex(&self.network.services).get(&name.parse().unwrap()).cloned();
        node.and_then(|(service, _)| service.get_status()).is_some_and(|status| status.is_waiting())
    }

    fn is_serving(&self) -> bool {
        false
    }

    fn is_serving_clients(&self) -> bool {
        lock_mutex(&self.network.serving_ranks).contains(self.rank)
    }

    fn is_cluster_serving(&self) -> bool {
        self.is_group_complete()
    }

    fn has_joined_group(&self) -> bool {
        self.network.has_formed_group.load(SeqCst)
    }

    fn is_group_complete(&self) -> bool {
        self.network.is_complete.load(SeqCst)
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }
}

pub struct Group {
    pub network: Arc<Network>,
    pub rank_count: usize,
    pub settings: ModelSettings,
    /// `model_version` of the nodes that start.
    pub version: Option<String>,
    /// `model` in `[node.settings]` of the nodes that start.
    pub local_path: Option<PathBuf>,
    pub model: Arc<Checkpoint>,
    directory: tempfile::TempDir,
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(30), "timeout: {description}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub fn create_share(rank: usize, rank_count: usize) -> Share {
    Share { rank, work_shares: vec![1; rank_count], max_missing_count: 0, pairing: None, has_mirror_copies: false }
}

impl Group {
    /// Starts node 0 as the source.
    pub fn new(shape: &GeneratedShape, rank_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        generate_model(directory.path().join("model.gguf"), shape, 1).unwrap();
        let model = Arc::new(Checkpoint::open(directory.path().join("model.gguf"), OpenOptions::default()).unwrap());
        let network = Arc::new(Network { remaining_byte_count: i64::MAX.into(), ..Network::default() });
        let settings = ModelSettings { name: "first.gguf".into(), ..ModelSettings::default() };
        let group = Self { network, rank_count, settings, version: None, local_path: None, model, directory };
        group.start_node(0).get_providers()[0].offer_files(Arc::clone(&group.model));
        group
    }

    /// Returns a group whose nodes have all their slices and have served, and whose source has restarted without the file.
    pub fn install(shape: &GeneratedShape, rank_count: usize) -> Self {
        let group = Self::new(shape, rank_count);
        (1..rank_count).for_each(|rank| drop(group.load_node(rank)));
        group.store_share(0);
        group.load_node(0);
        group.pin_models(0..rank_count);
        group
    }

    /// Has the effect of an epoch of `ranks`.
    pub fn pin_models(&self, ranks: impl IntoIterator<Item = usize>) {
        ranks.into_iter().for_each(|rank| assert!(self.get_service(rank).pin_models()));
    }

    pub fn get_directory(&self, rank: usize) -> PathBuf {
        self.directory.path().join(rank.to_string())
    }

    pub fn list_files(&self, rank: usize) -> Vec<PathBuf> {
        let entries = self.get_directory(rank).join("slices/model").read_dir().unwrap();
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().is_some()).collect()
    }

    pub fn start_node(&self, rank: usize) -> Arc<SliceService> {
        self.stop_node(rank);
        let options = ModelOptions {
            settings: self.settings.clone(),
            version: self.version.clone(),
            local_path: self.local_path.clone().unwrap_or_else(|| self.settings.name.clone()),
            configured_names: BTreeMap::from([(rank.to_string(), self.settings.name.clone())]),
            open_options: OpenOptions::default(),
            is_draft: false,
            data_directory: self.get_directory(rank),
            cache_directory: self.get_directory(rank).join("cache"),
        };
        let (network, rank_count) = (Arc::clone(&self.network), self.rank_count);
        let peers = Arc::new(TestPeers { network, rank, rank_count, is_stopped: false.into() });
        let service =
            Arc::new(SliceService::new(vec![options], &create_share(rank, rank_count), peers.clone(), Arc::new(|| {})));
        lock_mutex(&self.network.services).insert(rank, (Arc::clone(&service), peers));
        service
    }

    pub fn stop_node(&self, rank: usize) {
        let Some((service, peers)) = lock_mutex(&self.network.services).remove(&rank) else { return };
        peers.is_stopped.store(true, SeqCst);
        // The lock stays held, so no thread of the stopped node writes again.
        std::mem::forget(service.get_providers()[0].slices.get().map(|slices| lock_mutex(&slices.transfer_lock)));
    }

    pub fn get_service(&self, rank: usize) -> Arc<SliceService> {
        Arc::clone(&lock_mutex(&self.network.services)[&rank].0)
    }

    pub fn get_status(&self, rank: usize) -> SliceStatus {
        self.get_service(rank).get_status().unwrap_or_default()
    }

    pub fn store_share(&self, rank: usize) {
        let start = Instant::now();
        let is_cancelled = || start.elapsed() > Duration::from_secs(30);
        self.get_service(rank).store_share(&create_share(rank, self.rank_count), &is_cancelled).unwrap();
    }

    /// Restarts a node without the model's file.
    pub fn open_node(&self, rank: usize) -> Arc<Checkpoint> {
        let (service, mut checkpoint) = (self.start_node(rank), None);
        wait_until("a node offers the model", || {
            if let Discovery::Found(found) = service.get_providers()[0].discover_model() {
                checkpoint = Some(found);
            }
            checkpoint.is_some()
        });
        checkpoint.unwrap()
    }

    pub fn load_node(&self, rank: usize) -> Arc<Checkpoint> {
        let checkpoint = self.open_node(rank);
        self.store_share(rank);
        checkpoint
    }

    /// Compares all that `rank` loads with the model's file.
    pub fn verify_weights(&self, rank: usize, checkpoint: &Checkpoint) {
        assert_eq!(checkpoint.get_content_hash(None).unwrap(), self.model.get_content_hash(None).unwrap());
        let list_areas = |checkpoint: &Checkpoint, rank, rank_count| {
            let partition = Partition::with_work_shares(
                checkpoint.get_config(),
                &vec![1; rank_count],
                NodeSet::from_count(rank_count),
            );
            list_share_areas(checkpoint, partition.unwrap().get_share(rank))
        };
        let mut areas = list_areas(checkpoint, rank, self.rank_count);
        areas.extend(checkpoint.get_prediction_model().iter().flat_map(|model| list_areas(model, 0, 1)));
        let tensor_lists = [checkpoint.list_tensors(), self.model.list_tensors()];
        for area in areas {
            let [actual, expected] = tensor_lists.each_ref().map(|tensors| {
                let (tensor, mut buffers) =
                    (tensors[area.tensor_index].select_rows(area.rows.clone()), ReadBuffers::default());
                let (width, size) = (tensor.weight_type.get_block_width(), tensor.weight_type.get_block_byte_count());
                let rows =
                    tensor.read_rows(area.columns.clone(), &mut buffers).unwrap().chunks(tensor.get_row_byte_count());
                Vec::from_iter(rows.map(|row| {
                    row[area.columns.start / width * size..area.columns.end.div_ceil(width) * size].to_vec()
                }))
            });
            assert!(actual == expected, "rank {rank} has wrong weights in {area:?}");
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        let services = std::mem::take(&mut *lock_mutex(&self.network.services));
        services.values().for_each(|(_, peers)| peers.is_stopped.store(true, SeqCst));
    }
}
