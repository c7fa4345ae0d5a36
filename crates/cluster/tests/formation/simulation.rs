//! Seeded schedules of crashes, pauses and cuts on groups of up to 8 nodes, with virtual time.

use caldera_cluster::formation::HEARTBEAT_INTERVAL_NS;
use caldera_cluster::formation::{CableFault, ChannelId, ChannelKind, EndCause, Epoch};
use caldera_system::NodeSet;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{CaughtUpRule, Connection, Event, IDENTITY, LOST_WRITE, World};

const STEP_MS: u64 = 10;
const HALT_LIMIT_MS: u64 = 2000;
const RECOVERY_LIMIT_MS: u64 = 2500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum FaultKind {
    Pause {
        rank: usize,
    },
    /// The process is absent, and then restarts. After a power loss its connections are not closed.
    Crash {
        rank: usize,
        is_power_loss: bool,
    },
    /// The process restarts with another model, and later with the right one.
    Mismatch {
        rank: usize,
    },
    /// Nothing arrives at `side`, not even the end of the stream.
    Cut {
        connection: usize,
        side: usize,
    },
    /// Nothing passes between `side` and the other nodes.
    Partition {
        side: NodeSet,
    },
    Instant(Event),
}

#[derive(Clone, Copy, Debug)]
struct Fault {
    kind: FaultKind,
    start_ms: u64,
    end_ms: u64,
}

struct Simulation {
    seed: u64,
    world: World,
    random: ChaCha8Rng,
    faults: Vec<Fault>,
    now_ms: u64,
    next_tick_ms: Vec<u64>,
    events: Vec<Event>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rank_count = random.random_range(2..=8);
        let pairs = (0..rank_count).flat_map(|high| (0..high).map(move |low| (low, high)));
        let cables: Vec<_> = pairs.filter(|&(low, high)| low + 1 == high || random.random_bool(0.3)).collect();
        Self::with_world(seed, World::new(rank_count, &cables, 0), random)
    }

    /// Returns a serving group of 3 to 8 nodes with `max_missing_nodes = 1`, whose cables include a ring.
    fn start_tolerant_group(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rank_count = random.random_range(3..=8);
        let pairs = (0..rank_count).flat_map(|high| (0..high).map(move |low| (low, high)));
        let is_in_ring = |low: usize, high: usize| [1, rank_count - 1].contains(&(high - low));
        let cables: Vec<_> = pairs.filter(|&(low, high)| is_in_ring(low, high) || random.random_bool(0.3)).collect();
        let mut simulation = Self::with_world(seed, World::new(rank_count, &cables, 1), random);
        simulation.run_until(1000);
        assert!(simulation.world.is_group_serving(), "seed {seed}");
        simulation
    }

    /// Returns a serving mesh of 5 to 8 nodes with `max_missing_nodes = 2`.
    fn start_group_for_two_absences(seed: u64) -> Self {
        let world = World::with_mesh_cables(5 + seed as usize % 4, 2);
        let mut simulation = Self::with_world(seed, world, ChaCha8Rng::seed_from_u64(seed));
        simulation.run_until(1000);
        assert!(simulation.world.is_group_serving(), "seed {seed}");
        simulation
    }

    fn with_world(seed: u64, world: World, mut random: ChaCha8Rng) -> Self {
        let rank_count = world.processes.len();
        let next_tick_ms = (0..rank_count).map(|_| random.random_range(0..200)).collect();
        Self { seed, events: world.list_progress_events(), world, random, faults: Vec::new(), now_ms: 0, next_tick_ms }
    }

    fn draw_fault(&mut self) -> Fault {
        let random = &mut self.random;
        let rank = random.random_range(0..self.world.processes.len());
        let (connection, side) = (random.random_range(0..self.world.connections.len()), random.random_range(0..2));
        let kind = match random.random_range(0..7 + 3 * self.world.max_missing_count) {
            0 => FaultKind::Pause { rank },
            1 => FaultKind::Crash { rank, is_power_loss: random.random() },
            2 => FaultKind::Mismatch { rank },
            3 | 4 => FaultKind::Cut { connection, side },
            5 => FaultKind::Instant(Event::Reset { connection, side }),
            6 => FaultKind::Instant(Event::Fail { rank }),
            7 => FaultKind::Instant(Event::LoseStore { rank }),
            8 => FaultKind::Partition { side: NodeSet::from_node(rank) },
            _ => FaultKind::Partition { side: NodeSet::from_count(self.world.processes.len() / 2) },
        };
        // Half of the faults start during the recovery from the previous one.
        let previous_end_ms = self.faults.last().map_or(0, |fault| fault.end_ms);
        let start_ms = match random.random() {
            true => previous_end_ms + random.random_range(0..20) * STEP_MS,
            false => random.random_range(0..300) * STEP_MS,
        };
        Fault { kind, start_ms, end_ms: start_ms + random.random_range(1..300) * STEP_MS }
    }

    fn is_active(&self, predicate: impl Fn(FaultKind) -> bool) -> bool {
        self.faults.iter().any(|fault| (fault.start_ms..fault.end_ms).contains(&self.now_ms) && predicate(fault.kind))
    }

    fn is_running(&self, rank: usize) -> bool {
        !self.is_active(|kind| matches!(kind, FaultKind::Pause { rank: other } | FaultKind::Crash { rank: other, .. } if other == rank))
    }

    fn can_receive(&self, connection: usize, side: usize) -> bool {
        self.is_running(self.world.connections[connection].ranks[side])
            && !self.is_active(|kind| kind == FaultKind::Cut { connection, side })
            && !self.is_active(|kind| {
                let [a, b] = self.world.connections[connection].ranks;
                matches!(kind, FaultKind::Partition { side } if side.contains(a) != side.contains(b))
            })
    }

    fn is_possible(&self, event: Event) -> bool {
        self.world.is_enabled(event)
            && match event {
                Event::Connect { connection } => self.can_receive(connection, 0) && self.can_receive(connection, 1),
                Event::Receive { connection, side } => self.can_receive(connection, side),
                Event::Prepare { rank } | Event::Join { rank } | Event::CopyStore { rank } | Event::Tick { rank } => {
                    self.is_running(rank)
                }
                _ => true,
            }
    }

    fn apply_if_possible(&mut self, event: Event) -> bool {
        let is_possible = self.is_possible(event);
        if is_possible {
            self.world.apply_event(event);
        }
        is_possible
    }

    fn apply_fault_edges(&mut self) {
        for Fault { kind, start_ms, end_ms } in self.faults.clone() {
            let (is_start, is_end) = (start_ms == self.now_ms, end_ms == self.now_ms);
            let (rank, mut identity) = match kind {
                FaultKind::Instant(event) if is_start => {
                    self.apply_if_possible(event);
                    continue;
                }
                FaultKind::Crash { rank, is_power_loss } if is_end || (is_start && !is_power_loss) => (rank, IDENTITY),
                FaultKind::Mismatch { rank } if is_start || is_end => (rank, IDENTITY),
                _ => continue,
            };
            if self.is_active(|kind| kind == FaultKind::Mismatch { rank }) {
                identity += 1 + rank as u64;
            }
            let has_empty_disk = self.random.random_bool(0.3);
            self.world.apply_event(Event::Restart { rank, has_empty_disk, identity });
        }
    }

    fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            self.world.now_ns = self.now_ms * 1_000_000;
            self.apply_fault_edges();
            for rank in 0..self.world.processes.len() {
                if self.now_ms >= self.next_tick_ms[rank] && self.apply_if_possible(Event::Tick { rank }) {
                    self.next_tick_ms[rank] = self.now_ms + HEARTBEAT_INTERVAL_NS / 1_000_000;
                }
            }
            // Each event is delayed at random, by up to three steps.
            let probability = if (self.now_ms / STEP_MS).is_multiple_of(4) { 1.0 } else { 0.5 };
            let mut events: Vec<_> =
                self.events.iter().copied().filter(|&event| self.world.is_enabled(event)).collect();
            events.shuffle(&mut self.random);
            for event in events {
                while self.random.random_bool(probability) && self.apply_if_possible(event) {}
            }
            self.check_invariants();
            self.now_ms += STEP_MS;
        }
    }

    /// Returns whether `epoch` needs the node or the connection that `kind` has made fail.
    fn is_affected(&self, epoch: &Epoch, kind: FaultKind) -> bool {
        let members = epoch.members;
        match kind {
            FaultKind::Pause { rank } | FaultKind::Crash { rank, .. } | FaultKind::Mismatch { rank } => {
                members.contains(rank)
            }
            FaultKind::Cut { connection, .. } => {
                let Connection { ranks, kind, .. } = *self.world.connections[connection];
                ranks.iter().all(|&rank| members.contains(rank))
                    && (kind == ChannelKind::Control || !epoch.disabled_cables.contains(&ranks.into()))
            }
            FaultKind::Partition { side } => !members.is_subset(side) && !(members & side).is_empty(),
            FaultKind::Instant(_) => false,
        }
    }

    fn check_invariants(&self) {
        let Self { seed, world, faults, now_ms, .. } = self;
        if world.caught_up_rule == CaughtUpRule::AtSync {
            assert_eq!(world.violation, None, "seed {seed} at {now_ms} ms: {faults:?}");
        }
        let is_overdue = |fault: &&Fault| (fault.start_ms + HALT_LIMIT_MS..fault.end_ms).contains(now_ms);
        for fault in faults.iter().filter(is_overdue) {
            for (rank, formation) in world.processes.iter().map(|process| &process.formation).enumerate() {
                // Paused nodes are included: they must have no lease at the instant at which they wake.
                let is_late = formation.has_lease(world.get_clock_ns(rank))
                    && self.is_affected(world.get_epoch(rank).unwrap(), fault.kind);
                assert!(
                    !is_late,
                    "seed {seed}: rank {rank} has a lease at {now_ms} ms, despite {fault:?} of {faults:?}"
                );
            }
        }
    }

    /// Runs `fault_count` random faults, and returns the time at which the last one ends.
    fn run_random_faults(&mut self, fault_count: u64) -> u64 {
        for _ in 0..fault_count {
            let fault = self.draw_fault();
            self.faults.push(fault);
        }
        let offset_ms = self.now_ms;
        for fault in &mut self.faults {
            (fault.start_ms, fault.end_ms) = (fault.start_ms + offset_ms, fault.end_ms + offset_ms);
        }
        let healed_ms = self.faults.iter().map(|fault| fault.end_ms).max().unwrap();
        self.run_until(healed_ms);
        healed_ms
    }
}

fn run_seeds(seed_count: u64, run_seed: impl Fn(u64) + Sync) {
    let thread_count = caldera_cluster::resources::get_core_count().min(8);
    std::thread::scope(|scope| {
        for first_seed in 0..thread_count as u64 {
            let run_seed = &run_seed;
            scope.spawn(move || (first_seed..seed_count).step_by(thread_count).for_each(run_seed));
        }
    });
}

#[test]
fn faults_halt_the_group_in_time_and_it_forms_again() {
    run_seeds(4000, |seed| {
        let mut simulation = Simulation::new(seed);
        let healed_ms = simulation.run_random_faults(1 + seed % 5);
        simulation.run_until(healed_ms + RECOVERY_LIMIT_MS);
        let epoch = simulation.world.get_epoch(0).cloned();
        assert!(simulation.world.is_group_serving(), "seed {seed}: {:?}", simulation.faults);
        simulation.run_until(healed_ms + RECOVERY_LIMIT_MS + HALT_LIMIT_MS);
        assert_eq!(simulation.world.get_epoch(0), epoch.as_ref(), "seed {seed}: an epoch ended without a fault");
    });
}

#[test]
fn pauses_of_half_a_second_end_no_epoch() {
    run_seeds(500, |seed| {
        let mut simulation = Simulation::new(seed);
        simulation.run_until(1000);
        assert!(simulation.world.is_group_serving(), "seed {seed}");
        let epoch = simulation.world.get_epoch(0).cloned();
        for start_ms in [1000, 2200, 3400] {
            let kind = FaultKind::Pause { rank: simulation.random.random_range(0..simulation.world.processes.len()) };
            simulation.faults.push(Fault {
                kind,
                start_ms,
                end_ms: start_ms + simulation.random.random_range(200..=500),
            });
        }
        simulation.run_until(6000);
        assert_eq!(simulation.world.get_epoch(0), epoch.as_ref(), "seed {seed}: {:?}", simulation.faults);
    });
}

#[test]
fn new_configuration_does_not_wait_for_a_disabled_cable() {
    for seed in 0..50 {
        let mut simulation = Simulation::start_tolerant_group(seed);
        let connection = simulation.world.connections.iter().position(|link| link.kind == ChannelKind::Cable).unwrap();
        let cut_side = |side| Fault { kind: FaultKind::Cut { connection, side }, start_ms: 1000, end_ms: u64::MAX / 2 };
        simulation.faults.extend([0, 1].map(cut_side));
        simulation.run_until(4000);
        let all_nodes = simulation.world.get_all_nodes();
        assert_eq!(simulation.world.find_serving_members(), Some(all_nodes), "seed {seed}");
        for rank in all_nodes {
            simulation.world.apply_event(Event::Fail { rank });
            let previous = simulation.world.processes[rank].clone();
            simulation.world.continue_process(rank, &previous, |nodes| nodes);
        }
        simulation.run_until(4500);
        assert_eq!(simulation.world.find_serving_members(), Some(all_nodes), "seed {seed}");
    }
}

#[test]
fn new_configuration_leaves_out_no_end_of_a_cable_that_has_just_been_cut() {
    for seed in 0..50 {
        let mut simulation = Simulation::start_tolerant_group(seed);
        let connection = simulation.world.connections.iter().position(|link| link.kind == ChannelKind::Cable).unwrap();
        let cut_side = |side| Fault { kind: FaultKind::Cut { connection, side }, start_ms: 1000, end_ms: u64::MAX / 2 };
        simulation.faults.extend([0, 1].map(cut_side));
        simulation.run_until(1100);
        let all_nodes = simulation.world.get_all_nodes();
        for rank in all_nodes {
            simulation.world.apply_event(Event::Fail { rank });
            let previous = simulation.world.processes[rank].clone();
            simulation.world.continue_process(rank, &previous, |nodes| nodes);
        }
        // Calls are held for 1,500 ms.
        let first_members = (1100..2300).step_by(10).find_map(|time_ms| {
            simulation.run_until(time_ms);
            simulation.world.find_serving_members()
        });
        assert_eq!(first_members, Some(all_nodes), "seed {seed}");
    }
}

/// All cables of node 2 have been repaired, and their ends announce them as recovering until they serve.
#[test]
fn epoch_that_needs_recovering_cables_outlasts_its_formation() {
    run_seeds(200, |seed| {
        let world = World::with_mesh_cables(3, 0);
        let mut simulation = Simulation::with_world(seed, world, ChaCha8Rng::seed_from_u64(seed));
        simulation.run_until(1000);
        let expected_counter = simulation.world.get_epoch(0).unwrap().counter + 1;
        for (rank, peers) in [(1, &[2][..]), (2, &[0, 1])] {
            let faults = Vec::from_iter(peers.iter().map(|&peer| (peer, CableFault::Recovering)));
            simulation.world.run_handler(rank, |formation, now_ns| formation.handle_cable_faults(&faults, now_ns));
        }
        simulation.world.apply_event(Event::Fail { rank: 0 });
        simulation.run_until(3000);
        assert_eq!(simulation.world.get_epoch(0).map(|epoch| epoch.counter), Some(expected_counter), "seed {seed}");
    });
}

/// TCP delivers nothing until the third retransmission, and doubles its timeout after each one.
/// Returns the number of seeds in which that ends the epoch. Another one must then follow.
fn count_epochs_ended_by_three_losses(retransmission_timeout_ms: u64) -> usize {
    let mut ended_count = 0;
    for seed in 0..50 {
        let mut simulation = Simulation::start_tolerant_group(seed);
        let epoch = simulation.world.get_epoch(0).cloned();
        let end_ms = 1000 + (1 + 2 + 4) * retransmission_timeout_ms;
        simulation.faults.push(Fault { kind: FaultKind::Cut { connection: 0, side: 0 }, start_ms: 1000, end_ms });
        simulation.run_until(end_ms + HALT_LIMIT_MS);
        ended_count += usize::from(simulation.world.get_epoch(0) != epoch.as_ref());
        simulation.run_until(end_ms + HALT_LIMIT_MS + RECOVERY_LIMIT_MS);
        assert!(simulation.world.get_epoch(0).is_some(), "seed {seed}: no epoch followed");
    }
    ended_count
}

#[test]
fn three_losses_of_a_segment_end_no_epoch() {
    assert_eq!(count_epochs_ended_by_three_losses(50), 0);
}

#[test]
#[should_panic(expected = "packet loss ended the epoch")]
fn known_issue_three_losses_of_a_segment_end_no_epoch_before_linux_6_15() {
    assert_eq!(count_epochs_ended_by_three_losses(200), 0, "packet loss ended the epoch");
}

#[test]
fn node_that_wakes_from_a_pause_reports_no_peer_as_failed() {
    run_seeds(300, |seed| {
        let mut simulation = Simulation::new(seed);
        let rank = seed as usize % 2;
        let end_ms = 1000 + simulation.random.random_range(750..3000);
        simulation.faults.push(Fault { kind: FaultKind::Pause { rank }, start_ms: 1000, end_ms });
        simulation.run_until(end_ms + RECOVERY_LIMIT_MS);
        let last_end = &simulation.world.processes[rank].formation.get_own_announcement().last_end;
        assert!(last_end.is_some() || end_ms < 2400, "seed {seed}: the pause ended no epoch");
        if let Some(end) = last_end.as_ref().filter(|end| end.rank == rank) {
            assert!(matches!(end.cause, EndCause::Paused { .. }), "seed {seed}: {end:?}");
        }
    });
}

#[test]
fn overlapping_pauses_of_600_ms_end_no_epoch_and_no_lease() {
    assert_service_during_overlapping_pauses(600, 1, 0);
}

#[test]
fn repeated_overlapping_pauses_of_620_ms_end_no_epoch_and_no_lease() {
    // The simulation delays each direction by up to 40 ms.
    assert_service_during_overlapping_pauses(620, 6, 100);
}

/// See journal/bugs/overlapping-pauses-give-503.md.
#[test]
#[should_panic(expected = "the pauses ended a lease")]
fn known_issue_pauses_without_a_round_trip_between_them_end_no_lease() {
    let mut refusal_count = 0;
    for seed in 0..500 {
        let mut simulation = Simulation::start_tolerant_group(seed);
        let end_ms = add_overlapping_pauses(&mut simulation, seed, 620, 6, STEP_MS);
        while simulation.now_ms < end_ms + RECOVERY_LIMIT_MS {
            simulation.run_until(simulation.now_ms + STEP_MS);
            refusal_count += usize::from(find_refusing_rank(&simulation).is_some());
        }
        assert_eq!(find_refusing_rank(&simulation), None, "seed {seed}: {:?}", simulation.faults);
    }
    assert_eq!(refusal_count, 0, "the pauses ended a lease");
}

fn find_refusing_rank(simulation: &Simulation) -> Option<usize> {
    let world = &simulation.world;
    (0..world.processes.len()).find(|&rank| !world.processes[rank].formation.is_serving(world.get_clock_ns(rank)))
}

/// Two nodes pause in each round. All nodes run for `interval_ms` between two rounds. Returns the end of the last.
fn add_overlapping_pauses(
    simulation: &mut Simulation,
    seed: u64,
    pause_ms: u64,
    round_count: usize,
    interval_ms: u64,
) -> u64 {
    let (mut first_rank, mut first_ms) = (seed as usize % 3, 1000 + simulation.random.random_range(0..20) * STEP_MS);
    for _ in 0..round_count {
        let second_ms = first_ms + simulation.random.random_range(0..pause_ms / STEP_MS) * STEP_MS;
        for (rank, start_ms) in [(first_rank, first_ms), ((first_rank + 1) % 3, second_ms)] {
            simulation.faults.push(Fault { kind: FaultKind::Pause { rank }, start_ms, end_ms: start_ms + pause_ms });
        }
        (first_rank, first_ms) = (second_ms as usize % 3, second_ms + pause_ms + interval_ms);
    }
    first_ms
}

fn assert_service_during_overlapping_pauses(pause_ms: u64, round_count: usize, interval_ms: u64) {
    for seed in 0..500 {
        let mut simulation = Simulation::start_tolerant_group(seed);
        let epoch = simulation.world.get_epoch(0).cloned();
        let first_ms = add_overlapping_pauses(&mut simulation, seed, pause_ms, round_count, interval_ms);
        while simulation.now_ms < first_ms + 2900 {
            simulation.run_until(simulation.now_ms + STEP_MS);
            assert_eq!(
                find_refusing_rank(&simulation),
                None,
                "seed {seed}: at {} ms: {:?}",
                simulation.now_ms,
                simulation.faults
            );
        }
        assert_eq!(simulation.world.get_epoch(0), epoch.as_ref(), "seed {seed}: {:?}", simulation.faults);
    }
}

#[test]
fn others_serve_without_any_one_node_and_readmit_it() {
    const FAILOVER_LIMIT_MS: u64 = 1700;
    run_seeds(600, |seed| {
        let mut simulation = Simulation::start_tolerant_group(seed);
        let (all_nodes, mut start_ms) = (simulation.world.get_all_nodes(), 1000);
        // A different node is missing in each of three consecutive reduced epochs.
        for (index, rank) in all_nodes.iter().cycle().skip(seed as usize % 8).take(3).enumerate() {
            let kind = match (seed as usize / 8 + index) % 4 {
                0 => FaultKind::Pause { rank },
                1 => FaultKind::Partition { side: NodeSet::from_node(rank) },
                variant => FaultKind::Crash { rank, is_power_loss: variant == 2 },
            };
            simulation.faults.push(Fault { kind, start_ms, end_ms: start_ms + 2500 });
            simulation.run_until(start_ms + FAILOVER_LIMIT_MS);
            assert_eq!(simulation.world.find_serving_members(), Some(all_nodes.without(rank)), "seed {seed}: {kind:?}");
            let member = all_nodes.without(rank).first().unwrap();
            let epoch = simulation.world.get_epoch(member).cloned();
            simulation.run_until(start_ms + 2500);
            assert_eq!(simulation.world.get_epoch(member), epoch.as_ref(), "seed {seed}: {kind:?}");
            start_ms += 3500;
            simulation.run_until(start_ms);
            assert!(simulation.world.is_group_serving(), "seed {seed}: {kind:?}");
        }
    });
}

/// The announcement of a handover may still follow.
#[test]
fn calls_are_held_only_briefly_after_a_data_link_has_closed() {
    let mut simulation = Simulation::start_tolerant_group(0);
    let cause = EndCause::LinkFailed("rank 1 closed".to_owned());
    simulation.world.run_handler(0, |formation, now_ns| formation.handle_failure(cause, now_ns));
    let (formation, now_ns) = (&simulation.world.processes[0].formation, simulation.world.get_clock_ns(0));
    let is_held = |delay_ms: u64| formation.has_recent_planned_end(now_ns + delay_ms * 1_000_000);
    assert_eq!([0, 50, 500].map(is_held), [true, true, false]);
}

#[test]
fn paused_leader_accepts_calls_until_it_returns_and_refuses_them_once_it_is_cut_off() {
    let accepts_calls = |Simulation { world, .. }: &Simulation| {
        let (formation, now_ns) = (&world.processes[0].formation, world.get_clock_ns(0));
        formation.is_serving(now_ns) || formation.has_recent_planned_end(now_ns)
    };
    run_seeds(20, |seed| {
        let mut simulation = Simulation::start_tolerant_group(seed);
        // The returns are delayed by 0, 2, 4 and 8 s.
        for (pause_ms, is_cut_off) in [(200, false), (200, false), (3000, false), (200, true)] {
            let (start_ms, end_ms) = (simulation.now_ms, simulation.now_ms + pause_ms);
            simulation.faults.push(Fault { kind: FaultKind::Pause { rank: 0 }, start_ms, end_ms });
            if pause_ms == 200 {
                let cause = EndCause::LeaderSilent { leader: 0 };
                simulation.world.run_handler(1, |formation, now_ns| formation.handle_failure(cause, now_ns));
            }
            simulation.run_until(end_ms + STEP_MS);
            while !simulation.world.is_group_serving() && (!is_cut_off || simulation.now_ms <= end_ms + 2000) {
                assert!(accepts_calls(&simulation), "seed {seed}: {} ms after the pause", simulation.now_ms - end_ms);
                simulation.run_until(simulation.now_ms + STEP_MS);
            }
        }
        let (kind, start_ms) = (FaultKind::Partition { side: NodeSet::from_node(0) }, simulation.now_ms);
        simulation.faults.push(Fault { kind, start_ms, end_ms: u64::MAX });
        simulation.run_until(start_ms + HALT_LIMIT_MS);
        assert!(!accepts_calls(&simulation), "seed {seed}");
    });
}

#[test]
fn node_whose_cables_are_all_unverified_causes_no_further_epoch() {
    run_seeds(30, |seed| {
        let mut simulation =
            Simulation::with_world(seed, World::with_mesh_cables(5, 0), ChaCha8Rng::seed_from_u64(seed));
        simulation.run_until(1000);
        let (all_nodes, counter) = (simulation.world.get_all_nodes(), simulation.world.get_epoch(0).unwrap().counter);
        for rank in all_nodes {
            let peers = if rank == 2 { all_nodes.without(2) } else { NodeSet::from_node(2) };
            let faults = Vec::from_iter(peers.iter().map(|peer| (peer, CableFault::Recovering)));
            simulation.world.run_handler(rank, |formation, now_ns| formation.handle_cable_faults(&faults, now_ns));
        }
        simulation.world.apply_event(Event::Fail { rank: 2 });
        simulation.run_until(4000);
        assert_eq!(simulation.world.get_epoch(0).map(|epoch| epoch.counter), Some(counter + 1), "seed {seed}");
    });
}

#[test]
fn flapping_node_is_readmitted_ever_later() {
    let mut simulation = Simulation::start_tolerant_group(1);
    let mut delays_s = Vec::new();
    for _ in 0..4 {
        let (kind, start_ms) = (FaultKind::Crash { rank: 1, is_power_loss: false }, simulation.now_ms);
        simulation.faults.push(Fault { kind, start_ms, end_ms: start_ms + 500 });
        simulation.run_until(start_ms + 500);
        while !simulation.world.is_group_serving() {
            simulation.run_until(simulation.now_ms + STEP_MS);
        }
        delays_s.push((simulation.now_ms - start_ms - 500) / 1000);
    }
    assert_eq!(delays_s, [0, 2, 4, 8]);
}

#[test]
fn reduced_groups_lose_no_write_and_end_as_a_full_group() {
    assert_recovery_from_random_faults(1500, Simulation::start_tolerant_group);
}

#[test]
fn groups_without_two_nodes_lose_no_write_and_end_as_a_full_group() {
    assert_recovery_from_random_faults(300, Simulation::start_group_for_two_absences);
}

#[test]
fn others_serve_without_any_two_nodes_and_readmit_each_by_itself() {
    run_seeds(200, |seed| {
        let mut simulation = Simulation::start_group_for_two_absences(seed);
        let (all_nodes, second_start_ms) =
            (simulation.world.get_all_nodes(), simulation.random.random_range(100..250) * STEP_MS);
        let mut ranks = Vec::from_iter(all_nodes);
        ranks.shuffle(&mut simulation.random);
        for (rank, start_ms, end_ms) in [(ranks[0], 1000, 5000), (ranks[1], second_start_ms, 7000)] {
            let kinds = [
                FaultKind::Pause { rank },
                FaultKind::Partition { side: NodeSet::from_node(rank) },
                FaultKind::Crash { rank, is_power_loss: simulation.random.random() },
            ];
            simulation.faults.push(Fault { kind: kinds[simulation.random.random_range(0..3)], start_ms, end_ms });
        }
        for (time_ms, absent_ranks) in [(second_start_ms + 1700, &ranks[..2]), (6000, &ranks[1..2]), (8000, &[])] {
            simulation.run_until(time_ms);
            let expected = all_nodes - absent_ranks.iter().copied().collect();
            assert_eq!(simulation.world.find_serving_members(), Some(expected), "seed {seed}: {:?}", simulation.faults);
        }
    });
}

fn assert_recovery_from_random_faults(seed_count: u64, start_group: fn(u64) -> Simulation) {
    const MAX_READMISSION_MS: u64 = 70_000;
    run_seeds(seed_count, |seed| {
        let mut simulation = start_group(seed);
        let healed_ms = simulation.run_random_faults(2 + seed % 6);
        simulation.run_until(healed_ms + RECOVERY_LIMIT_MS);
        assert!(simulation.world.find_serving_members().is_some(), "seed {seed}: {:?}", simulation.faults);
        while !simulation.world.is_group_serving() {
            assert!(simulation.now_ms < healed_ms + MAX_READMISSION_MS, "seed {seed}: {:?}", simulation.faults);
            simulation.run_until(simulation.now_ms + 100);
        }
    });
}

#[test]
fn simulation_finds_a_lost_write_without_the_caught_up_rule() {
    let loses_write = |seed: u64| {
        let mut simulation = Simulation::start_tolerant_group(seed);
        simulation.world.caught_up_rule = CaughtUpRule::Always;
        simulation.run_random_faults(2 + seed % 6);
        simulation.world.violation == Some(LOST_WRITE)
    };
    println!("first seed: {}", (0..1500).find(|&seed| loses_write(seed)).expect("no seed loses a write"));
}

impl Simulation {
    /// Ends each full epoch with `cause` on node 1, before any node serves in it. Returns the number of such epochs, and
    /// the share of the time in which a group served.
    fn run_with_failing_full_epochs(&mut self, cause: &EndCause, duration_ms: u64) -> (u32, f64) {
        let (all_nodes, end_ms) = (self.world.get_all_nodes(), self.now_ms + duration_ms);
        let (mut failure_count, mut serving_ms) = (0, 0);
        self.events.retain(|event| !matches!(event, Event::Join { .. }));
        while self.now_ms < end_ms {
            if all_nodes.iter().all(|rank| self.world.processes[rank].formation.get_members() == all_nodes) {
                failure_count += 1;
                self.world.run_handler(1, |formation, now_ns| formation.handle_failure(cause.clone(), now_ns));
                if matches!(cause, EndCause::Silent(_)) {
                    let kind = FaultKind::Partition { side: NodeSet::from_node(1) };
                    self.faults.push(Fault { kind, start_ms: self.now_ms, end_ms: self.now_ms + 1500 });
                }
            }
            for rank in all_nodes {
                if self.world.processes[rank].formation.get_members() != all_nodes {
                    self.apply_if_possible(Event::Join { rank });
                }
            }
            serving_ms += STEP_MS * u64::from(self.world.find_serving_members().is_some());
            self.run_until(self.now_ms + STEP_MS);
        }
        self.events = self.world.list_progress_events();
        (failure_count, serving_ms as f64 / duration_ms as f64)
    }
}

#[test]
fn node_that_fails_while_joining_and_cable_that_loses_data_are_retried_ever_later() {
    for cause in [EndCause::Silent(ChannelId::for_cable(0)), EndCause::FrameMissing { peer_rank: 0 }] {
        run_seeds(4, |seed| {
            let mut simulation = Simulation::start_tolerant_group(seed);
            let (failure_count, serving_share) = simulation.run_with_failing_full_epochs(&cause, 60_000);
            assert!(failure_count <= 8 && serving_share > 0.8, "{cause:?}: {failure_count} failures, {serving_share}");
            simulation.run_until(simulation.now_ms + 70_000);
            assert!(simulation.world.is_group_serving(), "seed {seed}: {cause:?}");
        });
    }
}

#[test]
fn node_whose_links_time_out_in_turn_is_excluded_instead_of_its_peers() {
    let mut simulation = Simulation::with_world(0, World::with_mesh_cables(6, 1), ChaCha8Rng::seed_from_u64(0));
    let has_node_0 = [1, 2, 3, 4, 5].map(|peer_rank| {
        let start_ms = simulation.now_ms + 10_000;
        let is_link = |ranks: [usize; 2]| ranks.contains(&0) && ranks.contains(&peer_rank);
        let connection = simulation.world.connections.iter().position(|connection| is_link(connection.ranks)).unwrap();
        let kind = FaultKind::Cut { connection, side: peer_rank % 2 };
        simulation.faults.push(Fault { kind, start_ms, end_ms: start_ms + 3000 });
        simulation.run_until(start_ms + 3000);
        simulation.world.find_serving_members().unwrap().contains(0)
    });
    assert_eq!(has_node_0, [true, false, false, false, false]);
}

/// With the healed cables, node 0 has no more suspected cables than nodes 1 and 2, or fewer.
#[test]
fn healed_cables_do_not_hide_a_node_whose_cables_lose_data() {
    for healed_cables in [&[(1, 2)][..], &[(1, 2), (1, 3), (2, 3)]] {
        let mut simulation = Simulation::with_world(0, World::with_mesh_cables(4, 1), ChaCha8Rng::seed_from_u64(0));
        for &(rank, peer_rank) in healed_cables.iter().chain(&[(0, 1), (0, 2)]) {
            simulation.run_until(simulation.now_ms + 15_000);
            assert!(simulation.world.is_group_serving());
            let cause = EndCause::FrameMissing { peer_rank };
            simulation.world.run_handler(rank, |formation, now_ns| formation.handle_failure(cause, now_ns));
        }
        simulation.run_until(simulation.now_ms + 1000);
        assert!(
            !simulation.world.find_serving_members().unwrap().contains(0),
            "{healed_cables:?} kept node 0 a member"
        );
    }
}

#[test]
fn others_serve_without_a_node_whose_cables_lose_data() {
    run_seeds(24, |seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut ranks = Vec::from_iter(0..random.random_range(4..=8));
        ranks.shuffle(&mut random);
        let (faulty_rank, peer_ranks) = (ranks[0], &ranks[1..random.random_range(3..=ranks.len())]);
        let mut simulation = Simulation::with_world(seed, World::with_mesh_cables(ranks.len(), 1), random);
        let (mut serving_count, mut wrong_exclusion_count) = (0, 0);
        // Either end of one such cable detects the loss, after the suspension of the previous cable.
        for end_ms in (2100..=63_000).step_by(2100) {
            simulation.run_until(end_ms);
            let Some(members) = simulation.world.find_serving_members() else { continue };
            serving_count += usize::from(!members.contains(faulty_rank));
            wrong_exclusion_count += usize::from(members.contains(faulty_rank) && members.len() < ranks.len());
            if let Some(&rank) =
                peer_ranks.iter().find(|&&rank| members.contains(rank) && members.contains(faulty_rank))
            {
                let (rank, peer_rank) =
                    if simulation.random.random() { (rank, faulty_rank) } else { (faulty_rank, rank) };
                let cause = EndCause::FrameMissing { peer_rank };
                simulation.world.run_handler(rank, |formation, now_ns| formation.handle_failure(cause, now_ns));
            }
        }
        assert!(wrong_exclusion_count <= 1, "seed {seed}: {wrong_exclusion_count} groups lacked a healthy node");
        assert!(serving_count > 15, "seed {seed}: the others served in {serving_count} of 30 intervals");
    });
}

#[test]
fn restarted_nodes_serve_without_another_one_after_the_start_delay() {
    const START_DELAY_MS: u64 = caldera_cluster::formation::START_DELAY_NS / 1_000_000;
    run_seeds(60, |seed| {
        let mut simulation = Simulation::start_tolerant_group(seed);
        let all_nodes = simulation.world.get_all_nodes();
        let absent_node = seed as usize % all_nodes.len();
        simulation.faults.push(Fault { kind: FaultKind::Pause { rank: absent_node }, start_ms: 1000, end_ms: 60_000 });
        for rank in all_nodes {
            simulation.world.apply_event(Event::Restart { rank, has_empty_disk: false, identity: IDENTITY });
        }
        simulation.run_until(1000 + START_DELAY_MS);
        assert_eq!(simulation.world.find_serving_members(), None, "seed {seed}");
        simulation.run_until(2000 + START_DELAY_MS);
        let expected_members = (all_nodes.len() > 3).then(|| all_nodes.without(absent_node));
        assert_eq!(simulation.world.find_serving_members(), expected_members, "seed {seed}");
    });
}

#[test]
#[should_panic(expected = "no group serves")]
fn known_issue_group_serves_beside_one_cut_control_connection() {
    let mut simulation = Simulation::with_world(0, World::with_mesh_cables(4, 0), ChaCha8Rng::seed_from_u64(0));
    simulation.run_until(1000);
    assert!(simulation.world.is_group_serving());
    let connection = simulation.world.connections.iter().position(|link| link.kind == ChannelKind::Control).unwrap();
    let cut_side = |side| Fault { kind: FaultKind::Cut { connection, side }, start_ms: 1000, end_ms: u64::MAX / 2 };
    simulation.faults.extend([0, 1].map(cut_side));
    simulation.run_until(1000 + HALT_LIMIT_MS + RECOVERY_LIMIT_MS);
    assert!(simulation.world.is_group_serving(), "no group serves");
}

#[test]
#[should_panic(expected = "is excluded after data loss on 2 cables")]
fn known_issue_node_stays_a_member_after_data_loss_on_two_of_its_seven_cables() {
    let mut simulation = Simulation::with_world(0, World::with_mesh_cables(8, 1), ChaCha8Rng::seed_from_u64(0));
    simulation.run_until(1000);
    for peer_rank in [1, 2] {
        let cause = EndCause::FrameMissing { peer_rank };
        simulation.world.run_handler(0, |formation, now_ns| formation.handle_failure(cause, now_ns));
        simulation.run_until(simulation.now_ms + 1000);
        let member_count = simulation.world.find_serving_members().unwrap().len();
        assert_eq!(member_count, 8, "a node is excluded after data loss on {peer_rank} cables");
    }
}
