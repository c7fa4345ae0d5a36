//! A bit that flips in a partial sum, anywhere between its kernel and the residual, fails the pass. So does one in
//! the residual or the input of a stage that is long or paused.

use std::cell::RefCell;
use std::io;
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_checkpoint::{Checkpoint, OpenOptions};
use caldera_collective::frame::HEADER_BYTE_COUNT;
use caldera_collective::{
    CollectiveError, Communicator, CommunicatorOptions, Interest, Link, LinkEmulation, LinkStream, PollSet, Topology,
    connect_local_links,
};
use caldera_kernels::Kernels;
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

use super::micro_batch::MicroBatch;
use super::row_checksums::MIN_CHECKED_ROW_COUNT;
use super::{AttentionSplit, BackgroundWork, BatchLayout, BatchState, Executor, Segment, StepTimer, count_stages};
use crate::layers::{JointExperts, LayerContext};
use crate::{Assignment, LayerStates, LoadOptions, ModelShard, Numerics, Partition, RankWeights};

const TOKEN_IDS: [u32; 12] = [5, 9, 2, 77, 31, 4, 18, 60, 3, 41, 8, 22];
const SPLIT_ROW: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    /// In the last rank's complete output of a stage, before its reduction.
    StageOutput {
        stage_index: usize,
        value_index: usize,
        bit: u32,
    },
    /// Like `StageOutput`, but bit 20 is added to the first sum and subtracted from this one.
    OppositeFlips {
        stage_index: usize,
        value_index: usize,
    },
    /// In the buffer to which the last rank's joint experts add.
    JointSums {
        row: usize,
        bit: u32,
    },
    /// In the last rank's last row, while its batch is paused before a stage.
    PausedRow {
        stage_index: usize,
        buffer: RowBuffer,
    },
    /// In the bytes that the last rank reads from rank 0. The links have no cipher, as after decryption.
    ReceivedByte {
        offset: usize,
    },
    /// The last rank's pass ends before this collective, as in an abandoned step.
    Abort {
        collective_index: usize,
    },
}

#[derive(Clone, Copy, Debug)]
enum RowBuffer {
    Residual,
    Input,
    JointInput,
}

#[derive(Debug)]
struct FlippingStream {
    stream: TcpStream,
    flipped_offset: Option<usize>,
    read_byte_count: AtomicUsize,
}

impl LinkStream for FlippingStream {
    fn configure_link(&self) -> io::Result<()> {
        self.stream.configure_link()
    }

    fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write_bytes(bytes)
    }

    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.stream.read_bytes(buffer)?;
        let start = self.read_byte_count.fetch_add(byte_count, Ordering::Relaxed);
        if let Some(offset) = self.flipped_offset.filter(|offset| (start..start + byte_count).contains(offset)) {
            buffer[offset - start] ^= 1;
        }
        Ok(byte_count)
    }

    fn register_wait<'a>(&'a self, interest: Interest, poll_set: &mut PollSet<'a>) {
        self.stream.register_wait(interest, poll_set);
    }

    fn close_link(&self) {
        self.stream.close_link();
    }
}

fn load_ranks(rank_count: usize) -> Vec<(ModelShard, BatchState)> {
    let checkpoint = Checkpoint::open("generated:tiny-moe,layers=3", OpenOptions::default()).unwrap();
    let partition = Partition::new(checkpoint.get_config(), rank_count).unwrap();
    let load_rank = |rank| {
        let share = partition.get_share(rank).clone();
        let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
        let (weights, numerics) = (RankWeights::load(&checkpoint, &share, options).unwrap(), Numerics::default());
        (ModelShard::new(&checkpoint, share, weights, Kernels::detect(), numerics).unwrap(), BatchState::default())
    };
    (0..rank_count).map(load_rank).collect()
}

fn list_layouts() -> impl Iterator<Item = BatchLayout> {
    [(None, false), (Some(SPLIT_ROW), false), (Some(SPLIT_ROW), true)].into_iter().flat_map(
        |(split_row, has_joint_experts)| {
            [(false, false), (true, false), (false, true), (true, true)].map(
                |(has_scattered_rows, has_row_major_sums)| BatchLayout {
                    split_row,
                    has_scattered_rows,
                    has_joint_experts,
                    has_row_major_sums,
                },
            )
        },
    )
}

/// Flips the lowest bit of the residual, or replaces the input, whose blocks only the kernels can write.
fn change_last_row(shard: &ModelShard, batch: &mut MicroBatch, experts: Option<&mut JointExperts>, buffer: RowBuffer) {
    let (input, row) = match buffer {
        RowBuffer::Residual => {
            let value = batch.residual.get_values_mut().last_mut().unwrap();
            return *value = f32::from_bits(value.to_bits() ^ 1);
        }
        RowBuffer::Input => (&mut batch.input.activations, batch.input.rows.len() - 1),
        RowBuffer::JointInput => (&mut experts.unwrap().input, TOKEN_IDS.len() - 1),
    };
    shard.kernels.write_row(input, row, &vec![1.0; shard.config.hidden_size]);
}

fn run_rank(
    shard: &ModelShard,
    batch: &mut BatchState,
    communicator: &mut Communicator,
    layout: BatchLayout,
    fault: Fault,
) -> Result<u64, CollectiveError> {
    let (pool, timer) = (&ThreadPool::new(&PoolOptions::with_parked_threads(2)), &mut StepTimer::default());
    let states = &mut LayerStates::new(shard, 1).unwrap();
    let (link_monitor, collective_count) = (communicator.get_monitor(), AtomicUsize::new(0));
    let on_progress = &|| {
        if let Fault::Abort { collective_index } = fault
            && shard.share.rank + 1 == shard.share.rank_count
            && collective_count.fetch_add(1, Ordering::Relaxed) == collective_index
        {
            link_monitor.abort();
        }
    };
    let communicator = Some(communicator).filter(|_| shard.share.rank_count > 1);
    let mut executor = Executor { communicator, on_progress, ..Executor::with_single_rank(shard, pool, states, timer) };
    let (token_ids, attention_split) = (&TOKEN_IDS, AttentionSplit::Heads);
    let segment = Segment {
        image_rows: &[],
        state_pages: None,
        token_ids,
        first_position: 0,
        pages: &[0],
        attention_split,
        output_row_count: 1,
    };
    executor.begin_batch(batch, &[segment], layout);
    let mut stages = 0..count_stages(shard.config.layer_count);
    if let Fault::StageOutput { stage_index, .. }
    | Fault::OppositeFlips { stage_index, .. }
    | Fault::PausedRow { stage_index, .. } = fault
    {
        stages.start = stage_index + 1;
        executor.run_batches(&mut [(batch, 0..stages.start)])?;
    }
    match fault {
        _ if shard.share.rank + 1 < shard.share.rank_count => {}
        Fault::StageOutput { value_index, .. } | Fault::OppositeFlips { value_index, .. } => {
            let context =
                LayerContext { shard, pool, assignment: Assignment::default(), timer: RefCell::new(executor.timer) };
            BackgroundWork { batch, task_ns: u64::MAX, timer: &mut StepTimer::default() }
                .run_task(&context, executor.states);
            assert!(!batch.has_prefill_tasks(shard));
            let sums = batch.buffers[0].residual.get_sums();
            assert!(sums.iter().any(|&sum| sum != 0));
            match fault {
                Fault::StageOutput { bit, .. } => sums[value_index % sums.len()] ^= 1 << bit,
                _ => (sums[0], sums[value_index]) = (sums[0] + (1 << 20), sums[value_index] - (1 << 20)),
            }
        }
        Fault::JointSums { row, bit } => {
            batch.split_parts().1.unwrap().sums[row * shard.config.hidden_size] ^= 1 << bit
        }
        Fault::PausedRow { buffer, .. } => {
            let (micro_batches, joint_experts) = batch.split_parts();
            change_last_row(shard, micro_batches.last_mut().unwrap(), joint_experts, buffer);
        }
        Fault::None | Fault::ReceivedByte { .. } | Fault::Abort { .. } => {}
    }
    executor.run_batches(&mut [(batch, stages)])?;
    Ok(batch.get_checksum())
}

/// Returns `BatchState::get_checksum` of each rank.
fn run_group(
    ranks: &mut [(ModelShard, BatchState)],
    layout: BatchLayout,
    fault: Fault,
) -> Vec<Result<u64, CollectiveError>> {
    let (topology, last_rank) = (Topology::mesh(ranks.len()).unwrap(), ranks.len() - 1);
    let flipped_offset = if let Fault::ReceivedByte { offset } = fault { Some(offset) } else { None };
    let create_communicator = |(rank, links): (usize, Vec<Link>)| {
        let wrap_link = |Link { peer_rank, stream, keys }| {
            let flipped_offset = flipped_offset.filter(|_| (rank, peer_rank) == (last_rank, 0));
            Link { peer_rank, stream: FlippingStream { stream, flipped_offset, read_byte_count: 0.into() }, keys }
        };
        let (topology, emulation) = (topology.clone(), LinkEmulation::default());
        let options = CommunicatorOptions { rank, topology, epoch: 1, emulation, wait_policy: WaitPolicy::Park };
        Communicator::new(options, links.into_iter().map(wrap_link).collect()).unwrap()
    };
    let links = connect_local_links(&topology, false).unwrap();
    let mut communicators: Vec<_> = links.into_iter().enumerate().map(create_communicator).collect();
    std::thread::scope(|scope| {
        let threads = ranks.iter_mut().zip(&mut communicators).map(|((shard, batch), communicator)| {
            scope.spawn(move || run_rank(shard, batch, communicator, layout, fault))
        });
        threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Also asserts that the next pass in the same buffers is correct.
fn assert_detected(ranks: &mut [(ModelShard, BatchState)], layout: BatchLayout, faults: impl Iterator<Item = Fault>) {
    let expected = run_group(ranks, layout, Fault::None);
    assert!(expected.iter().all(Result::is_ok), "{layout:?}: {expected:?}");
    for fault in faults {
        let results = run_group(ranks, layout, fault);
        let is_detected = results.contains(&Err(CollectiveError::ChecksumMismatch));
        assert!(is_detected && results.iter().all(Result::is_err), "{layout:?}, {fault:?}: {results:?}");
        assert_eq!(run_group(ranks, layout, Fault::None), expected, "{layout:?} after {fault:?}");
    }
}

#[test]
fn each_bit_of_a_stage_output_is_checked() {
    for mut ranks in [1, 3].map(load_ranks) {
        for (layout, first_bit) in
            list_layouts().filter(|layout| !layout.has_joint_experts).zip([0, 1, 0, 1, 2, 3, 2, 3])
        {
            let create_fault =
                |bit| Fault::StageOutput { stage_index: bit as usize / 4 % 4, value_index: 397 * bit as usize, bit };
            assert_detected(&mut ranks, layout, (first_bit..i64::BITS).step_by(4).map(create_fault));
        }
    }
}

#[test]
fn opposite_flips_in_two_lanes_vectors_panels_or_rows_are_detected() {
    for mut ranks in [1, 3].map(load_ranks) {
        let value_indexes = [1, 16, 32, ranks[0].0.config.hidden_size];
        for layout in list_layouts().filter(|layout| !layout.has_joint_experts) {
            let create_fault = |(stage_index, value_index)| Fault::OppositeFlips { stage_index, value_index };
            assert_detected(&mut ranks, layout, value_indexes.into_iter().enumerate().map(create_fault));
        }
    }
}

#[test]
fn the_joint_sums_of_both_micro_batches_are_checked() {
    let mut ranks = load_ranks(3);
    for layout in list_layouts().filter(|layout| layout.has_joint_experts) {
        let faults = [(0, 0), (SPLIT_ROW - 1, 63), (SPLIT_ROW, 40), (TOKEN_IDS.len() - 1, 0)];
        assert_detected(&mut ranks, layout, faults.into_iter().map(|(row, bit)| Fault::JointSums { row, bit }));
    }
}

#[test]
fn the_residual_and_the_input_of_a_paused_batch_are_checked() {
    for mut ranks in [1, 3].map(load_ranks) {
        for layout in list_layouts() {
            // In the last stage, only the output row remains, and the last rank is not always its root.
            let faults = (0..5).flat_map(|stage_index| {
                let joint_input = (layout.has_joint_experts && stage_index == 3).then_some(RowBuffer::JointInput);
                let buffers = [RowBuffer::Residual, RowBuffer::Input].into_iter().chain(joint_input);
                buffers.map(move |buffer| Fault::PausedRow { stage_index, buffer })
            });
            assert_detected(&mut ranks, layout, faults);
        }
    }
}

/// The residual of the second micro-batch changes while the first one ends its first stage.
#[test]
fn the_residual_of_a_large_batch_is_checked_without_a_pause() {
    let (shard, batch) = &mut load_ranks(1)[0];
    let (pool, timer) = (&ThreadPool::new(&PoolOptions::with_parked_threads(2)), &mut StepTimer::default());
    let states = &mut LayerStates::new(shard, 2).unwrap();
    let (token_ids, attention_split) = (&[5; 2 * MIN_CHECKED_ROW_COUNT], AttentionSplit::Heads);
    let segment = Segment {
        image_rows: &[],
        state_pages: None,
        token_ids,
        first_position: 0,
        pages: &[0, 1],
        attention_split,
        output_row_count: 1,
    };
    let layout = BatchLayout { split_row: Some(MIN_CHECKED_ROW_COUNT), ..BatchLayout::default() };
    Executor::with_single_rank(shard, pool, states, timer).begin_batch(batch, &[segment], layout);
    let value = &batch.buffers[1].residual.get_row(0)[0];
    let (address, flipped_bits) = (std::ptr::from_ref(value).expose_provenance(), value.to_bits() ^ 1);
    let (memory, flip) = (std::fs::File::options().write(true).open("/proc/self/mem").unwrap(), std::sync::Once::new());
    let on_progress = &|| flip.call_once(|| memory.write_all_at(&flipped_bits.to_ne_bytes(), address as u64).unwrap());
    let mut executor = Executor { on_progress, ..Executor::with_single_rank(shard, pool, states, timer) };
    let result = executor.run_batches(&mut [(batch, 0..count_stages(shard.config.layer_count))]);
    assert_eq!(result, Err(CollectiveError::ChecksumMismatch));
}

#[test]
fn only_the_rank_with_damaged_sums_sets_its_flag() {
    let mut ranks = load_ranks(3);
    for layout in list_layouts() {
        let fault = match layout.has_joint_experts {
            true => Fault::JointSums { row: 1, bit: 40 },
            false => Fault::StageOutput { stage_index: 1, value_index: 397, bit: 40 },
        };
        for (fault, is_damaged) in [(fault, true), (Fault::None, false)] {
            ranks.iter_mut().for_each(|(shard, _)| shard.sum_mismatch_flag = Some(Default::default()));
            run_group(&mut ranks, layout, fault);
            let flags = ranks.iter().map(|(shard, _)| shard.sum_mismatch_flag.as_ref().unwrap().has_mismatch());
            assert_eq!(Vec::from_iter(flags), [false, false, is_damaged], "{layout:?}, {fault:?}");
        }
    }
}

#[test]
fn an_unfinished_pass_causes_no_mismatch_in_the_next() {
    let mut ranks = load_ranks(3);
    for layout in list_layouts() {
        let expected = run_group(&mut ranks, layout, Fault::None);
        for collective_index in 0..12 {
            run_group(&mut ranks, layout, Fault::Abort { collective_index });
            assert_eq!(run_group(&mut ranks, layout, Fault::None), expected, "{layout:?}, index {collective_index}");
        }
    }
}

#[test]
fn a_received_packed_sum_is_checked() {
    let mut ranks = load_ranks(3);
    for layout in list_layouts() {
        // These bytes of the first payload follow its header and widths, which have checks of their own.
        let offsets = (150..300).step_by(37).map(|offset| HEADER_BYTE_COUNT + offset);
        assert_detected(&mut ranks, layout, offsets.map(|offset| Fault::ReceivedByte { offset }));
    }
}
