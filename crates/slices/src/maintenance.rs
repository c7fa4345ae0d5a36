//! The background thread of a model that has slices. It scrubs and repairs them, and watches for a new revision.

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
use crate::provider::ModelProvider;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// For each tick. A pass over 140 GB takes 70 minutes.
const SCRUB_BYTE_COUNT: u64 = 32 << 20;
/// A node with a weight cache never reads its slices, so without scrubbing both copies of one could decay unnoticed.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

struct Maintenance {
    provider: Arc<ModelProvider>,
    slices: Arc<ModelSlices>,
    /// By name: `Peers::get_process_id` at the peer's last offer, and whether it was a source.
    known_peers: BTreeMap<String, (u64, bool)>,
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
            known_peers: BTreeMap::new(),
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
        if let Some(name) = self.find_later_revision() {
            tracing::warn!(
                "{name} has a later version of {}, which replaces this node's slices",
                self.provider.options.settings.name
            );
            (self.provider.handle_replacement)();
            return Ok(false);
        }
        let context = &self.provider.context;
        let is_source = |name: &String| self.known_peers.get(name).is_some_and(|&(_, is_source)| is_source);
        if self.slices.is_source() && context.list_peer_names().iter().all(is_source) {
            tracing::info!("every node has the model's files, so this node deletes its slices");
            return self.provider.delete_source_slices(&self.slices).map(|()| false);
        }
        let slices = Arc::clone(&self.slices);
        let Ok(guard) = slices.transfer_lock.try_lock() else { return Ok(true) };
        self.scrub_next_slices()?;
        slices.fetch_missing_slices(reporter, &|| false)?;
        drop(guard);
        // Until then, another node may need the slices of an earlier share.
        if slices.context.peers.is_group_complete() {
            slices.delete_unused_slices()?;
        }
        Ok(true)
    }

    /// Asks each peer that has started since its last offer. Returns one whose revision must replace this node's.
    fn find_later_revision(&mut self) -> Option<String> {
        let (ModelProvider { context, options, .. }, own) = (&*self.provider, &self.slices.revision);
        let get_entry = |name: String| context.peers.get_process_id(&name).map(|id| (name, id));
        let process_ids: BTreeMap<_, _> = context.list_peer_names().into_iter().filter_map(get_entry).collect();
        self.known_peers.retain(|name, (id, _)| process_ids.get(name) == Some(id));
        let names = Vec::from_iter(process_ids.keys().filter(|&name| !self.known_peers.contains_key(name)).cloned());
        let offers =
            context.query_peers(&names, options.is_draft, &Query::Offer { is_from_source: self.slices.is_source() });
        for (name, offer) in &offers {
            let is_source = match offer {
                Offer::Preparing => continue,
                Offer::Absent { .. } => false,
                Offer::Unrequested => true,
                Offer::Ready { is_source, .. } => *is_source,
            };
            self.known_peers.insert(name.clone(), (process_ids[name], is_source));
        }
        let (name, revision) = self.provider.select_offer(&offers).filter(|_| !self.slices.is_source())?;
        let is_later = revision.get_priority(&options.settings) > own.get_priority(&options.settings);
        (is_later && revision.digest != own.digest).then(|| name.to_owned())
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
