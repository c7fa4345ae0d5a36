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
mod startup;
mod thread_probe;

use std::fs::File;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, anyhow};
use caldera_cluster::ClusterConfig;
use caldera_cluster::network::{Credentials, EpochSession, Membership};
use caldera_cluster::resources::{get_available_disk, get_default_kv_disk, lock_directory};
use caldera_cluster::run_on_own_thread;
use caldera_cluster::{check_data_directory, claim_data_directory};
use caldera_engine::{KvDisk, KvDiskOptions, compute_fingerprint};
use caldera_requests::{RequestOptions, RequestService};
use caldera_system::panic_guard::exit_on_panic;
use caldera_text::{RENDERING_VERSION, TextModel};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::draft_plan::open_draft_model;
use self::epochs::EpochRunner;
pub use self::memory_plan::{MemoryDemand, MemoryPlan};
pub use self::models::{ModelEntries, NodeModels};
use self::observer::Observer;
pub use self::plan::NodePlan;
use self::rank_thread::RankThread;
pub use self::startup::ModelReplaced;
use self::startup::NodePlanner;
pub use memory_check::ProcessMemory;

/// Above a whole patent application with its reasoning.
pub const DEFAULT_MAX_OUTPUT_TOKEN_COUNT: u32 = 32_768;

/// How long `shutdown` waits for the compute thread and the store. Nothing acknowledged depends on them.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// With the shutdown that follows, a process whose epoch loop hangs exits within 2 minutes.
const EPOCH_LOOP_HANG_TIMEOUT: Duration = Duration::from_secs(105);

/// Eight times what the request store needs to accept requests, so that KV pages give way well before it refuses one.
const KV_DISK_MIN_FREE_BYTE_COUNT: u64 = 2 << 30;

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub config: ClusterConfig,
    pub name: String,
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
    membership: Arc<Membership>,
    requests: RequestService,
    text_model: Arc<TextModel>,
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
        NodeOptions { config, name }: NodeOptions,
    ) -> Result<(Arc<Membership>, impl Future<Output = Result<Self>>)> {
        let rank = config.get_rank(&name)?;
        let credentials = Credentials::load(&config.get_certificate_directory(rank), &config.nodes[rank].name)?;
        // Locking creates the directory, which a refused start must not do.
        check_data_directory(&config, rank)?;
        let lock = lock_directory(&config.get_data_directory(rank))?;
        claim_data_directory(&config, rank)?;
        for name in &config.removed_settings {
            tracing::warn!("the setting {name} has no effect in this version; remove it from the cluster file");
        }
        let observer = Arc::new(Observer::default());
        let (plan_config, plan_observer) = (config.clone(), Arc::clone(&observer));
        let planner = spawn_blocking(move || NodePlanner::new(plan_config, rank, plan_observer)).await??;

        // Peers show this node as loading from here on, also while a new model is hashed or its slices arrive.
        let (membership, sessions) =
            Membership::start(config.clone(), rank, credentials, String::new(), observer.clone()).await?;
        let replacement = CancellationToken::new();
        let slice_service = planner.start_slice_service(&membership, replacement.clone());
        Ok((Arc::clone(&membership), async move {
            let start_services = async {
                let plan_service = Arc::clone(&slice_service);
                let (plan, text_model) = spawn_blocking(move || planner.wait_for_plan(&plan_service)).await??;
                let (kv_disk_sender, kv_disk) = oneshot::channel();
                let rank_thread = RankThread::spawn(Arc::clone(&plan), Arc::clone(&observer), kv_disk)?;
                let services =
                    open_services(&config, Arc::clone(&plan), text_model, &membership, kv_disk_sender).await?;
                plan.models.offer_files(&slice_service);
                anyhow::Ok((plan, rank_thread, services))
            };
            let (plan, rank_thread, (text_model, requests)) = match replacement
                .run_until_cancelled(start_services)
                .await
                .unwrap_or_else(|| Err(ModelReplaced.into()))
            {
                Ok(services) => services,
                Err(error) => {
                    membership.shutdown().await;
                    return Err(error);
                }
            };
            let model_config = plan.checkpoint.get_config();
            let model_info = ModelInfo {
                name: plan.checkpoint.get_name().to_owned(),
                context_length: model_config.context_length,
                vocabulary_size: model_config.vocabulary_size,
            };
            observer.set_requests(requests.clone());
            let weak_membership = Arc::downgrade(&membership);
            requests.set_planned_change_probe(move || {
                weak_membership.upgrade().is_some_and(|membership| membership.has_recent_planned_end())
            });

            let disk_monitor = monitor_disk_space(
                config.get_data_directory(rank),
                requests.watch_reusable_byte_count(),
                Arc::clone(&membership),
            );
            let (failure_sender, failure) = watch::channel(None);
            let runner =
                EpochRunner { config, plan, membership: Arc::clone(&membership), requests: requests.clone(), observer };
            let epoch_loop = tokio::spawn(exit_on_panic(async move {
                let _disk_monitor = AbortOnDropHandle::new(tokio::spawn(disk_monitor));
                let membership = Arc::clone(&runner.membership);
                if let Err(error) = run_watched_epochs(runner, rank_thread, sessions, failure_sender.clone()).await {
                    failure_sender.send_replace(Some(format!("{error:#}")));
                    membership.shutdown().await;
                }
            }));
            let running = Mutex::new(Some((AbortOnDropHandle::new(epoch_loop), lock)));
            Ok(Self(Arc::new(NodeParts {
                membership,
                requests,
                text_model,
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
        Arc::clone(&self.0.text_model)
    }

    pub fn get_model_info(&self) -> ModelInfo {
        self.0.model_info.clone()
    }

    /// Returns whether this node is in a serving group, draining or not.
    pub fn is_serving(&self) -> bool {
        self.0.membership.is_serving() && self.0.requests.is_serving()
    }

    /// Returns if this process can no longer serve: its weights did not load, a thread hangs, or `ModelReplaced`.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        let failure = async { self.0.failure.clone().wait_for(Option::is_some).await.map(|failure| failure.clone()) };
        tokio::select! {
            Ok(Some(message)) = failure => anyhow!(message),
            () = self.0.replacement.cancelled() => ModelReplaced.into(),
        }
    }

    /// Leaves the group, ends open streams with a retryable error, and releases the addresses and the data directory.
    /// Saved requests continue in the next epoch.
    pub async fn shutdown(&self) {
        self.0.requests.shutdown();
        self.0.membership.shutdown().await;
        let running = self.0.running.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some((epoch_loop, _lock)) = running {
            let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, epoch_loop).await;
        }
    }
}

/// Runs the epoch loop and the relay, each on its own thread. If the epoch loop hangs, `failure_sender` gets the cause.
async fn run_watched_epochs(
    runner: EpochRunner,
    rank_thread: RankThread,
    sessions: mpsc::UnboundedReceiver<EpochSession>,
    failure_sender: watch::Sender<Option<String>>,
) -> Result<()> {
    let probe = Arc::clone(&runner.observer.epoch_loop_probe);
    let _watchdog = Arc::clone(&probe).start_watchdog(EPOCH_LOOP_HANG_TIMEOUT, move || {
        let message = format!("the thread of the request service has made no progress for {EPOCH_LOOP_HANG_TIMEOUT:?}");
        failure_sender.send_replace(Some(message));
    })?;
    let (membership, requests) = (Arc::clone(&runner.membership), runner.requests.clone());
    let stopped = membership.get_stop_token();
    let relay = run_on_own_thread("relay", async move {
        stopped.run_until_cancelled(membership.relay_while_excluded(&requests)).await;
        Ok(())
    });
    let epochs =
        run_on_own_thread("epochs", async move { probe.run_task(runner.run_epochs(rank_thread, sessions)).await });
    tokio::try_join!(epochs, relay).map(drop)
}

/// Hashes the model, loads the tokenizer, reports this node's identity, and opens the request store and the KV pages on disk.
async fn open_services(
    config: &ClusterConfig,
    plan: Arc<NodePlan>,
    text_model: Option<TextModel>,
    membership: &Membership,
    kv_disk_sender: oneshot::Sender<std::io::Result<Option<KvDisk>>>,
) -> Result<(Arc<TextModel>, RequestService)> {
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
    let (content_hash, numerics) = (hash_task.await??, plan.rank_options.numerics);
    let format_hash = |hash: [u8; 32]| blake3::Hash::from_bytes(hash).to_hex()[..32].to_owned();
    // The server validates this setting.
    let max_output_token_count = config.api.get("max_output_tokens").and_then(toml::Value::as_integer);
    let identity = [
        ("numerics version", numerics.precision.describe_version()),
        ("KV type", numerics.kv_type.to_string()),
        ("model hash", format_hash(content_hash)),
        ("tokenizer hash", format_hash(text_model.get_fingerprint())),
        ("hash of the merges and tokenizer rules", format_hash(text_model.get_encoding_hash())),
        ("hash of the chat template, time_zone and template_date", format_hash(text_model.get_template_hash())),
        ("default sampling", text_model.get_sampling_defaults().to_string()),
        ("rendering version", RENDERING_VERSION.to_string()),
        ("max_output_tokens", max_output_token_count.unwrap_or(DEFAULT_MAX_OUTPUT_TOKEN_COUNT.into()).to_string()),
    ];
    membership.report_identity(identity.map(|(name, value)| (name.to_owned(), value)).into());

    let mut options = RequestOptions::default();
    options.retention = plan.settings.get_request_retention();
    options.grace_period = plan.settings.outage_grace_s.map_or(options.grace_period, Duration::from_secs);
    let (data_directory, store_text_model) =
        (config.get_data_directory(plan.rank_options.rank), Arc::clone(&text_model));
    let fingerprint = compute_fingerprint(&content_hash, numerics);
    let disk_options = KvDiskOptions {
        capacity_byte_count: plan
            .settings
            .kv_disk
            .map_or_else(|| get_default_kv_disk(&data_directory), |size| Ok(size.0))?,
        data_directory: data_directory.clone(),
        fingerprint,
        min_free_byte_count: KV_DISK_MIN_FREE_BYTE_COUNT,
        queue_byte_count: plan.queue_byte_count,
    };
    spawn_blocking(move || drop(kv_disk_sender.send(KvDisk::open(disk_options))));
    let requests =
        spawn_blocking(move || RequestService::open(&data_directory, store_text_model, fingerprint, options));
    Ok((text_model, requests.await??))
}

/// Reports low disk space to the status and to `/health`. The request store makes its own check for each submission.
async fn monitor_disk_space(
    data_directory: PathBuf,
    get_reusable_byte_count: impl Fn() -> u64,
    membership: Arc<Membership>,
) {
    const POLL_INTERVAL: Duration = Duration::from_millis(500);
    let min_free_byte_count = RequestOptions::default().min_free_byte_count;
    loop {
        let directory = data_directory.clone();
        if let Ok(Ok(free_byte_count)) = spawn_blocking(move || get_available_disk(&directory)).await {
            membership
                .set_disk_nearly_full(free_byte_count.saturating_add(get_reusable_byte_count()) < min_free_byte_count);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
