//! Times all-reduces on a connected group.

use std::time::Duration;

use caldera_system::{ThreadPool, get_monotonic_ns};
use serde::{Deserialize, Serialize};

use crate::communicator::Communicator;
use crate::error::CollectiveError;
use crate::reduction::MAX_DRIVER_VALUE_COUNT;
use crate::reduction::packing::BLOCK_VALUE_COUNT;

const WARMUP_COUNT: usize = 16;
const MIN_ITERATION_COUNT: u64 = 20;
const MAX_ITERATION_COUNT: u64 = 100_000;
/// One block in this many holds outliers of `OUTLIER_BIT_COUNT` bits, as in published models.
const OUTLIER_PERIOD: u64 = 50;
const OUTLIER_BIT_COUNT: u32 = 22;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BenchmarkOptions {
    pub value_count: usize,
    /// The width of a typical partial sum, from 1 to 64.
    pub bit_count: u32,
    /// The approximate duration of the timed iterations.
    pub duration: Duration,
}

/// Statistics over every call on every rank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BenchmarkResult {
    pub value_count: usize,
    pub schedule: String,
    pub iteration_count: u64,
    pub median_us: f64,
    pub mean_us: f64,
    pub p99_us: f64,
    /// The cost model's duration.
    pub estimate_us: f64,
    /// The number of results, over all iterations and ranks, that differed from the expected sum.
    pub wrong_result_count: u64,
}

/// The SplitMix64 finalizer.
fn hash_index(index: u64) -> u64 {
    let mixed = (index ^ (index >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

fn generate_value(rank: usize, index: usize, bit_count: u32) -> i64 {
    let is_outlier = hash_index((index / BLOCK_VALUE_COUNT + 1) as u64).is_multiple_of(OUTLIER_PERIOD);
    let bit_count = if is_outlier { bit_count.max(OUTLIER_BIT_COUNT) } else { bit_count };
    hash_index((rank as u64 + 1) << 32 | index as u64) as i64 >> (64 - bit_count)
}

/// Runs consecutive all-reduces. It is a collective, and only rank 0 gets a result.
///
/// Between two calls, untimed, the pool's threads check the result and write the next input. The input is therefore
/// spread over their caches, as after a matrix multiplication.
pub fn measure_all_reduce(
    communicator: &mut Communicator,
    pool: &ThreadPool,
    options: &BenchmarkOptions,
) -> Result<Option<BenchmarkResult>, CollectiveError> {
    let BenchmarkOptions { value_count, bit_count, duration } = *options;
    if !(1..=64).contains(&bit_count) || value_count > crate::MAX_VALUE_COUNT {
        let limit = crate::MAX_VALUE_COUNT;
        return Err(CollectiveError::InvalidArgument(format!(
            "{options:?} needs 1 to 64 bits and at most {limit} values"
        )));
    }
    let (rank, rank_count) = (communicator.get_rank(), communicator.get_rank_count());
    let input: Vec<_> = (0..value_count).map(|index| generate_value(rank, index, bit_count)).collect();
    let compute_sum =
        |index| (0..rank_count).fold(0, |sum: i64, rank| sum.wrapping_add(generate_value(rank, index, bit_count)));
    let expected: Vec<_> = (0..value_count).map(compute_sum).collect();
    let mut values = input.clone();
    let part_size = if value_count > MAX_DRIVER_VALUE_COUNT {
        value_count.div_ceil(pool.get_thread_count())
    } else {
        MAX_DRIVER_VALUE_COUNT
    };
    let mut are_parts_equal = vec![true; pool.get_thread_count()];
    let mut wrong_result_count = 0;
    let mut time_iteration = |communicator: &mut Communicator| {
        let start_ns = get_monotonic_ns();
        communicator.all_reduce(pool, &mut values)?;
        let duration_ns = get_monotonic_ns() - start_ns;
        pool.run_with(values.chunks_mut(part_size).zip(&mut are_parts_equal), |thread_index, (part, is_equal)| {
            *is_equal = *part == expected[thread_index * part_size..][..part.len()];
            part.copy_from_slice(&input[thread_index * part_size..][..part.len()]);
        });
        wrong_result_count += u64::from(are_parts_equal.contains(&false));
        Ok::<_, CollectiveError>(duration_ns)
    };

    let mut warmup_ns = (0..WARMUP_COUNT).map(|_| time_iteration(communicator)).collect::<Result<Vec<_>, _>>()?;
    warmup_ns.sort_unstable();
    let mut total_ns = [warmup_ns[WARMUP_COUNT / 2] as i64];
    communicator.all_reduce(pool, &mut total_ns)?;
    let iteration_count = duration.as_nanos() as u64 / (total_ns[0] as u64 / rank_count as u64).max(1);
    let iteration_count = iteration_count.clamp(MIN_ITERATION_COUNT, MAX_ITERATION_COUNT);
    let mut report = Vec::with_capacity(8 * (iteration_count as usize + 1));
    for _ in 0..iteration_count {
        report.extend(time_iteration(communicator)?.to_le_bytes());
    }
    report.extend(wrong_result_count.to_le_bytes());

    let mut reports = vec![Vec::new(); rank_count];
    communicator.gather(pool, &report, &mut reports)?;
    let (mut samples_ns, mut wrong_result_count) = (Vec::new(), 0);
    for (last, durations) in reports.iter().filter_map(|report| report.as_chunks().0.split_last()) {
        wrong_result_count += u64::from_le_bytes(*last);
        samples_ns.extend(durations.iter().copied().map(u64::from_le_bytes));
    }
    samples_ns.sort_unstable();
    Ok((rank == 0).then(|| BenchmarkResult {
        value_count,
        schedule: communicator.get_schedule_name(value_count).to_owned(),
        iteration_count,
        median_us: samples_ns[samples_ns.len() / 2] as f64 / 1e3,
        mean_us: samples_ns.iter().sum::<u64>() as f64 / samples_ns.len() as f64 / 1e3,
        p99_us: samples_ns[samples_ns.len() * 99 / 100] as f64 / 1e3,
        estimate_us: communicator.estimate_all_reduce_us(value_count),
        wrong_result_count,
    }))
}
