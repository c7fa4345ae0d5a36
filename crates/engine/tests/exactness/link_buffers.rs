//! A bit flips in a link's buffer before encryption or after decryption, where the cipher cannot detect it.
//! Unencrypted links that change the written payloads have the same effect.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::TcpStream;

use caldera_collective::frame::{HEADER_BYTE_COUNT, TAG_BYTE_COUNT};
use caldera_collective::{
    CollectiveError, Communicator, CommunicatorOptions, Interest, Link, LinkEmulation, LinkError, LinkStream, PollSet,
    Topology, connect_local_links,
};
use caldera_engine::EpochError;
use caldera_model::{AttentionSplit, Executor, LayerStates, Segment, StepTimer, count_stages};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

use crate::group::{Group, assert_expected_tokens};
use crate::layouts::{SCATTERED_ROWS, TestRank, load_ranks};
use crate::model::{TestModel, create_generation, create_token_ids};

/// The values of the frame header's operation byte.
#[derive(Clone, Copy, Debug)]
enum Operation {
    AllReduce = 1,
    Exchange = 3,
    Gather = 4,
    AllGather = 7,
}

#[derive(Debug)]
struct FaultyStream {
    stream: TcpStream,
    /// A bit flips at this payload offset in each frame of this operation, except during formation.
    fault: Option<(Operation, usize)>,
}

impl LinkStream for FaultyStream {
    fn configure_link(&self) -> io::Result<()> {
        self.stream.configure_link()
    }

    /// Writes all of `bytes`, so each call starts with a frame header.
    fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut bytes = bytes.to_vec();
        let mut frames = &mut bytes[..];
        while let Some(header) = frames.split_off_mut(..HEADER_BYTE_COUNT) {
            let payload_length = u32::from_le_bytes(*header.first_chunk().unwrap()) as usize;
            let payload = frames.split_off_mut(..payload_length + TAG_BYTE_COUNT).unwrap();
            let has_step_id = header[16..24] != [0; 8];
            if let Some((operation, offset)) = self.fault
                && (has_step_id && header[6] == operation as u8 && offset < payload_length)
            {
                payload[offset] ^= 0x10;
            }
        }
        let mut written_byte_count = 0;
        while written_byte_count < bytes.len() {
            match self.stream.write_bytes(&bytes[written_byte_count..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::yield_now(),
                result => written_byte_count += result?,
            }
        }
        Ok(written_byte_count)
    }

    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read_bytes(buffer)
    }

    fn register_wait<'a>(&'a self, interest: Interest, poll_set: &mut PollSet<'a>) {
        self.stream.register_wait(interest, poll_set);
    }

    fn close_link(&self) {
        self.stream.close_link();
    }
}

/// Only the frames that rank 1 sends have `fault`.
fn connect_faulty_group(topology: &Topology, fault: (Operation, usize)) -> Vec<Communicator> {
    let create_communicator = |(rank, links): (usize, Vec<Link>)| {
        let fault = (rank == 1).then_some(fault);
        let wrap_link =
            |Link { peer_rank, stream, keys }| Link { peer_rank, stream: FaultyStream { stream, fault }, keys };
        let (topology, emulation) = (topology.clone(), LinkEmulation::default());
        let options = CommunicatorOptions { rank, topology, epoch: 1, emulation, wait_policy: WaitPolicy::Park };
        Communicator::new(options, links.into_iter().map(wrap_link).collect()).unwrap()
    };
    connect_local_links(topology, false).unwrap().into_iter().enumerate().map(create_communicator).collect()
}

fn assert_flips_give_no_wrong_output(operation: Operation, offsets: impl Iterator<Item = usize>) {
    let (model, topology) = (TestModel::generate("tiny-moe"), Topology::mesh(4).unwrap());
    let generations = [1, 2, 3].map(|id| create_generation(id, 150, 4));
    let expected_tokens = generations.each_ref().map(|generation| model.compute_expected_tokens(generation));
    let (mut undetected_offsets, mut ended_epoch_count) = (Vec::new(), 0);
    for offset in offsets {
        let communicators = connect_faulty_group(&topology, (operation, offset));
        let mut group = Group::load(&model, topology.clone(), 16);
        let streams = group.run_connected_epoch(communicators, |client| client.run_generations(&generations));
        if streams.iter().zip(&expected_tokens).any(|(stream, tokens)| !tokens.starts_with(&stream.tokens)) {
            undetected_offsets.push(offset);
        }
        ended_epoch_count += usize::from(streams.iter().any(|stream| !stream.is_finished));
    }
    assert!(
        undetected_offsets.is_empty(),
        "wrong output after flips at offsets {undetected_offsets:?} of {operation:?}"
    );
    assert!(ended_epoch_count > 0, "no flip in {operation:?} had an effect");
}

#[test]
fn flips_in_sent_sums_give_no_wrong_output() {
    assert_flips_give_no_wrong_output(Operation::AllReduce, (0..400).step_by(23));
}

#[test]
fn flips_in_sent_logits_and_step_reports_give_no_wrong_output() {
    assert_flips_give_no_wrong_output(Operation::Gather, 20..60);
}

/// A rank chooses its layout from measured link times, so this test drives the executors directly.
#[test]
fn flips_in_gathered_rows_fail_the_pass() {
    let (model, topology) = (TestModel::generate("tiny-moe"), Topology::mesh(3).unwrap());
    let (mut ranks, token_ids) = (load_ranks([&model; 3]), &create_token_ids(1, 21));
    let attention_split = AttentionSplit::Heads;
    let segments = &[Segment {
        image_rows: &[],
        state_pages: None,
        token_ids,
        first_position: 0,
        pages: &[0],
        attention_split,
        output_row_count: 2,
    }];
    for offset in (0..400).step_by(23).chain([usize::MAX]) {
        let communicators = connect_faulty_group(&topology, (Operation::AllGather, offset));
        std::thread::scope(|scope| {
            for (TestRank { shard, batch }, mut communicator) in ranks.iter_mut().zip(communicators) {
                scope.spawn(move || {
                    let (pool, timer) =
                        (ThreadPool::new(&PoolOptions::with_parked_threads(1)), &mut StepTimer::default());
                    let states = &mut LayerStates::new(shard, 1).unwrap();
                    communicator.begin_step(1).unwrap();
                    let executor = Executor::with_single_rank(shard, &pool, states, timer);
                    let mut executor = Executor { communicator: Some(&mut communicator), ..executor };
                    executor.begin_batch(batch, segments, SCATTERED_ROWS);
                    let result = executor.run_batches(&mut [(batch, 0..count_stages(shard.config.layer_count))]);
                    assert_eq!(result.is_ok(), offset == usize::MAX, "offset {offset}");
                });
            }
        });
    }
}

/// Rank 1 sends its pages to the disk of another rank, from which it gets them back after losing its own.
#[test]
fn flips_in_exchanged_kv_pages_and_their_headers_reach_no_disk() {
    let (model, topology) = (TestModel::generate("tiny"), Topology::mesh(2).unwrap());
    let generations = [create_generation(1, 150, 40)];
    let expected_tokens = model.list_expected_tokens(&generations);
    for offset in [0, 1, 2, 5, 9, 17, 33, 400] {
        let mut group = Group::load_edited(&model, topology.clone(), 16, |group| group.disk_byte_count = 1 << 30);
        let communicators = connect_faulty_group(&topology, (Operation::Exchange, offset));
        group.run_connected_epoch(communicators, |client| {
            client.run_generations(&generations);
            while client.receive_event().is_some() {}
        });
        assert!(matches!(group.epoch_errors[0], EpochError::InvalidMessage { rank: 1 }), "offset {offset}");
        group.replace_rank(&model, 1);
        assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
    }
}

/// A node disables the cable of a link that fails authentication. The request service fails a request only after 7 epochs.
#[test]
fn permanent_fault_in_a_link_buffer_names_its_link_in_the_second_epoch() {
    let (model, topology) = (TestModel::generate("tiny-moe"), Topology::mesh(4).unwrap());
    let generations = [create_generation(1, 150, 4)];
    let expected_tokens = model.list_expected_tokens(&generations);
    for fault in [(Operation::Gather, 30), (Operation::AllReduce, 92)] {
        let mut group = Group::load(&model, topology.clone(), 16);
        for epoch_index in 0..2 {
            let communicators = connect_faulty_group(&topology, fault);
            let streams = group.run_connected_epoch(communicators, |client| client.run_generations(&generations));
            assert!(expected_tokens[0].starts_with(&streams[0].tokens) && !streams[0].is_finished, "{fault:?}");
            let named_ranks = BTreeSet::from_iter(group.epoch_errors.iter().filter_map(|error| match error {
                &EpochError::Collective(CollectiveError::Link { peer_rank, error: LinkError::Authentication }) => {
                    Some(peer_rank)
                }
                _ => None,
            }));
            let expected_ranks = BTreeSet::from_iter((epoch_index == 1).then_some(1));
            assert_eq!(named_ranks, expected_ranks, "{fault:?}: {:?}", group.epoch_errors);
        }
        assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
    }
}

/// Offsets 0 to 15 are the fields of a packed sum's header, and offset 16 is a block's width under every schedule. Such
/// a flip fails the sum's validation instead of its checksum.
#[test]
fn permanent_fault_in_the_structure_of_a_packed_sum_names_its_link_in_the_second_epoch() {
    let (model, topology) = (TestModel::generate("tiny-moe"), Topology::mesh(4).unwrap());
    let generations = [create_generation(1, 150, 4)];
    for offset in [0, 4, 8, 12, 16] {
        let mut group = Group::load(&model, topology.clone(), 16);
        for expected_ranks in [vec![], vec![1]] {
            let communicators = connect_faulty_group(&topology, (Operation::AllReduce, offset));
            group.run_connected_epoch(communicators, |client| client.run_generations(&generations));
            let named_ranks = BTreeSet::from_iter(group.epoch_errors.iter().filter_map(|error| match error {
                EpochError::Collective(error) => error.find_damaged_link(),
                _ => None,
            }));
            assert_eq!(Vec::from_iter(named_ranks), expected_ranks, "offset {offset}: {:?}", group.epoch_errors);
        }
    }
}
