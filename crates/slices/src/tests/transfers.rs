use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use caldera_checkpoint::{
    CheckpointError, GeneratedShape, ReadBuffers, RowSource, Tensor, TensorArea, WeightType, WeightTypeMix,
};

use super::group::{Group, create_share, wait_until};
use crate::Discovery;
use crate::context::map_in_parallel;
use crate::scan::SourceScan;

fn get_shape(name: &str) -> GeneratedShape {
    GeneratedShape::from_name(name).unwrap()
}

#[test]
fn isolated_node_reads_the_weights_of_the_file_for_each_layer_kind_and_weight_type() {
    let weight_types = WeightTypeMix::Cycle(WeightType::ALL.into());
    let mixed = GeneratedShape {
        hidden_size: 512,
        ffn_size: 1280,
        has_tied_embeddings: true,
        weight_types,
        ..get_shape("tiny")
    };
    let weight_types = WeightTypeMix::Uniform(WeightType::F32);
    let several_bands = GeneratedShape { layer_count: 1, weight_types, ..mixed.clone() };
    for shape in ["tiny-mtp", "tiny-sparse", "tiny-windowed", "tiny-compressed", "tiny-delta"]
        .map(get_shape)
        .into_iter()
        .chain([mixed, several_bands])
    {
        let group = Group::install(&shape, 5);
        (0..5).for_each(|rank| group.stop_node(rank));
        for rank in 0..5 {
            group.verify_weights(rank, &group.load_node(rank));
            group.stop_node(rank);
        }
    }
}

#[test]
fn interrupted_transfer_resumes_after_a_restart_of_both_sides() {
    let group = Group::new(&get_shape("tiny-moe"), 2);
    group.open_node(1);
    let required_byte_count = group.get_status(1).required_byte_count;
    group.network.remaining_byte_count.store(required_byte_count as i64 / 2, SeqCst);
    let is_cancelled = || group.network.remaining_byte_count.load(SeqCst) <= 0;
    assert!(group.get_service(1).store_share(&create_share(1, 2), &is_cancelled).is_err());
    let stored_byte_count = group.get_status(1).stored_byte_count;
    assert!((required_byte_count / 3..required_byte_count).contains(&stored_byte_count));
    group.stop_node(1);
    group.start_node(0).get_providers()[0].offer_files(group.model.clone());
    group.network.remaining_byte_count.store(i64::MAX, SeqCst);
    group.verify_weights(1, &group.load_node(1));
    assert_eq!(group.get_status(1).received_byte_count, required_byte_count - stored_byte_count);
}

#[test]
fn slice_that_arrives_damaged_is_never_stored() {
    let group = Group::new(&get_shape("tiny"), 2);
    let checkpoint = group.open_node(1);
    group.network.has_bit_error.store(true, SeqCst);
    group.store_share(1);
    group.verify_weights(1, &checkpoint);
    let status = group.get_status(1);
    assert!(status.received_byte_count > status.required_byte_count && status.damaged_slice_count == 0, "{status:?}");
}

/// Flips a bit in the read with `faulty_read_index`, after the verification of the file's blocks.
#[derive(Debug)]
struct FaultyMemory {
    tensors: Vec<Tensor>,
    read_count: AtomicUsize,
    faulty_read_index: usize,
}

impl RowSource for FaultyMemory {
    fn read_area(&self, area: &TensorArea, output: &mut [u8], _: &mut Vec<u8>) -> Result<(), CheckpointError> {
        let tensor = self.tensors[area.tensor_index].select_rows(area.rows.clone());
        output.copy_from_slice(tensor.convert_rows(area.columns.clone(), &mut ReadBuffers::default())?);
        output[0] ^= u8::from(self.read_count.fetch_add(1, SeqCst) == self.faulty_read_index);
        Ok(())
    }

    fn get_row_alignment(&self, _: usize) -> usize {
        1
    }
}

#[test]
fn flipped_bit_in_a_read_buffer_of_the_source_enters_no_slice() {
    for faulty_read_index in 0..2 {
        let group = Group::new(&get_shape("tiny"), 2);
        let memory =
            Arc::new(FaultyMemory { tensors: group.model.list_tensors(), read_count: 0.into(), faulty_read_index });
        let model = group.model.with_row_source(&(Arc::clone(&memory) as Arc<dyn RowSource>));
        group.start_node(0).get_providers()[0].offer_files(Arc::new(model));
        let checkpoint = group.load_node(1);
        group.store_share(0);
        assert!(memory.read_count.load(SeqCst) > faulty_read_index);
        group.verify_weights(1, &checkpoint);
        group.verify_weights(0, &group.load_node(0));
    }
}

#[test]
fn node_that_accepts_no_connection_sends_its_slices() {
    let group = Group::install(&get_shape("tiny"), 3);
    group.network.has_nat.store(true, SeqCst);
    group.get_service(2).spawn_callbacks();
    group.stop_node(1);
    fs::remove_dir_all(group.get_directory(1)).unwrap();
    group.verify_weights(1, &group.load_node(1));
}

#[test]
fn source_with_an_unreadable_file_sends_its_stored_slices_and_others_send_the_rest() {
    let group = Group::new(&get_shape("tiny"), 4);
    (1..4).for_each(|rank| drop(group.load_node(rank)));
    group.store_share(0);
    fs::write(group.get_directory(0).with_file_name("model.gguf"), []).unwrap();
    // Each shares some slices only with the source.
    for rank in [1, 3] {
        group.stop_node(rank);
        fs::remove_dir_all(group.get_directory(rank)).unwrap();
        group.load_node(rank);
    }
    let slices = group.get_service(0).get_providers()[0].slices.get().unwrap().clone();
    group.list_files(0).iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the source has repaired its own slices", || {
        let _guard = crate::lock_mutex(&slices.transfer_lock);
        slices.scrub_slices(slices.stores[0].list_present_slices()).unwrap();
        slices.list_missing_slices()[0].is_empty()
    });
}

#[test]
fn first_reachable_node_may_download() {
    let group = Group::new(&get_shape("tiny"), 4);
    group.stop_node(0);
    let may_download = |rank| {
        matches!(
            group.get_service(rank).get_providers()[0].discover_model(),
            Discovery::Absent { may_download: true, .. }
        )
    };
    (1..4).for_each(|rank| drop(group.start_node(rank).get_providers()[0].discover_model()));
    assert_eq!([1, 2, 3].map(may_download), [true, false, false]);
}

#[test]
fn file_that_cannot_be_opened_is_fetched_again() {
    let group = Group::install(&get_shape("tiny"), 3);
    group.stop_node(1);
    let path = group.list_files(1).remove(0);
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    group.verify_weights(1, &group.load_node(1));
}

#[test]
fn damaged_truncated_or_deleted_file_is_read_from_the_peers_and_then_repaired() {
    let group = Group::install(&get_shape("tiny-moe"), 3);
    let edits: [fn(&mut Vec<u8>); 3] = [|bytes| bytes[100_000] ^= 1, |bytes| bytes.truncate(100_000), Vec::clear];
    for (rank, edit_bytes) in edits.into_iter().enumerate() {
        let (checkpoint, path) = (group.load_node(rank), group.list_files(rank).remove(0));
        let original = fs::read(&path).unwrap();
        let mut bytes = original.clone();
        edit_bytes(&mut bytes);
        if bytes.is_empty() { fs::remove_file(&path) } else { fs::write(&path, bytes) }.unwrap();
        group.verify_weights(rank, &checkpoint);
        assert!(group.get_status(rank).damaged_slice_count > 0);
        wait_until("the file is repaired", || fs::read(&path).is_ok_and(|bytes| bytes == original));
    }
}

#[test]
fn scrub_repairs_a_slice_that_nothing_reads() {
    let group = Group::install(&get_shape("tiny"), 3);
    group.stop_node(1);
    let path = group.list_files(1).remove(0);
    let original = fs::read(&path).unwrap();
    fs::write(&path, [&original[..original.len() - 20], &[0; 20]].concat()).unwrap();
    group.load_node(1);
    wait_until("the file is repaired", || fs::read(&path).unwrap() == original);
}

#[test]
fn node_joins_without_the_source_and_old_slices_stay_until_the_group_is_complete() {
    let mut group = Group::install(&get_shape("tiny-moe"), 4);
    let count_bytes =
        |group: &Group| group.list_files(1).iter().flat_map(fs::metadata).map(|status| status.len()).sum::<u64>();
    let old_byte_count = count_bytes(&group);
    group.rank_count = 5;
    for rank in 0..4 {
        group.store_share(rank);
        group.get_service(rank).release_other_shares(&create_share(rank, 5)).unwrap();
    }
    std::thread::sleep(std::time::Duration::from_millis(1200));
    group.load_node(4);
    assert!(count_bytes(&group) > old_byte_count);
    group.network.is_complete.store(true, SeqCst);
    wait_until("the old slices are deleted", || count_bytes(&group) < old_byte_count);
    for rank in 0..5 {
        group.verify_weights(rank, &group.load_node(rank));
        assert_eq!(group.get_status(rank).received_byte_count, 0);
    }
}

#[test]
fn changed_settings_neither_use_nor_delete_the_saved_slices() {
    let mut group = Group::install(&get_shape("tiny"), 2);
    group.stop_node(0);
    let original = group.settings.clone();
    for (settings, expected) in [
        (crate::ModelSettings { name: "second.gguf".into(), ..original.clone() }, "are of first.gguf"),
        (crate::ModelSettings { quantize: Some("Q8_0".to_owned()), ..original.clone() }, "another value of quantize"),
        (crate::ModelSettings { sha256: Some([].into()), ..original.clone() }, "another value of model_sha256"),
    ] {
        group.settings = settings;
        let discovery = group.start_node(1).get_providers()[0].discover_model();
        assert!(matches!(discovery, Discovery::Absent { problem, .. } if problem.contains(expected)), "{expected}");
    }
    group.settings = original;
    group.verify_weights(1, &group.load_node(1));
}

#[test]
fn concurrent_transfers_read_the_model_about_once() {
    let group = Group::new(&GeneratedShape { layer_count: 24, ..get_shape("tiny-moe") }, 8);
    group.open_node(1);
    group.stop_node(1);
    group.store_share(0);
    let slices = group.get_service(0).get_providers()[0].slices.get().unwrap().clone();
    let scan = SourceScan::new(group.model.list_tensors(), slices.grid.clone(), slices.context.clone());
    let sets = Vec::from_iter(
        (0..8).map(|rank| create_share(rank, 8).list_slices(&group.model, &slices.grid, false).unwrap().durable),
    );
    let earlier_byte_count = group.get_status(0).source_read_byte_count;
    let receivers = Vec::from_iter(sets.iter().map(|set| std::sync::Mutex::new(scan.subscribe(set.clone(), false))));
    let received_sets: Vec<crate::grid::SliceSet> = map_in_parallel(&receivers, |receiver| {
        let mut received_slices = crate::grid::SliceSet::new();
        let mut record_run = |run: &crate::grid::Run| {
            assert!(slices.grid.find_damaged_slices(run).is_empty());
            received_slices.insert_range(run.slices.clone());
            Ok(())
        };
        for part in receiver.lock().unwrap().iter() {
            part.unwrap().read_runs(&slices.grid, &mut Default::default(), &mut record_run).unwrap();
        }
        received_slices
    });
    assert!(received_sets == sets);
    let byte_count = group.get_status(0).source_read_byte_count - earlier_byte_count;
    assert!(byte_count < group.model.get_file_byte_count() * 11 / 10, "the source read {byte_count} bytes");
}
