//! The delta rule: accuracy, bit equality across splits, threads and kernel sets, and its snapshots and logs.

use std::ops::Range;

use caldera_kernels::{
    ActivationForms, Activations, DeltaBatch, DeltaInput, DeltaParameters, DeltaSequence, DeltaShape, Kernels,
    KvImportError, MismatchFlag, StateCache, StatePages, StatePair, StateShape,
};
use caldera_system::{PoolOptions, ThreadPool};

use super::fixture::{convert_to_bits, generate_values, hash_words};

const TOKEN_COUNT: usize = 200;
const HEAD_COUNT: usize = 2;
const LAYER_INDEX: usize = 1;
const MIN_LOG_DECAY: f32 = -5.0;
const NORM_EPSILON: f32 = 1e-3;
const DECAY_RATES: [f32; HEAD_COUNT] = [0.8, 1.3];
const SMALL_SHAPE: DeltaShape = DeltaShape { head_size: 32, tap_count: 4 };
const SHAPES: [DeltaShape; 4] = [
    SMALL_SHAPE,
    DeltaShape { head_size: 128, tap_count: 4 },
    DeltaShape { head_size: 96, tap_count: 1 },
    DeltaShape { head_size: 64, tap_count: 8 },
];
/// A row has the query, the key, the value, the decay's input, the gate's logits and the update's logits.
const GATE: usize = 4;
const UPDATE: usize = 5;

struct Driver {
    shape: DeltaShape,
    kernels: Kernels,
    pool: ThreadPool,
    cache: StateCache,
    mismatch_flag: MismatchFlag,
    batch: DeltaBatch,
    inputs: Vec<f32>,
    taps: [Vec<f32>; 3],
    decay_biases: Vec<f32>,
    norm_weights: Vec<f32>,
}

impl Driver {
    fn new(shape: DeltaShape, kernels: Kernels, thread_count: usize) -> Self {
        let (width, mismatch_flag) = (HEAD_COUNT * shape.head_size, MismatchFlag::default());
        let cache_shape = StateShape { layer: shape, layer_count: 2, head_count: HEAD_COUNT };
        Self {
            shape,
            kernels,
            pool: ThreadPool::new(&PoolOptions::with_parked_threads(thread_count)),
            cache: StateCache::new(cache_shape, 6, mismatch_flag.clone()).unwrap(),
            mismatch_flag,
            batch: DeltaBatch::default(),
            inputs: generate_values(1, TOKEN_COUNT * 6 * width),
            taps: [2, 3, 4].map(|seed| generate_values(seed, shape.tap_count * width)),
            // Some channels then outlast a page.
            decay_biases: generate_values(5, width).iter().map(|value| value - 5.0).collect(),
            norm_weights: generate_values(6, shape.head_size),
        }
    }

    fn get_width(&self) -> usize {
        HEAD_COUNT * self.shape.head_size
    }

    /// Returns the outputs of the last `query_count` of `positions`.
    fn run_rows(&mut self, positions: Range<usize>, pages: StatePages, query_count: usize) -> Vec<f32> {
        let (width, rows) = (self.get_width(), 0..positions.len());
        let (first_position, query_rows) = (positions.start, rows.end - query_count..rows.end);
        let sequence =
            DeltaSequence { pages, first_position, rows, query_rows: query_rows.clone(), query_heads: 0..HEAD_COUNT };
        self.batch.set_sequences(vec![sequence]);
        let get_columns = |index: usize| &self.inputs[(6 * first_position + index) * width..];
        let input = DeltaInput {
            vectors: [0, 1, 2, 3].map(get_columns),
            update_logits: get_columns(UPDATE),
            gate_logits: get_columns(GATE),
            row_stride: 6 * width,
        };
        let parameters = DeltaParameters {
            taps: self.taps.each_ref().map(Vec::as_slice),
            decay_rates: &DECAY_RATES,
            decay_biases: &self.decay_biases,
            min_log_decay: MIN_LOG_DECAY,
            norm_weights: &self.norm_weights,
            norm_epsilon: NORM_EPSILON,
        };
        let (mut output, cache) = (Activations::new(positions.len(), width, ActivationForms::ALL), &mut self.cache);
        self.kernels.run_delta_rule(
            &self.pool,
            &mut self.batch,
            (cache, LAYER_INDEX),
            (input, parameters),
            &mut output,
        );
        query_rows.flat_map(|row| output.get_float_row(row).to_vec()).collect()
    }

    fn append_rows(&mut self, positions: Range<usize>) -> Vec<u32> {
        let pages = StatePages::for_only_sequence(positions.clone());
        convert_to_bits(&self.run_rows(positions.clone(), pages, positions.len()))
    }

    fn compute_outputs(&mut self, chunk_length: usize) -> Vec<u32> {
        let starts = (0..TOKEN_COUNT).step_by(chunk_length);
        let outputs = starts.flat_map(|start| self.append_rows(start..TOKEN_COUNT.min(start + chunk_length))).collect();
        assert!(!self.mismatch_flag.has_mismatch() && (0..4).all(|page| self.cache.is_page_intact(page)));
        outputs
    }

    fn export_page(&self, page: u32) -> Vec<u8> {
        let mut bytes = Vec::new();
        assert!((0..HEAD_COUNT).all(|head| self.cache.export_head_page(page, head, &mut bytes)));
        bytes
    }

    /// Returns the outputs of `head` at all positions, in binary64.
    fn compute_naive_head(&self, head: usize) -> Vec<Vec<f64>> {
        let (DeltaShape { head_size: size, tap_count }, width) = (self.shape, self.get_width());
        let compute_sigmoid = |value: f64| 1.0 / (1.0 + libm::exp(-value));
        let get_input = |position: usize, index: usize, column: usize| {
            f64::from(self.inputs[(6 * position + index) * width + column])
        };
        let sum_squares = |vector: &[f64]| vector.iter().map(|value| value * value).sum::<f64>();
        let mut state = vec![vec![0.0; size]; size];
        let run_token = |position: usize| {
            let [query, key, value] = [0, 1, 2].map(|index| {
                let convolve_channel = |channel: usize| {
                    let terms = (0..tap_count).filter_map(|tap| {
                        let input =
                            get_input((position + tap + 1).checked_sub(tap_count)?, index, head * size + channel);
                        Some(f64::from(self.taps[index][(head * tap_count + tap) * size + channel]) * input)
                    });
                    let sum: f64 = terms.sum();
                    sum * compute_sigmoid(sum)
                };
                let vector: Vec<_> = (0..size).map(convolve_channel).collect();
                let norm = if index < 2 { (sum_squares(&vector) + 1e-6).sqrt() } else { 1.0 };
                Vec::from_iter(vector.iter().map(|value| value / norm))
            });
            for (row, values) in state.iter_mut().enumerate() {
                let logit = get_input(position, 3, head * size + row) + f64::from(self.decay_biases[head * size + row]);
                let decay = libm::exp(f64::from(MIN_LOG_DECAY) * compute_sigmoid(f64::from(DECAY_RATES[head]) * logit));
                values.iter_mut().for_each(|value| *value *= decay);
            }
            let strength = compute_sigmoid(get_input(position, UPDATE, head));
            let update_column = |column: usize| {
                let error = value[column] - (0..size).map(|row| state[row][column] * key[row]).sum::<f64>();
                (0..size).for_each(|row| state[row][column] += key[row] * strength * error);
                (0..size).map(|row| state[row][column] * query[row]).sum::<f64>() / (size as f64).sqrt()
            };
            let output: Vec<_> = (0..size).map(update_column).collect();
            let norm = (sum_squares(&output) / size as f64 + f64::from(NORM_EPSILON)).sqrt();
            let get_gate = |column: usize| compute_sigmoid(get_input(position, GATE, head * size + column));
            (0..size)
                .map(|column| output[column] / norm * f64::from(self.norm_weights[column]) * get_gate(column))
                .collect()
        };
        (0..TOKEN_COUNT).map(run_token).collect()
    }
}

#[test]
fn outputs_are_close_to_the_naive_recurrence() {
    for shape in SHAPES {
        let mut driver = Driver::new(shape, Kernels::detect(), 2);
        let (outputs, expected) = (driver.compute_outputs(50), [0, 1].map(|head| driver.compute_naive_head(head)));
        for (index, actual) in outputs.chunks(shape.head_size).enumerate() {
            let expected = &expected[index % HEAD_COUNT][index / HEAD_COUNT];
            let errors = actual.iter().zip(expected).map(|(&bits, value)| f64::from(f32::from_bits(bits)) - value);
            let squared_error: f64 = errors.map(|error| error * error).sum();
            let error = (squared_error / expected.iter().map(|value| value * value).sum::<f64>()).sqrt();
            assert!(error < 1e-3, "{shape:?}, position {}: relative error {error}", index / HEAD_COUNT);
        }
    }
}

/// A change of the hash needs a new numerics version.
#[test]
fn every_kernel_set_thread_count_and_chunk_length_gives_the_golden_values() {
    for kernels in Kernels::list_available() {
        for (thread_count, chunk_length) in [(1, TOKEN_COUNT), (9, 129), (3, 64), (2, 7)] {
            let compute_outputs = |shape| Driver::new(shape, kernels, thread_count).compute_outputs(chunk_length);
            let hash = hash_words(SHAPES.into_iter().flat_map(compute_outputs));
            assert_eq!(
                hash, 0xe744_8d13_9a52_8fd5,
                "{kernels:?}, {thread_count} threads, chunks of {chunk_length}: {hash:#x}"
            );
        }
    }
}

#[test]
fn a_split_at_any_position_changes_no_bit_and_its_first_part_needs_no_outputs() {
    let mut driver = Driver::new(SMALL_SHAPE, Kernels::detect(), 1);
    let (expected, width) = (driver.compute_outputs(1), driver.get_width());
    for position in 1..TOKEN_COUNT {
        let query_count = position % 3;
        let mut outputs =
            convert_to_bits(&driver.run_rows(0..position, StatePages::for_only_sequence(0..position), query_count));
        outputs.extend(driver.append_rows(position..TOKEN_COUNT));
        assert!(outputs == expected[(position - query_count) * width..], "split at position {position}");
    }
}

#[test]
fn rejected_rows_leave_every_accepted_prefix_valid() {
    let mut driver = Driver::new(SMALL_SHAPE, Kernels::detect(), 1);
    let (expected, width, inputs) = (driver.compute_outputs(TOKEN_COUNT), driver.get_width(), driver.inputs.clone());
    for accepted_end in 124..=134 {
        driver.append_rows(0..123);
        driver.inputs[accepted_end * 6 * width..].fill(f32::NAN);
        let outputs = driver.append_rows(123..136);
        let (accepted, rejected) = outputs.split_at((accepted_end - 123) * width);
        assert!(
            accepted == &expected[123 * width..accepted_end * width]
                && rejected.iter().all(|&bits| f32::from_bits(bits).is_nan())
        );
        driver.inputs.clone_from(&inputs);
        assert!(
            driver.append_rows(accepted_end..TOKEN_COUNT) == expected[accepted_end * width..],
            "accepted up to {accepted_end}"
        );
    }
}

#[test]
fn a_target_advances_in_place_and_never_changes_the_source() {
    let mut driver = Driver::new(SHAPES[1], Kernels::detect(), 8);
    let (expected, width) = (driver.compute_outputs(TOKEN_COUNT), driver.get_width());
    driver.append_rows(0..70);
    let source = StatePages::for_only_sequence(70..70).source;
    for ends in [&[130, 191, TOKEN_COUNT][..], &[126, 128, 190, 193, TOKEN_COUNT], &[TOKEN_COUNT]] {
        let (mut pages, mut start) = (StatePages { source, target: StatePair { snapshot: 4, log: 5 } }, 70);
        for &end in ends {
            let outputs = driver.run_rows(start..end, pages, end - start);
            assert!(convert_to_bits(&outputs) == expected[start * width..end * width], "{start}..{end} of {ends:?}");
            (pages, start) = (pages.skip_positions(start..end), end);
        }
    }
}

#[test]
fn flipped_bit_is_reported_if_it_changes_an_output() {
    let mut driver = Driver::new(SMALL_SHAPE, Kernels::detect(), 1);
    driver.append_rows(0..66);
    let (expected, page_byte_count) = (driver.append_rows(66..67), driver.cache.get_shape().get_page_byte_count());
    let (bytes, mut mismatch_count) = (driver.cache.get_bytes_mut().to_vec(), 0);
    for offset in (2 * page_byte_count..4 * page_byte_count).step_by(13) {
        driver.cache.get_bytes_mut()[offset] ^= 1 << (offset % 8);
        assert!(!driver.cache.is_page_intact((offset / page_byte_count) as u32), "offset {offset}");
        let (outputs, has_mismatch) = (driver.append_rows(66..67), driver.mismatch_flag.take_mismatch());
        assert!(has_mismatch || outputs == expected, "offset {offset}");
        mismatch_count += usize::from(has_mismatch);
        driver.cache.get_bytes_mut()[2 * page_byte_count..][..2 * page_byte_count]
            .copy_from_slice(&bytes[2 * page_byte_count..][..2 * page_byte_count]);
    }
    assert!(mismatch_count > 500, "{mismatch_count} flips are reported");
}

#[test]
fn exported_pages_continue_a_sequence_and_damaged_ones_are_refused() {
    let [mut driver, mut other] = [(); 2].map(|()| Driver::new(SHAPES[1], Kernels::detect(), 1));
    driver.append_rows(0..100);
    let byte_count = driver.cache.get_shape().get_head_page_byte_count();
    for page in [2, 3] {
        for (head, bytes) in driver.export_page(page).chunks_mut(byte_count).enumerate() {
            other.cache.import_head_page(page, head, bytes).unwrap();
            bytes[byte_count / 2] ^= 1;
            assert_eq!(other.cache.import_head_page(page, head, bytes), Err(KvImportError::ChecksumMismatch));
        }
    }
    assert!(other.append_rows(100..140) == driver.append_rows(100..140));
}

#[test]
fn erased_logs_and_new_snapshots_keep_nothing_of_other_tokens() {
    let export_pages = |seed| {
        let mut driver = Driver::new(SMALL_SHAPE, Kernels::detect(), 1);
        let (inputs, length) = (driver.inputs.clone(), 21 * 6 * driver.get_width());
        driver.inputs = [&inputs[..length], &generate_values(seed, inputs.len())].concat();
        driver.append_rows(0..63);
        let logs = [22, 21, 20].map(|first_token| {
            driver.cache.erase_slots(1, first_token);
            driver.export_page(1)
        });
        driver.append_rows(0..63);
        driver.inputs = inputs;
        let [source, target] = [StatePair { snapshot: 2, log: 3 }, StatePair { snapshot: 1, log: 0 }];
        driver.run_rows(0..64, StatePages { source, target }, 0);
        (logs, driver.export_page(1))
    };
    let ((first, first_snapshot), (second, second_snapshot)) = (export_pages(7), export_pages(8));
    assert!(first[0] != second[0] && first[1] == second[1] && first[1] != first[2]);
    assert!(first_snapshot == second_snapshot);
}
