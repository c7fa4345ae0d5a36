//! Gets the slices that a node lacks, from whichever nodes have them.

use std::io::Read;
use std::sync::Mutex;
use std::sync::atomic::Ordering;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;

use crate::context::{ProblemReporter, map_in_parallel};
use crate::grid::{Run, SliceSet, create_set, list_runs};
use crate::lock_mutex;
use crate::model_slices::ModelSlices;
use crate::protocol::{Inventory, Query, Request, TransferMessage, read_message};
use crate::store::{SliceFile, SliceStore};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the dirty pages behind which the request store's `fsync` on the same file system can queue.
const MAX_UNSYNCED_FILE_COUNT: usize = 2;

type CompleteFile<'a> = (&'a SliceStore, std::sync::Arc<SliceFile>);

impl ModelSlices {
    /// Blocks until the slices of all shares are on disk. It retries after any failure, which the status shows
    /// meanwhile, and fails only if the node stops or `is_cancelled`.
    pub fn store_missing_slices(&self, is_cancelled: &(dyn Fn() -> bool + Sync)) -> Result<()> {
        let mut reporter = self.context.create_reporter();
        loop {
            let guard = lock_mutex(&self.transfer_lock);
            let Err(error) = self.fetch_missing_slices(&reporter, is_cancelled) else { return Ok(()) };
            drop(guard);
            ensure!(!is_cancelled(), error);
            reporter.report_problem(format!("{error:#}"));
            reporter.sleep_unless_stopped(RETRY_INTERVAL)?;
        }
    }

    /// Makes one attempt, with all senders in parallel. The caller holds `transfer_lock`.
    pub fn fetch_missing_slices(
        &self,
        reporter: &ProblemReporter,
        is_cancelled: &(dyn Fn() -> bool + Sync),
    ) -> Result<()> {
        let missing = self.list_missing_slices();
        let all_missing = &missing[0] | &missing[1];
        if all_missing.is_empty() {
            self.missing_byte_count.store(0, Ordering::SeqCst);
            return Ok(());
        }
        self.update_progress();
        self.stores.iter().zip(&missing).try_for_each(|(store, slices)| store.allocate_slices(slices))?;
        let (assignments, start) = (self.assign_senders(all_missing.clone()), Instant::now());
        ensure!(!assignments.is_empty(), self.describe_absence(&all_missing));
        let size = ByteSize(assignments.iter().map(|(_, slices)| self.grid.count_bytes(slices)).sum());
        let names = Vec::from_iter(assignments.iter().map(|(name, _)| name.as_str())).join(", ");
        tracing::info!("fetching {size} of slices of {} from {names}", self.checkpoint.get_name());
        let last_log_time = Mutex::new(start);
        let result = self.run_transfers(&assignments, &missing, &|byte_count| {
            ensure!(!is_cancelled(), "the transfer of slices was cancelled");
            if byte_count > 0 {
                reporter.set_problem(None);
                self.add_progress(byte_count, &last_log_time);
            }
            self.context.check_running()
        });
        self.update_progress();
        result?;
        let [durable, cached] = self.list_missing_slices();
        ensure!(durable.is_empty() && cached.is_empty(), self.describe_absence(&(durable | cached)));
        tracing::info!(
            duration_ms = start.elapsed().as_millis(),
            "this node has all its slices of {}",
            self.checkpoint.get_name()
        );
        Ok(())
    }

    fn add_progress(&self, byte_count: u64, last_log_time: &Mutex<Instant>) {
        let mut last_log_time = lock_mutex(last_log_time);
        // The last byte counts only after the last sync.
        let missing_byte_count = self.missing_byte_count.load(Ordering::SeqCst).saturating_sub(byte_count).max(1);
        self.missing_byte_count.store(missing_byte_count, Ordering::SeqCst);
        if last_log_time.elapsed() >= PROGRESS_LOG_INTERVAL {
            *last_log_time = Instant::now();
            let required_byte_count = self.required_byte_count.load(Ordering::SeqCst).max(missing_byte_count);
            let percent = 100 * (required_byte_count - missing_byte_count) / required_byte_count;
            tracing::info!("fetching slices: {percent}% of {}", ByteSize(required_byte_count));
        }
    }

    fn describe_absence(&self, slices: &SliceSet) -> String {
        format!(
            "no reachable node has {} of this node's slices; start the other nodes, or put {} on one node and restart it",
            ByteSize(self.grid.count_bytes(slices)),
            self.revision.settings.name.display()
        )
    }

    /// Prefers this node, and then the nodes with a cable to it. Of equally near nodes a source is the last choice,
    /// because it must read whole rows. A node whose last transfer has failed gets only what no other has.
    fn assign_senders(&self, mut slices: SliceSet) -> Vec<(String, SliceSet)> {
        let (context, own_inventory) = (&self.context, self.get_inventory());
        let failed_senders = lock_mutex(&self.failed_senders).clone();
        let names = if slices.is_subset(&own_inventory.slices) && failed_senders.is_empty() {
            Vec::new()
        } else {
            context.list_peer_names()
        };
        let query = Query::Inventory { grid_id: self.grid.id };
        let mut inventories = Vec::from_iter(context.query_peers::<Inventory>(&names, self.is_draft, &query));
        inventories
            .sort_by_cached_key(|(name, inventory)| (context.peers.find_next_hop(name) != *name, inventory.is_source));
        inventories.insert(0, (context.peers.get_own_name(), own_inventory));
        inventories.sort_by_key(|(name, _)| failed_senders.contains(name));
        let assign_slices = |(name, inventory): (String, Inventory)| {
            let assigned = inventory.slices & &slices;
            slices -= &assigned;
            (!assigned.is_empty()).then_some((name, assigned))
        };
        inventories.into_iter().filter_map(assign_slices).collect()
    }

    fn run_transfers(
        &self,
        assignments: &[(String, SliceSet)],
        missing: &[SliceSet; 2],
        add_progress: &(dyn Fn(u64) -> Result<()> + Sync),
    ) -> Result<()> {
        let (sender, complete_files) = sync_channel::<CompleteFile>(MAX_UNSYNCED_FILE_COUNT);
        let run_transfer = move |(name, slices): &(String, SliceSet)| {
            let mut local_error = None;
            let mut store_run = |run: &Run| {
                let result = self.write_run(run, missing).and_then(|files| {
                    files.into_iter().try_for_each(|file| sender.send(file)).ok().context("a sync has failed")?;
                    add_progress(run.records.len() as u64)
                });
                result.map_err(|error| anyhow!("{:#}", local_error.insert(error)))
            };
            let result = match *name == self.context.peers.get_own_name() {
                true => self.read_local_slices(slices.clone(), false, &mut store_run),
                false => self.receive_over_cables(name, slices.clone(), &mut store_run),
            };
            match result.is_err() && local_error.is_none() {
                true => lock_mutex(&self.failed_senders).insert(name.clone()),
                false => lock_mutex(&self.failed_senders).remove(name),
            };
            local_error.map_or_else(|| result.with_context(|| format!("cannot get slices from {name}")), Err)
        };
        std::thread::scope(|scope| {
            let transfers = scope.spawn(move || map_in_parallel(assignments, run_transfer));
            complete_files.into_iter().try_for_each(|(store, file)| store.sync_file(&file))?;
            transfers.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).into_iter().collect()
        })
    }

    /// Writes each slice of `run` to the store whose entry of `missing` has it.
    fn write_run(&self, run: &Run, missing: &[SliceSet; 2]) -> Result<Vec<CompleteFile<'_>>> {
        let mut complete_files = Vec::new();
        for (store, missing) in self.stores.iter().zip(missing) {
            for slices in list_runs(&(create_set(run.slices.clone()) & missing)) {
                let records = &run.records[self.grid.count_run_bytes(run.slices.start..slices.start) as usize..];
                complete_files.extend(store.write_records(slices, records)?.into_iter().map(|file| (store, file)));
            }
        }
        Ok(complete_files)
    }

    /// Cables are much faster than the control network, so other nodes relay the slices if there is no cable to `name`.
    fn receive_over_cables(
        &self,
        name: &str,
        mut slices: SliceSet,
        consume_run: &mut dyn FnMut(&Run) -> Result<()>,
    ) -> Result<()> {
        let first_hop = self.context.peers.find_next_hop(name);
        match self.receive_slices([&first_hop, name], &mut slices, false, consume_run) {
            Err(_) if first_hop != name => self.receive_slices([name, name], &mut slices, false, consume_run),
            result => result,
        }
    }

    /// Passes verified runs from `target` to `consume_run`, and removes them from `slices`.
    fn receive_slices(
        &self,
        [first_hop, target]: [&str; 2],
        slices: &mut SliceSet,
        is_urgent: bool,
        consume_run: &mut dyn FnMut(&Run) -> Result<()>,
    ) -> Result<()> {
        let query = Query::Slices { grid_id: self.grid.id, slices: slices.clone(), is_urgent };
        let request = Request { target: target.to_owned(), relay_count: 0, is_draft: self.is_draft, query };
        let (mut connection, mut run) = (self.context.send_request(first_hop, &request)?, Run::default());
        loop {
            run.slices = match read_message(&mut connection)? {
                TransferMessage::Run(slices) if slices.is_empty() => 0..0,
                TransferMessage::Run(slices) => slices,
                TransferMessage::End(result) => return result.map_err(|message| anyhow!(message)),
            };
            ensure!(slices.contains_range(run.slices.clone()), "slices {:?} were not requested", run.slices);
            run.records.resize(self.grid.count_run_bytes(run.slices.clone()) as usize, 0);
            connection.read_exact(&mut run.records)?;
            self.context.update_counters(|counters| counters.received_byte_count += run.records.len() as u64);
            ensure!(
                self.grid.find_damaged_slices(&run).is_empty(),
                "one of slices {:?} has a wrong checksum",
                run.slices
            );
            consume_run(&run)?;
            slices.remove_range(run.slices.clone());
        }
    }

    /// Passes `slices` from the peers to `consume_run`, and waits while none has them. The maintenance thread writes
    /// them to disk later, so a full or failing disk delays no read.
    pub fn fetch_urgent_slices(
        &self,
        mut slices: SliceSet,
        consume_run: &mut dyn FnMut(&Run) -> Result<()>,
    ) -> Result<()> {
        if slices.is_empty() {
            return Ok(());
        }
        let mut reporter = self.context.create_reporter();
        loop {
            let mut names = self.context.list_peer_names();
            names.sort_by_cached_key(|name| self.context.peers.get_process_id(name).is_none());
            for name in &names {
                if let Err(error) = self.receive_slices([name, name], &mut slices, true, consume_run) {
                    tracing::debug!("cannot get slices from {name}: {error:#}");
                }
                if slices.is_empty() {
                    return Ok(());
                }
            }
            reporter.report_problem(self.describe_absence(&slices));
            reporter.sleep_unless_stopped(RETRY_INTERVAL)?;
        }
    }
}
