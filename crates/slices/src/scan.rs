//! Cuts slices from the model's files, in one circular scan that all concurrent transfers share.
//!
//! Every rank needs some columns of each `down` matrix, so separate transfers would each read a third of the model.

use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use caldera_checkpoint::{CheckpointError, ReadBuffers, Tensor};

use crate::context::NodeContext;
use crate::grid::{Run, SliceGrid, SliceSet, create_set, list_runs};
use crate::lock_mutex;

/// Reads of a file are extended to blocks of 256 KiB, so smaller jobs would read more bytes twice.
const JOB_BYTE_COUNT: u64 = 4 << 20;
const MAX_THREAD_COUNT: usize = 8;
/// In jobs. The scan waits for a subscriber whose queue is full.
const QUEUE_LENGTH: usize = 4;

pub type Batch = Result<Vec<Run>, String>;

struct Subscriber {
    remaining: SliceSet,
    sender: Arc<SyncSender<Batch>>,
}

#[derive(Default)]
struct ScanState {
    next_slice: u32,
    subscribers: Vec<Subscriber>,
    thread_count: usize,
}

/// Clones share the scan.
#[derive(Clone)]
pub struct SourceScan {
    tensors: Arc<[Tensor]>,
    grid: Arc<SliceGrid>,
    context: Arc<NodeContext>,
    state: Arc<Mutex<ScanState>>,
}

impl SourceScan {
    pub fn new(tensors: Vec<Tensor>, grid: Arc<SliceGrid>, context: Arc<NodeContext>) -> Self {
        Self { tensors: tensors.into(), grid, context, state: Arc::default() }
    }

    /// The channel closes after the last of `slices`. An urgent subscriber gets a scan of its own.
    pub fn subscribe(&self, slices: SliceSet, is_urgent: bool) -> Receiver<Batch> {
        let scan = if is_urgent { Self { state: Arc::default(), ..self.clone() } } else { self.clone() };
        let core_count = caldera_system::CpuTopology::detect().get_core_count();
        let ((sender, receiver), mut state) = (sync_channel(QUEUE_LENGTH), lock_mutex(&scan.state));
        state.subscribers.push(Subscriber { remaining: slices, sender: Arc::new(sender) });
        while state.thread_count < if is_urgent { 1 } else { core_count.clamp(2, MAX_THREAD_COUNT) } {
            state.thread_count += 1;
            let scan = scan.clone();
            std::thread::spawn(move || scan.run_jobs());
        }
        receiver
    }

    pub fn is_running(&self) -> bool {
        lock_mutex(&self.state).thread_count > 0
    }

    fn run_jobs(&self) {
        let mut buffers = ReadBuffers::default();
        while let Some((slices, recipients)) = self.take_job() {
            self.context.claim_idle_cores();
            let (first, last) = (self.grid.locate_slice(slices.start), self.grid.locate_slice(slices.end - 1));
            let tensor = self.tensors[first.tensor_index].select_rows(first.rows.start..last.rows.end);
            let rows = tensor.convert_rows(0..tensor.column_count, &mut buffers);
            let byte_count = (tensor.row_count * tensor.get_stored_row_byte_count()) as u64;
            self.context.update_counters(|counters| counters.source_read_byte_count += byte_count);
            for Subscriber { remaining, sender } in recipients {
                let cut_runs =
                    |rows: &&[u8]| list_runs(&remaining).map(|run| self.cut_run(run, rows, first.rows.start)).collect();
                if sender.send(rows.as_ref().map(cut_runs).map_err(CheckpointError::to_string)).is_err() {
                    lock_mutex(&self.state).subscribers.retain(|other| !Arc::ptr_eq(&other.sender, &sender));
                }
            }
        }
    }

    fn cut_run(&self, slices: Range<u32>, rows: &[u8], first_row: usize) -> Run {
        let mut records = Vec::with_capacity(self.grid.count_run_bytes(slices.clone()) as usize);
        slices.clone().for_each(|slice| self.grid.append_record(slice, rows, first_row, &mut records));
        Run { slices, records }
    }

    /// Returns consecutive bands of one tensor, and each subscriber's slices of them. After `None` the thread must end.
    fn take_job(&self) -> Option<(Range<u32>, Vec<Subscriber>)> {
        let ScanState { next_slice, subscribers, thread_count } = &mut *lock_mutex(&self.state);
        let find_next = |start: u32| {
            let slices = subscribers.iter().filter_map(|subscriber| subscriber.remaining.range(start..).next());
            slices.min().map(|slice| self.grid.locate_slice(slice))
        };
        let Some(first) = find_next(*next_slice).or_else(|| find_next(0)) else {
            subscribers.clear();
            *thread_count -= 1;
            return None;
        };
        let mut slices = first.band;
        while self.grid.count_run_bytes(slices.clone()) < JOB_BYTE_COUNT
            && let Some(next) = find_next(slices.end)
            && (next.tensor_index, next.band.start) == (first.tensor_index, slices.end)
        {
            slices.end = next.band.end;
        }
        *next_slice = slices.end;
        let (job_slices, mut recipients) = (create_set(slices.clone()), Vec::new());
        subscribers.retain_mut(|subscriber| {
            let remaining = &job_slices & &subscriber.remaining;
            if subscriber.remaining.remove_range(slices.clone()) > 0 {
                recipients.push(Subscriber { remaining, sender: Arc::clone(&subscriber.sender) });
            }
            !subscriber.remaining.is_empty()
        });
        Some((slices, recipients))
    }
}
