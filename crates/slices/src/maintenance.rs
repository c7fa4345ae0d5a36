//! The background thread of a model that has slices. It scrubs and repairs them, and watches for a revision that
//! outranks the open one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use caldera_checkpoint::Checkpoint;
use caldera_system::panic_guard::PanicGuard;

use crate::context::ProblemReporter;
use crate::grid::SliceSet;
use crate::model_slices::ModelSlices;
use crate::protocol::{Offer, Query};
use crate::provider::{ModelProvider, list_revisions};
use crate::store::SliceStore;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// For each tick. A pass over 140 GB takes 70 minutes.
const SCRUB_BYTE_COUNT: u64 = 32 << 20;
/// A node with a weight cache never reads its slices, so without scrubbing both copies of one could decay unnoticed.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

struct Maintenance {
    provider: Arc<ModelProvider>,
    slices: Arc<ModelSlices>,
    /// By name, the `Peers::get_process_id` of each peer at the time of `offers`.
    process_ids: BTreeMap<String, Option<u64>>,
    offers: BTreeMap<String, Offer>,
    has_deleted_other_revisions: bool,
    next_scrubbed_slice: u32,
    scrub_start: Instant,
}

/// `source` reads the model's own files. Without it, the provider's slices must be open.
pub fn spawn_maintenance(provider: Arc<ModelProvider>, source: Option<Arc<Checkpoint>>) {
    // The thread fails only when the node stops.
    std::thread::spawn(move || -> Result<()> {
        let (_guard, context) = (PanicGuard::new(), Arc::clone(&provider.context));
        let mut reporter = context.create_reporter();
        while let Some(Err(error)) = source.as_ref().map(|checkpoint| provider.open_source(checkpoint)) {
            reporter.report_problem(format!("cannot offer the model to the other nodes: {error:#}"));
            reporter.sleep_unless_stopped(TICK_INTERVAL)?;
        }
        let slices = Arc::clone(provider.slices.get().expect("the slices are open"));
        let mut maintenance = Maintenance {
            provider,
            slices,
            process_ids: BTreeMap::new(),
            offers: BTreeMap::new(),
            has_deleted_other_revisions: false,
            next_scrubbed_slice: 0,
            scrub_start: Instant::now(),
        };
        // A source cuts its own slices in the scan that its peers start, so it waits longer than they do.
        let deadline = Instant::now() + if source.is_some() { 3 * TICK_INTERVAL } else { TICK_INTERVAL };
        while Instant::now() < deadline && !maintenance.slices.is_scanning() {
            reporter.sleep_unless_stopped(SCAN_POLL_INTERVAL)?;
        }
        loop {
            match maintenance.run_tick(&reporter) {
                Ok(true) => reporter.set_problem(None),
                Ok(false) => return Ok(()),
                Err(error) => reporter.report_problem(format!("{error:#}")),
            }
            reporter.sleep_unless_stopped(TICK_INTERVAL)?;
        }
    });
}

impl Maintenance {
    /// Returns whether the thread continues.
    fn run_tick(&mut self, reporter: &ProblemReporter) -> Result<bool> {
        if !self.slices.is_source() && self.update_offers() && self.save_replacement() {
            tracing::warn!("this node changes to another version of {}", self.provider.options.settings.name.display());
            (self.provider.handle_replacement)();
            return Ok(false);
        }
        if self.slices.is_source() && self.all_nodes_have_files() {
            // Until then, the slices of another revision may be the only copy of a model that works.
            if !self.provider.context.peers.is_cluster_serving() {
                return Ok(true);
            }
            tracing::info!("every node has the model's files, so this node deletes its slices");
            return self.provider.delete_source_slices(&self.slices).map(|()| false);
        }
        let slices = Arc::clone(&self.slices);
        let Ok(guard) = slices.transfer_lock.try_lock() else { return Ok(true) };
        self.scrub_next_slices()?;
        slices.fetch_missing_slices(reporter, &|| false)?;
        drop(guard);
        // Until then, another node may need the slices of an earlier share, and the operator those of another revision.
        if slices.context.peers.is_group_complete() {
            slices.delete_unused_slices()?;
            if !self.has_deleted_other_revisions && slices.context.peers.is_cluster_serving() {
                self.provider.options.delete_manifests(Some(&slices.revision.digest))?;
                slices.stores.iter().for_each(SliceStore::delete_unused_files);
                self.has_deleted_other_revisions = true;
            }
        }
        Ok(true)
    }

    /// Asks the peers again unless this node serves and none has restarted. Returns whether it has asked.
    fn update_offers(&mut self) -> bool {
        let context = &self.provider.context;
        let get_entry = |name: String| (name.clone(), context.peers.get_process_id(&name));
        let process_ids: BTreeMap<_, _> = context.list_peer_names().into_iter().map(get_entry).collect();
        let has_final_offer = |name| self.offers.get(name).is_some_and(|offer| !matches!(offer, Offer::Preparing));
        let is_known = process_ids == self.process_ids
            && process_ids.iter().all(|(name, process_id)| process_id.is_none() || has_final_offer(name));
        if is_known && context.peers.is_serving() {
            return false;
        }
        let offers = self.provider.query_offers(self.slices.is_source());
        for (name, revision) in list_revisions(&offers) {
            let is_new = !list_revisions(&self.offers).any(|entry| entry == (name, revision));
            if is_new && revision.version != self.slices.revision.version {
                tracing::warn!("{}", self.provider.describe_other_version(name, revision));
            }
        }
        (self.process_ids, self.offers) = (process_ids, offers);
        true
    }

    /// Returns whether another revision replaces the open one. The node then opens that after a restart.
    fn save_replacement(&mut self) -> bool {
        let digest = self.slices.revision.digest;
        let is_serving = self.provider.context.peers.is_serving_clients();
        if is_serving || list_revisions(&self.offers).all(|(_, revision)| revision.digest == digest) {
            return false;
        }
        let result = self.provider.save_best_revision(&self.offers, Some(digest));
        if let Err(error) = &result {
            tracing::warn!("{error:#}");
            // The next tick tries again.
            self.process_ids.clear();
        }
        matches!(result, Ok(Some(_)))
    }

    /// A source keeps its files open after the operator has deleted them, so each node checks their paths.
    fn all_nodes_have_files(&mut self) -> bool {
        let provider = Arc::clone(&self.provider);
        let (context, names) = (&provider.context, provider.context.list_peer_names());
        if names.iter().any(|name| context.peers.get_process_id(name).is_none()) {
            return false;
        }
        self.update_offers();
        let is_source =
            |name| matches!(self.offers.get(name), Some(Offer::Unrequested | Offer::Ready { is_source: true, .. }));
        names.iter().all(is_source) && provider.has_files() && {
            let replies = context.query_peers::<bool>(&names, provider.options.is_draft, &Query::Files);
            names.iter().all(|name| replies.get(name) == Some(&true))
        }
    }

    fn scrub_next_slices(&mut self) -> Result<()> {
        let ModelSlices { grid, stores, .. } = &*self.slices;
        if self.next_scrubbed_slice == grid.slice_count {
            if self.scrub_start.elapsed() < SCRUB_INTERVAL {
                return Ok(());
            }
            (self.next_scrubbed_slice, self.scrub_start) = (0, Instant::now());
        }
        let (present, mut byte_count) = (stores[0].list_present_slices() | stores[1].list_present_slices(), 0);
        let is_within_limit = |&slice: &u32| {
            let is_included = byte_count < SCRUB_BYTE_COUNT;
            byte_count += grid.count_run_bytes(slice..slice + 1);
            is_included
        };
        let slices: SliceSet = present.range(self.next_scrubbed_slice..).take_while(is_within_limit).collect();
        self.next_scrubbed_slice = slices.max().map_or(grid.slice_count, |slice| slice + 1);
        self.slices.scrub_slices(slices)
    }
}
