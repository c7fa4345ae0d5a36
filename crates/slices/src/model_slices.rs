//! The slices of one revision of a model on this node: which it must keep, and how they are read.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use caldera_checkpoint::{Checkpoint, CheckpointError, RowSource, TensorArea};

use crate::context::NodeContext;
use crate::grid::{Run, SliceGrid, SliceSet, create_set};
use crate::lock_mutex;
use crate::manifests::ModelOptions;
use crate::protocol::{Inventory, TransferMessage, write_message};
use crate::revision::Revision;
use crate::scan::SourceScan;
use crate::share::{Share, ShareSlices};
use crate::store::SliceStore;

/// Well below the timeout of a connection.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);

pub struct ModelSlices {
    pub revision: Revision,
    /// It can be read only on a source.
    pub checkpoint: Arc<Checkpoint>,
    pub grid: Arc<SliceGrid>,
    pub is_draft: bool,
    pub context: Arc<NodeContext>,
    /// The durable and the cached slices.
    pub stores: [SliceStore; 2],
    pub required_byte_count: AtomicU64,
    pub missing_byte_count: AtomicU64,
    /// Held while slices are allocated, transferred in bulk or deleted.
    pub transfer_lock: Mutex<()>,
    /// The nodes whose last transfer has failed.
    pub failed_senders: Mutex<BTreeSet<String>>,
    scan: Option<SourceScan>,
    shares: Mutex<Vec<(Share, ShareSlices)>>,
}

impl ModelSlices {
    pub fn open(
        options: &ModelOptions,
        context: Arc<NodeContext>,
        revision: Revision,
        checkpoint: Arc<Checkpoint>,
        is_source: bool,
    ) -> Result<Self> {
        let grid = Arc::new(SliceGrid::new(&checkpoint)?);
        let [durable, cached] =
            options.list_directories().map(|directory| SliceStore::open(&directory, Arc::clone(&grid)));
        Ok(Self {
            scan: is_source
                .then(|| SourceScan::new(checkpoint.list_tensors(), Arc::clone(&grid), Arc::clone(&context))),
            revision,
            checkpoint,
            grid,
            is_draft: options.is_draft,
            context,
            stores: [durable?, cached?],
            required_byte_count: 0.into(),
            missing_byte_count: 0.into(),
            transfer_lock: Mutex::default(),
            failed_senders: Mutex::default(),
            shares: Mutex::default(),
        })
    }

    pub fn is_source(&self) -> bool {
        self.scan.is_some()
    }

    pub fn is_scanning(&self) -> bool {
        self.scan.as_ref().is_some_and(SourceScan::is_running)
    }

    /// Replaces the shares whose slices the node must have.
    pub fn set_shares(&self, shares: &[Share]) -> Result<()> {
        let mut current = lock_mutex(&self.shares);
        if !current.iter().map(|(share, _)| share).eq(shares) {
            let list_slices =
                |share: &Share| Ok((share.clone(), share.list_slices(&self.checkpoint, &self.grid, self.is_draft)?));
            *current = shares.iter().map(list_slices).collect::<Result<_>>()?;
            drop(current);
            self.update_progress();
        }
        Ok(())
    }

    /// Returns the slices for each of `stores`.
    fn list_required_slices(&self) -> [SliceSet; 2] {
        let (mut durable, mut cached) = (SliceSet::new(), SliceSet::new());
        for (_, slices) in &*lock_mutex(&self.shares) {
            durable |= &slices.durable;
            cached |= &slices.cached;
        }
        cached -= &durable;
        [durable, cached]
    }

    pub fn list_missing_slices(&self) -> [SliceSet; 2] {
        let required = self.list_required_slices();
        [0, 1].map(|index| &required[index] - self.stores[index].list_present_slices())
    }

    pub fn update_progress(&self) {
        let count_bytes = |[durable, cached]: [SliceSet; 2]| self.grid.count_bytes(&(durable | cached));
        self.missing_byte_count.store(count_bytes(self.list_missing_slices()), Ordering::SeqCst);
        self.required_byte_count.store(count_bytes(self.list_required_slices()), Ordering::SeqCst);
    }

    pub fn get_inventory(&self) -> Inventory {
        let slices = match self.is_source() {
            true => create_set(0..self.grid.slice_count),
            false => self.stores[0].list_present_slices() | self.stores[1].list_present_slices(),
        };
        Inventory { slices, is_source: self.is_source() }
    }

    /// Passes those of `slices` that the stores have intact to `consume_run`, and returns the others.
    fn read_stored_slices(
        &self,
        mut slices: SliceSet,
        run: &mut Run,
        consume_run: &mut dyn FnMut(&Run) -> Result<()>,
    ) -> Result<SliceSet> {
        for store in &self.stores {
            let damaged = store.read_slices(&slices.clone(), run, |run| {
                slices.remove_range(run.slices.clone());
                consume_run(run)
            })?;
            if let Some(first_slice) = damaged.min() {
                tracing::warn!(
                    first_slice,
                    slice_count = damaged.len(),
                    "slices on disk are damaged, and are fetched again"
                );
                self.context.update_counters(|counters| counters.damaged_slice_count += damaged.len());
            }
        }
        Ok(slices)
    }

    /// Passes those of `slices` that this node has to `consume_run`, and an empty run while it waits for the scan.
    pub fn read_local_slices(
        &self,
        slices: SliceSet,
        is_urgent: bool,
        consume_run: &mut dyn FnMut(&Run) -> Result<()>,
    ) -> Result<()> {
        let mut run = Run::default();
        // A source reads its stores first too, because its files may have become unreadable.
        let slices = self.read_stored_slices(slices, &mut run, consume_run)?;
        let Some(scan) = &self.scan else { return Ok(()) };
        let batches = scan.subscribe(slices & create_set(0..self.grid.slice_count), is_urgent);
        loop {
            match batches.recv_timeout(KEEP_ALIVE_INTERVAL) {
                Ok(batch) => batch.map_err(|message| anyhow!(message))?.read_runs(&self.grid, &mut run, consume_run)?,
                Err(RecvTimeoutError::Timeout) => consume_run(&Run::default())?,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    pub fn send_slices(&self, slices: SliceSet, is_urgent: bool, connection: &mut impl Write) -> Result<()> {
        let mut is_connected = true;
        let result = self.read_local_slices(slices, is_urgent, &mut |run| {
            self.context.check_running()?;
            self.context.claim_idle_cores();
            let result = write_message(connection, &TransferMessage::Run(run.slices.clone()));
            result.and_then(|()| Ok(connection.write_all(&run.records)?)).inspect_err(|_| is_connected = false)?;
            self.context.update_counters(|counters| counters.sent_byte_count += run.records.len() as u64);
            Ok(())
        });
        match is_connected {
            true => write_message(connection, &TransferMessage::End(result.map_err(|error| format!("{error:#}")))),
            false => result,
        }
    }

    /// Verifies the stored ones of `slices`. The damaged ones are missing afterwards.
    pub fn scrub_slices(&self, slices: SliceSet) -> Result<()> {
        self.read_stored_slices(slices, &mut Run::default(), &mut |_| self.context.check_running()).map(drop)
    }

    /// Deletes the slices of earlier shares.
    pub fn delete_unused_slices(&self) -> Result<()> {
        let Ok(_guard) = self.transfer_lock.try_lock() else { return Ok(()) };
        self.stores.iter().zip(self.list_required_slices()).try_for_each(|(store, slices)| store.retain_slices(&slices))
    }
}

impl RowSource for ModelSlices {
    /// Blocks until a peer has sent each slice that is missing or damaged.
    fn read_area(&self, area: &TensorArea, output: &mut [u8], scratch: &mut Vec<u8>) -> Result<(), CheckpointError> {
        let mut copy_rows = |run: &Run| {
            self.grid.copy_rows(run, &area.rows, output);
            Ok(())
        };
        let mut run = Run { slices: 0..0, records: std::mem::take(scratch) };
        let missing = self.read_stored_slices(self.grid.find_slices([area]), &mut run, &mut copy_rows);
        *scratch = run.records;
        let result = missing.and_then(|missing| self.fetch_urgent_slices(missing, &mut copy_rows));
        result.map_err(|error| CheckpointError::Refused(format!("{error:#}")))
    }

    fn get_row_alignment(&self, tensor_index: usize) -> usize {
        self.grid.get_band_row_count(tensor_index)
    }
}

impl std::fmt::Debug for ModelSlices {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ModelSlices").field("revision", &self.revision).finish_non_exhaustive()
    }
}
