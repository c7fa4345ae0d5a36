//! Times `Kernels::run_delta_rule` with the heads of GLM-5.3-Flash on one of eight ranks, beside its two limits.
//!
//! Usage: `delta_roofline [THREAD_COUNT [KERNEL_SET]]`
//!
//! The memory limit is the time in which the same threads only read the snapshots and logs. The arithmetic limit counts
//! three operations for each value of the state and replayed token, and four for a new token, at the measured rate of
//! 512-bit multiply-adds. It is omitted without AVX-512.

use std::error::Error;
use std::time::Instant;

use caldera_kernels::{
    ActivationForms, Activations, DeltaBatch, DeltaInput, DeltaParameters, DeltaSequence, DeltaShape, Kernels,
    StateCache, StatePages, StatePair, StateShape,
};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy, load_into_cache, split_evenly};
use rand::RngExt;

const SHAPE: StateShape =
    StateShape { layer: DeltaShape { head_size: 128, tap_count: 4 }, layer_count: 34, head_count: 8 };
const WIDTH: usize = SHAPE.head_count * SHAPE.layer.head_size;
const REPEAT_COUNT: usize = 7;
/// The name, the sequence count, the logged tokens of each, and its new rows.
const CASES: [(&str, usize, usize, usize); 5] = [
    ("decode, empty log", 16, 0, 1),
    ("decode, half a log", 16, 32, 1),
    ("decode, full log and snapshot", 16, 63, 1),
    ("decode with 2 drafts", 16, 32, 3),
    ("prefill", 1, 0, 1024),
];

/// Returns the least duration of `run` in microseconds.
fn measure_us(mut run: impl FnMut()) -> f64 {
    let measure_once = |_| {
        let start = Instant::now();
        run();
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..REPEAT_COUNT).map(measure_once).fold(f64::INFINITY, f64::min)
}

/// Returns the time of one multiply-add of 16 values, divided by the thread count.
#[allow(unsafe_code)]
fn measure_operation_us(pool: &ThreadPool) -> Option<f64> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        use std::arch::x86_64::{_mm512_fmadd_ps, _mm512_set1_ps};
        const ROUND_COUNT: usize = 1 << 20;
        const CHAIN_COUNT: usize = 12;
        #[target_feature(enable = "avx512f")]
        fn run_chains() {
            let (mut sums, factor) = std::hint::black_box(([_mm512_set1_ps(1.0); CHAIN_COUNT], _mm512_set1_ps(0.5)));
            for _ in 0..ROUND_COUNT {
                sums.iter_mut().for_each(|sum| *sum = _mm512_fmadd_ps(*sum, factor, factor));
            }
            std::hint::black_box(sums);
        }
        // SAFETY: the CPU has the feature.
        let duration_us = measure_us(|| pool.run(|_| unsafe { run_chains() }));
        return Some(duration_us / (ROUND_COUNT * CHAIN_COUNT * pool.get_thread_count()) as f64);
    }
    let _ = pool;
    None
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let thread_count = arguments.first().map_or(Ok(4), |text| text.parse())?;
    let kernels = arguments.get(1).map_or(Ok(Kernels::detect()), |name| Kernels::from_name(name))?;
    let pool = ThreadPool::new(&PoolOptions { thread_count, wait_policy: WaitPolicy::Spin, cores: Vec::new() });
    let values: Vec<f32> = (0..(1024 + 6) * 6 * WIDTH).map(|_| rand::rng().random_range(-1.0..1.0)).collect();
    let get_columns = |index: usize| &values[index * WIDTH..];
    let input = DeltaInput {
        vectors: [0, 1, 2, 3].map(get_columns),
        update_logits: get_columns(4),
        gate_logits: get_columns(5),
        row_stride: 6 * WIDTH,
    };
    let parameters = DeltaParameters {
        taps: [0, 4, 8].map(get_columns),
        decay_rates: &[1.0; SHAPE.head_count],
        decay_biases: &[-4.0; WIDTH],
        min_log_decay: -5.0,
        norm_weights: &values,
        norm_epsilon: 1e-5,
    };
    let (mut cache, operation_us) = (StateCache::new(SHAPE, 64, Default::default())?, measure_operation_us(&pool));
    let (mut batch, mut output) = (DeltaBatch::default(), Activations::new(1024, WIDTH, ActivationForms::ALL));
    println!("{thread_count} threads, {}, microseconds for one layer", kernels.get_name());
    println!("{:32}{:>10}{:>12}{:>10}{:>8}", "case", "time", "arithmetic", "memory", "ratio");
    for (name, sequence_count, logged_count, row_count) in CASES {
        let mut run_layers = |cache: &mut StateCache, first_position: usize, row_count: usize| {
            let create_sequence = |index: usize| {
                let StatePages { source, target } =
                    StatePages::for_only_sequence(first_position..first_position + row_count);
                let [source, target] = [source, target].map(|pair| StatePair {
                    snapshot: pair.snapshot + 4 * index as u32,
                    log: pair.log + 4 * index as u32,
                });
                let rows = index * row_count..(index + 1) * row_count;
                DeltaSequence {
                    pages: StatePages { source, target },
                    first_position,
                    query_rows: rows.clone(),
                    rows,
                    query_heads: 0..SHAPE.head_count,
                }
            };
            batch.set_sequences((0..sequence_count).map(create_sequence).collect());
            for layer_index in 0..SHAPE.layer_count {
                kernels.run_delta_rule(&pool, &mut batch, (cache, layer_index), (input, parameters), &mut output);
            }
        };
        run_layers(&mut cache, 0, 64);
        run_layers(&mut cache, 64, 63);
        let duration_us =
            measure_us(|| run_layers(&mut cache, 64 + logged_count, row_count)) / SHAPE.layer_count as f64;
        let head_count = sequence_count * SHAPE.head_count;
        let byte_count = head_count * SHAPE.layer_count * SHAPE.layer.get_page_byte_count() * (67 + logged_count) / 67;
        let bytes = &*cache.get_bytes_mut().split_at_mut(byte_count).0;
        let read_bytes = |index| load_into_cache(&bytes[split_evenly(byte_count, thread_count, index)]);
        let memory_us = measure_us(|| pool.run(read_bytes)) / SHAPE.layer_count as f64;
        let operation_count = head_count * (3 * logged_count + 4 * row_count) * SHAPE.layer.head_size.pow(2) / 16;
        let arithmetic_us = operation_us.map_or(f64::NAN, |duration_us| duration_us * operation_count as f64);
        let ratio = duration_us / arithmetic_us.max(memory_us);
        println!("{name:32}{duration_us:10.0}{arithmetic_us:12.0}{memory_us:10.0}{ratio:8.2}");
    }
    Ok(())
}
