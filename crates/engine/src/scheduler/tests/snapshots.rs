//! Recurrent state: which snapshots stay, what they save, and the reservation of state pages.

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::NodeSet;

use super::disks::Disks;
use super::pages::run_seeds_with_state_pages;
use super::simulation::*;
use crate::block_manager::SEQUENCE_STATE_PAGE_COUNT;
use crate::protocol::PageKind;
use crate::scheduler::SchedulerOptions;

/// With the first, only one sequence runs, and no snapshot stays beside it.
const STATE_PAGE_COUNTS: [usize; 5] = [SEQUENCE_STATE_PAGE_COUNT, 11, 16, 23, 60];

fn count_snapshots(simulation: &Simulation) -> usize {
    let pages = simulation.scheduler.workload.blocks.list_sealed_pages();
    pages.iter().filter(|(page, ..)| PageKind::from_page(*page) == PageKind::State).count()
}

fn assert_expected_tokens(simulation: &Simulation) {
    for (id, Record { generation, token_ids, .. }) in &simulation.records {
        let token_count = generation.max_token_count.unwrap() as usize;
        assert_eq!(*token_ids, compute_expected_tokens(&generation.prompt, token_count), "request {id}");
    }
}

#[test]
fn random_traffic_and_faults_keep_every_snapshot_and_log_right() {
    run_seeds_with_state_pages(false, None, &STATE_PAGE_COUNTS);
    run_seeds_with_state_pages(false, Some(12_000_000), &STATE_PAGE_COUNTS);
}

#[test]
fn random_traffic_and_faults_with_slow_and_partial_disks_keep_every_snapshot_and_log_right() {
    run_seeds_with_state_pages(true, None, &STATE_PAGE_COUNTS);
    run_seeds_with_state_pages(true, Some(1_000_000), &STATE_PAGE_COUNTS);
}

#[test]
fn a_long_document_is_recomputed_from_its_last_interval_once_and_then_from_its_fork() {
    let document = create_prompt(0, 64_000 + 30);
    let create_question = |id| [document.clone(), create_prompt(id, 200)].concat();
    for has_restarts in [false, true] {
        let mut simulation = Simulation::with_state_pages(1100, 60, disable_speculation());
        simulation.disks = has_restarts.then(|| Disks::new(1));
        simulation.restart_epoch(&[], 1100);
        let cached_counts = [1, 2, 3].map(|id| {
            let cached_count = simulation.run_request(id, 0, &create_question(id));
            if has_restarts {
                simulation.restart_epoch(&[0, 1, 2, 3], 1100);
            }
            cached_count
        });
        assert_eq!(cached_counts, [0, 63_488, 64_000], "has_restarts: {has_restarts}");
        assert_expected_tokens(&simulation);
    }
}

#[test]
fn only_the_ends_of_a_prompt_and_of_its_reply_keep_a_snapshot() {
    let mut simulation = Simulation::with_state_pages(100, 20, SchedulerOptions::default());
    let prompt = create_prompt(0, 5 * PAGE_TOKEN_COUNT);
    simulation.submit_request(0, 0, &prompt, 600);
    simulation.run_until_idle();
    assert_eq!(count_snapshots(&simulation), 2);
    assert_eq!(simulation.run_request(1, 0, &prompt) as usize, 4 * PAGE_TOKEN_COUNT);
    let next_turn = [&prompt[..], &simulation.records[&0].token_ids, &[1, 2]].concat();
    assert_eq!(simulation.run_request(2, 0, &next_turn) as usize, 14 * PAGE_TOKEN_COUNT);
    assert_expected_tokens(&simulation);
}

#[test]
fn a_new_epoch_recomputes_at_most_one_page_even_without_the_last_tokens() {
    for step_count in 100..170 {
        let mut simulation = Simulation::with_state_pages(40, 10, disable_speculation());
        simulation.submit_request(0, 0, &create_prompt(0, 300), 250);
        simulation.run_steps(step_count);
        let token_ids = &mut simulation.records.get_mut(&0).unwrap().token_ids;
        token_ids.truncate(token_ids.len() - 3);
        let previous_total = simulation.scheduler.get_statistics().prefill_token_total;
        simulation.restart_epoch(&[step_count % RANK_COUNT], 40);
        simulation.run_until_idle();
        let row_count = simulation.scheduler.get_statistics().prefill_token_total - previous_total;
        assert!(row_count <= PAGE_TOKEN_COUNT as u64, "{row_count} rows after {step_count} steps");
        assert_expected_tokens(&simulation);
    }
}

#[test]
fn tentative_tokens_and_abandoned_steps_across_a_boundary_leave_the_state_valid() {
    for prompt_length in 80..=110 {
        let mut simulation = Simulation::with_state_pages(10, SEQUENCE_STATE_PAGE_COUNT, SchedulerOptions::default());
        let mut generation = create_generation(0, 0, &create_prompt(0, prompt_length), 61);
        generation.sampling.seed = TENTATIVE_SEED;
        simulation.submit_generation(generation);
        simulation.run_until_first_token(0);
        simulation.run_steps(12);
        assert!(simulation.abandon_step(2, NodeSet::from_iter([0, 3])), "prompt_length {prompt_length}");
        simulation.run_steps(5);
        simulation.silent_node = None;
        simulation.run_until_idle();
        assert_expected_tokens(&simulation);
    }
}

#[test]
fn requests_wait_for_state_pages_while_kv_pages_remain() {
    let mut simulation = Simulation::with_state_pages(100, 2 * SEQUENCE_STATE_PAGE_COUNT + 4, disable_speculation());
    (0..5).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 150), 200));
    simulation.run_steps(20);
    assert_eq!(simulation.scheduler.get_statistics().queued_count, 3);
    simulation.run_until_idle();
    assert_expected_tokens(&simulation);
}

#[test]
fn a_deletion_erases_the_snapshots_and_logs_that_no_other_request_contains() {
    const SECRET_TOKEN_ID: u32 = 950;
    let mut simulation = Simulation::with_state_pages(100, 12, disable_speculation());
    let document = create_prompt(0, 200);
    simulation.run_request(0, 0, &document);
    simulation.run_request(1, 0, &[&document[..], &[SECRET_TOKEN_ID; 120]].concat());
    assert!(simulation.nodes[0].memory.1.iter().filter(|page| page[0].contains(&SECRET_TOKEN_ID)).count() >= 3);
    // It reuses the freed logs, of which it fills only the first slots.
    simulation.submit_request(2, 0, &[1, 2], 20);
    simulation.run_steps(2);
    simulation.delete_request(1);
    simulation.run_steps(10);
    assert!(
        !simulation.records[&2].is_finished
            && !simulation.nodes.iter().any(|node| node.contains_token(SECRET_TOKEN_ID))
    );
    assert_eq!(simulation.run_request(3, 0, &document) as usize, 3 * PAGE_TOKEN_COUNT);
    assert_expected_tokens(&simulation);
}
