//! Times the matrix products with the shapes that one of eight ranks sees. All ranks run at once, in one process.
//!
//! Usage: `matmul_roofline narrow|moe|types [RANKS [THREADS [KERNELS]]]`

use std::sync::{Arc, Barrier, Mutex};

use caldera_kernels::{
    ActivationForms, Activations, GatedProjection, Kernels, Matrix, MatrixLayout, MatrixSource, Projection,
    ReducedProjection, ResidualUpdate, WeightType, pack_matrix,
};
use caldera_system::{
    AlignedBuffer, HugeBuffer, PoolOptions, ThreadPool, WaitPolicy, get_monotonic_ns, load_into_cache, split_evenly,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each measurement repeats for this long. Ranks start together and stop within one repetition of each other.
const DURATION_NS: u64 = 80_000_000;
const MAX_OPERATION_COUNT: usize = 5;

struct Rank<'a> {
    index: usize,
    kernels: Kernels,
    pool: ThreadPool,
    barrier: &'a Barrier,
    /// The durations of all ranks, by operation.
    durations: &'a Mutex<[Vec<u64>; MAX_OPERATION_COUNT]>,
}

/// Returns `count` copies of a matrix in one buffer. Every scale and float weight is a small normal number.
fn create_matrices(weight_type: WeightType, output_count: usize, input_count: usize, count: usize) -> Vec<Matrix> {
    let layout = MatrixLayout { weight_type, output_count, input_count };
    let row: Vec<u8> = (0..weight_type.get_row_byte_count(input_count)).map(|index| 0x18 + (index % 7) as u8).collect();
    let byte_count = layout.get_byte_count();
    let mut buffer = HugeBuffer::new(count * byte_count).expect("cannot allocate the weights");
    pack_matrix(layout, MatrixSource { bytes: &row, row_byte_count: 0, first_input: 0 }, &mut buffer[..byte_count]);
    (1..count).for_each(|index| buffer.copy_within(..byte_count, index * byte_count));
    let buffer = Arc::new(buffer);
    (0..count).map(|index| Matrix::new(layout, 0, Arc::clone(&buffer), index * byte_count)).collect()
}

/// Collects the durations of the operations of a repetition.
struct Stopwatch<const N: usize>([Vec<u64>; N]);

impl<const N: usize> Stopwatch<N> {
    fn time_operation(&mut self, index: usize, operation: impl FnOnce()) {
        let start_ns = get_monotonic_ns();
        operation();
        self.0[index].push(get_monotonic_ns() - start_ns);
    }
}

/// The residual stream of a batch.
struct Batch {
    rows: Vec<u32>,
    residual: AlignedBuffer<f32>,
    sums: AlignedBuffer<i64>,
    failures: Vec<i64>,
    quanta: Vec<f32>,
    failed: Vec<bool>,
    ones: Vec<f32>,
    normalized: Activations,
}

impl Batch {
    fn new(row_count: usize, width: usize, forms: ActivationForms) -> Self {
        let mut residual = AlignedBuffer::new(row_count * width);
        (0..).zip(&mut *residual).for_each(|(index, value)| *value = (index % 13) as f32 - 6.0);
        Self {
            rows: (0..row_count as u32).collect(),
            residual,
            sums: AlignedBuffer::new(row_count * width),
            failures: vec![0; row_count],
            quanta: vec![0.0; row_count],
            failed: vec![false; row_count],
            ones: vec![1.0; width],
            normalized: Activations::new(row_count, width, forms),
        }
    }

    /// Moves the sums to the driver's cache, as a collective does.
    fn rewrite_sums(&mut self) {
        self.sums.iter_mut().for_each(|sum| *sum = -*sum);
    }

    fn advance_residual(&mut self, rank: &Rank<'_>) {
        let update = ResidualUpdate {
            first_output_row: 0,
            row_count: self.rows.len(),
            residual: &mut self.residual,
            sums: Some(&mut self.sums),
            bias: None,
            quanta: &mut self.quanta,
            failed: &mut self.failed,
            fraction_bits: 14,
            norm_weight: &self.ones,
            epsilon: 1e-5,
        };
        rank.kernels.advance_residual(&rank.pool, update, &mut self.normalized);
    }
}

impl Rank<'_> {
    /// On rank 0, returns the mean duration over all ranks of each operation of `repeat`, in microseconds.
    /// A median would overstate the total rate, because faster ranks contribute more samples.
    fn measure<const N: usize>(&self, mut repeat: impl FnMut(usize, &mut Stopwatch<N>)) -> [f64; N] {
        let mut stopwatch = Stopwatch(std::array::from_fn(|_| Vec::with_capacity(1 << 16)));
        repeat(0, &mut stopwatch);
        stopwatch.0.iter_mut().for_each(Vec::clear);
        self.barrier.wait();
        let end_ns = get_monotonic_ns() + DURATION_NS;
        for repetition in (1..).take_while(|&repetition| repetition <= 3 || get_monotonic_ns() < end_ns) {
            repeat(repetition, &mut stopwatch);
        }
        self.durations.lock().unwrap().iter_mut().zip(stopwatch.0).for_each(|(all, own)| all.extend(own));
        self.barrier.wait();
        std::array::from_fn(|operation| {
            if self.index > 0 {
                return f64::NAN;
            }
            let durations = std::mem::take(&mut self.durations.lock().unwrap()[operation]);
            durations.iter().sum::<u64>() as f64 / durations.len() as f64 / 1e3
        })
    }

    fn print_line(&self, line: &str) {
        if self.index == 0 {
            println!("{line}");
        }
    }

    /// 96 dense layers of hidden size 512. Prefetching is untimed, as it happens during a collective.
    fn run_narrow(&self) {
        let Self { kernels, pool, .. } = self;
        let create = |output_count, input_count, count: usize| {
            create_matrices(WeightType::Q4_0, output_count, input_count, 96 * count)
        };
        let (qkv, attention_outputs, gates, downs) =
            (create(64, 512, 3), create(512, 128, 1), create(192, 512, 2), create(512, 192, 1));
        let (forms, thread_count) = (WeightType::Q4_0.get_activation_forms(), pool.get_thread_count());
        self.print_line("us: rows prefetch | residual      qkv  attn_out    gated     down |    layer");
        for (row_count, has_prefetch) in
            [(1, false), (1, true), (4, true), (8, true), (16, false), (16, true), (48, true), (256, false)]
        {
            let mut batch = Batch::new(row_count, 512, forms);
            let (mut hidden, mut output) = (Activations::new(row_count, 192, forms), vec![0.0; row_count * 192]);
            let (rows, multipliers) = (&batch.rows.clone(), &vec![1.0; row_count]);
            let times = self.measure::<5>(|repetition, stopwatch| {
                let layer = repetition % 96;
                let get_qkv =
                    |index: usize| Projection { matrix: &qkv[3 * layer + index], rows, output_column: 64 * index };
                let gated =
                    GatedProjection { gate: &gates[2 * layer], up: &gates[2 * layer + 1], rows, first_output_row: 0 };
                let down = ReducedProjection {
                    matrix: &downs[layer],
                    slice_width: 32,
                    input_rows: rows,
                    input_column: 0,
                    output_rows: rows,
                    multipliers,
                };
                let attention_output = ReducedProjection { matrix: &attention_outputs[layer], ..down };
                if has_prefetch {
                    pool.run(|thread_index| {
                        kernels.visit_projection_bytes(3, get_qkv, thread_index, thread_count, load_into_cache);
                        kernels.visit_gated_bytes(1, |_| gated, thread_index, thread_count, load_into_cache);
                        for job in [attention_output, down] {
                            kernels.visit_reduced_bytes(1, |_| job, thread_index, thread_count, load_into_cache);
                        }
                    });
                }
                batch.rewrite_sums();
                stopwatch.time_operation(0, || batch.advance_residual(self));
                stopwatch.time_operation(1, || kernels.project(pool, &batch.normalized, 3, get_qkv, &mut output, 192));
                stopwatch.time_operation(2, || {
                    kernels.project_reduced(
                        pool,
                        &hidden,
                        1,
                        |_| attention_output,
                        &mut batch.sums,
                        &mut batch.failures,
                    );
                });
                batch.rewrite_sums();
                stopwatch.time_operation(0, || batch.advance_residual(self));
                stopwatch
                    .time_operation(3, || kernels.project_gated(pool, &batch.normalized, 1, |_| gated, &mut hidden));
                stopwatch.time_operation(4, || {
                    kernels.project_reduced(pool, &hidden, 1, |_| down, &mut batch.sums, &mut batch.failures);
                });
            });
            let total = times[0] + times.iter().sum::<f64>();
            let columns = times.map(|time| format!("{time:8.2}")).join(" ");
            self.print_line(&format!("{row_count:8} {has_prefetch:8} | {columns}  | {total:8.2}"));
        }
    }

    /// One layer of full-width with uniform routing: experts of 192 channels, 8 of them active for each row.
    fn run_moe(&self, rank_count: usize) {
        const HIDDEN_SIZE: usize = 7168;
        const EXPERT_COUNT: usize = 310;
        let Self { kernels, pool, .. } = self;
        let (gates, downs) = (
            create_matrices(WeightType::Q4_0, 192, HIDDEN_SIZE, 2 * EXPERT_COUNT),
            create_matrices(WeightType::Q4_0, HIDDEN_SIZE, 192, EXPERT_COUNT),
        );
        let routers = create_matrices(WeightType::F32, EXPERT_COUNT, HIDDEN_SIZE, 16);
        let mut random = ChaCha8Rng::seed_from_u64(1);
        self.print_line("us: rows | residual   router    gated     down | all ranks, gated and down: GB/s, GMAC/s");
        for row_count in [1, 16, 64, 256, 1024] {
            let mut batch = Batch::new(row_count, HIDDEN_SIZE, ActivationForms::ALL);
            let mut hidden = Activations::new(8 * row_count, 192, WeightType::Q4_0.get_activation_forms());
            let (mut scores, multipliers) = (vec![0.0; row_count * EXPERT_COUNT], vec![1.0; row_count]);
            let hidden_rows = Vec::from_iter(0..8 * row_count as u32);
            let (mut expert_count, mut repetition_count) = (0, 0);
            let times = self.measure::<4>(|repetition, stopwatch| {
                let mut expert_rows = vec![Vec::new(); EXPERT_COUNT];
                for &row in &batch.rows {
                    let (first, step) =
                        (random.random_range(0..EXPERT_COUNT), random.random_range(1..EXPERT_COUNT / 8));
                    (0..8).for_each(|index| expert_rows[(first + index * step) % EXPERT_COUNT].push(row));
                }
                let mut starts = vec![0];
                expert_rows.iter().for_each(|rows| starts.push(starts[starts.len() - 1] + rows.len()));
                expert_count += expert_rows.iter().filter(|rows| !rows.is_empty()).count();
                repetition_count += 1;
                let get_gated = |index: usize| GatedProjection {
                    gate: &gates[2 * index],
                    up: &gates[2 * index + 1],
                    rows: &expert_rows[index],
                    first_output_row: starts[index],
                };
                let get_down = |index: usize| ReducedProjection {
                    matrix: &downs[index],
                    slice_width: 32,
                    input_rows: &hidden_rows[starts[index]..starts[index + 1]],
                    input_column: 0,
                    output_rows: &expert_rows[index],
                    multipliers: &multipliers[..expert_rows[index].len()],
                };
                stopwatch.time_operation(0, || batch.advance_residual(self));
                let router = Projection { matrix: &routers[repetition % 16], rows: &batch.rows, output_column: 0 };
                stopwatch.time_operation(1, || {
                    kernels.project(pool, &batch.normalized, 1, |_| router, &mut scores, EXPERT_COUNT)
                });
                stopwatch.time_operation(2, || {
                    kernels.project_gated(pool, &batch.normalized, EXPERT_COUNT, get_gated, &mut hidden)
                });
                stopwatch.time_operation(3, || {
                    kernels.project_reduced(
                        pool,
                        &hidden,
                        EXPERT_COUNT,
                        get_down,
                        &mut batch.sums,
                        &mut batch.failures,
                    );
                });
            });
            let rate = (3 * rank_count) as f64 / (times[2] + times[3]) / 1e3;
            let gb_per_s = rate * (expert_count * downs[0].get_bytes().len() / repetition_count) as f64;
            let gmac_per_s = rate * (8 * row_count * 192 * HIDDEN_SIZE) as f64;
            let columns = times.map(|time| format!("{time:8.1}")).join(" ");
            self.print_line(&format!("{row_count:8} | {columns} | {gb_per_s:6.0} {gmac_per_s:6.0}"));
        }
    }

    /// Prints the bandwidth of plain sequential reads, which is the limit for products with few rows.
    fn run_read_probe(&self, rank_count: usize) {
        let (matrices, thread_count) = (create_matrices(WeightType::F32, 2048, 2048, 8), self.pool.get_thread_count());
        let [time] = self.measure(|repetition, stopwatch| {
            let bytes = matrices[repetition % matrices.len()].get_bytes();
            let read_share = |thread_index| {
                let share = &bytes[split_evenly(bytes.len(), thread_count, thread_index)];
                load_into_cache(share);
            };
            stopwatch.time_operation(0, || self.pool.run(read_share));
        });
        let gb_per_s = (rank_count * matrices[0].get_bytes().len()) as f64 / time / 1e3;
        self.print_line(&format!("sequential read, all ranks: {gb_per_s:.0} GB/s"));
    }

    /// Matrices of 2048 by 2048 weights, streamed from 128 MiB per rank.
    fn run_types(&self, rank_count: usize) {
        let Self { kernels, pool, .. } = self;
        self.print_line("all ranks | 1 row, GB/s: plain reduced | 256 rows, GMAC/s: plain reduced");
        for weight_type in WeightType::ALL {
            let matrices =
                create_matrices(weight_type, 2048, 2048, (128 << 20) / weight_type.get_row_byte_count(2048 * 2048));
            let rates = [(1, matrices[0].get_bytes().len()), (256, 256 * 2048 * 2048)].map(|(row_count, amount)| {
                let mut batch = Batch::new(row_count, 2048, weight_type.get_activation_forms());
                batch.advance_residual(self);
                let (rows, multipliers, mut output) =
                    (&batch.rows, &vec![1e-3; row_count], vec![0.0; row_count * 2048]);
                let times = self.measure::<2>(|repetition, stopwatch| {
                    let [first, second] = [0, 1].map(|index| &matrices[(2 * repetition + index) % matrices.len()]);
                    let plain = Projection { matrix: first, rows, output_column: 0 };
                    let reduced = ReducedProjection {
                        matrix: second,
                        slice_width: 128,
                        input_rows: rows,
                        input_column: 0,
                        output_rows: rows,
                        multipliers,
                    };
                    stopwatch.time_operation(0, || {
                        kernels.project(pool, &batch.normalized, 1, |_| plain, &mut output, 2048)
                    });
                    stopwatch.time_operation(1, || {
                        kernels.project_reduced(
                            pool,
                            &batch.normalized,
                            1,
                            |_| reduced,
                            &mut batch.sums,
                            &mut batch.failures,
                        );
                    });
                });
                times.map(|time| format!("{:8.0}", (amount * rank_count) as f64 / time / 1e3)).join(" ")
            });
            self.print_line(&format!("{weight_type:9} | {} | {}", rates[0], rates[1]));
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let workload = arguments.first().map(String::as_str).filter(|name| ["narrow", "moe", "types"].contains(name));
    let workload = workload.ok_or("usage: matmul_roofline narrow|moe|types [RANKS [THREADS [KERNELS]]]")?;
    let rank_count = arguments.get(1).map_or(Ok(8), |text| text.parse())?;
    let thread_count = arguments.get(2).map_or(Ok(4), |text| text.parse())?;
    let kernels = arguments.get(3).map_or(Ok(Kernels::detect()), |name| Kernels::from_name(name))?;
    let (barrier, durations) = (&Barrier::new(rank_count), &Mutex::default());
    let cores_per_rank = (std::thread::available_parallelism()?.get() / rank_count.max(1)).max(thread_count);
    std::thread::scope(|scope| {
        for index in 0..rank_count {
            scope.spawn(move || {
                let cores = (index * cores_per_rank..).take(thread_count).collect();
                let pool = ThreadPool::new(&PoolOptions { thread_count, wait_policy: WaitPolicy::Spin, cores });
                pool.pin_driver_thread();
                let rank = Rank { index, kernels, pool, barrier, durations };
                rank.run_read_probe(rank_count);
                match workload {
                    "narrow" => rank.run_narrow(),
                    "moe" => rank.run_moe(rank_count),
                    _ => rank.run_types(rank_count),
                }
            });
        }
    });
    Ok(())
}
