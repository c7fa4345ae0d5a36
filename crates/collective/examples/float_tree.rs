//! The alternative to integer sums: f32 partial sums, added in one fixed binary tree over the model's slices.
//!
//! A rank may add only complete aligned subtrees, so it sends one vector per maximal subtree of its slice range.

use caldera_collective::{Communicator, LinkEmulation, Topology, connect_local_group};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy, get_monotonic_ns, split_evenly};

const SLICE_COUNT: usize = 64;

/// (first slice, slice count)
type Subtree = (usize, usize);

fn list_subtrees(rank_count: usize, rank: usize) -> Vec<Subtree> {
    let (mut slices, mut subtrees) = (split_evenly(SLICE_COUNT, rank_count, rank), Vec::new());
    while !slices.is_empty() {
        let size = 1 << slices.start.trailing_zeros().min(slices.len().ilog2());
        subtrees.push((slices.start, size));
        slices.start += size;
    }
    subtrees
}

fn compute_subtree((first, size): Subtree, index: usize) -> f32 {
    match size {
        1 => ((first * 7919 + index * 104_729) % 10_007) as f32 / 777.0 - 6.0,
        _ => compute_subtree((first, size / 2), index) + compute_subtree((first + size / 2, size / 2), index),
    }
}

/// Adds the subtrees of all ranks for the values from `offset`. Each message holds vectors of `vector_length` values.
fn add_subtrees(
    subtrees: &[Vec<Subtree>],
    messages: &[Vec<u8>],
    vector_length: usize,
    offset: usize,
    sums: &mut [f32],
) {
    let mut stack = [(0, [0.0; 256]); 8];
    for (tile, sums) in sums.chunks_mut(256).enumerate() {
        let mut depth = 0;
        for (subtrees, message) in subtrees.iter().zip(messages) {
            for (vector, &(_, size)) in subtrees.iter().enumerate() {
                let values = &bytemuck::cast_slice(message)[vector * vector_length + offset + 256 * tile..];
                stack[depth].0 = size;
                stack[depth].1[..sums.len()].copy_from_slice(&values[..sums.len()]);
                depth += 1;
                while let [.., left, right] = &mut stack[..depth]
                    && left.0 == right.0
                {
                    left.0 *= 2;
                    left.1.iter_mut().zip(&right.1).for_each(|(sum, value)| *sum += value);
                    depth -= 1;
                }
            }
        }
        sums.copy_from_slice(&stack[0].1[..sums.len()]);
    }
}

/// Returns the median duration in microseconds.
fn time_tree(communicator: &mut Communicator, pool: &ThreadPool, value_count: usize, is_two_shot: bool) -> f64 {
    let (rank, rank_count) = (communicator.get_rank(), communicator.get_rank_count());
    let subtrees: Vec<_> = (0..rank_count).map(|rank| list_subtrees(rank_count, rank)).collect();
    let get_range = |rank| if is_two_shot { split_evenly(value_count, rank_count, rank) } else { 0..value_count };
    let encode = |owner| {
        let values = subtrees[rank]
            .iter()
            .flat_map(|&subtree| get_range(owner).map(move |index| compute_subtree(subtree, index)));
        values.flat_map(f32::to_le_bytes).collect()
    };
    let outgoing: Vec<Vec<u8>> = (0..rank_count).map(encode).collect();
    let (mut incoming, mut results) = (vec![Vec::new(); rank_count], vec![Vec::new(); rank_count]);
    let mut sums = vec![0.0; get_range(rank).len()];
    let (vector_length, part_size) = (sums.len(), sums.len().div_ceil(pool.get_thread_count()));
    let mut durations_ns = [0; 150].map(|_| {
        let start_ns = get_monotonic_ns();
        communicator.exchange(pool, &outgoing, &mut incoming).unwrap();
        pool.run_with(sums.chunks_mut(part_size), |index, part| {
            add_subtrees(&subtrees, &incoming, vector_length, index * part_size, part)
        });
        if is_two_shot {
            for result in &mut results {
                result.clear();
                result.extend_from_slice(bytemuck::cast_slice(&sums));
            }
            communicator.exchange(pool, &results, &mut incoming).unwrap();
        }
        get_monotonic_ns() - start_ns
    });
    let result = if is_two_shot { incoming.concat() } else { bytemuck::cast_slice(&sums).to_vec() };
    assert!(
        result
            .into_iter()
            .eq((0..value_count).flat_map(|index| compute_subtree((0, SLICE_COUNT), index).to_le_bytes()))
    );
    durations_ns.sort_unstable();
    durations_ns[75] as f64 / 1e3
}

fn run_rank(mut communicator: Communicator) {
    let (rank, rank_count) = (communicator.get_rank(), communicator.get_rank_count());
    let pool = ThreadPool::new(&PoolOptions {
        thread_count: 4,
        wait_policy: WaitPolicy::Spin,
        cores: (4 * rank..4 * rank + 4).collect(),
    });
    pool.pin_driver_thread();
    let vector_count = (0..rank_count).map(|rank| list_subtrees(rank_count, rank).len()).max().unwrap();
    for (value_count, is_two_shot) in [(512, false), (8_192, false), (8_192, true), (114_688, true)] {
        let median_us = time_tree(&mut communicator, &pool, value_count, is_two_shot);
        if rank == 0 {
            println!(
                "{rank_count} ranks, {vector_count} vectors, {value_count} values, two-shot {is_two_shot}: {median_us:.0} us"
            );
        }
    }
}

fn main() {
    for rank_count in [8, 7] {
        let emulation = LinkEmulation { latency_us: 50.0, gbps: Some(80.0) };
        let group = connect_local_group(&Topology::mesh(rank_count).unwrap(), emulation, WaitPolicy::Spin);
        std::thread::scope(|scope| {
            group.into_iter().for_each(|communicator| drop(scope.spawn(|| run_rank(communicator))))
        });
    }
}
