//! Reductions that a kernel feeds in stripes, and all-gathers of rows.

mod common;

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use caldera_collective::packing::BLOCK_VALUE_COUNT;
use caldera_collective::{
    Communicator, LinkModel, StripeBlocks, StripeWriter, SumConsumer, SumShape, Tile, Topology, TopologyKind, Wait,
};
use caldera_system::{ThreadPool, split_evenly};
use common::{
    check_all_gather, complete_operation, compute_sum, create_rng, generate_graph, generate_values, run_group,
};
use rand::RngExt;

const PANEL_COUNT: usize = 23;

/// Links so slow that even small operations have several ranges.
fn set_slow_links(communicator: &mut Communicator) {
    communicator.set_link_model(LinkModel { gbps: 0.1, latency_us: 1.0, thread_count: 1, ..LinkModel::default() });
}

fn create_shape(row_count: usize, row_bounds: &[usize]) -> SumShape {
    let row_bounds = row_bounds.iter().copied().collect();
    SumShape {
        row_count,
        row_length: PANEL_COUNT * BLOCK_VALUE_COUNT,
        row_bounds,
        has_checksum: true,
        is_row_major: false,
    }
}

fn compute_total(values: &[i64]) -> i64 {
    values.iter().copied().fold(0, i64::wrapping_add)
}

/// The last stripe carries the whole checksum, plus 1.
fn write_stripe(writer: &mut StripeWriter, values: &[i64], stripe_index: usize, stripe_count: usize) {
    let blocks = &values.as_chunks().0[split_evenly(PANEL_COUNT, stripe_count, stripe_index).start..];
    let checksum = if stripe_index + 1 == stripe_count { compute_total(values).wrapping_add(1) } else { 0 };
    writer.write_stripe(stripe_index, StripeBlocks::Wide(blocks), PANEL_COUNT, checksum);
}

/// Returns the sums of the values of `seed`, with zeros in the rows of other members.
fn compute_result(shape: &SumShape, seed: u64, communicator: &Communicator) -> Vec<i64> {
    let (rank, rank_count) = (communicator.get_rank(), communicator.get_rank_count());
    let mut sums = compute_sum(seed, rank_count, shape.row_count * shape.row_length);
    if let Some(&[start, end]) = shape.row_bounds.get(rank..rank + 2) {
        sums[..start * shape.row_length].fill(0);
        sums[end * shape.row_length..].fill(0);
    }
    sums
}

/// Completes the reduction of the values of `seed`, asserts its sums, and returns its checksum difference.
fn finish_reduction(links: (&mut Communicator, &ThreadPool), shape: &SumShape, seed: u64, wait: Wait) -> i64 {
    let (expected, pool) = (compute_result(shape, seed, links.0), links.1);
    let result = Mutex::new(vec![0_i64; expected.len()]);
    let add_tile = |tile: &Tile, sums: &[i64]| {
        let blocks = tile.panels.clone().flat_map(|panel| tile.rows.clone().map(move |row| row * PANEL_COUNT + panel));
        let indexes = blocks.flat_map(|block| block * BLOCK_VALUE_COUNT..(block + 1) * BLOCK_VALUE_COUNT);
        let mut result = result.lock().unwrap();
        indexes.zip(sums).for_each(|(index, &sum)| result[index] = result[index].wrapping_add(sum));
        compute_total(sums)
    };
    let consumer = SumConsumer { prefetch_tile: &|_| {}, consume_sums: &add_tile };
    let difference = complete_operation(links, |communicator| communicator.poll_reduction(pool, 1, consumer, wait));
    assert!(result.into_inner().unwrap() == expected, "{shape:?}");
    difference
}

/// The ranks use different stripe counts, and write their stripes in descending order.
fn run_reduction(
    (communicator, pool): (&mut Communicator, &ThreadPool),
    shape: &SumShape,
    seed: u64,
    wait: Wait,
) -> i64 {
    let values = generate_values(seed, communicator.get_rank(), shape.row_count * shape.row_length);
    let stripe_count = communicator.count_ranges(shape) * (1 + communicator.get_rank() % 3);
    let thread_count = pool.get_thread_count();
    let run_kernel = |writer: &mut StripeWriter| {
        for stripe_index in (writer.get_thread_index()..stripe_count).step_by(thread_count).rev() {
            write_stripe(writer, &values, stripe_index, stripe_count);
        }
    };
    communicator.begin_reduction(pool, 1, shape, stripe_count, &run_kernel).unwrap();
    finish_reduction((communicator, pool), shape, seed, wait)
}

fn generate_bounds(rng: &mut impl RngExt, row_count: usize, rank_count: usize) -> Vec<usize> {
    let mut bounds: Vec<_> = (1..rank_count).map(|_| rng.random_range(0..=row_count)).collect();
    bounds.extend([0, row_count]);
    bounds.sort_unstable();
    bounds
}

fn list_topologies() -> impl Iterator<Item = (u64, Topology)> {
    let named =
        TopologyKind::ALL.into_iter().flat_map(|kind| [1, 2, 7, 8].map(|count| kind.build_topology(count).unwrap()));
    (0..).zip(named.chain((0..8).map(generate_graph)))
}

#[test]
fn reduce_scatter_and_all_gather_follow_uneven_bounds() {
    for (seed, topology) in list_topologies() {
        let rank_count = topology.get_rank_count();
        run_group(&topology, |communicator, pool| {
            let mut rng = create_rng(seed);
            for (row_count, wait) in [(1, Wait::None), (30, Wait::BLOCKING), (90, Wait::None), (90, Wait::BLOCKING)] {
                let bounds = generate_bounds(&mut rng, row_count, rank_count);
                let mut difference =
                    [run_reduction((communicator, pool), &create_shape(row_count, &bounds), seed, wait)];
                communicator.all_reduce(pool, &mut difference).unwrap();
                assert_eq!(difference, [rank_count as i64], "{topology:?} {bounds:?}");
                check_all_gather((communicator, pool), &bounds, wait);
                set_slow_links(communicator);
            }
        });
    }
}

#[test]
fn every_schedule_reduces_ranges_and_their_checksum() {
    for (seed, topology) in list_topologies() {
        run_group(&topology, |communicator, pool| {
            set_slow_links(communicator);
            let (shape, rank_count) = (create_shape(35, &[]), topology.get_rank_count());
            for schedule in communicator.list_schedules() {
                communicator.force_schedule(Some(&schedule)).unwrap();
                assert!(rank_count == 1 || communicator.count_ranges(&shape) > 1, "{schedule} on {topology:?}");
                for wait in [Wait::None, Wait::BLOCKING] {
                    assert_eq!(run_reduction((communicator, pool), &shape, seed, wait), rank_count as i64);
                }
            }
        });
    }
}

#[test]
fn row_major_reductions_leave_their_rows_and_zero_the_others() {
    for (seed, topology) in list_topologies() {
        let rank_count = topology.get_rank_count();
        run_group(&topology, |communicator, pool| {
            let mut rng = create_rng(seed);
            for (row_count, wait) in [(1, Wait::None), (7, Wait::BLOCKING), (90, Wait::None), (90, Wait::BLOCKING)] {
                let bounds = generate_bounds(&mut rng, row_count, rank_count);
                for (bounds, copy_count) in [(&bounds[..], 1), (&[], rank_count)] {
                    let shape = SumShape { is_row_major: true, ..create_shape(row_count, bounds) };
                    let mut sums = generate_values(seed, communicator.get_rank(), row_count * shape.row_length);
                    let checksum = compute_total(&sums).wrapping_add(1);
                    let checksum = complete_operation((communicator, pool), |communicator| {
                        communicator.poll_row_major_reduction(pool, 1, (&shape, &mut sums, checksum), wait)
                    });
                    assert!(sums == compute_result(&shape, seed, communicator), "{topology:?} {shape:?}");
                    let mut difference = [checksum.wrapping_sub(compute_total(&sums))];
                    communicator.all_reduce(pool, &mut difference).unwrap();
                    assert_eq!(difference, [(copy_count * rank_count) as i64], "{topology:?} {bounds:?}");
                }
                set_slow_links(communicator);
            }
        });
    }
}

/// No kernel writes its last range before all ranks have forwarded the sums of the others to the other clique.
#[test]
fn ranges_are_summed_and_forwarded_while_the_kernel_runs() {
    let has_forwarded = [const { AtomicBool::new(false) }; 8];
    let results = run_group(&Topology::cliques(8).unwrap(), |communicator, pool| {
        set_slow_links(communicator);
        let (shape, rank) = (create_shape(64, &Vec::from_iter((0..=64).step_by(8))), communicator.get_rank());
        let (values, monitor) = (generate_values(1, rank, 64 * shape.row_length), communicator.get_monitor());
        let (range_count, deadline) = (communicator.count_ranges(&shape), Instant::now() + Duration::from_secs(60));
        let run_kernel = |writer: &mut StripeWriter| {
            let stripes = if writer.get_thread_index() == 0 { 0..range_count } else { 0..0 };
            stripes.clone().take(range_count - 1).for_each(|index| write_stripe(writer, &values, index, range_count));
            while !has_forwarded.iter().all(|flag| flag.load(Ordering::Relaxed)) && Instant::now() < deadline {
                writer.serve_links();
                if monitor.get_links().iter().all(|link| link.sent_frame_count as usize + 1 >= range_count) {
                    has_forwarded[rank].store(true, Ordering::Relaxed);
                }
                std::thread::sleep(Duration::from_micros(100));
            }
            stripes.skip(range_count - 1).for_each(|index| write_stripe(writer, &values, index, range_count));
        };
        communicator.begin_reduction(pool, 1, &shape, range_count, &run_kernel).unwrap();
        finish_reduction((communicator, pool), &shape, 1, Wait::BLOCKING);
        range_count > 1 && Instant::now() < deadline
    });
    assert_eq!(results, [true; 8]);
}
