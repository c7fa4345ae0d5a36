//! One rank against recorded peers.

mod common;

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use caldera_collective::{
    CollectiveError, Communicator, CommunicatorOptions, LinkEmulation, LinkError, LinkRecording, ReplayScript,
    ReplayedPeers, Topology, TopologyKind, Wait, connect_recorded_group,
};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};
use common::{EPOCH, compute_sum, generate_graph, generate_values, run_ranks};

const TIMEOUT: Duration = Duration::from_secs(60);

fn record_rank(
    topology: &Topology,
    rank: usize,
    run: impl Fn(&mut Communicator, &ThreadPool) + Sync,
) -> Vec<LinkRecording> {
    let (recorder, group) = connect_recorded_group(topology, rank).unwrap();
    run_ranks(group, run);
    recorder.take_recordings().unwrap()
}

fn connect_rank(
    topology: &Topology,
    rank: usize,
    latency_us: f64,
    timeout: Duration,
) -> (ReplayedPeers, Communicator, ThreadPool) {
    let (topology, emulation) = (topology.clone(), LinkEmulation { latency_us, jitter_us: 0.0, gbps: None });
    let options = CommunicatorOptions { rank, topology, epoch: EPOCH, emulation, wait_policy: WaitPolicy::Park };
    let (peers, links) = ReplayedPeers::connect_links(&options, timeout).unwrap();
    (peers, Communicator::new(options, links).unwrap(), ThreadPool::new(&PoolOptions::with_parked_threads(2)))
}

/// Runs an all-reduce with `schedule`, and asserts its sum.
fn check_all_reduce(communicator: &mut Communicator, pool: &ThreadPool, schedule: &str, value_count: usize) {
    let mut values = generate_values(1, communicator.get_rank(), value_count);
    communicator.force_schedule(Some(schedule)).unwrap();
    communicator.all_reduce(pool, &mut values).unwrap();
    assert!(values == compute_sum(1, communicator.get_rank_count(), value_count), "schedule {schedule}");
}

fn check_operations(communicator: &mut Communicator, pool: &ThreadPool) {
    communicator.list_schedules().iter().for_each(|schedule| check_all_reduce(communicator, pool, schedule, 1000));
    let row_bounds = Vec::from_iter(0..=communicator.get_rank_count());
    common::check_all_gather((communicator, pool), &row_bounds, Wait::BLOCKING);
}

#[test]
fn every_schedule_replays_on_every_topology() {
    let kinds = [TopologyKind::Mesh, TopologyKind::Cliques, TopologyKind::Cube, TopologyKind::Ring];
    for topology in kinds.map(|kind| kind.build_topology(8).unwrap()).into_iter().chain((0..4).map(generate_graph)) {
        for rank in [0, topology.get_rank_count() / 2] {
            let script = ReplayScript::new(record_rank(&topology, rank, check_operations));
            let (peers, mut communicator, pool) = connect_rank(&topology, rank, 20.0, TIMEOUT);
            for step_id in [4, 9] {
                peers.begin_step(step_id, &script);
                communicator.begin_step(step_id).unwrap();
                check_operations(&mut communicator, &pool);
            }
        }
    }
}

#[test]
fn channels_replay_in_any_order_with_frames_larger_than_the_socket_buffers() {
    const VALUE_COUNT: usize = 3 << 20;
    let topology = Topology::mesh(2).unwrap();
    let reduce_channels = |communicator: &mut Communicator, pool: &ThreadPool, channels: [usize; 2]| {
        for channel in channels {
            let mut values = generate_values(channel as u64, communicator.get_rank(), VALUE_COUNT);
            assert_eq!(communicator.poll_all_reduce(pool, channel, &mut values, Wait::BLOCKING), Ok(()).into());
            assert!(values == compute_sum(channel as u64, 2, VALUE_COUNT), "channel {channel}");
        }
    };
    let script =
        ReplayScript::new(record_rank(&topology, 1, |communicator, pool| reduce_channels(communicator, pool, [0, 1])));
    let (peers, mut communicator, pool) = connect_rank(&topology, 1, 0.0, TIMEOUT);
    for (step_id, channels) in (1..).zip([[1, 0], [1, 0], [0, 1]]) {
        peers.begin_step(step_id, &script);
        communicator.begin_step(step_id).unwrap();
        reduce_channels(&mut communicator, &pool, channels);
    }
}

#[test]
fn replay_takes_the_latency_of_every_round_that_the_result_depends_on() {
    const LATENCY: Duration = Duration::from_millis(50);
    let (mesh, cliques) = (Topology::mesh(8).unwrap(), Topology::cliques(8).unwrap());
    // Rank 0 is the root of the tree, so it does not wait for the second round.
    for (topology, schedule, rank, round_count) in
        [(&mesh, "scatter-8", 3, 2), (&cliques, "scatter-8", 3, 4), (&mesh, "tree", 3, 2), (&mesh, "tree", 0, 1)]
    {
        let recordings =
            record_rank(topology, rank, |communicator, pool| check_all_reduce(communicator, pool, schedule, 512));
        let (peers, mut communicator, pool) = connect_rank(topology, rank, LATENCY.as_secs_f64() * 1e6, TIMEOUT);
        peers.begin_step(0, &ReplayScript::new(recordings));
        std::thread::sleep(LATENCY);
        let start = Instant::now();
        check_all_reduce(&mut communicator, &pool, schedule, 512);
        assert!(start.elapsed() >= round_count * LATENCY, "{schedule} took {:?} on rank {rank}", start.elapsed());
    }
}

#[test]
fn missing_frame_fails_its_link_after_the_timeout() {
    let topology = Topology::mesh(3).unwrap();
    let mut recordings =
        record_rank(&topology, 0, |communicator, pool| check_all_reduce(communicator, pool, "direct", 64));
    recordings[1].received_frames.clear();
    let (peers, mut communicator, pool) = connect_rank(&topology, 0, 0.0, Duration::from_millis(100));
    peers.begin_step(0, &ReplayScript::new(recordings));
    communicator.force_schedule(Some("direct")).unwrap();
    let expected = CollectiveError::Link { peer_rank: 2, error: LinkError::Io(ErrorKind::TimedOut) };
    assert_eq!(communicator.all_reduce(&pool, &mut [0; 64]), Err(expected));
}
