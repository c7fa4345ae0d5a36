//! The control for the tests of logits: with the same slices and partitions, f32 sums depend on the rank count.

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_model::{Partition, get_slice_width};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Of a residual row whose RMS is in `[1, 2)`.
const QUANTUM: f32 = 1.0 / 16_384.0;

/// Adds the slices of each rank in order, then the ranks in order.
fn reduce_slices<T: std::iter::Sum>(partition: &Partition, ffn_size: usize, get_term: impl Fn(usize) -> T) -> T {
    let sum_rank = |rank| {
        let first_channels = partition.get_share(rank).get_ffn_channels(ffn_size).step_by(get_slice_width(ffn_size));
        first_channels.map(&get_term).sum::<T>()
    };
    (0..partition.get_rank_count()).map(sum_rank).sum()
}

#[test]
fn float_sums_depend_on_the_rank_count_and_integer_sums_do_not() {
    let shape =
        GeneratedShape { layer_count: 1, vocabulary_size: 512, ..GeneratedShape::from_name("narrow-96").unwrap() };
    let (file, ffn_size) = (tempfile::NamedTempFile::new().unwrap(), shape.ffn_size);
    generate_model(&file, &shape, 1).unwrap();
    let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
    let weights = checkpoint.get_tensors().layers[0].dense.as_ref().unwrap().down.read_values().unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let input: Vec<f32> = (0..ffn_size).map(|_| rng.random_range(-1.0..1.0)).collect();
    let project_input = |rank_count| {
        let partition = Partition::new(checkpoint.get_config(), rank_count).unwrap();
        let project_row = |row: &[f32]| {
            let compute_slice = |first_channel| -> f32 {
                (first_channel..first_channel + get_slice_width(ffn_size)).map(|index| row[index] * input[index]).sum()
            };
            let round_slice = |first_channel| (compute_slice(first_channel) / QUANTUM).round_ties_even() as i64;
            (reduce_slices(&partition, ffn_size, compute_slice), reduce_slices(&partition, ffn_size, round_slice))
        };
        weights.chunks(ffn_size).map(project_row).unzip::<_, _, Vec<_>, Vec<_>>()
    };
    let (unsplit_floats, unsplit_integers) = project_input(1);
    for rank_count in [2, 3, 5, 7, 8, 16] {
        let (floats, integers) = project_input(rank_count);
        let difference_count = floats.iter().zip(&unsplit_floats).filter(|(split, unsplit)| split != unsplit).count();
        println!("{rank_count} ranks: {difference_count} of {} f32 sums differ", floats.len());
        assert!(difference_count > floats.len() / 2);
        assert_eq!(integers, unsplit_integers);
    }
}
