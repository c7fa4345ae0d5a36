//! Requests continue with the reference output in a new epoch, from whatever KV has survived.

use std::time::{Duration, Instant};

use caldera_collective::Topology;
use caldera_engine::{EpochError, Generation};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::NodeSet;

use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, create_generation, create_token_ids};

const PROMPT_LENGTHS: [usize; 3] = [300, 192, 250];
/// The tokens of each request that the second epoch starts from. The third request has crossed a page boundary.
const RESUMED_TOKEN_COUNT: usize = 10;

/// Aborts an epoch during decode, replaces `replaced_ranks` and finishes the requests.
/// Returns the pages that the second epoch copied and the tokens that it recomputed.
fn resume_after_replacing(model: &TestModel, replaced_ranks: &[usize]) -> (usize, usize) {
    let mut generations: Vec<_> =
        (0..).zip(PROMPT_LENGTHS).map(|(id, length)| create_generation(id, length, 60)).collect();
    let mut expected_tokens = model.list_expected_tokens(&generations);
    let mut group = Group::load_mesh(model);
    let streams =
        group.run_epoch(|client| client.run_until(&generations, |stream| stream.tokens.len() >= RESUMED_TOKEN_COUNT));
    for ((generation, stream), tokens) in generations.iter_mut().zip(streams).zip(&mut expected_tokens) {
        assert_eq!(stream.tokens[..RESUMED_TOKEN_COUNT], tokens[..RESUMED_TOKEN_COUNT]);
        generation.generated = tokens.drain(..RESUMED_TOKEN_COUNT).map(|(token_id, _)| token_id).collect();
    }
    replaced_ranks.iter().for_each(|&rank| group.replace_rank(model, rank));
    let previous_total = group.get_statistics().prefill_token_total;
    assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
    let statistics = group.get_statistics();
    (statistics.copied_page_total as usize, (statistics.prefill_token_total - previous_total) as usize)
}

fn list_context_lengths() -> impl Iterator<Item = usize> {
    PROMPT_LENGTHS.into_iter().map(|length| length + RESUMED_TOKEN_COUNT)
}

/// The first epoch may have run ahead and sealed the page of a resumed token. Only then is that page computed again. The
/// second request ends before it fills another page.
#[test]
fn replaced_ranks_get_the_pages_from_their_replicas_and_few_rows_are_recomputed() {
    let full_page_count: usize = list_context_lengths().map(|length| length / PAGE_TOKEN_COUNT).sum();
    let tail_token_count: usize = list_context_lengths().map(|length| length % PAGE_TOKEN_COUNT).sum();
    // Each page that the first epoch may have written, and each stream's own copy of its last page.
    let max_page_count: usize = PROMPT_LENGTHS.map(|length| (length + 60).div_ceil(PAGE_TOKEN_COUNT) + 1).iter().sum();
    for model in MODEL_NAMES.map(TestModel::generate) {
        // None, a follower, the leader, and one replica of every KV head.
        for replaced_ranks in [&[][..], &[5], &[0], &[1, 2, 4, 7]] {
            let (copied_count, recomputed_count) = resume_after_replacing(&model, replaced_ranks);
            let expected_counts = if replaced_ranks.is_empty() { 0..=0 } else { full_page_count..=max_page_count };
            assert!(expected_counts.contains(&copied_count), "{copied_count} pages");
            assert!(recomputed_count <= tail_token_count - RESUMED_TOKEN_COUNT + 2, "{recomputed_count} rows");
        }
    }
}

/// On 4 and 7 ranks, only standby copies give each KV head a second holder.
#[test]
fn any_rank_can_be_absent_and_return_without_loss_of_kv() {
    for (model, rank_count) in
        MODEL_NAMES.map(TestModel::generate).iter().flat_map(|model| [4, 7, 8].map(|count| (model, count)))
    {
        let mut group = Group::load_edited(model, Topology::ring(rank_count).unwrap(), 64, |group| {
            group.standby_nodes = NodeSet::from_count(rank_count);
        });
        let absent_ranks = [None, Some(0), None, Some(rank_count - 1), None, Some(1), None];
        let prompt = create_token_ids(1, absent_ranks.len() * PAGE_TOKEN_COUNT + 5);
        for (index, absent_rank) in absent_ranks.into_iter().enumerate() {
            let prompt = prompt[..(index + 1) * PAGE_TOKEN_COUNT + 5].into();
            let generations = [Generation { prompt, ..create_generation(index as u64, 0, 8) }];
            group.absent_ranks = NodeSet::from_iter(absent_rank);
            let streams = group.run_generations(&generations);
            assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
            assert!(
                streams[0].cached_token_count as usize >= index * PAGE_TOKEN_COUNT,
                "epoch {index} of {rank_count} ranks"
            );
        }
    }
}

#[test]
fn two_ranks_can_be_absent_and_return_in_turn_without_loss_of_kv() {
    for (model, rank_count) in MODEL_NAMES.map(TestModel::generate).iter().zip([8, 7, 5].into_iter().cycle()) {
        let mut group = Group::load_edited(model, Topology::mesh(rank_count).unwrap(), 64, |group| {
            (group.standby_nodes, group.max_missing_count) = (NodeSet::from_count(rank_count), 2);
        });
        let absences: [&[usize]; 7] = [&[], &[0, 1], &[1], &[1, 2], &[], &[0, 4], &[]];
        let prompt = create_token_ids(1, absences.len() * PAGE_TOKEN_COUNT + 5);
        for (index, absent_ranks) in absences.into_iter().enumerate() {
            let prompt = prompt[..(index + 1) * PAGE_TOKEN_COUNT + 5].into();
            let generations = [Generation { prompt, ..create_generation(index as u64, 0, 8) }];
            group.absent_ranks = absent_ranks.iter().copied().collect();
            let streams = group.run_generations(&generations);
            assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
            assert!(
                streams[0].cached_token_count as usize >= index * PAGE_TOKEN_COUNT,
                "epoch {index} of {rank_count} ranks"
            );
        }
        group.absent_ranks = NodeSet::from_count(3);
        assert!(matches!(group.join_epoch(), Err(EpochError::StandbyCopiesMissing { .. })));
    }
}

#[test]
fn a_reduced_group_is_refused_unless_every_member_has_standby_copies() {
    let mut group = Group::load_edited(&TestModel::generate("tiny"), Topology::mesh(4).unwrap(), 8, |group| {
        (group.standby_nodes, group.absent_ranks) = (NodeSet::from_iter([0, 1, 3]), NodeSet::from_node(0));
    });
    assert!(matches!(group.join_epoch(), Err(EpochError::StandbyCopiesMissing { rank: 2, .. })));
    group.absent_ranks = NodeSet::from_node(2);
    group.join_epoch().unwrap();
}

#[test]
fn everything_is_recomputed_after_all_replicas_of_a_kv_head_are_lost() {
    for model in MODEL_NAMES.map(TestModel::generate) {
        let config = model.checkpoint.get_config();
        let ranks = if config.get_latent().is_some() || config.get_compressed().is_some() { 0..8 } else { 2..4 };
        assert_eq!(resume_after_replacing(&model, &Vec::from_iter(ranks)), (0, list_context_lengths().sum()));
    }
}

#[test]
fn a_diverged_rank_ends_the_epoch_before_any_token_and_cached_kv_is_discarded() {
    let (cached, diverging) = ([create_generation(1, 140, 5)], [create_generation(2, 20, 5)]);
    let changed_token_id = diverging[0].prompt[3];
    assert!(!cached[0].prompt.contains(&changed_token_id));
    let model = TestModel::generate("tiny");
    // The lowest bit of one 4-bit weight, for a prompt token that yields no logits.
    let changed_model =
        TestModel::generate_edited("tiny", "token_embd.weight", |rows| rows[changed_token_id as usize][2] ^= 1);
    for (changed_rank, keeps_links) in [(6, true), (0, true), (6, false), (0, false)] {
        let mut group = Group::load_edited(&model, caldera_collective::Topology::mesh(8).unwrap(), 64, |group| {
            group.disk_byte_count = 1 << 30
        });
        group.replace_rank(&changed_model, changed_rank);
        let streams = group.run_epoch(|client| {
            let streams = [&cached, &diverging].map(|generations| client.run_generations(generations));
            client.has_epoch_ended = keeps_links;
            streams
        });
        assert_expected_tokens(&streams[0], &model.list_expected_tokens(&cached));
        assert!(streams[1][0].tokens.is_empty() && streams[1][0].failure.is_none());
        assert!(
            matches!(group.epoch_errors[0], EpochError::Diverged { ranks } if ranks == NodeSet::from_node(changed_rank))
        );
        assert!(!keeps_links || group.epoch_errors.iter().all(|error| matches!(error, EpochError::Diverged { .. })));

        // A rank that receives the notice reloads its weights. Without the links, a node's control channel delivers it.
        if !keeps_links {
            group.ranks[changed_rank].handle_divergence(NodeSet::from_node(changed_rank));
            group.ranks[changed_rank].repair_memory(&model.checkpoint).unwrap();
        }
        for (index, rank) in group.ranks.iter().enumerate() {
            assert_eq!(rank.get_monitor().get_statistics().memory.error_total, u64::from(index == changed_rank));
        }
        let generations = [cached.clone(), diverging.clone()].concat();
        let streams = group.run_generations(&generations);
        assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
        assert_eq!(streams[0].cached_token_count, 0, "rank {changed_rank} had diverged");
    }
}

#[test]
fn erasing_stale_slots_keeps_the_kv_of_running_and_cached_requests() {
    for model in MODEL_NAMES.map(TestModel::generate) {
        let generations = [create_generation(1, 150, 40), create_generation(2, 77, 40)];
        let mut group = Group::load_mesh(&model);
        group.run_generations(&generations);
        group.replace_rank(&model, 5);
        let streams = group.run_epoch(|client| {
            let scheduler = client.scheduler.clone();
            let erase_stale_slots = |_: &_| {
                scheduler.purge_requests(Vec::new());
                false
            };
            scheduler.purge_requests(Vec::new());
            [(); 2].map(|()| client.run_until(&generations, erase_stale_slots))
        });
        streams.iter().for_each(|streams| assert_expected_tokens(streams, &model.list_expected_tokens(&generations)));
        assert_eq!([streams[0][0].cached_token_count, streams[1][0].cached_token_count], [149, 149]);
    }
}

/// Only the second round erases on every rank. The shared pages keep their other request.
#[test]
fn erasure_between_epochs_removes_only_the_pages_of_its_requests() {
    let model = TestModel::generate("tiny");
    let [expired, first_user] = [1, 2].map(|id| create_generation(id, 150, 5));
    let last_user = Generation { id: 3, request_tag: [3; 16], ..first_user.clone() };
    let mut group = Group::load_mesh(&model);
    for rank_count in [1, group.get_rank_count()] {
        group.run_generations(&[expired.clone(), first_user.clone()]);
        group.run_generations(std::slice::from_ref(&last_user));
        for rank in &mut group.ranks[..rank_count] {
            rank.erase_requests(&[expired.request_tag, first_user.request_tag]);
            rank.erase_unsealed_pages();
            assert_eq!(rank.list_request_tags(), [last_user.request_tag]);
        }
        let generations = [expired.clone(), last_user.clone()];
        let streams = group.run_generations(&generations);
        assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
        if rank_count > 1 {
            assert_eq!([streams[0].cached_token_count, streams[1].cached_token_count], [0, 128]);
        }
    }
}

/// The epoch may have ended while the previous leader was purging.
#[test]
fn a_new_leader_purges_the_pages_that_no_other_request_contains() {
    let model = TestModel::generate("tiny");
    let [deleted, idle, first_user] = [1, 2, 3].map(|id| create_generation(id, 100, 100));
    let last_user = Generation { id: 4, request_tag: [4; 16], ..first_user.clone() };
    let mut group = Group::load_mesh(&model);
    let streams = group.run_generations(&[deleted.clone(), idle.clone(), first_user.clone()]);
    let create_follow_up = |index: usize, generation: &Generation| {
        let output = streams[index].tokens.iter().map(|&(token_id, _)| token_id);
        let prompt = generation.prompt.iter().copied().chain(output).collect();
        Generation { prompt, max_token_count: Some(1), ..generation.clone() }
    };
    let follow_ups = [create_follow_up(0, &deleted), create_follow_up(1, &idle), create_follow_up(2, &last_user)];
    group.run_generations(&follow_ups[2..]);
    // Each replica of the first KV head is replaced in turn, so the second new rank relies on copied pages.
    group.replace_rank(&model, 1);
    let monitor = group.get_leader_monitor();
    group.run_epoch(|client| {
        client.run_generations(&follow_ups);
        // Steps with prefill copy no page, so the copies follow the last token.
        let deadline = Instant::now() + Duration::from_secs(60);
        while let statistics = monitor.get_statistics().scheduler.unwrap_or_default()
            && (statistics.copied_page_total == 0 || statistics.incomplete_page_count > 0)
        {
            assert!(Instant::now() < deadline, "rank 1 still lacks pages: {statistics:?}");
            std::thread::sleep(Duration::from_millis(2));
        }
    });
    group.replace_rank(&model, 0);
    let recovered_tags = group.run_epoch(|client| {
        client.scheduler.purge_requests(vec![deleted.request_tag, first_user.request_tag]);
        client.run_generations(&[create_generation(5, 10, 3)]);
        client.recovered_tags.clone()
    });
    assert_eq!(recovered_tags, [deleted.request_tag, idle.request_tag, first_user.request_tag, last_user.request_tag]);
    group.replace_rank(&model, 0);
    let streams = group.run_generations(&follow_ups);
    assert_expected_tokens(&streams, &model.list_expected_tokens(&follow_ups));
    assert_eq!(streams.iter().map(|stream| stream.cached_token_count).collect::<Vec<_>>(), [0, 192, 192]);
}

/// A request takes over the evicted page of a document for a match of 8 tokens, and gets no prefill row. A purge erases
/// the page's other slots. The next epoch must not recover the page under the document's hash.
#[test]
fn a_partly_erased_page_is_not_recovered() {
    let model = TestModel::generate("tiny");
    let document = create_generation(2, PAGE_TOKEN_COUNT, 1);
    let extend_document = |id, common_length, own_length| Generation {
        prompt: [&document.prompt[..common_length], &create_token_ids(id, own_length)].concat().into(),
        ..create_generation(id, 0, 32)
    };
    let large = create_generation(4, 3 * PAGE_TOKEN_COUNT, 1);
    let mut group = Group::load(&model, Topology::mesh(2).unwrap(), 4);
    group.run_epoch(|client| {
        client.run_generations(std::slice::from_ref(&document));
        client.run_generations(&[Generation { prompt: large.prompt[1..].into(), ..large.clone() }]);
        // No step is planned without the permit, so the request is cancelled before its first row.
        client.scheduler.restore_with_permit(extend_document(6, 8, 20));
        client.wait_for_permit_request();
        client.scheduler.cancel(6);
        client.scheduler.purge_requests(vec![large.request_tag]);
        client.run_generations(&[create_generation(8, 5, 3)]);
    });
    let follow_up = [extend_document(10, PAGE_TOKEN_COUNT, 5)];
    assert_expected_tokens(&group.run_generations(&follow_up), &model.list_expected_tokens(&follow_up));
}
