//! Moves a running node to the configuration that `caldera apply` has committed. The request service stays.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use caldera_cluster::network::{Configurator, Credentials, EpochSession, Membership, StagedChange};
use caldera_cluster::{ClusterConfig, Settings, claim_data_directory};
use caldera_engine::KvDisk;
use caldera_requests::RequestService;
use caldera_slices::SliceService;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::models::create_share;
use crate::observer::Observer;
use crate::rank_thread::RankThread;
use crate::setup::Setup;

/// A membership, and the receiver of its epochs.
pub type MembershipStart = (Arc<Membership>, mpsc::UnboundedReceiver<EpochSession>);

/// Replaces `membership` after each adopted change, also while the node starts, since it may need its new peers to load.
/// Returns `Ok` after a shutdown or after cancelling `restart`, and an error if the node is fenced or cannot listen.
pub async fn replace_memberships(
    mut membership: Arc<Membership>,
    configurator: Arc<Configurator>,
    successors: mpsc::UnboundedSender<MembershipStart>,
    restart: CancellationToken,
) -> Result<()> {
    loop {
        let adoption = async {
            configurator.wait_for_adoption(membership.get_config().applied_version).await;
            membership.wait_for_end_of_commit().await;
        };
        if membership.get_stop_token().run_until_cancelled(adoption).await.is_none() {
            return Ok(());
        }
        let configurator = Arc::clone(&configurator);
        let resolution = spawn_blocking(move || {
            let (config, rank) = configurator.resolve_config()?;
            let credentials = Credentials::from_config(&config, rank)?;
            claim_data_directory(&config, rank).map(|()| (config, rank, credentials))
        });
        membership.stop_for_successor().await;
        let (mut config, rank, credentials) = resolution.await??;
        if config.nodes[rank].api.port() == 0 {
            config.nodes[rank].api.set_port(membership.get_config().nodes[membership.get_rank()].api.port());
        }
        tracing::info!(version = config.applied_version, rank, "this node switches to a new configuration");
        let (successor, sessions) = match membership.start_successor(config, rank, credentials).await {
            // After missed changes, this process's API listener may still have the address.
            Err(error)
                if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::AddrInUse) =>
            {
                tracing::warn!("this node cannot change its addresses while it runs: {error:#}");
                restart.cancel();
                return Ok(());
            }
            result => result?,
        };
        membership = Arc::clone(&successor);
        // The receiver is closed only during shutdown.
        let _ = successors.send((successor, sessions));
    }
}

struct PreparedSetup {
    setup: Arc<Setup>,
    /// `None` if the current rank stays.
    rank_thread: Option<RankThread>,
}

pub struct SetupSwitcher {
    pub current: watch::Sender<Arc<Setup>>,
    prepared: Mutex<Option<PreparedSetup>>,
    observer: Arc<Observer>,
    slice_service: Arc<SliceService>,
}

impl SetupSwitcher {
    pub fn new(setup: Setup, observer: Arc<Observer>, slice_service: Arc<SliceService>) -> Self {
        Self { current: watch::Sender::new(Arc::new(setup)), prepared: Mutex::default(), observer, slice_service }
    }

    pub fn get_setup(&self) -> Arc<Setup> {
        Arc::clone(&self.current.borrow())
    }

    fn lock_prepared(&self) -> MutexGuard<'_, Option<PreparedSetup>> {
        self.prepared.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Loads what each staged change needs, and frees it if the change is abandoned.
    pub async fn prepare_staged_changes(&self, configurator: &Configurator) {
        let mut changes = configurator.subscribe_staged_changes();
        loop {
            let change = changes.borrow_and_update().clone();
            let prepare = async {
                if let Some((change, config)) =
                    change.as_deref().zip(change.as_deref().and_then(StagedChange::get_config))
                {
                    change.finish_preparation(self.load_setup(change, config).await);
                }
                std::future::pending().await
            };
            tokio::select! {
                () = prepare => {}
                _ = changes.changed() => {}
            }
            let setup = self.get_setup();
            if change.is_some() && configurator.get_version() == setup.config.applied_version {
                *self.lock_prepared() = None;
                self.release_other_shares(&setup);
            }
        }
    }

    fn release_other_shares(&self, setup: &Setup) {
        let (service, share) =
            (Arc::clone(&self.slice_service), create_share(&setup.config, setup.get_rank(), Some(&setup.plan)));
        spawn_blocking(move || service.release_other_shares(&share).inspect_err(|error| tracing::warn!("{error:#}")));
    }

    /// Returns the identity of the new setup.
    async fn load_setup(&self, change: &StagedChange, config: &ClusterConfig) -> Result<Vec<(String, String)>> {
        *self.lock_prepared() = None;
        let mut prepared = self.start_loading(config.clone(), true).await?;
        if let Some(rank_thread) = &mut prepared.rank_thread {
            rank_thread.wait_for_standby_copies().await?;
            let monitor = rank_thread.get_state().borrow().monitor.clone().context("the rank did not load")?;
            let has_standby_copies = prepared.setup.plan.rank_options.has_standby_copies;
            change.report_new_rank(has_standby_copies, monitor.get_statistics().kv_page_count);
        }
        let (current, config) = (self.get_setup(), config.clone());
        change.report_reduced_capacities(spawn_blocking(move || current.list_reduced_capacities(&config)).await?);
        let identity = prepared.setup.list_identity();
        *self.lock_prepared() = Some(prepared);
        Ok(identity)
    }

    async fn start_loading(&self, config: ClusterConfig, is_in_background: bool) -> Result<PreparedSetup> {
        let (current, service, cancelled) =
            (self.get_setup(), Arc::clone(&self.slice_service), CancellationToken::new());
        let _cancellation_guard = cancelled.clone().drop_guard();
        let plan_setup = move || {
            let (setup, needs_new_rank) = current.plan_successor(config)?;
            if needs_new_rank {
                service.store_share(&create_share(&setup.config, setup.get_rank(), Some(&setup.plan)), &|| {
                    cancelled.is_cancelled()
                })?;
            }
            anyhow::Ok((Arc::new(setup), needs_new_rank))
        };
        let (setup, needs_new_rank) = spawn_blocking(plan_setup).await??;
        let spawn_rank = || {
            tracing::info!("loading {}", setup.plan.describe());
            RankThread::spawn_successor(Arc::clone(&setup.plan), is_in_background)
        };
        Ok(PreparedSetup { rank_thread: needs_new_rank.then(spawn_rank).transpose()?, setup })
    }

    /// Call it between epochs. A node that has not prepared for `membership` starts to load its rank here.
    pub async fn switch_setup(
        &self,
        membership: &Membership,
        rank_thread: &mut RankThread,
        requests: &RequestService,
    ) -> Result<()> {
        let (config, previous, prepared) = (membership.get_config(), self.get_setup(), self.lock_prepared().take());
        let is_for_config = |PreparedSetup { setup, .. }: &PreparedSetup| {
            // The adoption has moved the staged certificates into the bundle.
            let get_settings = |config: &ClusterConfig| Settings {
                certificate_directory: None,
                ..config.get_settings(setup.get_rank())
            };
            setup.config.list_membership_entries() == config.list_membership_entries()
                && (get_settings(&setup.config), &setup.config.api) == (get_settings(config), &config.api)
        };
        let PreparedSetup { setup, rank_thread: successor } = match prepared.filter(is_for_config) {
            Some(prepared) => prepared,
            None => self.start_loading(config.clone(), false).await?,
        };
        let (old_settings, settings) = (&previous.plan.settings, &setup.plan.settings);
        if let Some(successor) = successor {
            let has_same_limits =
                (old_settings.kv_memory, old_settings.memory_limit) == (settings.kv_memory, settings.memory_limit);
            rank_thread.replace_rank(successor, has_same_limits);
            if let Some(cores) = settings.service_cores.clone() {
                drop(rank_thread.call_rank(move |_| caldera_system::restrict_service_threads(&cores)));
            }
        } else {
            let options = setup.plan.rank_options.scheduler.clone();
            drop(rank_thread.call_rank(|rank| rank.set_scheduler_options(options)));
        }
        self.observer.set_rank(&setup.plan, rank_thread.get_state());
        if old_settings.kv_disk != settings.kv_disk {
            rank_thread.call_rank(|rank| rank.set_kv_disk(None)).await.context("the rank did not load")?;
            let options = setup.get_kv_disk_options()?;
            let disk = spawn_blocking(|| KvDisk::open(options)).await??;
            drop(rank_thread.call_rank(|rank| rank.set_kv_disk(disk)));
        }
        requests.set_options(setup.get_request_options());
        self.release_other_shares(&setup);
        membership.report_identity(setup.list_identity());
        self.current.send_replace(Arc::new(Setup { config: config.clone(), ..Setup::clone(&setup) }));
        Ok(())
    }
}
