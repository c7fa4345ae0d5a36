//! Every operation on real sockets, against results computed without the crate.

mod common;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use caldera_collective::{
    CHANNEL_COUNT, CollectiveError, LinkEmulation, LinkModel, Topology, TopologyError, TopologyKind, Wait,
    connect_local_group,
};
use caldera_system::{NodeSet, WaitPolicy};
use common::{compute_sum, create_rng, generate_graph, generate_values, run_group, run_ranks};
use rand::RngExt;

fn check_every_schedule(topology: &Topology, seed: u64) {
    let rank_count = topology.get_rank_count();
    run_group(topology, |communicator, pool| {
        let mut size_rng = create_rng(seed);
        let mut delay_rng = create_rng(seed + 1 + communicator.get_rank() as u64);
        for name in communicator.list_schedules() {
            communicator.force_schedule(Some(&name)).unwrap();
            for value_count in [0, 1, size_rng.random_range(2..700), size_rng.random_range(700..12_000)] {
                // The delay shuffles the order in which frames arrive.
                std::thread::sleep(Duration::from_micros(delay_rng.random_range(0..300)));
                let mut values = generate_values(seed, communicator.get_rank(), value_count);
                communicator.all_reduce(pool, &mut values).unwrap();
                assert!(values == compute_sum(seed, rank_count, value_count), "{topology:?} {name} {value_count}");
            }
        }
    });
}

#[test]
fn every_schedule_sums_exactly_on_named_topologies() {
    for kind in TopologyKind::ALL {
        for rank_count in (1..=16).chain([24, 32]) {
            check_every_schedule(&kind.build_topology(rank_count).unwrap(), rank_count as u64);
        }
    }
}

#[test]
fn every_schedule_sums_exactly_on_random_graphs() {
    (0..24).for_each(|seed| check_every_schedule(&generate_graph(seed), seed));
}

#[test]
fn every_operation_works_without_any_one_rank() {
    for (kind, absent_rank) in TopologyKind::ALL.into_iter().flat_map(|kind| [0, 3, 7].map(|rank| (kind, rank))) {
        let members = NodeSet::from_count(8).without(absent_rank);
        let (topology, leader) =
            (kind.build_topology(8).unwrap().select_members(members).unwrap(), members.first().unwrap());
        let absent_values = generate_values(1, absent_rank, 5000);
        let expected: Vec<_> =
            compute_sum(1, 8, 5000).iter().zip(absent_values).map(|(sum, value)| sum.wrapping_sub(value)).collect();
        run_group(&topology, |communicator, pool| {
            let rank = communicator.get_rank();
            communicator.calibrate(pool).unwrap();
            for name in communicator.list_schedules() {
                communicator.force_schedule(Some(&name)).unwrap();
                let mut values = generate_values(1, rank, 5000);
                communicator.all_reduce(pool, &mut values).unwrap();
                assert!(values == expected, "{kind} {name} without {absent_rank}");
            }
            let mut message = vec![rank as u8];
            communicator.broadcast(pool, &mut message).unwrap();
            assert_eq!(message, [leader as u8]);
            let messages: Vec<_> =
                (0..8).map(|source| vec![source as u8; usize::from(source != absent_rank)]).collect();
            let mut incoming = vec![vec![9]; 8];
            communicator.exchange(pool, &vec![vec![rank as u8]; 8], &mut incoming).unwrap();
            assert_eq!(incoming, messages);
            incoming.fill(vec![9]);
            communicator.gather(pool, &[rank as u8], &mut incoming).unwrap();
            assert!(rank != leader || incoming == messages);
        });
    }
    let ends = NodeSet::from_node(0).with(2);
    assert_eq!(Topology::ring(4).unwrap().select_members(ends), Err(TopologyError::Disconnected(2)));
}

fn create_message(source: usize, destination: usize, byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| (index * 7 + index / 251 + source * 16 + destination) as u8).collect()
}

#[test]
fn byte_messages_reach_their_destinations() {
    let named = TopologyKind::ALL
        .into_iter()
        .flat_map(|kind| [1, 2, 7, 8, 16].map(|count| kind.build_topology(count).unwrap()));
    for topology in named.chain((0..8).map(generate_graph)) {
        let rank_count = topology.get_rank_count();
        let create = |source, destination| create_message(source, destination, (source + 2 * destination) % 5 * 20_011);
        run_group(&topology, |communicator, pool| {
            let rank = communicator.get_rank();
            let mut incoming = vec![vec![9]; rank_count];
            let outgoing: Vec<_> = (0..rank_count).map(|destination| create(rank, destination)).collect();
            communicator.exchange(pool, &outgoing, &mut incoming).unwrap();
            assert!(incoming.iter().enumerate().all(|(source, message)| *message == create(source, rank)));
            for byte_count in [0, 100_000, 5] {
                let mut message = create_message(rank, 0, byte_count + rank);
                communicator.broadcast(pool, &mut message).unwrap();
                assert!(message == create_message(0, 0, byte_count));
            }
            communicator.gather(pool, &create(rank, 3), if rank == 0 { &mut incoming } else { &mut [] }).unwrap();
            assert!(rank > 0 || incoming.iter().enumerate().all(|(source, message)| *message == create(source, 3)));
        });
    }
}

#[test]
fn exchange_forwards_64_megabytes_in_both_directions() {
    let create = |source: usize, destination: usize| {
        vec![source as u8; if source.abs_diff(destination) == 2 { 64 << 20 } else { 0 }]
    };
    run_group(&Topology::from_links(3, &[(0, 1), (1, 2)]).unwrap(), |communicator, pool| {
        let rank = communicator.get_rank();
        let mut incoming = vec![Vec::new(); 3];
        communicator.exchange(pool, &[0, 1, 2].map(|destination| create(rank, destination)), &mut incoming).unwrap();
        assert!(incoming == [0, 1, 2].map(|source| create(source, rank)));
    });
}

/// The socket buffers hold a fraction of one frame, so every send is partial.
#[test]
fn ranks_advance_channels_in_different_orders_on_full_socket_buffers() {
    for (seed, kind) in (0..).zip(TopologyKind::ALL) {
        let topology = kind.build_topology(6).unwrap();
        let links = caldera_collective::connect_local_links(&topology, true).unwrap();
        for link in links.iter().flatten() {
            socket2::SockRef::from(&link.stream).set_send_buffer_size(4096).unwrap();
        }
        let emulation = LinkEmulation { latency_us: 20.0 * (seed % 2) as f64, jitter_us: 0.0, gbps: None };
        run_ranks(common::create_communicators(&topology, links, emulation), |communicator, pool| {
            let (rank, mut rng) = (communicator.get_rank(), create_rng(seed));
            let mut order_rng = create_rng(seed << 8 | rank as u64);
            for (step_id, schedule) in (1..7).zip(communicator.list_schedules().iter().cycle()) {
                communicator.broadcast(pool, &mut vec![0; 10_000]).unwrap();
                communicator.begin_step(step_id).unwrap();
                communicator.force_schedule(Some(schedule)).unwrap();
                // For each channel, the seeds and values of its remaining all-reduces.
                let mut channels = [(); CHANNEL_COUNT].map(|()| {
                    let cases = [(); 3].map(|()| (rng.random_range(0..1000), 1 << rng.random_range(0..17)));
                    cases.map(|(seed, value_count)| (seed, generate_values(seed, rank, value_count))).to_vec()
                });
                while channels.iter().any(|operations| !operations.is_empty()) {
                    let first_channel = order_rng.random_range(0..CHANNEL_COUNT);
                    for channel in (first_channel..CHANNEL_COUNT).chain(0..first_channel) {
                        while let Some((seed, values)) = channels[channel].last_mut()
                            && communicator
                                .poll_all_reduce(pool, channel, values, Wait::None)
                                .map(Result::unwrap)
                                .is_ready()
                        {
                            assert!(*values == compute_sum(*seed, 6, values.len()));
                            channels[channel].pop();
                        }
                    }
                    communicator
                        .poll_links(pool, if order_rng.random() { Wait::BLOCKING } else { Wait::None })
                        .unwrap();
                }
            }
        });
    }
}

/// In step 1 each rank starts other operations than its peers, and abandons them with partly written frames.
#[test]
fn a_new_step_discards_the_frames_of_an_abandoned_one() {
    let topology = Topology::mesh(3).unwrap();
    let links = caldera_collective::connect_local_links(&topology, true).unwrap();
    for link in links.iter().flatten() {
        socket2::SockRef::from(&link.stream).set_send_buffer_size(4096).unwrap();
    }
    run_ranks(common::create_communicators(&topology, links, LinkEmulation::default()), |communicator, pool| {
        let rank = communicator.get_rank();
        communicator.force_schedule(Some("direct")).unwrap();
        communicator.begin_step(1).unwrap();
        for channel in 0..rank {
            let mut values = generate_values(1, rank, 20_000 * rank);
            assert!(communicator.poll_all_reduce(pool, channel, &mut values, Wait::None).is_pending());
        }
        let mut message = vec![rank as u8];
        communicator.broadcast(pool, &mut message).unwrap();
        assert_eq!(message, [0]);
        communicator.begin_step(2).unwrap();
        let mut values = generate_values(2, rank, 500);
        assert_eq!(communicator.poll_all_reduce(pool, 0, &mut values, Wait::BLOCKING), Poll::Ready(Ok(())));
        assert!(values == compute_sum(2, 3, 500));
    });
}

#[test]
fn times_attribute_the_wait_for_a_late_rank_to_skew() {
    const DELAY: Duration = Duration::from_millis(400);
    let emulation = LinkEmulation { latency_us: 5_000.0, jitter_us: 0.0, gbps: None };
    let group = connect_local_group(&Topology::mesh(2).unwrap(), emulation, WaitPolicy::Park);
    let times = run_ranks(group, |communicator, pool| {
        communicator.calibrate(pool).unwrap();
        communicator.take_times();
        std::thread::sleep(DELAY * communicator.get_rank() as u32);
        communicator.all_reduce(pool, &mut [1000; 3200]).unwrap();
        communicator.take_times()
    });
    let threshold_ns = DELAY.as_nanos() as u64 / 2;
    assert!(times[0].latency_ns >= 5_000_000 && times[0].skew_ns > threshold_ns, "{times:?}");
    assert!(times[1].skew_ns < threshold_ns && times[1].cpu_ns > 0, "{times:?}");
    // 11 bits for each value, and headers.
    assert!(times.iter().all(|times| (4400..4800).contains(&times.sent_byte_count)), "{times:?}");
}

#[test]
fn calibration_gives_all_ranks_one_model_that_includes_the_emulated_latency() {
    for topology in [Topology::cliques(8).unwrap(), generate_graph(3)] {
        let emulation = LinkEmulation { latency_us: 300.0, jitter_us: 0.0, gbps: Some(80.0) };
        let models = run_ranks(connect_local_group(&topology, emulation, WaitPolicy::Park), |communicator, pool| {
            communicator.calibrate(pool).unwrap();
            let mut values = generate_values(1, communicator.get_rank(), 50_000);
            communicator.all_reduce(pool, &mut values).unwrap();
            assert!(values == compute_sum(1, topology.get_rank_count(), 50_000));
            assert!(
                communicator.get_monitor().get_links().iter().all(|link| link.latency_us >= 300.0 && link.gbps > 0.0)
            );
            communicator.get_link_model()
        });
        assert!(models.iter().all(|model| *model == models[0] && model.latency_us >= 300.0), "{models:?}");
    }
}

#[test]
fn recalibration_keeps_the_model_and_measures_only_the_links_of_new_ranks() {
    let group = connect_local_group(&Topology::mesh(3).unwrap(), LinkEmulation::default(), WaitPolicy::Park);
    run_ranks(group, |communicator, pool| {
        let (rank, model) =
            (communicator.get_rank(), LinkModel { gbps: 3.25, thread_count: 9, ..LinkModel::default() });
        communicator.recalibrate(pool, Some(model).filter(|_| rank != 0)).unwrap();
        assert_eq!(communicator.get_link_model(), LinkModel { thread_count: 1, ..model });
        for link in communicator.get_monitor().get_links() {
            assert_eq!(link.gbps > 0.0, rank == 0 || link.peer_rank == 0);
        }
    });
}

#[test]
fn reported_throughput_is_at_most_twice_the_emulated_bandwidth() {
    let emulation = LinkEmulation { latency_us: 500.0, jitter_us: 0.0, gbps: Some(1.0) };
    run_ranks(connect_local_group(&Topology::mesh(4).unwrap(), emulation, WaitPolicy::Park), |communicator, pool| {
        communicator.calibrate(pool).unwrap();
        let links = communicator.get_monitor().get_links();
        assert!(links.iter().all(|link| link.gbps > 0.0 && link.gbps <= 2.0), "{links:?}");
    });
}

#[test]
fn no_frame_is_used_before_its_due_time() {
    // 20 ms of latency, and 40 ms for two frames of 250,000 bytes that queue on one link.
    let emulation = LinkEmulation { latency_us: 20_000.0, jitter_us: 0.0, gbps: Some(0.1) };
    let group = connect_local_group(&Topology::mesh(2).unwrap(), emulation, WaitPolicy::Park);
    let start = Instant::now();
    let durations = run_ranks(group, |communicator, pool| {
        (0..2).for_each(|_| communicator.broadcast(pool, &mut vec![0; 250_000]).unwrap());
        start.elapsed()
    });
    assert!(durations[1] >= Duration::from_millis(60), "{durations:?}");
}

#[test]
fn idle_callback_runs_until_it_returns_false_and_counters_match() {
    let emulation = LinkEmulation { latency_us: 200_000.0, jitter_us: 0.0, gbps: None };
    let links = run_ranks(
        connect_local_group(&Topology::mesh(2).unwrap(), emulation, WaitPolicy::Spin),
        |communicator, pool| {
            let call_counts: Vec<_> = (0..pool.get_thread_count()).map(|_| AtomicUsize::new(0)).collect();
            let idle = |thread_index: usize| call_counts[thread_index].fetch_add(1, Ordering::Relaxed) < 9;
            // The rank that starts an all-reduce first waits for the whole latency.
            assert_eq!(communicator.poll_all_reduce(pool, 0, &mut [1], Wait::Blocking(&idle)), Poll::Ready(Ok(())));
            let call_counts: Vec<_> = call_counts.into_iter().map(AtomicUsize::into_inner).collect();
            (call_counts, communicator.get_monitor().get_links()[0])
        },
    );
    assert!(links.iter().any(|(call_counts, link)| call_counts.iter().all(|&count| count == 10) && link.wait_ns > 0));
    let (first, second) = (links[0].1, links[1].1);
    assert_eq!(
        (first.sent_frame_count, first.sent_byte_count),
        (second.received_frame_count, second.received_byte_count)
    );
    assert_eq!(first.sent_frame_count, 1);
}

/// The paused rank has neither forwarded the first broadcast nor sent its part of the first reduction. It is on the only
/// shortest path to some ranks of the ring.
#[test]
fn the_other_ranks_abandon_a_step_and_continue_without_a_paused_rank() {
    for (kind, paused_rank) in TopologyKind::ALL.into_iter().flat_map(|kind| [1, 4, 7].map(|rank| (kind, rank))) {
        let group = connect_local_group(&kind.build_topology(8).unwrap(), LinkEmulation::default(), WaitPolicy::Park);
        let (monitors, resumed) =
            (Vec::from_iter(group.iter().map(|rank| rank.get_monitor())), std::sync::Barrier::new(2));
        let value_count = 600_000;
        run_ranks(group, |communicator, pool| {
            let (rank, mut step_id) = (communicator.get_rank(), 0);
            if rank == paused_rank {
                resumed.wait();
            }
            while step_id < 3 {
                let mut message = vec![step_id + 1];
                if rank == 0 {
                    communicator.set_excluded_rank(Some(paused_rank).filter(|_| step_id == 1)).unwrap();
                }
                communicator.broadcast(pool, &mut message).unwrap();
                step_id = message[0];
                let excluded_rank = Some(paused_rank).filter(|_| step_id == 2);
                communicator.set_excluded_rank(excluded_rank).unwrap();
                communicator.begin_step(step_id.into()).unwrap();
                let mut values = generate_values(step_id.into(), rank, value_count);
                let result = std::thread::scope(|scope| {
                    if (rank, step_id) == (0, 1) {
                        scope.spawn(|| {
                            std::thread::sleep(Duration::from_millis(30));
                            monitors.iter().for_each(|monitor| monitor.abandon_step(1));
                        });
                    }
                    (excluded_rank != Some(rank)).then(|| communicator.all_reduce(pool, &mut values))
                });
                match (step_id, result) {
                    (1, result) => assert_eq!(result, Some(Err(CollectiveError::StepAbandoned))),
                    (_, None) => {}
                    (_, Some(result)) => {
                        let absent_values =
                            excluded_rank.map(|rank| generate_values(step_id.into(), rank, value_count));
                        values
                            .iter_mut()
                            .zip(absent_values.into_iter().flatten())
                            .for_each(|(sum, value)| *sum = sum.wrapping_add(value));
                        assert!(
                            result.is_ok() && values == compute_sum(step_id.into(), 8, value_count),
                            "{kind} {result:?}"
                        );
                        communicator.gather(pool, &[], &mut vec![Vec::new(); 8]).unwrap();
                    }
                }
                if (rank, step_id) == (0, 2) {
                    resumed.wait();
                }
            }
            // The links stay open until every rank has finished.
            communicator.broadcast(pool, &mut Vec::new()).unwrap();
            communicator.exchange(pool, &vec![Vec::new(); 8], &mut vec![Vec::new(); 8]).unwrap();
        });
    }
}
