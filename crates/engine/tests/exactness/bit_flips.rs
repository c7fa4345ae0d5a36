//! A flipped bit in a rank's memory gives no wrong token, and the next epoch continues with the reference's output.

use caldera_collective::Topology;
use caldera_engine::{EpochError, Generation, Rank, RepairError};
use caldera_system::{NodeSet, PoolOptions, ThreadPool};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, Token, create_generation};
use crate::subgroups::enable_subgroups;

const RANK_COUNT: usize = 4;

/// Changes the memory without the knowledge of its owner, as a hardware fault does.
fn overwrite_bytes(target: &u8, bytes: &[u8]) {
    use std::os::unix::fs::FileExt;
    let memory = std::fs::File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(bytes, std::ptr::from_ref(target).expose_provenance() as u64).unwrap();
}

fn flip_bit(byte: &u8, bit: u32) {
    overwrite_bytes(byte, &[byte ^ 1 << bit]);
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

/// A rank's KV may have been computed by its mirror, and is read by either subgroup or, after the mirror's loss, by the rank.
#[test]
fn random_flips_with_subgroups_give_no_wrong_token() {
    let (mut generator, mut detected_counts) = (ChaCha8Rng::seed_from_u64(1), [0; 2]);
    let topology = Topology::mesh(RANK_COUNT).unwrap();
    for model in MODEL_NAMES.map(TestModel::generate) {
        let mut group = Group::load_edited(&model, topology.clone(), 16, |group| {
            enable_subgroups(group, &topology);
            group.scheduler_options.choice_policy = group.scheduler_options.choice_policy.force_subgroups();
            group.disk_byte_count = 1 << 30;
        });
        let generations = [1, 2].map(|id| create_generation(id, 70, 8));
        let expected_tokens = model.list_expected_tokens(&generations);
        assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
        let mut has_used_subgroups = false;
        for kind in (0..2).cycle().take(8) {
            let rank_index = generator.random_range(0..RANK_COUNT);
            let bytes = match kind {
                0 => group.ranks[rank_index].get_weights().list_buffers()[1],
                _ => draw_page_bytes(&group.ranks[rank_index], generator.random_range(0..4), &mut generator),
            };
            flip_random_bit(bytes, &mut generator);
            let streams = group.run_generations(&generations);
            for (stream, tokens) in streams.iter().zip(&expected_tokens) {
                assert!(stream.failure.is_none() && tokens.starts_with(&stream.tokens));
            }
            detected_counts[kind] += usize::from(streams.iter().any(|stream| !stream.is_finished));
            group.absent_ranks = NodeSet::from_node(rank_index ^ 1);
            for (generation, tokens) in generations.iter().zip(&expected_tokens) {
                run_with_resumption(&mut group, generation, tokens);
            }
            group.restart_rank(&model, rank_index);
            group.absent_ranks = NodeSet::EMPTY;
            assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
            has_used_subgroups |= group.get_statistics().subgroup_step_total > 0;
        }
        assert!(has_used_subgroups);
    }
    assert!(detected_counts.iter().all(|&count| count >= 2), "{detected_counts:?}");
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
fn damaged_snapshot_gives_no_wrong_token_and_comes_from_its_replica() {
    let (model, mut generator) = (TestModel::generate("tiny-delta"), ChaCha8Rng::seed_from_u64(1));
    let (mut group, generation) = (load_group(&model, true), create_generation(1, 150, 6));
    let expected_tokens = model.compute_expected_tokens(&generation);
    assert!(!run_with_resumption(&mut group, &generation, &expected_tokens));
    for rank_index in 0..RANK_COUNT {
        let cache = group.ranks[rank_index].get_state_cache().unwrap();
        let (page_byte_count, bit) = (cache.get_shape().get_page_byte_count(), generator.random_range(0..8));
        let offset = generator.random_range(0..page_byte_count);
        cache.get_bytes().chunks_exact(page_byte_count).for_each(|page| flip_bit(&page[offset], bit));
        let previous_total = group.get_statistics().prefill_token_total;
        // A step reads only the heads that it computes. The scan of an idle group finds the others.
        if !run_with_resumption(&mut group, &generation, &expected_tokens) {
            group.run_epoch(|client| while client.receive_event().is_some() {});
            assert!(!run_with_resumption(&mut group, &generation, &expected_tokens));
        }
        assert_eq!(
            list_error_totals(&group),
            Vec::from_iter((0..RANK_COUNT).map(|index| u64::from(index <= rank_index)))
        );
        let row_count = group.get_statistics().prefill_token_total - previous_total;
        assert!(row_count < 128, "{row_count} rows were computed after a flip on rank {rank_index}");
    }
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
    // The second step seals the prompt's pages on every rank. A rank without the seal would get its replica's page.
    group.run_generations(&[create_generation(1, 150, 6)]);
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

/// The checksum of an embedding row or a KV page stays equal if two words that are 64 bytes apart are exchanged.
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
    let [first_word, second_word] = [4, 68].map(|offset| hidden_bytes[offset..][..4].to_vec());
    assert!(first_word != second_word && model.checkpoint.get_tensors().embedding.get_row_byte_count() >= 72);
    overwrite_bytes(&hidden_bytes[4], &second_word);
    overwrite_bytes(&hidden_bytes[68], &first_word);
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

#[test]
fn flips_of_the_top_bit_of_two_words_are_repaired() {
    let model = TestModel::generate("tiny");
    let (mut group, generation) = (load_group(&model, false), create_generation(1, 150, 6));
    let expected_tokens = model.compute_expected_tokens(&generation);
    assert!(!run_with_resumption(&mut group, &generation, &expected_tokens));
    for kind in 0..3 {
        let (weights, cache) = (group.ranks[kind].get_weights(), group.ranks[kind].get_kv_cache());
        let bytes = [weights.output.get_bytes(), weights.list_buffers().pop().unwrap(), cache.get_bytes()][kind];
        [131, 139].into_iter().for_each(|offset| flip_bit(&bytes[offset], 7));
        assert!(run_with_resumption(&mut group, &generation, &expected_tokens), "kind {kind}");
    }
    assert_eq!(list_error_totals(&group), [1, 1, 1, 0]);
}

#[test]
fn repair_does_not_install_damaged_rope_frequencies() {
    let model = TestModel::generate("tiny");
    let (mut group, generation) = (load_group(&model, false), create_generation(1, 150, 6));
    let expected_tokens = model.compute_expected_tokens(&generation);
    flip_bit(&bytemuck::cast_slice(&model.checkpoint.get_config().rope.frequencies)[13], 0);
    flip_bit(&group.ranks[1].get_weights().output.get_bytes()[100], 1);
    assert!(run_with_resumption(&mut group, &generation, &expected_tokens));
    assert_eq!(list_error_totals(&group), [0, 1, 0, 0]);
}

/// See journal/bugs/unchecked-transient-data.md.
#[test]
#[should_panic(expected = "the flip changed the product without a report")]
fn known_issue_flip_in_activations_is_reported() {
    use caldera_kernels::{Activations, Kernels, Matrix, MatrixLayout, MatrixSource, Projection, WeightType};
    let (kernels, pool) = (Kernels::detect(), ThreadPool::new(&PoolOptions::with_parked_threads(1)));
    let (values, weight_type) = ([1_f32; 32], WeightType::F32);
    let source = MatrixSource { bytes: bytemuck::cast_slice(&values), row_byte_count: 0, first_input: 0 };
    let matrix = &Matrix::from_source(MatrixLayout { weight_type, output_count: 32, input_count: 32 }, source).unwrap();
    let mut input = Activations::new(1, 32, caldera_kernels::ActivationForms::ALL);
    kernels.write_row(&mut input, 0, &values);
    flip_bit(&bytemuck::cast_slice(input.get_float_row(0))[3], 7);
    let mut output = [0.0; 32];
    kernels.project(&pool, &input, 1, |_| Projection { matrix, rows: &[0], output_column: 0 }, &mut output, 32);
    let is_safe = matrix.get_mismatch_flag().has_mismatch() || output == [32.0; 32];
    assert!(is_safe, "the flip changed the product without a report");
}
