//! The models of one node, and its answers to the requests of its peers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::context::{Connection, NodeContext, Peers, ProblemReporter, SliceStatus};
use crate::manifests::ModelOptions;
use crate::model_slices::ModelSlices;
use crate::protocol::{Offer, Query, Request, read_message, write_message};
use crate::provider::ModelProvider;
use crate::share::Share;

const RELAY_BUFFER_BYTE_COUNT: usize = 64 << 10;
const PIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PIN_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub struct SliceService {
    pub(crate) context: Arc<NodeContext>,
    providers: Vec<Arc<ModelProvider>>,
}

impl SliceService {
    /// `handle_replacement` is called if another revision must replace one that is open. The node must then restart.
    pub fn new(
        models: Vec<ModelOptions>,
        share: &Share,
        peers: Arc<dyn Peers>,
        handle_replacement: Arc<dyn Fn() + Send + Sync>,
    ) -> Self {
        let context = Arc::new(NodeContext::new(peers));
        let create_provider = |options| {
            Arc::new(ModelProvider::new(options, share.clone(), Arc::clone(&context), Arc::clone(&handle_replacement)))
        };
        Self { providers: models.into_iter().map(create_provider).collect(), context }
    }

    /// Returns one provider for each of the `models` of `new`.
    pub fn get_providers(&self) -> &[Arc<ModelProvider>] {
        &self.providers
    }

    /// Blocks until this node has the slices and standby slices of `share` on disk, besides those of its earlier shares.
    /// It waits for absent peers and for disk space, and fails only if the node stops, if `is_cancelled`, or if the
    /// model cannot be split that way. It stores nothing if every node has the model's files.
    pub fn store_share(&self, share: &Share, is_cancelled: &(dyn Fn() -> bool + Sync)) -> Result<()> {
        let add_share = |shares: &mut Vec<Share>| shares.extend((!shares.contains(share)).then(|| share.clone()));
        self.providers.iter().try_for_each(|provider| provider.update_shares(add_share))?;
        self.list_open_slices().try_for_each(|slices| slices.store_missing_slices(is_cancelled))
    }

    /// The slices of all other shares are deleted once `Peers::is_group_complete`.
    pub fn release_other_shares(&self, share: &Share) -> Result<()> {
        self.providers.iter().try_for_each(|provider| provider.update_shares(|shares| *shares = vec![share.clone()]))
    }

    /// Saves the versions of the open models, and returns whether that succeeded. Call it before the node serves with them.
    pub fn pin_models(&self) -> bool {
        let result = self.providers.iter().try_for_each(|provider| provider.pin_model());
        // A full disk must not stop the node.
        result.inspect_err(|error| tracing::warn!("cannot save the model's version: {error:#}")).is_ok()
    }

    /// Calls `pin_models` while the node serves, until it succeeds. That also covers a node without a store.
    pub fn spawn_pinning(self: &Arc<Self>) {
        let service = Arc::clone(self);
        std::thread::spawn(move || {
            let peers = &service.context.peers;
            while !peers.is_stopped() {
                match peers.is_serving_clients().then(|| service.pin_models()) {
                    Some(true) => return,
                    Some(false) => std::thread::sleep(PIN_RETRY_INTERVAL),
                    None => std::thread::sleep(PIN_POLL_INTERVAL),
                }
            }
        });
    }

    fn list_open_slices(&self) -> impl Iterator<Item = &Arc<ModelSlices>> {
        self.providers.iter().filter_map(|provider| provider.slices.get())
    }

    pub fn create_reporter(&self) -> ProblemReporter<'_> {
        self.context.create_reporter()
    }

    /// Returns `None` if the node neither has nor awaits slices. It never waits for the disk.
    pub fn get_status(&self) -> Option<SliceStatus> {
        let mut status = self.context.get_status();
        for slices in self.list_open_slices() {
            let required_byte_count = slices.required_byte_count.load(Ordering::SeqCst);
            status.is_source |= slices.is_source() && !slices.is_draft;
            status.required_byte_count += required_byte_count;
            status.stored_byte_count +=
                required_byte_count.saturating_sub(slices.missing_byte_count.load(Ordering::SeqCst));
        }
        (status.required_byte_count > 0 || status.problem.is_some()).then_some(status)
    }

    /// Answers the request on a connection that a peer has opened with `Peers::connect`.
    pub fn answer_request(&self, mut connection: Box<dyn Connection>) -> Result<()> {
        self.answer_parsed_request(read_message(&mut connection)?, connection)
    }

    pub(crate) fn answer_parsed_request(
        &self,
        mut request: Request,
        mut connection: Box<dyn Connection>,
    ) -> Result<()> {
        let peers = &self.context.peers;
        if request.target != peers.get_own_name() {
            request.relay_count += 1;
            ensure!(request.relay_count < peers.list_names().len(), "no path of cables leads to {}", request.target);
            let reply = self.context.send_request(&peers.find_next_hop(&request.target), &request)?;
            let result =
                std::io::copy(&mut std::io::BufReader::with_capacity(RELAY_BUFFER_BYTE_COUNT, reply), &mut connection);
            return Ok(connection.flush().and(result.map(drop))?);
        }
        let provider = self.providers.iter().find(|provider| provider.options.is_draft == request.is_draft);
        let slices = provider.and_then(|provider| provider.slices.get());
        let find_slices =
            |grid_id| slices.filter(|slices| slices.grid.id == grid_id).context("this node has another model");
        match request.query {
            Query::Offer { is_from_source } => {
                let offer = provider.map(|provider| provider.get_offer(is_from_source));
                write_message(&mut connection, &offer.unwrap_or(Offer::Absent { has_failed_download: true }))
            }
            Query::Manifest => {
                let (provider, slices) = provider.zip(slices).context("this node has no manifest")?;
                let saved = provider.options.load_manifest(&slices.revision.digest);
                let manifest = saved.map_or_else(|| slices.checkpoint.create_manifest(None), Ok)?;
                write_message(&mut connection, &manifest)
            }
            Query::Files => write_message(&mut connection, &provider.is_some_and(|provider| provider.has_files())),
            Query::Callback { name } => {
                self.context.callbacks.add_connection(name, connection);
                Ok(())
            }
            Query::Inventory { grid_id } => write_message(&mut connection, &find_slices(grid_id)?.get_inventory()),
            Query::Slices { grid_id, slices, is_urgent } => {
                find_slices(grid_id)?.send_slices(slices, is_urgent, &mut connection)
            }
        }
    }
}
