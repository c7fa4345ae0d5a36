//! A bit flips in a link's buffer before encryption or after decryption, where the cipher cannot detect it.
//! Unencrypted links that change the written payloads have the same effect.

use std::io::{self, ErrorKind};
use std::net::TcpStream;

use caldera_collective::frame::{HEADER_BYTE_COUNT, TAG_BYTE_COUNT};
use caldera_collective::{
    Communicator, CommunicatorOptions, Interest, Link, LinkEmulation, LinkStream, PollSet, Topology,
    connect_local_links,
};
use caldera_model::{AttentionSplit, Executor, LayerStates, Segment, StepTimer, count_stages};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

use crate::group::Group;
use crate::layouts::{SCATTERED_ROWS, TestRank, load_ranks};
use crate::model::{TestModel, create_generation, create_token_ids};

/// The values of the frame header's operation byte.
#[derive(Clone, Copy, Debug)]
enum Operation {
    AllReduce = 1,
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
    let segments = &[Segment { token_ids, first_position: 0, pages: &[0], attention_split, output_row_count: 2 }];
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

/// The request service fails a request after 7 epochs without progress. See journal/sum-checksum.md.
#[test]
#[should_panic(expected = "rank 1 is not faulty")]
fn known_issue_permanent_fault_in_a_link_buffer_names_its_node_before_a_request_fails() {
    let (model, topology) = (TestModel::generate("tiny-moe"), Topology::mesh(4).unwrap());
    let mut group = Group::load(&model, topology.clone(), 16);
    for _ in 0..6 {
        let communicators = connect_faulty_group(&topology, (Operation::Gather, 0));
        let generations = [create_generation(1, 150, 4)];
        let streams = group.run_connected_epoch(communicators, |client| client.run_generations(&generations));
        assert!(streams[0].tokens.is_empty(), "a token left the faulty group");
        if group.ranks[1].get_monitor().get_statistics().memory.fault.is_some() {
            return;
        }
    }
    panic!("rank 1 is not faulty after 6 epochs");
}
