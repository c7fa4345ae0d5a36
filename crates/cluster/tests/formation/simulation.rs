//! Seeded schedules of crashes, pauses and cuts on groups of up to 8 nodes, with virtual time.

use caldera_cluster::formation::EndCause;
use caldera_cluster::formation::HEARTBEAT_INTERVAL_NS;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{Event, IDENTITY, World};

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
        let world = World::new(rank_count, &cables);
        let next_tick_ms = (0..rank_count).map(|_| random.random_range(0..200)).collect();
        Self { seed, events: world.list_progress_events(), world, random, faults: Vec::new(), now_ms: 0, next_tick_ms }
    }

    fn draw_fault(&mut self) -> Fault {
        let random = &mut self.random;
        let rank = random.random_range(0..self.world.processes.len());
        let (connection, side) = (random.random_range(0..self.world.connections.len()), random.random_range(0..2));
        let kind = match random.random_range(0..7) {
            0 => FaultKind::Pause { rank },
            1 => FaultKind::Crash { rank, is_power_loss: random.random() },
            2 => FaultKind::Mismatch { rank },
            3 | 4 => FaultKind::Cut { connection, side },
            5 => FaultKind::Instant(Event::Reset { connection, side }),
            _ => FaultKind::Instant(Event::Fail { rank }),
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
    }

    fn is_possible(&self, event: Event) -> bool {
        self.world.is_enabled(event)
            && match event {
                Event::Connect { connection } => self.can_receive(connection, 0) && self.can_receive(connection, 1),
                Event::Receive { connection, side } => self.can_receive(connection, side),
                Event::Prepare { rank } | Event::Join { rank } | Event::Tick { rank } => self.is_running(rank),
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

    fn check_invariants(&self) {
        let Self { seed, world, faults, now_ms, .. } = self;
        assert_eq!(world.violation, None, "seed {seed} at {now_ms} ms: {faults:?}");
        let is_overdue = |fault: &&Fault| (fault.start_ms + HALT_LIMIT_MS..fault.end_ms).contains(now_ms);
        if let Some(fault) = faults.iter().filter(is_overdue).find(|fault| !matches!(fault.kind, FaultKind::Instant(_)))
        {
            for (rank, process) in world.processes.iter().enumerate() {
                // Paused nodes are included: they must have no lease at the instant at which they wake.
                let has_lease = process.formation.has_lease(world.get_clock_ns(rank));
                assert!(!has_lease, "seed {seed}: rank {rank} has a lease at {now_ms} ms, despite {fault:?}");
            }
        }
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
        for _ in 0..=seed % 5 {
            let fault = simulation.draw_fault();
            simulation.faults.push(fault);
        }
        let healed_ms = simulation.faults.iter().map(|fault| fault.end_ms).max().unwrap();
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
fn node_that_wakes_from_a_pause_blames_no_peer() {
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
