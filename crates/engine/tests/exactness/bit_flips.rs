//! A flipped bit in a rank's memory gives no wrong token, and the next epoch continues with the reference's output.

use caldera_collective::Topology;
use caldera_engine::{EpochError, Generation, Rank, RepairError};
use caldera_system::NodeSet;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, Token, create_generation};

const RANK_COUNT: usize = 4;

/// Changes the memory without the knowledge of its owner, as a hardware fault does.
fn flip_bit(byte: &u8, bit: u32) {
    use std::os::unix::fs::FileExt;
    let memory = std::fs::File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(&[byte ^ 1 << bit], std::ptr::from_ref(byte).expose_provenance() as u64).unwrap();
}

fn flip_random_bit(bytes: &[u8], generator: &mut ChaCha8Rng) {
    flip_bit(&bytes[generator.random_range(0..bytes.len())], generator.random_range(0..8));
}

/// Returns the part of the cache that holds `page` of a random layer and KV head.
fn draw_page_bytes<'a>(rank: &'a Rank, page: usize, generator: &mut ChaCha8Rng) -> &'a [u8] {
    let (shape, page_count) = (rank.get_kv_cache().get_shape(), rank.get_kv_cache().get_page_count());
    let sizes =
        shape.layers.iter().flat_map(|layer| vec![layer.get_page_byte_count(shape.kv_type); shape.kv_head_count]);
    let sizes = Vec::from_iter(sizes);
    let index = generator.random_range(0..sizes.len());
    &rank.get_kv_cache().get_bytes()[page_count * sizes[..index].iter().sum::<usize>() + page * sizes[index]..]
        [..sizes[index]]
}

fn load_group(model: &TestModel, has_standby_copies: bool) -> Group {
    Group::load_edited(model, Topology::mesh(RANK_COUNT).unwrap(), 16, |group| {
        group.standby_nodes = NodeSet::from_count(if has_standby_copies { RANK_COUNT } else { 0 });
        (group.disk_byte_count, group.thread_count) = (1 << 30, 2);
    })
}

fn list_error_totals(group: &Group) -> Vec<u64> {
    group.ranks.iter().map(|rank| rank.get_monitor().get_statistics().memory.error_total).collect()
}

/// Finishes `generation` in at most two epochs. Returns whether it took two.
fn run_with_resumption(group: &mut Group, generation: &Generation, expected_tokens: &[Token]) -> bool {
    let stream = group.run_generations(std::slice::from_ref(generation)).remove(0);
    let (received_tokens, remaining_tokens) = expected_tokens.split_at(stream.tokens.len());
    assert!(stream.failure.is_none() && stream.tokens == received_tokens);
    if !stream.is_finished {
        let generated = received_tokens.iter().map(|(token_id, _)| *token_id).collect();
        let streams = group.run_generations(&[Generation { generated, ..generation.clone() }]);
        assert_expected_tokens(&streams, &[remaining_tokens.to_vec()]);
    }
    !stream.is_finished
}

/// Each model has four kinds of memory: weights, standby copies, routers or vectors, and KV.
#[test]
fn random_flips_in_every_kind_of_memory_give_no_wrong_token() {
    let (mut generator, mut detected_counts) = (ChaCha8Rng::seed_from_u64(1), [0; 4]);
    for model in MODEL_NAMES.map(TestModel::generate) {
        let mut group = load_group(&model, true);
        let generation = create_generation(1, 150, 6);
        let expected_tokens = model.compute_expected_tokens(&generation);
        assert!(!run_with_resumption(&mut group, &generation, &expected_tokens));
        for kind in (0..4).cycle().take(32) {
            let rank_index = generator.random_range(0..RANK_COUNT);
            let buffers = group.ranks[rank_index].get_weights().list_buffers();
            let bytes = match kind {
                0 | 1 => buffers[kind],
                2 => buffers[generator.random_range(2..buffers.len())],
                _ => draw_page_bytes(&group.ranks[rank_index], generator.random_range(0..3), &mut generator),
            };
            flip_random_bit(bytes, &mut generator);
            group.absent_ranks = NodeSet::from_iter((kind == 1).then_some((rank_index + 1) % RANK_COUNT));
            let is_detected = run_with_resumption(&mut group, &generation, &expected_tokens);
            let mut error_totals = list_error_totals(&group);
            assert!(error_totals.remove(rank_index) >= is_detected.into() && error_totals == [0; RANK_COUNT - 1]);
            assert!(is_detected || kind != 2, "every step reads all routers and vectors");
            detected_counts[kind] += usize::from(is_detected);
            // Removes damage that no step has read.
            group.restart_rank(&model, rank_index);
            group.absent_ranks = NodeSet::EMPTY;
            assert!(!run_with_resumption(&mut group, &generation, &expected_tokens));
        }
    }
    assert!(detected_counts.iter().all(|&count| count >= 4), "{detected_counts:?}");
}

#[test]
fn damaged_embedding_row_is_repaired_and_the_kv_of_earlier_steps_stays_cached() {
    let model = TestModel::generate("tiny");
    let (mut group, generation) = (load_group(&model, false), create_generation(1, 150, 6));
    let expected_tokens = model.compute_expected_tokens(&generation);
    let token_id = expected_tokens[2].0;
    assert!(!generation.prompt.contains(&token_id));
    let row_byte_count = model.checkpoint.get_tensors().embedding.get_row_byte_count();
    flip_bit(&group.ranks[2].get_weights().get_arena()[token_id as usize * row_byte_count + 5], 0);
    assert!(run_with_resumption(&mut group, &generation, &expected_tokens));
    assert_eq!(list_error_totals(&group), [0, 0, 1, 0]);
    assert!(group.get_statistics().prefill_token_total < 150 + 64);
}

/// Rank 1 restarts with an empty disk, so it needs the pages of its replica, rank 0, one of which is damaged.
#[test]
fn damaged_page_reaches_no_replica_and_no_disk() {
    let model = TestModel::generate("tiny");
    let (mut group, generation) = (load_group(&model, true), create_generation(1, 150, 6));
    let expected_tokens = model.compute_expected_tokens(&generation);
    run_with_resumption(&mut group, &generation, &expected_tokens);
    flip_bit(&group.ranks[0].get_kv_cache().get_bytes()[200], 6);
    group.replace_rank(&model, 1);
    assert!(run_with_resumption(&mut group, &generation, &expected_tokens));
    assert_eq!(list_error_totals(&group), [1, 0, 0, 0]);
    group.restart_all_ranks(&model, Topology::mesh(RANK_COUNT).unwrap());
    assert!(!run_with_resumption(&mut group, &generation, &expected_tokens));
}

#[test]
fn rank_with_a_stuck_bit_sends_no_token_and_refuses_the_fourth_epoch() {
    let model = TestModel::generate("tiny");
    let mut group = load_group(&model, true);
    let generations = [create_generation(1, 20, 6)];
    for _ in 0..3 {
        flip_bit(&group.ranks[1].get_weights().output.get_bytes()[100], 1);
        let stream = group.run_generations(&generations).remove(0);
        assert!(stream.tokens.is_empty() && stream.failure.is_none());
        assert!(matches!(group.epoch_errors[1], EpochError::DamagedMemory));
    }
    assert!(matches!(group.ranks[1].repair_memory(&model.checkpoint), Err(RepairError::RepeatedLocation(_))));
    assert!(group.join_epoch().is_err());
    group.absent_ranks = NodeSet::from_node(1);
    assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
}

#[test]
fn idle_group_finds_damage_in_weights_standby_copies_and_kv() {
    let model = TestModel::generate("tiny");
    let mut group = load_group(&model, true);
    group.run_generations(&[create_generation(1, 150, 1)]);
    flip_bit(&group.ranks[0].get_weights().list_buffers()[0][100], 1);
    flip_bit(&group.ranks[1].get_weights().list_buffers()[1][100], 1);
    flip_bit(&group.ranks[2].get_kv_cache().get_bytes()[100], 1);
    for _ in 0..3 {
        if list_error_totals(&group) != [1, 1, 1, 0] {
            group.run_epoch(|client| while client.receive_event().is_some() {});
        }
    }
    assert_eq!(list_error_totals(&group), [1, 1, 1, 0]);
}

/// The top bits of two words cancel in the checksum of an embedding row or a KV page.
fn assert_burst_is_repaired(is_in_kv: bool) {
    let model = TestModel::generate("tiny");
    let (mut group, generation) = (load_group(&model, false), create_generation(1, 250, 6));
    let expected_tokens = model.compute_expected_tokens(&generation);
    assert!(!run_with_resumption(&mut group, &generation, &expected_tokens));
    let (weights, cache) = (group.ranks[1].get_weights(), group.ranks[1].get_kv_cache());
    let hidden_bytes = if is_in_kv {
        let page_byte_count = cache.get_shape().layers[0].get_page_byte_count(cache.get_shape().kv_type);
        [1, 2].into_iter().for_each(|page| flip_bit(&cache.get_bytes()[page * page_byte_count + 200], 6));
        &cache.get_bytes()[256..]
    } else {
        flip_bit(&weights.output.get_bytes()[100], 1);
        &weights.get_arena()
            [expected_tokens[0].0 as usize * model.checkpoint.get_tensors().embedding.get_row_byte_count()..]
    };
    [3, 7].into_iter().for_each(|offset| flip_bit(&hidden_bytes[offset], 7));
    assert!(run_with_resumption(&mut group, &generation, &expected_tokens));
}

#[test]
fn repair_of_a_burst_in_weights_includes_flips_that_cancel() {
    assert_burst_is_repaired(false);
}

#[test]
fn repair_of_a_burst_in_kv_includes_flips_that_cancel() {
    assert_burst_is_repaired(true);
}
