//! Seeded inputs and in-process groups.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::sync::Mutex;
use std::task::Poll;

use caldera_collective::{
    CollectiveError, Communicator, CommunicatorOptions, GatheredRows, Link, LinkEmulation, LinkStream, Topology, Wait,
    connect_local_group,
};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const EPOCH: u64 = 7;

pub fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// Returns runs of values with widths from 0 to 64 bits, including the extremes of each width.
pub fn generate_values(seed: u64, rank: usize, value_count: usize) -> Vec<i64> {
    let mut rng = create_rng(seed << 8 | rank as u64);
    let mut values = vec![0; value_count];
    for run in values.chunks_mut(64) {
        let width = if rng.random_ratio(3, 4) { rng.random_range(0..=17) } else { rng.random_range(18..=64) };
        if width > 0 {
            run.fill_with(|| rng.random::<i64>() >> (64 - width));
            run[rng.random_range(0..run.len())] = (if rng.random() { i64::MIN } else { i64::MAX }) >> (64 - width);
        }
    }
    values
}

pub fn compute_sum(seed: u64, rank_count: usize, value_count: usize) -> Vec<i64> {
    let mut sums = vec![0_i64; value_count];
    for rank in 0..rank_count {
        sums.iter_mut()
            .zip(generate_values(seed, rank, value_count))
            .for_each(|(sum, value)| *sum = sum.wrapping_add(value));
    }
    sums
}

/// Returns a random spanning tree of 2 to 16 ranks with a random share of the other links.
pub fn generate_graph(seed: u64) -> Topology {
    let mut rng = create_rng(seed);
    let mut ranks: Vec<usize> = (0..rng.random_range(2..=16)).collect();
    ranks.shuffle(&mut rng);
    let density = [0.0, 0.05, 0.2, 0.6][rng.random_range(0..4)];
    let mut links = Vec::new();
    for index in 1..ranks.len() {
        let parent = rng.random_range(0..index);
        links.extend(
            (0..index)
                .filter(|&other| other == parent || rng.random_bool(density))
                .map(|other| (ranks[index], ranks[other])),
        );
    }
    Topology::from_links(ranks.len(), &links).unwrap()
}

pub fn create_communicators(
    topology: &Topology,
    links: Vec<Vec<Link<impl LinkStream>>>,
    emulation: LinkEmulation,
) -> Vec<Communicator> {
    let create = |(rank, links)| {
        let options = CommunicatorOptions {
            rank,
            topology: topology.clone(),
            epoch: EPOCH,
            emulation,
            wait_policy: WaitPolicy::Park,
        };
        Communicator::new(options, links).unwrap()
    };
    links.into_iter().enumerate().map(create).collect()
}

/// Runs each rank on its own thread. The ranks have different thread counts, from 1 to 4.
pub fn run_ranks<T: Send>(
    group: Vec<Communicator>,
    run: impl Fn(&mut Communicator, &ThreadPool) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let run = &run;
        let spawn_rank = |mut communicator: Communicator| {
            let options = PoolOptions::with_parked_threads([3, 1, 2, 1, 4, 1][communicator.get_rank() % 6]);
            scope.spawn(move || run(&mut communicator, &ThreadPool::new(&options)))
        };
        let threads: Vec<_> = group.into_iter().map(spawn_rank).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

pub fn run_group<T: Send>(topology: &Topology, run: impl Fn(&mut Communicator, &ThreadPool) -> T + Sync) -> Vec<T> {
    run_ranks(connect_local_group(topology, LinkEmulation::default(), WaitPolicy::Park), run)
}

/// Polls until `poll` is ready, either in one blocking call or between calls of `poll_links`.
pub fn complete_operation<T>(
    (communicator, pool): (&mut Communicator, &ThreadPool),
    mut poll: impl FnMut(&mut Communicator) -> Poll<Result<T, CollectiveError>>,
) -> T {
    loop {
        match poll(communicator) {
            Poll::Ready(result) => return result.unwrap(),
            Poll::Pending => communicator.poll_links(pool, Wait::BLOCKING).unwrap(),
        }
    }
}

/// Runs an all-gather, and asserts that it delivers each row of the other ranks once.
pub fn check_all_gather((communicator, pool): (&mut Communicator, &ThreadPool), row_bounds: &[usize], wait: Wait) {
    let (rank, row_byte_count, decoded_rows) = (communicator.get_rank(), 4001, Mutex::new(Vec::new()));
    let create_row =
        |row: usize| Vec::from_iter((0..row_byte_count).map(|index| (index * 7 + row * (index % 5)) as u8));
    let rows = GatheredRows {
        row_bounds,
        row_byte_count,
        term: 1 << rank,
        encode_row: &|row, bytes| bytes.copy_from_slice(&create_row(row)),
        prefetch_row: &|_| {},
        decode_row: &|source, row, bytes| {
            decoded_rows.lock().unwrap().push((source, row, bytes == create_row(row)));
            Ok(())
        },
    };
    let total =
        complete_operation((communicator, pool), |communicator| communicator.poll_all_gather(pool, 1, rows, wait));
    let (rank_count, mut decoded_rows) = (communicator.get_rank_count(), decoded_rows.into_inner().unwrap());
    decoded_rows.sort_unstable();
    let list_rows = |source: usize| (row_bounds[source]..row_bounds[source + 1]).map(move |row| (source, row, true));
    assert!(decoded_rows.into_iter().eq((0..rank_count).filter(|&source| source != rank).flat_map(list_rows)));
    assert_eq!(total, (1 << rank_count) - 1);
}
