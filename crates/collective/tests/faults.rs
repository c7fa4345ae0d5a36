//! Failures and protocol violations end in an error that names the peer, never in a partial result or a hang.

mod common;

use std::io::Write;
use std::net::Shutdown;
use std::task::Poll;
use std::time::Duration;

use caldera_collective::frame::{FrameId, FrameWriter};
use caldera_collective::packed_sum::PackedSumHeader;
use caldera_collective::packing::Packer;
use caldera_collective::{
    CHANNEL_COUNT, CollectiveError, Communicator, CommunicatorOptions, LinkEmulation, LinkError, LinkKeys, Topology,
    TopologyKind, Wait, connect_local_group, connect_local_links,
};
use caldera_system::{NodeSet, PoolOptions, ThreadPool, WaitPolicy};
use common::{EPOCH, compute_sum, create_rng, generate_values, run_group, run_ranks};
use rand::RngExt;

const VALUE_COUNT: usize = 40;
const FIRST_ID: FrameId = FrameId { step_id: 0, channel: CHANNEL_COUNT as u8, sequence: 1, operation: 1, round: 0 };
const VALID_HEADER: PackedSumHeader =
    PackedSumHeader { value_count: VALUE_COUNT, blocks: 0..2, coverage: NodeSet::from_bits(0b10) };

fn create_options(rank: usize, topology: Topology) -> CommunicatorOptions {
    CommunicatorOptions {
        rank,
        topology,
        epoch: EPOCH,
        emulation: LinkEmulation::default(),
        wait_policy: WaitPolicy::Park,
    }
}

fn encode_frame(key: &[u8; 32], id: FrameId, headers: &[PackedSumHeader]) -> Vec<u8> {
    let mut writer = FrameWriter::new(Some(key), EPOCH);
    let pack = |widths: &mut [u8], blocks: &mut [u8]| Packer::detect().pack_values(&[5; VALUE_COUNT], widths, blocks);
    writer.push_frame(id, 4096, |payload| {
        headers.iter().fold(0, |end, header| end + header.write_sum(&mut payload[end..], pack))
    });
    writer.get_queued_bytes().to_vec()
}

/// Runs an all-reduce on rank 0 of 2, while rank 1 sends `create_bytes(key)` and then closes its direction.
fn reduce_with_scripted_peer(create_bytes: impl Fn(&[u8; 32]) -> Vec<u8>) -> Result<[i64; VALUE_COUNT], LinkError> {
    let topology = Topology::mesh(2).unwrap();
    let mut links = connect_local_links(&topology, true).unwrap();
    let mut peer = links[1].remove(0);
    peer.stream.write_all(&create_bytes(&peer.keys.unwrap().send)).unwrap();
    peer.stream.shutdown(Shutdown::Write).unwrap();
    let mut communicator = Communicator::new(create_options(0, topology), links.remove(0)).unwrap();
    communicator.force_schedule(Some("direct")).unwrap();
    let (pool, mut values) = (ThreadPool::new(&PoolOptions::with_parked_threads(2)), [1; VALUE_COUNT]);
    let Err(error) = communicator.all_reduce(&pool, &mut values) else { return Ok(values) };
    assert_eq!(communicator.broadcast(&pool, &mut Vec::new()), Err(error.clone()), "the error is permanent");
    assert!(error.to_string().starts_with("link to rank 1: "), "{error}");
    let CollectiveError::Link { error, .. } = error else { unreachable!() };
    Err(error)
}

#[test]
fn a_cut_at_any_byte_of_a_frame_is_an_error() {
    assert_eq!(reduce_with_scripted_peer(|key| encode_frame(key, FIRST_ID, &[VALID_HEADER])), Ok([6; VALUE_COUNT]));
    for end in 0..encode_frame(&[0; 32], FIRST_ID, &[VALID_HEADER]).len() {
        let result = reduce_with_scripted_peer(|key| encode_frame(key, FIRST_ID, &[VALID_HEADER])[..end].to_vec());
        assert_eq!(result, Err(LinkError::Closed { buffered_byte_count: end }));
    }
}

#[test]
fn protocol_violations_name_their_cause() {
    let get_error =
        |id, headers: &[PackedSumHeader]| reduce_with_scripted_peer(|key| encode_frame(key, id, headers)).unwrap_err();
    for coverage in [0b00, 0b01, 0b11, 0b110].map(NodeSet::from_bits) {
        let expected = LinkError::Coverage { actual: coverage, expected: NodeSet::from_bits(0b10) };
        assert_eq!(get_error(FIRST_ID, &[PackedSumHeader { coverage, ..VALID_HEADER }]), expected);
    }
    let mismatches = [
        ("sequence number", FrameId { sequence: 2, ..FIRST_ID }, vec![VALID_HEADER]),
        ("operation", FrameId { operation: 2, ..FIRST_ID }, vec![VALID_HEADER]),
        ("round", FrameId { round: 1, ..FIRST_ID }, vec![VALID_HEADER]),
        ("value count", FIRST_ID, vec![PackedSumHeader { value_count: VALUE_COUNT + 1, ..VALID_HEADER }]),
        ("first block", FIRST_ID, vec![PackedSumHeader { blocks: 1..3, ..VALID_HEADER }]),
        ("payload length", FIRST_ID, vec![VALID_HEADER, VALID_HEADER]),
    ];
    for (expected_field, id, headers) in mismatches {
        assert!(
            matches!(get_error(id, &headers), LinkError::Mismatch { field, .. } if field == expected_field),
            "{expected_field}"
        );
    }
    assert!(matches!(get_error(FIRST_ID, &[]), LinkError::Malformed(_)));
    let flip_byte = |offset: usize| {
        reduce_with_scripted_peer(|key| {
            let mut bytes = encode_frame(key, FIRST_ID, &[VALID_HEADER]);
            bytes[offset] ^= 0x80;
            bytes
        })
    };
    assert!(matches!(flip_byte(3), Err(LinkError::Oversize { .. })));
    assert_eq!(flip_byte(50), Err(LinkError::Authentication));
}

#[test]
fn a_link_cut_under_load_fails_every_rank_without_a_wrong_sum() {
    for seed in 0..40 {
        let mut rng = create_rng(seed);
        let rank_count = rng.random_range(2..=8);
        let topology = TopologyKind::ALL[seed as usize % 4].build_topology(rank_count).unwrap();
        let links = connect_local_links(&topology, true).unwrap();
        let cut_stream = links[rng.random_range(0..rank_count)][0].stream.try_clone().unwrap();
        let (delay, value_count) = (Duration::from_micros(rng.random_range(0..20_000)), 1 << rng.random_range(5..17));
        let expected = compute_sum(seed, rank_count, value_count);
        let group = common::create_communicators(&topology, links, LinkEmulation::default());
        let cutter = std::thread::spawn(move || {
            std::thread::sleep(delay);
            cut_stream.shutdown(Shutdown::Both).unwrap();
        });
        let errors = run_ranks(group, |communicator, pool| {
            let input = generate_values(seed, communicator.get_rank(), value_count);
            // The direct schedule uses every link of the named topologies.
            communicator.force_schedule(Some("direct")).unwrap();
            loop {
                let mut values = input.clone();
                match communicator.all_reduce(pool, &mut values) {
                    Ok(()) => assert!(values == expected),
                    Err(error) => return error,
                }
            }
        });
        cutter.join().unwrap();
        assert!(errors.iter().enumerate().all(|(rank, error)| topology.has_link(rank, error.get_peer_rank().unwrap())));
    }
}

#[test]
fn abort_ends_every_blocked_operation() {
    for (operation, policy) in
        (0..6).flat_map(|operation| [(operation, WaitPolicy::Park), (operation, WaitPolicy::Spin)])
    {
        let mut group = connect_local_group(&Topology::cube(4).unwrap(), LinkEmulation::default(), policy);
        // Rank 0 keeps its links open and never takes part.
        let _silent_rank = group.remove(0);
        let monitor = group[2].get_monitor();
        let aborter = std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(30));
            monitor.abort();
        });
        let monitors: Vec<_> = group.iter().map(Communicator::get_monitor).collect();
        let errors = run_ranks(group, |communicator, pool| {
            let mut run_operation = || match operation {
                0 => communicator.all_reduce(pool, &mut vec![i64::MAX; 2_000_000]),
                1 => communicator.broadcast(pool, &mut Vec::new()),
                2 => communicator.exchange(pool, &vec![vec![0; 10]; 4], &mut vec![Vec::new(); 4]),
                3 => communicator.gather(pool, &vec![0; 8 << 20], &mut []),
                4 => communicator.calibrate(pool),
                _ => {
                    let _ = communicator.poll_all_reduce(pool, 0, &mut [1], Wait::None)?;
                    communicator.poll_links(pool, Wait::BLOCKING)
                }
            };
            let error = std::iter::repeat_with(&mut run_operation).find_map(Result::err).unwrap();
            // Ranks that wait only for the silent rank need their own abort, as from the heartbeat timeout.
            monitors.iter().for_each(|monitor| monitor.abort());
            error
        });
        aborter.join().unwrap();
        assert_eq!(errors[2], CollectiveError::Aborted);
    }
}

#[test]
fn ranks_that_disagree_on_the_value_count_all_fail() {
    let results = run_group(&Topology::cliques(8).unwrap(), |communicator, pool| {
        let value_count = if communicator.get_rank() == 5 { 511 } else { 512 };
        communicator.all_reduce(pool, &mut vec![1; value_count])
    });
    assert!(results.iter().all(Result::is_err), "{results:?}");
}

#[test]
fn invalid_arguments_are_errors() {
    type Call = fn(&mut Communicator, &ThreadPool) -> Result<(), CollectiveError>;
    let calls: [(&str, Call); 4] = [
        ("channel 4 is not below 4", |communicator, pool| {
            let _ = communicator.poll_all_reduce(pool, 4, &mut [1], Wait::None)?;
            Ok(())
        }),
        ("step 3 follows step 3", |communicator, _| (0..2).try_for_each(|_| communicator.begin_step(3))),
        ("outgoing has 0 entries", |communicator, pool| communicator.exchange(pool, &[], &mut [Vec::new()])),
        ("unknown schedule", |communicator, _| communicator.force_schedule(Some("other"))),
    ];
    for (expected, call) in calls {
        let error = run_group(&Topology::mesh(1).unwrap(), call).remove(0).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let mut group = connect_local_group(&Topology::mesh(2).unwrap(), LinkEmulation::default(), WaitPolicy::Park);
    let pool = ThreadPool::new(&PoolOptions::with_parked_threads(1));
    assert!(group[0].poll_all_reduce(&pool, 0, &mut [1], Wait::None).is_pending());
    let result = group[0].poll_all_reduce(&pool, 0, &mut [1, 2], Wait::None);
    assert!(matches!(result, Poll::Ready(Err(error)) if error.to_string().contains("unfinished")));
    let result =
        Communicator::new(create_options(0, Topology::ring(3).unwrap()), Vec::<caldera_collective::Link>::new());
    assert!(matches!(result, Err(CollectiveError::InvalidArgument(_))));
    assert_eq!(format!("{:?}", LinkKeys { send: [1; 32], receive: [2; 32] }), "LinkKeys { .. }");
}

#[test]
fn any_member_can_lead_on_a_graph_without_one_link() {
    for (kind, leader) in caldera_collective::TopologyKind::ALL.into_iter().zip([1, 3, 5, 7]) {
        let links = kind.build_topology(8).unwrap().get_links();
        let topology = Topology::from_members(8, &links[1..], caldera_system::NodeSet::from_count(8), leader).unwrap();
        common::run_group(&topology, |communicator, pool| {
            let (mut message, mut incoming) = (vec![communicator.get_rank() as u8], vec![Vec::new(); 8]);
            communicator.gather(pool, &message, &mut incoming).unwrap();
            assert!(communicator.get_rank() != leader || incoming.concat() == Vec::from_iter(0..8));
            communicator.broadcast(pool, &mut message).unwrap();
            assert_eq!(message, [leader as u8]);
            let mut values = vec![1; 64];
            communicator.all_reduce(pool, &mut values).unwrap();
            assert_eq!(values, [8; 64]);
        });
    }
}
