//! Real ranks as threads of the test process, joined by loopback sockets.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use caldera_checkpoint::Checkpoint;
use caldera_collective::{CollectiveError, Communicator, LinkEmulation, LinkMonitor, Topology, connect_local_group};
use caldera_engine::PageSizes;
use caldera_engine::{
    DiskStatistics, DraftModelOptions, EpochError, Generation, GenerationEvent, KvDisk, KvDiskOptions, Numerics, Rank,
    RankMonitor, RankOptions, Refusal, RequestTag, SchedulerHandle, SchedulerOptions, SchedulerStatistics,
    create_scheduler,
};
use caldera_kernels::{Kernels, KvType};
use caldera_model::{Mirroring, Partition};
use caldera_system::{NodeSet, PoolOptions, WaitPolicy};
use tempfile::{TempDir, tempdir};

use crate::control::ControlNetwork;
use crate::model::{TestModel, Token};

const EVENT_TIMEOUT: Duration = Duration::from_secs(300);

/// What one generation received in one epoch.
#[derive(Clone, Default)]
pub struct Stream {
    pub tokens: Vec<Token>,
    pub cached_token_count: u32,
    /// The part of `cached_token_count` that no other request retains.
    pub restored_token_count: u32,
    pub is_finished: bool,
    pub finished_at: Option<Instant>,
    pub failure: Option<Refusal>,
}

pub struct Client {
    pub scheduler: SchedulerHandle,
    pub network: Arc<ControlNetwork>,
    /// Set by the first `run_until`.
    pub recovered_tags: Vec<RequestTag>,
    batches: Receiver<Vec<GenerationEvent>>,
    events: VecDeque<GenerationEvent>,
    /// If this is false when the client returns, all links close at once.
    pub has_epoch_ended: bool,
}

impl Client {
    /// Returns `None` once the epoch has ended.
    pub fn receive_event(&mut self) -> Option<GenerationEvent> {
        while self.events.is_empty() && !self.has_epoch_ended {
            match self.batches.recv_timeout(EVENT_TIMEOUT) {
                Ok(batch) => self.events.extend(batch),
                Err(RecvTimeoutError::Disconnected) => self.has_epoch_ended = true,
                Err(RecvTimeoutError::Timeout) => panic!("no event within {EVENT_TIMEOUT:?}"),
            }
        }
        self.events.pop_front()
    }

    /// Starts `generations` and reads events until each has ended or satisfies `is_complete`, or the epoch has ended.
    pub fn run_until(&mut self, generations: &[Generation], is_complete: impl Fn(&Stream) -> bool) -> Vec<Stream> {
        generations.iter().for_each(|generation| self.scheduler.submit(generation.clone()).unwrap());
        let find_index = |id| generations.iter().position(|generation| generation.id == id).unwrap();
        let mut streams = vec![Stream::default(); generations.len()];
        while !streams.iter().all(|stream| stream.is_finished || stream.failure.is_some() || is_complete(stream)) {
            match self.receive_event() {
                Some(GenerationEvent::Progress { id, cached_token_count, restored_token_count, .. }) => {
                    streams[find_index(id)].cached_token_count = cached_token_count + restored_token_count;
                    streams[find_index(id)].restored_token_count = restored_token_count;
                }
                Some(GenerationEvent::Token { id, index, token_id, logprobs, finish }) => {
                    let (generation, stream) = (&generations[find_index(id)], &mut streams[find_index(id)]);
                    assert_eq!(index as usize, generation.generated.len() + stream.tokens.len());
                    stream.tokens.push((token_id, logprobs));
                    stream.is_finished = finish.is_some();
                    stream.finished_at = finish.map(|_| Instant::now());
                }
                Some(GenerationEvent::Failed { id, cause }) => streams[find_index(id)].failure = Some(cause),
                Some(GenerationEvent::Queued { .. }) => {}
                Some(GenerationEvent::PermitRequest { id }) => self.scheduler.permit_start(id),
                Some(GenerationEvent::CacheRecovered { request_tags }) => self.recovered_tags = request_tags,
                None => break,
            }
        }
        streams
    }

    /// Discards events up to the next `PermitRequest`, and gives no permit.
    pub fn wait_for_permit_request(&mut self) {
        while !matches!(self.events.pop_front(), Some(GenerationEvent::PermitRequest { .. })) {
            if self.events.is_empty() {
                self.events.extend(self.batches.recv_timeout(EVENT_TIMEOUT).unwrap());
            }
        }
    }

    pub fn run_generations(&mut self, generations: &[Generation]) -> Vec<Stream> {
        self.run_until(generations, |_| false)
    }
}

#[track_caller]
pub fn assert_expected_tokens(streams: &[Stream], expected_tokens: &[Vec<Token>]) {
    assert_eq!(streams.len(), expected_tokens.len());
    for (index, (stream, tokens)) in streams.iter().zip(expected_tokens).enumerate() {
        assert_eq!((&stream.failure, stream.is_finished), (&None, true), "stream {index}");
        assert_eq!(&stream.tokens, tokens, "stream {index}");
    }
}

pub fn list_page_files(data_directory: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(data_directory.join("kv-pages")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Ends the epoch on every rank, also when the test panics.
struct EpochGuard(Vec<Arc<LinkMonitor>>);

impl Drop for EpochGuard {
    fn drop(&mut self) {
        self.0.iter().for_each(|monitor| monitor.abort());
    }
}

fn create_work_shares(topology: &Topology) -> Vec<usize> {
    (0..topology.get_rank_count()).map(|rank| 4 - rank % 2).collect()
}

fn list_members(ranks: &mut [Rank], absent_ranks: NodeSet) -> impl Iterator<Item = &mut Rank> {
    (0..).zip(ranks).filter(move |(index, _)| !absent_ranks.contains(*index)).map(|(_, rank)| rank)
}

pub struct Group {
    topology: Topology,
    /// For each KV head that a rank stores.
    pub page_count: usize,
    /// The settings of the ranks that are loaded next.
    pub work_shares: Vec<usize>,
    pub thread_count: usize,
    pub standby_nodes: NodeSet,
    /// The rank that is no member of the next epoch. It keeps its memory and its disk.
    pub absent_ranks: NodeSet,
    pub max_missing_count: usize,
    pub mirroring: Option<Mirroring>,
    pub scheduler_options: SchedulerOptions,
    /// 0 disables KV on disk.
    pub disk_byte_count: u64,
    pub link_latency_us: f64,
    pub link_gbps: Option<f64>,
    pub fingerprint: [u8; 32],
    pub draft_model: Option<DraftModelOptions>,
    pub ranks: Vec<Rank>,
    /// After each epoch, the ranks repair memory errors from it.
    checkpoint: Arc<Checkpoint>,
    /// By rank. The disk of a rank that has left the group stays.
    directories: Vec<TempDir>,
    /// Why the last epoch ended, on each member.
    pub epoch_errors: Vec<EpochError>,
}

impl Group {
    /// Returns eight ranks, so that each KV head of the tiny models has two replicas.
    pub fn load_mesh(model: &TestModel) -> Self {
        Self::load(model, Topology::mesh(8).unwrap(), 64)
    }

    pub fn load(model: &TestModel, topology: Topology, page_count: usize) -> Self {
        Self::load_edited(model, topology, page_count, |_| {})
    }

    pub fn load_edited(model: &TestModel, topology: Topology, page_count: usize, edit: impl FnOnce(&mut Self)) -> Self {
        let work_shares = create_work_shares(&topology);
        let (ranks, epoch_errors) = (Vec::new(), Vec::new());
        let mut group = Self {
            topology,
            page_count,
            work_shares,
            thread_count: 1,
            standby_nodes: NodeSet::EMPTY,
            absent_ranks: NodeSet::EMPTY,
            max_missing_count: 1,
            mirroring: None,
            // With this rate the step budget never binds, so the machine's speed does not limit batches or drafts.
            scheduler_options: SchedulerOptions {
                min_tokens_per_s: 0.001,
                stall_limits: None,
                ..SchedulerOptions::default()
            },
            disk_byte_count: 0,
            link_latency_us: 0.0,
            link_gbps: None,
            fingerprint: [0; 32],
            draft_model: None,
            ranks,
            checkpoint: model.checkpoint.clone(),
            directories: Vec::new(),
            epoch_errors,
        };
        edit(&mut group);
        group.load_all_ranks(model);
        group
    }

    fn load_all_ranks(&mut self, model: &TestModel) {
        let rank_count = self.topology.get_rank_count();
        self.ranks.clear();
        self.directories.resize_with(rank_count.max(self.directories.len()), || tempdir().unwrap());
        self.ranks = (0..rank_count).map(|rank| self.load_rank(model, rank)).collect();
    }

    /// The new ranks have empty memory, and the disks of the old ones.
    pub fn restart_all_ranks(&mut self, model: &TestModel, topology: Topology) {
        (self.work_shares, self.topology) = (create_work_shares(&topology), topology);
        self.load_all_ranks(model);
    }

    /// Takes the scheduler options of `self`, and the disks of `previous`.
    pub fn inherit_disks(&mut self, model: &TestModel, previous: Self) {
        drop(previous.ranks);
        self.ranks.clear();
        (self.directories, self.disk_byte_count) = (previous.directories, previous.disk_byte_count);
        self.load_all_ranks(model);
    }

    pub fn list_directories(&self) -> Vec<PathBuf> {
        self.directories.iter().map(|directory| directory.path().to_owned()).collect()
    }

    pub fn sum_disk_statistics(&self, get_value: fn(DiskStatistics) -> u64) -> u64 {
        self.ranks.iter().map(|rank| get_value(rank.get_monitor().get_statistics().disk)).sum()
    }

    fn load_rank(&self, model: &TestModel, rank: usize) -> Rank {
        let (config, rank_count) = (model.checkpoint.get_config(), self.topology.get_rank_count());
        let partition = Partition::with_mirrors(
            config,
            &vec![1; rank_count],
            self.standby_nodes,
            self.max_missing_count,
            self.mirroring,
        )
        .unwrap();
        let (share, kv_type) = (partition.get_share(rank), KvType::default());
        // The memory of a rank without heads is no limit.
        let page_sizes = PageSizes::new(config, kv_type, share);
        let options = RankOptions {
            rank,
            work_shares: self.work_shares.clone(),
            has_standby_copies: self.standby_nodes.contains(rank),
            max_missing_count: self.max_missing_count,
            mirroring: self.mirroring,
            kernels: Kernels::detect(),
            pool: PoolOptions::with_parked_threads(self.thread_count),
            thread_stall_share: 0.0,
            numerics: Numerics::default(),
            kv_memory_byte_count: page_sizes.predict_byte_count(self.page_count),
            cache_directory: None,
            scheduler: self.scheduler_options.clone(),
            draft_model: self.draft_model.clone(),
        };
        let disk = KvDisk::open(KvDiskOptions {
            data_directory: self.directories[rank].path().to_owned(),
            fingerprint: self.fingerprint,
            capacity_byte_count: self.disk_byte_count,
            min_free_byte_count: 0,
            queue_byte_count: caldera_engine::predict_queue_byte_count(usize::MAX),
        });
        let mut rank = Rank::load(&model.checkpoint, options, &|_, _| {}).unwrap();
        rank.set_kv_disk(disk.unwrap());
        rank.create_standby_loader().into_iter().for_each(|loader| loader.load_copies(&model.checkpoint, 1).unwrap());
        rank
    }

    /// The new rank has empty memory and an empty disk.
    pub fn replace_rank(&mut self, model: &TestModel, rank: usize) {
        self.ranks.remove(rank);
        std::fs::remove_dir_all(&self.directories[rank])
            .and_then(|()| std::fs::create_dir(&self.directories[rank]))
            .unwrap();
        self.ranks.insert(rank, self.load_rank(model, rank));
    }

    /// The new rank has empty memory, and the disk of the old one.
    pub fn restart_rank(&mut self, model: &TestModel, rank: usize) {
        self.ranks.remove(rank);
        self.ranks.insert(rank, self.load_rank(model, rank));
    }

    pub fn get_rank_count(&self) -> usize {
        self.topology.get_rank_count()
    }

    fn get_members(&self) -> NodeSet {
        self.topology.get_members() - self.absent_ranks
    }

    fn connect_members(&self) -> Vec<Communicator> {
        let topology = self.topology.select_members(self.get_members()).unwrap();
        let emulation = LinkEmulation { latency_us: self.link_latency_us, jitter_us: 0.0, gbps: self.link_gbps };
        connect_local_group(&topology, emulation, WaitPolicy::Park)
    }

    /// Runs an epoch over new connections, and aborts it as soon as `run_client` returns.
    pub fn run_epoch<T>(&mut self, run_client: impl FnOnce(&mut Client) -> T) -> T {
        self.run_connected_epoch(self.connect_members(), run_client)
    }

    /// Like `run_epoch`, with one of `communicators` for each member.
    pub fn run_connected_epoch<T>(
        &mut self,
        mut communicators: Vec<Communicator>,
        run_client: impl FnOnce(&mut Client) -> T,
    ) -> T {
        let network = ControlNetwork::connect(&communicators);
        let result = std::thread::scope(|scope| {
            let guard = EpochGuard(communicators.iter().map(|communicator| communicator.get_monitor()).collect());
            let ((scheduler_sender, schedulers), (batch_sender, batches)) = (mpsc::channel(), mpsc::channel());
            let mut leader_senders = Some((scheduler_sender, batch_sender));
            let mut threads = Vec::new();
            for (rank, communicator) in list_members(&mut self.ranks, self.absent_ranks).zip(&mut communicators) {
                let (leader_senders, link_monitors) = (leader_senders.take(), guard.0.clone());
                rank.set_control(network.get_control(communicator.get_rank()));
                threads.push(scope.spawn(move || {
                    // A short epoch may end before a follower has joined it.
                    let limits = match rank.join_epoch(communicator) {
                        Ok(limits) => limits,
                        Err(error) => return error,
                    };
                    let port = leader_senders.map(|(scheduler_sender, batch_sender)| {
                        let (scheduler, mut port) =
                            create_scheduler(limits, move |batch| drop(batch_sender.send(batch)));
                        rank.report_recovered_cache(&mut port);
                        scheduler_sender.send(scheduler).unwrap();
                        port
                    });
                    let error = rank.run_epoch(communicator, port);
                    if !matches!(error, EpochError::Ended | EpochError::Collective(CollectiveError::Aborted)) {
                        println!("rank {}: {error}", communicator.get_rank());
                    }
                    if matches!(
                        error,
                        EpochError::DamagedMemory | EpochError::ScrubMismatch | EpochError::InvalidMessage { .. }
                    ) {
                        drop(EpochGuard(link_monitors));
                    }
                    error
                }));
            }
            let mut client = Client {
                scheduler: schedulers.recv().unwrap(),
                network: network.clone(),
                recovered_tags: Vec::new(),
                batches,
                events: VecDeque::new(),
                has_epoch_ended: false,
            };
            let result = run_client(&mut client);
            // If the leader ended the epoch, the links stay open so that its last message reaches every rank.
            let _guard = client.has_epoch_ended.then_some(guard);
            self.epoch_errors = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
            result
        });
        // A rank whose repair fails refuses the next epoch.
        self.ranks.iter_mut().for_each(|rank| drop(rank.repair_memory(&self.checkpoint)));
        result
    }

    /// A false alarm only ends an epoch, which no comparison of tokens shows.
    pub fn assert_no_memory_error(&self) {
        let is_mismatch = |error| matches!(error, &EpochError::Collective(CollectiveError::ChecksumMismatch));
        assert!(!self.epoch_errors.iter().any(is_mismatch), "{:?}", self.epoch_errors);
        self.ranks.iter().for_each(|rank| assert_eq!(rank.get_monitor().get_statistics().memory, Default::default()));
    }

    /// Returns the leader's result. Every rank closes its links when it has one.
    pub fn join_epoch(&mut self) -> Result<(), EpochError> {
        let communicators = self.connect_members();
        std::thread::scope(|scope| {
            let ranks = list_members(&mut self.ranks, self.absent_ranks).zip(communicators);
            let mut threads: Vec<_> =
                ranks.map(|(rank, mut communicator)| scope.spawn(move || rank.join_epoch(&mut communicator))).collect();
            threads.swap_remove(0).join().unwrap().map(drop)
        })
    }

    pub fn run_generations(&mut self, generations: &[Generation]) -> Vec<Stream> {
        self.run_epoch(|client| client.run_generations(generations))
    }

    /// The totals cover the life of the current leader.
    pub fn get_statistics(&self) -> SchedulerStatistics {
        self.get_leader_monitor().get_statistics().scheduler.unwrap_or_default()
    }

    pub fn get_leader_monitor(&self) -> Arc<RankMonitor> {
        self.ranks[self.get_members().first().unwrap()].get_monitor()
    }
}
