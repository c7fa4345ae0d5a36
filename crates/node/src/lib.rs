//! One node: its rank, its request service and its membership, joined for one epoch after another.

mod draft_plan;
mod epochs;
mod memory_check;
mod memory_plan;
mod models;
mod observer;
mod peak_memory;
mod plan;
mod rank_thread;
mod reconfiguration;
mod setup;
mod startup;
mod supervisor;
mod thread_probe;

use std::fs::File;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, anyhow};
use caldera_cluster::ClusterConfig;
use caldera_cluster::network::{Configurator, Credentials, Membership, StoreClient, compute_system_fingerprint};
use caldera_cluster::resources::{get_available_disk, lock_directory};
use caldera_cluster::{check_data_directory, claim_data_directory};
use caldera_engine::KvDisk;
use caldera_requests::RequestService;
use caldera_system::panic_guard::exit_on_panic;
use caldera_text::TextModel;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::draft_plan::open_draft_model;
pub use self::memory_plan::{MemoryDemand, MemoryPlan};
pub use self::models::{ModelEntries, NodeModels};
use self::observer::{Observer, StoreObserver};
pub use self::plan::NodePlan;
use self::rank_thread::RankThread;
use self::reconfiguration::{SetupSwitcher, replace_memberships};
use self::setup::Setup;
pub use self::startup::ModelReplaced;
use self::startup::NodePlanner;
use self::supervisor::Supervisor;
pub use memory_check::ProcessMemory;

/// Above a whole patent application with its reasoning.
pub const DEFAULT_MAX_OUTPUT_TOKEN_COUNT: u32 = 32_768;

/// How long `shutdown` waits for the compute thread and the store. Nothing acknowledged depends on them.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

pub struct NodeOptions {
    /// From `configurator`.
    pub config: ClusterConfig,
    pub name: String,
    pub configurator: Arc<Configurator>,
}

#[derive(Clone, Debug)]
pub struct ModelInfo {
    pub name: String,
    pub context_length: usize,
    pub vocabulary_size: usize,
}

/// Its tasks run on the caller's tokio runtime, so blocking that runtime for a second ends the epoch.
#[derive(Clone)]
pub struct Node(Arc<NodeParts>);

struct NodeParts {
    store_client: Option<Arc<StoreClient>>,
    membership: Arc<Membership>,
    requests: RequestService,
    setups: watch::Receiver<Arc<Setup>>,
    succession: AbortOnDropHandle<()>,
    model_info: ModelInfo,
    failure: watch::Receiver<Option<String>>,
    replacement: CancellationToken,
    /// Taken by `shutdown`: the epoch loop, and the lock of the data directory.
    running: Mutex<Option<(AbortOnDropHandle<()>, File)>>,
}

impl Node {
    /// Returns the membership as soon as it reports this node's status, and a future that yields the node once the model
    /// is hashed and the tokenizer and the request store are open. The weights load in the background.
    pub async fn start(
        NodeOptions { config, name, configurator }: NodeOptions,
    ) -> Result<(Arc<Membership>, impl Future<Output = Result<Self>>)> {
        let config = config.select_group(config.nodes[config.get_rank(&name)?].get_group_name())?;
        let rank = config.get_rank(&name)?;
        let credentials = Credentials::from_config(&config, rank)?;
        // Locking creates the directory, which a refused start must not do.
        check_data_directory(&config, rank)?;
        let lock = lock_directory(&config.get_data_directory(rank))?;
        claim_data_directory(&config, rank)?;
        for name in &config.removed_settings {
            tracing::warn!("the setting {name} has no effect in this version; remove it from the cluster file");
        }
        let observer = Arc::new(match config.whole_cluster {
            Some(_) => Observer::default(),
            None => Observer::new(Arc::clone(&configurator)),
        });
        let (plan_config, plan_observer) = (config.clone(), Arc::clone(&observer));
        let planner = spawn_blocking(move || NodePlanner::new(plan_config, rank, plan_observer)).await??;

        // Peers show this node as loading from here on, also while a new model is hashed or its slices arrive.
        let (membership, sessions) =
            Membership::start(config.clone(), rank, credentials.clone(), String::new(), observer.clone()).await?;
        let (mut store_start, store_observer) = (None, Arc::new(StoreObserver::default()));
        if let Some(store_config) = config.whole_cluster.as_deref().map(ClusterConfig::select_store)
            && let Ok(index) = store_config.get_rank(&name)
        {
            store_start =
                Some(Membership::start(store_config, index, credentials, String::new(), store_observer.clone()).await?);
        }
        let store_membership = store_start.as_ref().map(|(membership, _)| Arc::clone(membership));
        let create_client = |cluster| Arc::new(StoreClient::new(cluster, Arc::clone(&membership), store_membership));
        let store_client = config.whole_cluster.clone().map(create_client);
        store_client.as_ref().map(|client| observer.store_client.get_or_init(|| Arc::downgrade(client)));
        let replacement = CancellationToken::new();
        let slice_service = planner.start_slice_service(&membership, replacement.clone());
        let ((failure_sender, failure), (successor_sender, successors)) =
            (watch::channel(None), mpsc::unbounded_channel());
        let succession = replace_memberships(
            Arc::clone(&membership),
            Arc::clone(&configurator),
            successor_sender,
            replacement.clone(),
        );
        let succession = spawn_essential_task(succession, Arc::clone(&membership), failure_sender.clone());
        Ok((Arc::clone(&membership), async move {
            let start_services = async {
                let plan_service = Arc::clone(&slice_service);
                let (plan, text_model) = spawn_blocking(move || planner.wait_for_plan(&plan_service)).await??;
                let (kv_disk_sender, kv_disk) = oneshot::channel();
                let rank_thread = RankThread::spawn(Arc::clone(&plan), kv_disk)?;
                observer.set_rank(&plan, rank_thread.get_state());
                let (setup, requests) = open_services(config, plan, text_model, &membership, kv_disk_sender).await?;
                setup.plan.models.offer_files(&slice_service);
                anyhow::Ok((setup, rank_thread, requests))
            };
            let result = tokio::select! {
                biased;
                error = wait_for_failure(failure.clone(), &replacement) => Err(error),
                result = start_services => result,
            };
            if result.is_err() {
                succession.abort();
                membership.get_current().shutdown().await;
            }
            let (setup, rank_thread, requests) = result?;
            let plan = &setup.plan;
            let model_config = plan.checkpoint.get_config();
            let model_info = ModelInfo {
                name: plan.checkpoint.get_name().to_owned(),
                context_length: model_config.context_length,
                vocabulary_size: model_config.vocabulary_size,
            };
            if let Some(client) = &store_client {
                client.requests.get_or_init(|| requests.clone());
                store_observer.0.set_requests(requests.clone());
                store_observer.0.set_plan(plan);
                store_observer.0.set_slice_service(Arc::clone(&slice_service));
            } else {
                observer.set_requests(requests.clone());
            }
            let weak_membership = Arc::downgrade(&membership);
            let loop_store_client = store_client.clone();
            requests.set_planned_change_probe(move || {
                weak_membership.upgrade().is_some_and(|membership| membership.has_recent_planned_store_end())
            });

            let disk_monitor = monitor_disk_space(
                setup.config.get_data_directory(rank),
                requests.watch_disk_space(),
                Arc::clone(&membership),
            );
            let switcher = SetupSwitcher::new(setup, Arc::clone(&observer), slice_service);
            let (setups, loop_requests) = (switcher.current.subscribe(), requests.clone());
            let (start, hang_sender) = ((Arc::clone(&membership), sessions), failure_sender.clone());
            let restart = replacement.clone();
            let epoch_loop = async move {
                let _disk_monitor = AbortOnDropHandle::new(tokio::spawn(disk_monitor));
                let supervisor = Supervisor {
                    switcher: &switcher,
                    requests: loop_requests,
                    observer,
                    store_client: loop_store_client,
                    hang_sender,
                    restart,
                };
                let run_store = async {
                    Some(supervisor.run_watched_epochs(store_start?, Arc::clone(&store_observer.0), None).await)
                };
                tokio::select! {
                    result = supervisor.run_configurations(start, successors, rank_thread) => result,
                    Some(Err(error)) = run_store => Err(error),
                    () = switcher.prepare_staged_changes(&configurator) => Ok(()),
                }
            };
            let epoch_loop = spawn_essential_task(epoch_loop, Arc::clone(&membership), failure_sender);
            let running = Mutex::new(Some((epoch_loop, lock)));
            Ok(Self(Arc::new(NodeParts {
                store_client,
                membership,
                requests,
                setups,
                succession,
                model_info,
                failure,
                replacement,
                running,
            })))
        }))
    }

    pub fn get_requests(&self) -> RequestService {
        self.0.requests.clone()
    }

    pub fn get_text_model(&self) -> Arc<TextModel> {
        Arc::clone(&self.0.setups.borrow().text_model)
    }

    /// Returns that of `get_text_model`. The status has none while a new configuration starts.
    pub fn get_system_fingerprint(&self) -> String {
        compute_system_fingerprint(&self.0.setups.borrow().list_identity())
    }

    /// Returns the configuration whose text model and identity are in effect, and this node's rank in it, once its
    /// `applied_version` exceeds `known_version`. Returns `None` after a shutdown.
    pub async fn wait_for_config(&self, known_version: u64) -> Option<(ClusterConfig, usize)> {
        let mut setups = self.0.setups.clone();
        let setup = setups.wait_for(|setup| setup.config.applied_version > known_version).await.ok()?;
        Some((setup.config.clone(), setup.get_rank()))
    }

    pub fn get_model_info(&self) -> ModelInfo {
        self.0.model_info.clone()
    }

    /// Returns whether this node is in a serving group, draining or not. With several groups, it need only reach the store.
    pub fn is_serving(&self) -> bool {
        match &self.0.store_client {
            Some(client) => client.is_connected(),
            None => self.0.membership.get_current().is_serving() && self.0.requests.is_serving(),
        }
    }

    /// Returns if this process can no longer serve: its weights did not load, a thread hangs, it is fenced, or `ModelReplaced`.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        wait_for_failure(self.0.failure.clone(), &self.0.replacement).await
    }

    /// Leaves the group, ends open streams with a retryable error, and releases the addresses and the data directory.
    /// Saved requests continue in the next epoch.
    pub async fn shutdown(&self) {
        self.0.requests.shutdown();
        self.0.succession.abort();
        if let Some(membership) = self.0.membership.get_store_membership() {
            membership.shutdown().await;
        }
        self.0.membership.get_current().shutdown().await;
        let running = self.0.running.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some((epoch_loop, _lock)) = running {
            let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, epoch_loop).await;
        }
    }
}

async fn wait_for_failure(
    mut failure: watch::Receiver<Option<String>>,
    replacement: &CancellationToken,
) -> anyhow::Error {
    let failure = async { failure.wait_for(Option::is_some).await.map(|failure| failure.clone()) };
    tokio::select! {
        Ok(Some(message)) = failure => anyhow!(message),
        () = replacement.cancelled() => ModelReplaced.into(),
    }
}

/// If `task` fails, the node leaves its group, and `failure_sender` gets the cause.
fn spawn_essential_task(
    task: impl Future<Output = Result<()>> + Send + 'static,
    membership: Arc<Membership>,
    failure_sender: watch::Sender<Option<String>>,
) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(exit_on_panic(async move {
        if let Err(error) = task.await {
            failure_sender.send_replace(Some(format!("{error:#}")));
            membership.get_current().shutdown().await;
        }
    })))
}

/// Hashes the model, loads the tokenizer, reports this node's identity, and opens the request store and the KV pages on disk.
async fn open_services(
    config: ClusterConfig,
    plan: Arc<NodePlan>,
    text_model: Option<TextModel>,
    membership: &Membership,
    kv_disk_sender: oneshot::Sender<std::io::Result<Option<KvDisk>>>,
) -> Result<(Setup, RequestService)> {
    let (hash_plan, text_plan) = (Arc::clone(&plan), Arc::clone(&plan));
    let hash_task = spawn_blocking(move || -> Result<_> {
        let cache_directory = hash_plan.settings.cache_directory.as_deref();
        hash_plan.verify_model_sha256(cache_directory)?;
        Ok(hash_plan.checkpoint.get_content_hash(cache_directory)?)
    });
    let text_task = spawn_blocking(move || text_model.map_or_else(|| text_plan.load_text_model(), Ok));
    let text_model = Arc::new(text_task.await??);
    for name in text_model.get_unsupported_sampling_names() {
        tracing::warn!("the model's sampling default {name} is not supported, and is not applied");
    }
    let setup = Setup { config, plan, text_model: Arc::clone(&text_model), content_hash: hash_task.await?? };
    membership.report_identity(setup.list_identity());
    membership.get_store_membership().inspect(|store| store.report_identity(setup.list_identity()));
    let (options, disk_options) = (setup.get_request_options(), setup.get_kv_disk_options()?);
    let (mut data_directory, fingerprint) = (disk_options.data_directory.clone(), setup.get_fingerprint());
    if setup.config.whole_cluster.is_some() && setup.config.nodes[setup.get_rank()].store.is_none() {
        // The service only relays, so this store stays empty.
        data_directory.push("relay");
        caldera_cluster::create_private_directory(&data_directory)?;
    }
    spawn_blocking(move || drop(kv_disk_sender.send(KvDisk::open(disk_options))));
    let requests = spawn_blocking(move || RequestService::open(&data_directory, text_model, fingerprint, options));
    let requests = requests.await??;
    if let Some(cluster) = &setup.config.whole_cluster {
        let ranks = (0..cluster.nodes.len()).filter(|&rank| cluster.nodes[rank].store.is_none());
        let get_retention =
            |rank: usize| (cluster.nodes[rank].name.clone(), cluster.get_settings(rank).get_request_retention());
        requests.set_storeless_nodes(ranks.map(get_retention).collect());
    }
    Ok((setup, requests))
}

/// Reports low disk space to the status and to `/health`. The request store makes its own check for each submission.
async fn monitor_disk_space(
    data_directory: PathBuf,
    is_nearly_full: impl Fn(u64) -> bool,
    membership: Arc<Membership>,
) {
    const POLL_INTERVAL: Duration = Duration::from_millis(500);
    loop {
        let directory = data_directory.clone();
        if let Ok(Ok(free_byte_count)) = spawn_blocking(move || get_available_disk(&directory)).await {
            let is_nearly_full = is_nearly_full(free_byte_count);
            membership.get_current().set_disk_nearly_full(is_nearly_full);
            membership.get_store_membership().inspect(|store| store.set_disk_nearly_full(is_nearly_full));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
