//! Cuts slices from the model's files, in one circular scan that all concurrent transfers share.
//!
//! Every rank needs some columns of each `down` matrix, so separate transfers would each read a third of the model.

use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use caldera_checkpoint::{ReadBuffers, Tensor};

use crate::context::NodeContext;
use crate::grid::{Run, SliceGrid, SliceSet, create_set, list_runs};
use crate::lock_mutex;

/// Reads of a file are extended to blocks of 256 KiB, so smaller jobs would read more bytes twice.
const JOB_BYTE_COUNT: u64 = 4 << 20;
const MAX_THREAD_COUNT: usize = 8;
/// In jobs. The scan waits for a subscriber whose queue is full.
const QUEUE_LENGTH: usize = 4;
const MAX_ATTEMPT_COUNT: usize = 3;

/// The records that one job has cut for all its subscribers, since a slice has at least two.
#[derive(Default)]
struct JobRecords {
    /// Ascending, each with its offset in `bytes`.
    runs: Vec<(Range<u32>, usize)>,
    bytes: Vec<u8>,
}

/// One subscriber's part of a job.
pub struct JobPart {
    slices: SliceSet,
    records: Arc<JobRecords>,
}

impl JobPart {
    /// Passes its slices to `consume_run`, with `run` as the buffer.
    pub fn read_runs(
        &self,
        grid: &SliceGrid,
        run: &mut Run,
        consume_run: &mut dyn FnMut(&Run) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let JobRecords { runs, bytes } = &*self.records;
        list_runs(&self.slices).try_for_each(|slices| {
            let (cut_slices, offset) = &runs[runs.partition_point(|(other, _)| other.end <= slices.start)];
            let start = offset + grid.count_run_bytes(cut_slices.start..slices.start) as usize;
            bytes[start..][..grid.count_run_bytes(slices.clone()) as usize].clone_into(&mut run.records);
            run.slices = slices;
            consume_run(run)
        })
    }
}

pub type Batch = Result<JobPart, String>;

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
        // Buffers of this size would be mapped and unmapped for each job, so those without a reader are reused.
        let (mut buffers, mut job_buffers) = (<[ReadBuffers; 2]>::default(), Vec::<Arc<JobRecords>>::new());
        while let Some((slices, recipients)) = self.take_job() {
            self.context.claim_idle_cores();
            let free_index = job_buffers.iter().position(|records| Arc::strong_count(records) == 1);
            let free_records = free_index.and_then(|index| Arc::into_inner(job_buffers.swap_remove(index)));
            let all_slices = recipients.iter().fold(SliceSet::new(), |union, recipient| union | &recipient.remaining);
            let records =
                self.run_job(slices, &all_slices, &mut buffers, free_records.unwrap_or_default()).map(Arc::new);
            for Subscriber { remaining: slices, sender } in recipients {
                let part = records.as_ref().map(|records| JobPart { slices, records: Arc::clone(records) });
                if sender.send(part.map_err(anyhow::Error::to_string)).is_err() {
                    lock_mutex(&self.state).subscribers.retain(|other| !Arc::ptr_eq(&other.sender, &sender));
                }
            }
            job_buffers.extend(records);
        }
    }

    /// Overwrites `records` with those of `slices`, which are within `bands`.
    ///
    /// No checksum covers the bytes between the verification of the file's blocks and the checksum of their record. So
    /// the finished records are compared with a second read and conversion, in other memory.
    fn run_job(
        &self,
        bands: Range<u32>,
        slices: &SliceSet,
        [buffers, control_buffers]: &mut [ReadBuffers; 2],
        mut records: JobRecords,
    ) -> anyhow::Result<JobRecords> {
        let (first, last) = (self.grid.locate_slice(bands.start), self.grid.locate_slice(bands.end - 1));
        let tensor = self.tensors[first.tensor_index].select_rows(first.rows.start..last.rows.end);
        let byte_count = (tensor.row_count * tensor.get_stored_row_byte_count()) as u64;
        self.context.update_counters(|counters| counters.source_read_byte_count += byte_count);
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.cut_records(
                slices,
                tensor.convert_rows(0..tensor.column_count, buffers)?,
                first.rows.start,
                &mut records,
            );
            let rows = tensor.convert_rows(0..tensor.column_count, control_buffers)?;
            let is_equal = |(run, offset): &(Range<u32>, usize)| {
                self.grid.compare_records(run.clone(), &records.bytes[*offset..], rows, first.rows.start)
            };
            if records.runs.iter().all(is_equal) {
                return Ok(records);
            }
            tracing::warn!("a memory error has changed one of slices {bands:?}, so they are read again");
        }
        anyhow::bail!(
            "slices {bands:?} differed between two reads in {MAX_ATTEMPT_COUNT} attempts; check this node's memory"
        )
    }

    fn cut_records(&self, slices: &SliceSet, rows: &[u8], first_row: usize, records: &mut JobRecords) {
        records.runs.clear();
        records.bytes.clear();
        records.bytes.reserve_exact(self.grid.count_bytes(slices) as usize);
        for run in list_runs(slices) {
            records.runs.push((run.clone(), records.bytes.len()));
            run.for_each(|slice| self.grid.append_record(slice, rows, first_row, &mut records.bytes));
        }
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
