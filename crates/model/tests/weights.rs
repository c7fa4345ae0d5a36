//! Loading a rank's slices, and the packed-shard cache.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};

use caldera_checkpoint::{
    Checkpoint, CheckpointError, GeneratedShape, MixerTensors, OpenOptions, ReadBuffers, RowSource, Tensor, TensorArea,
    WeightTypeMix, generate_model,
};
use caldera_kernels::{Matrix, MatrixSource, WeightType};
use caldera_model::{LoadOptions, MixerWeights, Partition, RankShare, RankWeights, StandbyWeights};
use caldera_system::NodeSet;

/// Has every weight type, K-quant blocks that 8 ranks cut, and matrices that take several jobs.
fn create_checkpoint(seed: u64) -> Checkpoint {
    let shape = GeneratedShape {
        hidden_size: 512,
        ffn_size: 1536,
        expert_count: 2,
        layer_count: 3,
        vocabulary_size: 1003,
        weight_types: WeightTypeMix::Cycle(WeightType::ALL.to_vec()),
        ..GeneratedShape::from_name("tiny-moe").unwrap()
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &shape, seed).unwrap();
    Checkpoint::open(&file, OpenOptions::default()).unwrap()
}

fn get_share(checkpoint: &Checkpoint, rank: usize, rank_count: usize) -> RankShare {
    Partition::new(checkpoint.get_config(), rank_count).unwrap().get_share(rank).clone()
}

fn load_weights(checkpoint: &Checkpoint, share: &RankShare, cache_directory: Option<&Path>) -> RankWeights {
    let reports = Mutex::new(Vec::new());
    let progress = |loaded, total| reports.lock().unwrap().push((loaded, total));
    let options =
        LoadOptions { cache_directory: cache_directory.map(Path::to_owned), thread_count: 3, progress: &progress };
    let mut weights = RankWeights::load(checkpoint, share, options).unwrap();
    weights.wait_for_cache_write();
    let reports = reports.into_inner().unwrap();
    let last_pass: Vec<_> = reports.rsplit(|&(loaded, _)| loaded == 0).next().unwrap().to_vec();
    assert!(last_pass.is_sorted() && last_pass.last().is_some_and(|(loaded, total)| loaded == total));
    assert_eq!(weights.get_byte_count(), RankWeights::predict_byte_count(checkpoint, share));
    weights
}

/// Compares `matrix` with one call of the packer on `tensor`.
#[track_caller]
fn assert_packed(matrix: &Matrix, tensor: &Tensor, first_input: usize) {
    let mut buffers = ReadBuffers::default();
    let bytes = tensor.read_rows(0..tensor.column_count, &mut buffers).unwrap();
    let source = MatrixSource { bytes, row_byte_count: tensor.get_row_byte_count(), first_input };
    assert_eq!(
        (matrix.get_layout().weight_type, matrix.get_layout().output_count),
        (tensor.weight_type, tensor.row_count)
    );
    assert!(matrix.get_bytes() == Matrix::from_source(matrix.get_layout(), source).unwrap().get_bytes());
}

fn assert_weights(weights: &RankWeights, checkpoint: &Checkpoint, share: &RankShare) {
    let tensors = checkpoint.get_tensors();
    let mut row = vec![0.0; 512];
    weights.embedding.read_row(1002, &mut row);
    assert_eq!(row, tensors.embedding.select_rows(1002..1003).read_values().unwrap());
    assert_packed(&weights.output, &tensors.output.select_rows(share.vocabulary.clone()), 0);
    for (layer, tensors) in weights.layers.iter().zip(&tensors.layers) {
        let (MixerWeights::Grouped(mixer), MixerTensors::Grouped(mixer_tensors)) = (&layer.mixer, &tensors.mixer)
        else {
            panic!("expected grouped attention");
        };
        let (matrices, [query, key_value @ ..]) = (&mixer.matrices, &mixer_tensors.qkv);
        for (index, heads) in share.head_groups.iter().enumerate() {
            let first_channel = (share.stored_heads.start + heads.start) * 32;
            assert_packed(
                &matrices.queries[index],
                &query.select_rows(first_channel..first_channel + heads.len() * 32),
                0,
            );
            assert_packed(&matrices.outputs[index], &tensors.output, first_channel);
        }
        for (matrix, tensor) in matrices.key_value.as_ref().unwrap().iter().zip(key_value) {
            assert_packed(matrix, &tensor.select_rows(share.kv_heads.start * 32..share.kv_heads.end * 32), 0);
        }
        let channels = share.get_ffn_channels(1536);
        assert_eq!(layer.experts.len(), 2);
        for (expert, tensors) in layer.experts.iter().zip(&tensors.experts) {
            assert_packed(&expert.gate, &tensors.gate.select_rows(channels.clone()), 0);
            assert_packed(&expert.up, &tensors.up.select_rows(channels.clone()), 0);
            assert_packed(&expert.down, &tensors.down, channels.start);
        }
    }
}

#[test]
fn rank_stores_exactly_its_slices() {
    let checkpoint = create_checkpoint(1);
    let whole_byte_count = RankWeights::predict_byte_count(&checkpoint, &get_share(&checkpoint, 0, 1));
    for (rank, rank_count) in [(0, 1), (1, 8), (7, 8), (3, 7), (15, 16)] {
        let share = get_share(&checkpoint, rank, rank_count);
        let weights = load_weights(&checkpoint, &share, None);
        assert_weights(&weights, &checkpoint, &share);
        assert!(weights.get_byte_count() < whole_byte_count / rank_count + whole_byte_count / 16);
    }
}

#[test]
fn cache_is_used_only_for_the_same_model_and_share() {
    let (directory, checkpoints) = (tempfile::tempdir().unwrap(), [1, 2].map(create_checkpoint));
    for (checkpoint, rank) in [(&checkpoints[0], 1), (&checkpoints[1], 1), (&checkpoints[1], 2)] {
        let share = get_share(checkpoint, rank, 8);
        for is_from_cache in [false, true] {
            let weights = load_weights(checkpoint, &share, Some(directory.path()));
            assert_eq!(weights.is_from_cache(), is_from_cache);
            assert_weights(&weights, checkpoint, &share);
        }
    }
}

#[test]
fn damaged_cache_is_rebuilt() {
    let (directory, checkpoint) = (tempfile::tempdir().unwrap(), create_checkpoint(1));
    let (share, path) = (get_share(&checkpoint, 1, 2), directory.path().join("weights.shard"));
    load_weights(&checkpoint, &share, Some(directory.path()));
    let original = fs::read(&path).unwrap();
    let flip_bit = |offset: usize| [&original[..offset], &[original[offset] ^ 1], &original[offset + 1..]].concat();
    let size = original.len();
    for content in [
        flip_bit(0),
        flip_bit(size / 2),
        flip_bit(size - 40),
        flip_bit(size - 1),
        original[..size / 2].to_vec(),
        vec![0xff; size],
    ] {
        fs::write(&path, content).unwrap();
        let weights = load_weights(&checkpoint, &share, Some(directory.path()));
        assert!(!weights.is_from_cache());
        assert_weights(&weights, &checkpoint, &share);
        assert!(fs::read(&path).unwrap() == original);
    }
}

#[test]
fn unwritable_cache_does_not_prevent_loading() {
    let (file, checkpoint) = (tempfile::NamedTempFile::new().unwrap(), create_checkpoint(1));
    let share = get_share(&checkpoint, 0, 8);
    assert_weights(&load_weights(&checkpoint, &share, Some(&file.path().join("cache"))), &checkpoint, &share);
}

#[test]
fn embedding_rows_of_an_odd_byte_count_are_contiguous() {
    let weight_types = WeightTypeMix::Uniform(WeightType::MXFP4);
    let shape = GeneratedShape {
        hidden_size: 96,
        vocabulary_size: 8032,
        weight_types,
        ..GeneratedShape::from_name("tiny").unwrap()
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &shape, 1).unwrap();
    let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
    let mut row = vec![0.0; 96];
    load_weights(&checkpoint, &get_share(&checkpoint, 0, 1), None).embedding.read_row(8031, &mut row);
    assert_eq!(row, checkpoint.get_tensors().embedding.select_rows(8031..8032).read_values().unwrap());
}

#[test]
fn standby_cache_is_read_only_if_it_is_intact_and_of_the_same_model_and_share() {
    let directory = tempfile::tempdir().unwrap();
    let is_from_cache = |checkpoint: &Checkpoint, rank| {
        let partition = Partition::with_work_shares(checkpoint.get_config(), &[1; 4], NodeSet::from_count(4)).unwrap();
        let share = partition.get_share(rank);
        let [(actual, is_rewritten), (expected, _)] = [Some(directory.path()), None].map(|cache_directory| {
            let weights = load_weights(checkpoint, share, cache_directory);
            let standby = StandbyWeights::load_with_cache(checkpoint, share, cache_directory, 1, &|_| {}).unwrap();
            let is_rewritten = weights.standby.get_or_init(|| standby).wait_for_cache_write();
            (weights, is_rewritten)
        });
        assert!(actual.list_buffers() == expected.list_buffers());
        !is_rewritten
    };
    let checkpoint = create_checkpoint(1);
    assert_eq!([1, 1, 2, 2].map(|rank| is_from_cache(&checkpoint, rank)), [false, true, false, true]);
    let path = directory.path().join("standby.shard");
    let mut bytes = fs::read(&path).unwrap();
    bytes[1000] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_eq!([2, 2].map(|rank| is_from_cache(&checkpoint, rank)), [false, true]);
    assert!(!is_from_cache(&create_checkpoint(2), 2));
    StandbyWeights::remove_cache(directory.path());
    assert!(!path.exists() && directory.path().join("weights.shard").exists());
}

/// Reads the model's file, and flips one bit in the first read of each area, after the file's checksums were verified.
#[derive(Debug)]
struct FlippingSource {
    tensors: Vec<Tensor>,
    flipped_areas: Mutex<Vec<TensorArea>>,
}

impl RowSource for FlippingSource {
    fn read_area(&self, area: &TensorArea, output: &mut [u8], _: &mut Vec<u8>) -> Result<(), CheckpointError> {
        let tensor = self.tensors[area.tensor_index].select_rows(area.rows.clone());
        output.copy_from_slice(tensor.read_rows(0..tensor.column_count, &mut ReadBuffers::default())?);
        let mut flipped_areas = self.flipped_areas.lock().unwrap();
        if !flipped_areas.contains(area) {
            flipped_areas.push(area.clone());
            output[0] ^= 1;
        }
        Ok(())
    }

    fn get_row_alignment(&self, _: usize) -> usize {
        1
    }
}

#[test]
fn bit_that_flips_between_a_read_and_its_checksum_does_not_enter_the_weights() {
    let checkpoint = create_checkpoint(1);
    let source: Arc<dyn RowSource> =
        Arc::new(FlippingSource { tensors: checkpoint.list_tensors(), flipped_areas: Mutex::default() });
    let share = get_share(&checkpoint, 0, 1);
    let [expected, actual] =
        [&checkpoint, &checkpoint.with_row_source(&source)].map(|checkpoint| load_weights(checkpoint, &share, None));
    for (index, (expected, actual)) in expected.list_buffers().into_iter().zip(actual.list_buffers()).enumerate() {
        assert!(actual == expected, "buffer {index}");
    }
}
