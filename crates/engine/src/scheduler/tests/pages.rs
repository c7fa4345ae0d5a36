//! The prefix cache: its hits, its eviction, erasure, and what survives an epoch.

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::NodeSet;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::disks::Disks;
use super::node::{Node, SCOPE_COUNT};
use super::simulation::*;
use crate::api::{Generation, Refusal, SchedulingPolicy, ServiceClass};
use crate::block_manager::{compute_page_hash, compute_root_hash};
use crate::monitor::SchedulerStatistics;
use crate::scheduler::SchedulerOptions;

const SECRET_TOKEN_ID: u32 = 950;

fn restart_random_epoch(simulation: &mut Simulation, generator: &mut ChaCha8Rng, page_count: usize) {
    simulation.interrupt_step((0..RANK_COUNT).filter(|_| generator.random_bool(0.5)).collect());
    let replaced_nodes: Vec<_> = (0..RANK_COUNT).filter(|_| generator.random_bool(0.2)).collect();
    simulation.members = NodeSet::from_count(RANK_COUNT).without(generator.random_range(0..3 * RANK_COUNT));
    simulation.restart_epoch(&replaced_nodes, page_count + generator.random_range(0..4));
}

fn run_random_traffic(
    seed: u64,
    has_disks: bool,
    page_transfer_ns: Option<u64>,
    state_page_count: usize,
) -> SchedulerStatistics {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let (page_count, max_prefill_row_count) =
        (generator.random_range(14..48), *[8, 100, 1024].choose(&mut generator).unwrap());
    let peak_session_count = *[2, 16].choose(&mut generator).unwrap();
    let options = SchedulerOptions { max_prefill_row_count, peak_session_count, ..Default::default() };
    let mut simulation = Simulation::with_state_pages(
        page_count,
        state_page_count,
        SchedulerOptions { min_tokens_per_s: 25.0 + (seed % 2 * 35) as f64, ..options },
    );
    simulation.page_transfer_ns = page_transfer_ns;
    if has_disks {
        // With slower rows, a stream that begins beside a chunk replaces it with a smaller one.
        simulation.row_ns *= *[1, 30, 300].choose(&mut generator).unwrap();
        simulation.disks = Some(Disks::new(seed));
        simulation.restart_epoch(&[], page_count);
    }
    for id in 0..60 {
        if let Some(disks) = simulation.disks.as_mut().filter(|_| generator.random_bool(0.3)) {
            disks.remove_random_files();
        }
        let mut prompt = create_prompt(generator.random_range(0..4), generator.random_range(1..600));
        prompt.extend(create_prompt(100 + id, generator.random_range(0..70)));
        if id % 20 == 7 {
            prompt.insert(generator.random_range(0..prompt.len()), FAILING_TOKEN_ID);
        }
        let class = if generator.random_bool(0.2) { ServiceClass::Batch } else { ServiceClass::Interactive };
        let max_running_count = generator.random_bool(0.1).then_some(1);
        simulation.submit_generation(Generation {
            max_token_count: (id % 30 > 2).then(|| generator.random_range(1..150)),
            cache_scope: [generator.random_range(0..SCOPE_COUNT); 32],
            policy: SchedulingPolicy { class, max_running_count, max_waiting_count: None },
            ..create_generation(id, generator.random_range(0..3), &prompt, 0)
        });
        if generator.random_bool(0.2) && id % 20 != 7 {
            simulation.prefill_prompt(id, &[&prompt[..prompt.len() / 2], &create_prompt(id, 150)].concat());
        }
        simulation.run_steps(generator.random_range(0..40));
        let target_id = id.saturating_sub(generator.random_range(0..6));
        match generator.random_range(0..10) {
            0..2 => simulation.cancel_request(target_id),
            2..4 => simulation.delete_request(target_id),
            4..6 => restart_random_epoch(&mut simulation, &mut generator, page_count),
            6..8 => {
                let nodes = (0..RANK_COUNT).filter(|_| generator.random_bool(0.5)).collect();
                simulation.abandon_step(generator.random_range(1..RANK_COUNT), nodes);
            }
            8 => simulation.stalling_node = Some(generator.random_range(0..RANK_COUNT)),
            9 => (simulation.stalling_node, simulation.silent_node) = (None, None),
            _ => {}
        }
    }
    simulation.run_until_idle();
    for (id, record) in &simulation.records {
        assert_eq!(
            record.token_ids,
            compute_expected_tokens(&record.generation.prompt, record.token_ids.len()),
            "request {id}"
        );
        let has_expected_end = match record.failure {
            Some(Refusal::NonFiniteValue) => id % 20 == 7,
            Some(Refusal::KvCapacityExceeded { .. }) => record.generation.max_token_count.is_none(),
            _ => record.is_finished && id % 20 != 7,
        };
        assert!(has_expected_end || record.is_cancelled, "request {id}");
    }
    let statistics = simulation.scheduler.get_statistics();
    assert_eq!((statistics.reserved_page_count, statistics.queued_count), (0, 0));
    (0..60).for_each(|id| simulation.delete_request(id));
    simulation.run_until_idle();
    if simulation.members.len() < RANK_COUNT {
        simulation.members = NodeSet::from_count(RANK_COUNT);
        simulation.restart_epoch(&[], page_count);
    }
    simulation.run_until_idle();
    assert_eq!(simulation.scheduler.get_statistics().cached_page_count, 0);
    let slots = simulation.nodes.iter().flat_map(Node::list_slots);
    assert_eq!(slots.min(), Some(u32::MAX), "KV is left after every request was deleted");
    statistics
}

fn run_seeds(has_disks: bool, page_transfer_ns: Option<u64>) {
    run_seeds_with_state_pages(has_disks, page_transfer_ns, &[0]);
}

/// The seeds take `state_page_counts` in turn. `CALDERA_SIMULATION_SEED_COUNT` runs more seeds than the default.
pub fn run_seeds_with_state_pages(has_disks: bool, page_transfer_ns: Option<u64>, state_page_counts: &[usize]) {
    let seed_count = std::env::var("CALDERA_SIMULATION_SEED_COUNT").map_or(24, |count| count.parse().unwrap());
    let seeds = (0..seed_count).inspect(|seed| println!("seed {seed}"));
    let statistics: Vec<_> = seeds
        .zip(state_page_counts.iter().cycle())
        .map(|(seed, &count)| run_random_traffic(seed, has_disks, page_transfer_ns, count))
        .collect();
    let sum_totals = |get_total: fn(&SchedulerStatistics) -> u64| statistics.iter().map(get_total).sum::<u64>();
    assert!(sum_totals(|totals| totals.preemption_total) > 0 && sum_totals(|totals| totals.copied_page_total) > 0);
    assert!(sum_totals(|totals| totals.cached_token_total) > 0);
    assert!(
        (1..sum_totals(|totals| totals.exclusion_total)).contains(&sum_totals(|totals| totals.abandoned_step_total))
    );
    let accepted_count = sum_totals(|totals| totals.accepted_draft_token_total);
    assert!((1..sum_totals(|totals| totals.drafted_token_total)).contains(&accepted_count));
}

#[test]
fn random_traffic_and_faults_keep_every_hash_and_token_right() {
    run_seeds(false, None);
}

#[test]
fn random_traffic_and_faults_with_slow_and_partial_disks_keep_every_hash_and_token_right() {
    run_seeds(true, None);
}

/// Untimed transfers copy at most one optional page in four steps. These copy whole lists, or end within one.
#[test]
fn random_traffic_and_faults_with_timed_transfers_keep_every_hash_and_token_right() {
    run_seeds(false, Some(12_000_000));
    run_seeds(true, Some(1_000_000));
}

/// A document is partly on disk. A stream and an exclusion replace its first chunk, whose pages stay allocated, and the
/// rest of the document loads into them after the excluded node has returned.
#[test]
fn a_transfer_does_not_overwrite_pages_that_load_from_disk() {
    let mut loaded_count = 0;
    for seed in 0..20 {
        let (mut simulation, document) = (Simulation::new(40, disable_speculation()), create_prompt(seed, 1500));
        simulation.disks = Some(Disks::new(seed));
        simulation.restart_epoch(&[], 40);
        simulation.run_request(0, 0, &document);
        simulation.disks.as_mut().unwrap().remove_random_files();
        simulation.restart_epoch(&[0, 1, 2, 3], 40);
        // Until the cost model has samples, a chunk passes all layers in one step.
        (3..6).for_each(|id| _ = simulation.run_request(id, 0, &create_prompt(!id, 330)));
        simulation.scheduler.prefill_planner.reset_row_limit();
        simulation.submit_request(1, 0, &document, 10);
        while simulation.scheduler.prefill_planner.get_chunk_start().is_none() && simulation.run_step() {}
        simulation.submit_request(2, 1, &[1, 2], 300);
        simulation.run_until_first_token(2);
        simulation.run_steps(2);
        let cached_token_count = simulation.records[&1].cached_token_count;
        assert!(simulation.abandon_step(3, NodeSet::EMPTY));
        simulation.silent_node = None;
        simulation.run_step();
        // While another prompt has the chunk, every step may start the load.
        simulation.submit_request(6, 2, &create_prompt(!6, 330), 1);
        simulation.run_until_idle();
        assert_eq!(simulation.records[&1].token_ids, compute_expected_tokens(&document, 10), "seed {seed}");
        loaded_count += usize::from(simulation.records[&1].cached_token_count > cached_token_count);
    }
    assert!(loaded_count > 0);
}

#[test]
fn neither_exclusions_nor_other_loads_restart_the_timeout_of_a_blocked_load() {
    for has_exclusions in [false, true] {
        let (mut simulation, document) = (Simulation::new(200, disable_speculation()), create_prompt(0, 1000));
        let mut disks = Disks::new(0);
        let first_hash = compute_page_hash(&compute_root_hash(&[0; 32]), &document[..PAGE_TOKEN_COUNT]);
        disks.blocked_file = Some((1, first_hash));
        simulation.disks = Some(disks);
        simulation.restart_epoch(&[], 200);
        simulation.run_request(0, 0, &document);
        (10..13).for_each(|id| _ = simulation.run_request(id, 0, &create_prompt(id, 200)));
        simulation.restart_epoch(&[0, 1, 2, 3], 200);
        simulation.submit_request(1, 1, &[1, 2], 5000);
        simulation.submit_request(2, 0, &document, 1);
        for id in 10..13 {
            simulation.run_for(2 * SECOND_NS);
            if has_exclusions {
                simulation.abandon_step(3, NodeSet::EMPTY);
                simulation.silent_node = None;
            } else {
                simulation.submit_request(10 + id, 0, &create_prompt(id, 200), 1);
            }
        }
        assert_eq!(simulation.scheduler.get_statistics().exclusion_total >= 2, has_exclusions);
        assert_eq!(simulation.records[&2].token_ids, compute_expected_tokens(&document, 1));
    }
}

#[test]
fn the_cache_serves_up_to_the_first_differing_token_of_one_scope() {
    let mut simulation = Simulation::new(100, disable_speculation());
    let prompt = create_prompt(0, 1000);
    assert_eq!(simulation.run_request(0, 0, &prompt), 0);
    assert_eq!(simulation.run_request(1, 0, &[&prompt[..777], &[901, 902]].concat()), 777);
    assert_eq!(simulation.run_request(2, 0, &[&prompt[..790], &[0, 0]].concat()), 790);
    assert_eq!(simulation.run_request(3, 0, &prompt), 999);
    simulation.submit_generation(Generation { cache_scope: [1; 32], ..create_generation(4, 0, &prompt, 1) });
    simulation.run_until_idle();
    assert_eq!(simulation.records[&4].cached_token_count, 0);
}

#[test]
fn another_owner_in_the_scope_matches_only_whole_pages() {
    let prompt = create_prompt(0, 2 * PAGE_TOKEN_COUNT + 10);
    for match_length in [10, PAGE_TOKEN_COUNT + 10, prompt.len()] {
        let mut simulation = Simulation::new(100, disable_speculation());
        simulation.run_request(0, 0, &prompt);
        let cached_count = simulation.run_request(1, 1, &[&prompt[..match_length], &[901, 902]].concat());
        assert_eq!(cached_count as usize, match_length - 10);
    }
}

#[test]
fn cached_count_does_not_depend_on_an_equal_partial_page_of_another_owner() {
    let document = create_prompt(0, PAGE_TOKEN_COUNT);
    let guess = [&document[..], &[901; 10]].concat();
    let cached_counts = [901, 902].map(|token_id| {
        let mut simulation = Simulation::new(100, disable_speculation());
        simulation.run_request(0, 0, &[&document[..], &[token_id; 10]].concat());
        [1, 2].map(|id| simulation.run_request(id, 1, &guess) as usize)
    });
    assert_eq!(cached_counts, [[document.len(), guess.len() - 1]; 2]);
}

#[test]
fn restored_tail_belongs_to_its_request_and_not_to_the_owner_of_the_preceding_page() {
    let mut simulation = Simulation::new(100, disable_speculation());
    let document = create_prompt(0, PAGE_TOKEN_COUNT);
    let question = [&document[..], &[901; 10]].concat();
    simulation.run_request(0, 0, &document);
    simulation.submit_request(1, 1, &question, 40);
    simulation.run_steps(10);
    simulation.restart_epoch(&[], 0);
    simulation.run_until_idle();
    assert_eq!(simulation.run_request(2, 0, &question) as usize, document.len());
}

#[test]
fn a_document_stays_cached_until_the_last_request_that_contains_it_is_deleted() {
    let document = create_prompt(0, 10 * PAGE_TOKEN_COUNT);
    let create_turn = |id| [document.clone(), vec![900 + id as u32; 100]].concat();
    for (deleted_ids, replaced_node) in [([0, 1], None), ([2, 1], None), ([2, 0], Some(0)), ([0, 1], Some(3))] {
        let mut simulation = Simulation::new(40, disable_speculation());
        (0..3).for_each(|id| _ = simulation.run_request(id, 0, &create_turn(id)));
        simulation.delete_request(deleted_ids[0]);
        if let Some(node) = replaced_node {
            simulation.restart_epoch(&[node], 40);
        }
        simulation.delete_request(deleted_ids[1]);
        simulation.run_until_idle();
        assert!(deleted_ids.iter().all(|&id| !simulation.nodes[1].contains_token(900 + id as u32)));
        assert_eq!(simulation.run_request(3, 0, &create_turn(3)) as usize, document.len());
        (0..4).for_each(|id| simulation.delete_request(id));
        assert_eq!(simulation.run_request(4, 0, &create_turn(4)), 0);
    }
}

#[test]
fn a_waiting_request_keeps_the_document_of_a_deleted_one() {
    let options = SchedulerOptions { peak_session_count: 1, min_tokens_per_s: 1e6, ..disable_speculation() };
    let mut simulation = Simulation::new(40, options);
    let document = create_prompt(0, 10 * PAGE_TOKEN_COUNT);
    simulation.run_request(0, 0, &document);
    simulation.submit_request(1, 0, &create_prompt(1, 10), 50);
    simulation.run_step();
    simulation.submit_request(2, 0, &[&document[..], &[1, 2]].concat(), 1);
    simulation.run_steps(10);
    assert_eq!(simulation.scheduler.get_statistics().queued_count, 1);
    simulation.delete_request(0);
    simulation.run_until_idle();
    assert_eq!(simulation.records[&2].cached_token_count as usize, document.len());
}

#[test]
fn concurrent_requests_prefill_a_shared_document_once() {
    let mut simulation = Simulation::new(1000, disable_speculation());
    (0..3).for_each(|id| simulation.submit_request(id, 0, &create_prompt(0, 10_000), 1));
    (3..6).for_each(|id| simulation.submit_request(id, 0, &create_prompt(1, 300), 1));
    simulation.run_until_idle();
    assert!(simulation.scheduler.get_statistics().prefill_token_total < 10_500);
}

/// The deleted request's pages are duplicated, copied in part, reused by others, and left over from an earlier epoch.
#[test]
fn a_deletion_leaves_no_slot_with_a_token_of_the_deleted_request() {
    for seed in 0..200 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut simulation = Simulation::new(24, disable_speculation());
        for node in &mut simulation.nodes {
            (0..20).for_each(|page| node.table.begin_write(page));
            node.memory.0[..20].fill([[SECRET_TOKEN_ID; PAGE_TOKEN_COUNT]; 2]);
        }
        simulation.restart_epoch(&[], 24);
        let shared_prefix = create_prompt(seed, generator.random_range(1..200));
        let secret = [&shared_prefix[..], &vec![SECRET_TOKEN_ID; generator.random_range(1..1000)]].concat();
        (0..2).for_each(|id| simulation.submit_request(id, 0, &secret, 20));
        simulation.run_until_idle();
        if generator.random_bool(0.3) {
            restart_random_epoch(&mut simulation, &mut generator, 16);
        }
        let request_count = generator.random_range(3..9);
        for id in 2..request_count {
            let prompt = [&shared_prefix[..], &create_prompt(1000 + id, generator.random_range(1..500))].concat();
            let cache_scope = [generator.random_range(0..SCOPE_COUNT); 32];
            simulation.submit_generation(Generation { cache_scope, ..create_generation(id, 0, &prompt, 30) });
            simulation.run_steps(generator.random_range(0..40));
        }
        (0..2).for_each(|id| simulation.delete_request(id));
        let assert_erased = |simulation: &mut Simulation| {
            while simulation.scheduler.workload.blocks.has_pending_erasures() {
                simulation.run_step();
            }
            let has_secret = |node: usize| simulation.nodes[node].contains_token(SECRET_TOKEN_ID);
            assert!(!simulation.members.iter().any(has_secret), "seed {seed}");
        };
        assert_erased(&mut simulation);
        // An absent node erases its copy when it returns.
        if simulation.members.len() < RANK_COUNT {
            simulation.members = NodeSet::from_count(RANK_COUNT);
            simulation.restart_epoch(&[], 0);
            assert_erased(&mut simulation);
        }
        simulation.run_until_idle();
        for record in (2..request_count).map(|id| &simulation.records[&id]) {
            assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, 30), "seed {seed}");
        }
    }
}

#[test]
fn a_scan_evicts_its_own_pages_and_not_the_document_of_another_owner() {
    let mut simulation = Simulation::new(100, disable_speculation());
    let (reused_document, new_document) = (create_prompt(0, 2000), create_prompt(1, 1000));
    (0..10).for_each(|id| _ = simulation.run_request(id, 1, &reused_document));
    simulation.run_request(10, 2, &new_document);
    (100..140).for_each(|id| _ = simulation.run_request(id, 3, &create_prompt(id, 2500)));
    assert_eq!(
        [simulation.run_request(11, 1, &reused_document), simulation.run_request(12, 2, &new_document)],
        [1999, 999]
    );

    simulation.run_for(24 * 3600 * SECOND_NS);
    let documents = [200, 201].map(|seed| create_prompt(seed, 2800));
    (0..2).for_each(|index| _ = simulation.run_request(200 + index, 3, &documents[index as usize]));
    assert_eq!(simulation.run_request(202, 3, &documents[0]), 2799, "idle documents of any owner give way");
}

#[test]
fn an_output_limit_reserves_memory_only_as_the_output_grows() {
    let mut simulation = Simulation::new(40, disable_speculation());
    (0..4).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 20), 60_000));
    simulation.run_steps(10);
    assert!(simulation.records.values().all(|record| !record.token_ids.is_empty()));
    simulation.run_until_idle();
    for record in simulation.records.values() {
        assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, 40 * PAGE_TOKEN_COUNT - 20));
        assert!(matches!(record.failure, Some(Refusal::KvCapacityExceeded { .. })));
    }
}

#[test]
fn a_spare_prefill_yields_to_requests_and_is_erased_with_its_own() {
    let mut simulation = Simulation::new(100, disable_speculation());
    let next_turn = [create_prompt(0, 500), vec![SECRET_TOKEN_ID; 3000]].concat();
    simulation.run_request(0, 0, &next_turn[..500]);
    simulation.prefill_prompt(0, &next_turn);
    simulation.run_steps(3);
    assert!(simulation.scheduler.get_statistics().sessions.is_empty());
    // The second request needs the memory of the spare prefill.
    simulation.submit_request(1, 1, &create_prompt(1, 20), 1);
    assert!(simulation.run_until_first_token(1) < 50_000_000);
    simulation.submit_request(2, 1, &create_prompt(2, 3000), 1);
    assert!(simulation.run_until_first_token(2) < 1_200_000_000);
    simulation.run_until_idle();
    assert_eq!(simulation.run_request(3, 0, &[&next_turn[..], &[1, 2, 3]].concat()), 3500);

    simulation.prefill_prompt(0, &[SECRET_TOKEN_ID; 3000]);
    simulation.run_steps(3);
    [0, 3].into_iter().for_each(|id| simulation.delete_request(id));
    simulation.run_until_idle();
    assert!(!simulation.nodes.iter().any(|node| node.contains_token(SECRET_TOKEN_ID)));
}

/// The memory holds eight documents, and each follow-up comes after two new ones.
#[test]
fn finished_conversations_give_way_to_active_ones_of_any_size() {
    let mut simulation = Simulation::new(200, disable_speculation());
    let create_document = |owner: u64| create_prompt(owner, [300, 2500, 700, 1500][owner as usize % 4]);
    for owner in 0..100 {
        simulation.run_request(2 * owner, owner as u8, &create_document(owner));
        if let Some(earlier_owner) = owner.checked_sub(2) {
            let document = create_document(earlier_owner);
            let cached_count =
                simulation.run_request(2 * owner + 1, earlier_owner as u8, &[&document[..], &[1, 2]].concat());
            assert_eq!(cached_count as usize, document.len(), "owner {earlier_owner}");
        }
    }
}

/// Node 0 has the least KV memory, so the lookahead page of the group is an ordinary page of the other nodes.
#[test]
fn a_deletion_erases_the_lookahead_page_of_nodes_with_unequal_kv_memory() {
    const PAGE_COUNT: usize = 2;
    // The next epoch, if any, has the same pool or a larger one.
    for next_members in [None, Some(NodeSet::from_count(RANK_COUNT)), Some(NodeSet::from_iter(1..RANK_COUNT))] {
        let mut simulation = Simulation::new(PAGE_COUNT + 3, disable_speculation());
        let document = create_prompt(0, (PAGE_COUNT + 2) * PAGE_TOKEN_COUNT);
        simulation.run_request(0, 0, &document);
        simulation.restart_epoch(&[0], PAGE_COUNT);
        let mut generation = create_generation(1, 0, &[SECRET_TOKEN_ID; PAGE_COUNT * PAGE_TOKEN_COUNT - 4], 4);
        generation.sampling.seed = TENTATIVE_SEED;
        simulation.submit_generation(generation);
        while !simulation.nodes.iter().all(|node| node.memory.0[PAGE_COUNT][0].contains(&SECRET_TOKEN_ID)) {
            assert!(simulation.run_step(), "no tentative row reached the lookahead page");
        }
        // This erasure meets the lookahead page while it is in use.
        simulation.delete_request(0);
        simulation.run_until_idle();
        assert_eq!(simulation.records[&1].token_ids, [SECRET_TOKEN_ID; 4]);
        if let Some(members) = next_members {
            simulation.members = members;
            simulation.restart_epoch(&[], 0);
        }
        simulation.delete_request(1);
        simulation.run_until_idle();
        assert!(!simulation.members.iter().any(|node| simulation.nodes[node].contains_token(SECRET_TOKEN_ID)));
    }
}
