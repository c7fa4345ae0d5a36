//! Runs the epoch loop of one configuration after another.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use caldera_cluster::network::StoreClient;
use caldera_cluster::run_on_own_thread;
use caldera_requests::RequestService;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::epochs::EpochRunner;
use crate::observer::Observer;
use crate::rank_thread::RankThread;
use crate::reconfiguration::{MembershipStart, SetupSwitcher};

/// With the shutdown that follows, a process whose epoch loop hangs exits within 2 minutes.
const EPOCH_LOOP_HANG_TIMEOUT: Duration = Duration::from_secs(105);

pub struct Supervisor<'a> {
    pub switcher: &'a SetupSwitcher,
    pub requests: RequestService,
    pub observer: Arc<Observer>,
    /// `Some` with several groups.
    pub store_client: Option<Arc<StoreClient>>,
    /// Gets the cause if the epoch loop hangs.
    pub hang_sender: watch::Sender<Option<String>>,
    /// Cancelling it restarts the process.
    pub restart: CancellationToken,
}

impl Supervisor<'_> {
    /// Returns `Ok` after a shutdown, and an error if this process cannot continue.
    pub async fn run_configurations(
        &self,
        mut start: MembershipStart,
        mut successors: mpsc::UnboundedReceiver<MembershipStart>,
        mut rank_thread: RankThread,
    ) -> Result<()> {
        loop {
            let epochs = self.run_watched_epochs(start, Arc::clone(&self.observer), Some(rank_thread));
            rank_thread = epochs.await?.expect("the epoch loop returns its rank");
            let Some(successor) = successors.recv().await else { return Ok(()) };
            let (membership, _) = &successor;
            if let Err(error) = self.switcher.switch_setup(membership, &mut rank_thread, &self.requests).await {
                tracing::warn!("this node cannot change its configuration while it runs: {error:#}");
                self.restart.cancel();
                return Ok(());
            }
            start = successor;
        }
    }

    /// Runs the epoch loop and the relay, each on its own thread, until `membership` stops. See `EpochRunner::run_epochs`.
    pub async fn run_watched_epochs(
        &self,
        (membership, sessions): MembershipStart,
        observer: Arc<Observer>,
        mut rank_thread: Option<RankThread>,
    ) -> Result<Option<RankThread>> {
        let store_client = self.store_client.clone().filter(|_| rank_thread.is_some());
        let (probe, hang_sender) = (Arc::clone(&observer.epoch_loop_probe), self.hang_sender.clone());
        let _watchdog = Arc::clone(&probe).start_watchdog(EPOCH_LOOP_HANG_TIMEOUT, move || {
            let message =
                format!("the thread of the request service has made no progress for {EPOCH_LOOP_HANG_TIMEOUT:?}");
            hang_sender.send_replace(Some(message));
        })?;
        let runner = EpochRunner {
            config: membership.get_config().clone(),
            plan: Arc::clone(&self.switcher.get_setup().plan),
            membership: Arc::clone(&membership),
            requests: self.requests.clone(),
            observer,
            store_client: store_client.clone(),
            store_nodes_task: Default::default(),
        };
        let (requests, stopped) = (self.requests.clone(), membership.get_stop_token());
        let relay = run_on_own_thread("relay", async move {
            let run_relay = async {
                let Some(client) = store_client else { return membership.relay_while_excluded(&requests).await };
                tokio::select! {
                    never = client.monitor_node(&requests) => never,
                    never = client.relay_calls(&requests), if client.store_membership.is_none() => never,
                }
            };
            stopped.run_until_cancelled(run_relay).await;
            Ok(())
        });
        let epochs = run_on_own_thread("epochs", async move {
            probe.run_task(runner.run_epochs(rank_thread.as_mut(), sessions)).await.map(|()| rank_thread)
        });
        tokio::try_join!(epochs, relay).map(|(rank_thread, ())| rank_thread)
    }
}
