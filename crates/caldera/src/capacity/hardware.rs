//! The resources of one rank, and a probe that measures them on this machine with the engine's own kernels.

use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use anyhow::Result;
use caldera_collective::{LinkEmulation, LinkModel, Topology, connect_local_group};
use caldera_kernels::{Activations, Kernels, Matrix, MatrixLayout, MatrixSource, Projection, WeightType, pack_matrix};
use caldera_model::cost::MachineRates;
use caldera_system::{HugeBuffer, PoolOptions, ThreadPool, WaitPolicy};
use serde::Serialize;

const PROBE_MATRIX_WIDTH: usize = 2048;
/// With this many rows, a product is bound by arithmetic.
const PROBE_ROW_COUNT: usize = 256;
/// The weights of one thread. They exceed a 32 MiB L3 cache even if a virtual core has one to itself.
const PROBE_BYTE_COUNT: usize = 64 << 20;
const PROBE_DURATION: Duration = Duration::from_millis(250);

/// What the probe measures for one Zen 5 core with AVX-512. It is the default for stated hardware.
pub const ZEN5_CORE_GMAC_PER_S: f64 = 195.0;

/// Returns what `measure_link_costs` measures on Zen 5.
pub fn get_zen5_link_costs() -> LinkModel {
    LinkModel { message_cpu_us: 6.7, byte_cpu_ns: 0.14, value_cpu_ns: 0.27, ..LinkModel::default() }
}

/// The resources of one rank.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Hardware {
    pub memory_byte_count: u64,
    #[serde(flatten)]
    pub rates: MachineRates,
    pub disk_gb_per_s: f64,
    /// Includes the rank's thread count.
    pub link: LinkModel,
}

/// Multiplies Q4_0 matrices from memory on `thread_count` threads at once, first by one row and then by many.
pub fn measure_machine_rates(kernels: Kernels, thread_count: usize) -> Result<MachineRates> {
    let matrix_sets = (0..thread_count).map(|_| HugeBuffer::new(PROBE_BYTE_COUNT));
    let (buffers, barrier) = (matrix_sets.collect::<Result<Vec<_>, _>>()?, &Barrier::new(thread_count));
    Ok(std::thread::scope(|scope| {
        let spawn_thread = |buffer| scope.spawn(move || measure_thread_rates(kernels, buffer, barrier));
        let threads: Vec<_> = buffers.into_iter().map(spawn_thread).collect();
        let rates = threads.into_iter().map(|thread| thread.join().expect("a probe thread panicked"));
        rates.fold(MachineRates::default(), |total, rates| MachineRates {
            memory_gb_per_s: total.memory_gb_per_s + rates.memory_gb_per_s,
            int8_gmac_per_s: total.int8_gmac_per_s + rates.int8_gmac_per_s,
        })
    }))
}

fn create_single_thread_pool() -> ThreadPool {
    ThreadPool::new(&PoolOptions { thread_count: 1, wait_policy: WaitPolicy::Park, cores: Vec::new() })
}

fn measure_thread_rates(kernels: Kernels, mut buffer: HugeBuffer, barrier: &Barrier) -> MachineRates {
    let (weight_type, width) = (WeightType::Q4_0, PROBE_MATRIX_WIDTH);
    let layout = MatrixLayout { weight_type, output_count: width, input_count: width };
    let (byte_count, matrix_count) = (layout.get_byte_count(), PROBE_BYTE_COUNT / layout.get_byte_count());
    // These bytes make every block scale a normal number, because subnormal numbers are slow on some CPUs.
    let row = vec![0x1b; weight_type.get_row_byte_count(width)];
    pack_matrix(layout, MatrixSource { bytes: &row, row_byte_count: 0, first_input: 0 }, &mut buffer[..byte_count]);
    (1..matrix_count).for_each(|index| buffer.copy_within(..byte_count, index * byte_count));
    let buffer = Arc::new(buffer);
    let create_matrix = |index| Matrix::new(layout, 0, Arc::clone(&buffer), index * byte_count);
    let matrices: Vec<_> = (0..matrix_count).map(create_matrix).collect();

    let pool = create_single_thread_pool();
    let input = Activations::new(PROBE_ROW_COUNT, width, WeightType::Q4_0.get_activation_forms());
    let mut output = vec![1.0; PROBE_ROW_COUNT * width];
    let mut measure_products_per_ns = |row_count: usize| {
        let rows: Vec<u32> = (0..row_count as u32).collect();
        barrier.wait();
        let (start, mut product_count) = (Instant::now(), 0);
        while product_count == 0 || start.elapsed() < PROBE_DURATION {
            let matrix = &matrices[product_count % matrix_count];
            kernels.project(
                &pool,
                &input,
                1,
                |_| Projection { matrix, rows: &rows, output_column: 0 },
                &mut output,
                width,
            );
            product_count += 1;
        }
        product_count as f64 / start.elapsed().as_nanos() as f64
    };
    MachineRates {
        memory_gb_per_s: measure_products_per_ns(1) * byte_count as f64,
        int8_gmac_per_s: measure_products_per_ns(PROBE_ROW_COUNT) * (PROBE_ROW_COUNT * width * width) as f64,
    }
}

/// Measures the CPU time of frames, bytes and values on one encrypted loopback connection.
pub fn measure_link_costs() -> Result<LinkModel> {
    let communicators = connect_local_group(&Topology::mesh(2)?, LinkEmulation::default(), WaitPolicy::Spin);
    std::thread::scope(|scope| {
        let threads = communicators.into_iter().map(|mut communicator| {
            scope.spawn(move || {
                communicator.calibrate(&create_single_thread_pool()).map(|()| communicator.get_link_model())
            })
        });
        let mut threads: Vec<_> = threads.collect();
        Ok(threads.swap_remove(0).join().expect("a probe thread panicked")?)
    })
}
