//! Shares of several owners and classes, on a group that runs at 5 tokens/s.

use super::simulation::*;
use crate::api::{Generation, SchedulingPolicy, ServiceClass};
use crate::scheduler::SchedulerOptions;

const LARGE_VOCABULARY_SIZE: usize = 262_144;
const BATCH: SchedulingPolicy =
    SchedulingPolicy { class: ServiceClass::Batch, max_running_count: None, max_waiting_count: None };

fn create_slow_simulation(page_count: usize) -> Simulation {
    let mut simulation = Simulation::new(page_count, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (170_000_000, 2_000_000);
    simulation
}

fn count_tokens(simulation: &Simulation, ids: std::ops::Range<u64>) -> usize {
    ids.map(|id| simulation.records[&id].token_ids.len()).sum()
}

fn assert_all_finish(simulation: &mut Simulation) {
    simulation.run_until_idle();
    for (id, record) in &simulation.records {
        let token_count = record.generation.max_token_count.unwrap() as usize;
        assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, token_count), "request {id}");
    }
}

#[test]
fn a_short_request_starts_within_3_s_behind_200_requests_of_another_owner() {
    // In turn, the slots, the short prompts, the long prompts and the memory are the limit.
    for (prompt_length, token_count, page_count) in [(20, 200, 4000), (300, 2, 4000), (2000, 20, 4000), (900, 100, 120)]
    {
        let mut simulation = create_slow_simulation(page_count);
        (0..200).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, prompt_length), token_count));
        for id in 1000..1005 {
            simulation.run_for(7 * SECOND_NS);
            simulation.submit_request(id, 1, &create_prompt(id, 20), 5);
            let first_token_ns = simulation.run_until_first_token(id);
            assert!(first_token_ns < 3 * SECOND_NS, "{first_token_ns} ns behind prompts of {prompt_length} tokens");
        }
        assert_all_finish(&mut simulation);
    }
}

#[test]
fn a_short_request_starts_within_3_s_behind_16_cold_documents() {
    for owner_count in [1, 16] {
        let mut simulation = create_slow_simulation(4000);
        (0..16).for_each(|id| simulation.submit_request(id, id as u8 % owner_count, &create_prompt(id, 8000), 100));
        for id in 100..110 {
            simulation.run_for(9 * SECOND_NS);
            simulation.submit_request(id, 0, &create_prompt(id, 20), 5);
            assert!(simulation.run_until_first_token(id) < 3 * SECOND_NS);
        }
        assert_all_finish(&mut simulation);
    }
}

#[test]
fn a_prompt_that_waits_for_memory_does_not_block_the_longer_prompt_of_another_account() {
    for (policy, other_owner) in [(SchedulingPolicy::default(), 1), (BATCH, 0)] {
        let mut simulation = Simulation::new(750, disable_speculation());
        for id in 0..6 {
            simulation
                .submit_generation(Generation { policy, ..create_generation(id, 0, &create_prompt(id, 8000), 1500) });
        }
        (0..5).for_each(|id| _ = simulation.run_until_first_token(id));
        simulation.submit_request(6, other_owner, &create_prompt(6, 8200), 5);
        simulation.run_until_first_token(6);
        assert!((0..5).all(|id| !simulation.records[&id].has_ended()));
        assert_all_finish(&mut simulation);
    }
}

#[test]
fn documents_run_one_at_a_time_and_owners_take_turns() {
    let mut simulation = create_slow_simulation(4000);
    (0..6).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 4000), 1));
    (6..8).for_each(|id| simulation.submit_request(id, 1, &create_prompt(id, 4001), 1));
    simulation.run_until_idle();
    let mut first_tokens: Vec<_> =
        simulation.records.iter().map(|(&id, record)| (record.token_times_ns[0], id)).collect();
    first_tokens.sort_unstable();
    assert_eq!(first_tokens.iter().map(|&(_, id)| id).collect::<Vec<_>>(), [0, 6, 1, 7, 2, 3, 4, 5]);
    assert!(7 * first_tokens[0].0 < first_tokens[7].0);
}

#[test]
fn endless_smaller_requests_do_not_starve_a_large_one() {
    // The large request needs prefill time, and with 110 pages also nearly all the memory.
    for (page_count, small_length, is_own_traffic) in
        [(4000, 500, false), (4000, 500, true), (110, 100, false), (110, 100, true)]
    {
        let mut simulation = create_slow_simulation(page_count);
        let mut id = 1;
        while simulation.records.get(&0).is_none_or(|record| !record.is_finished) {
            while simulation.records.values().filter(|record| !record.is_finished).count() < 5 {
                let owner = if is_own_traffic { 0 } else { 1 + (id % 200) as u8 };
                simulation.submit_request(id, owner, &create_prompt(id, small_length), 10 + id as u32 % 7);
                id += 1;
                if id == 10 {
                    simulation.submit_request(0, 0, &create_prompt(0, 6500), 5);
                }
            }
            simulation.run_step();
            assert!(simulation.now_ns < 600 * SECOND_NS, "{page_count} pages, own traffic: {is_own_traffic}");
        }
    }
}

#[test]
fn two_busy_owners_get_equal_slots() {
    let mut simulation = create_slow_simulation(4000);
    (0..100).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 10), 1000));
    simulation.run_for(10 * SECOND_NS);
    (100..130).for_each(|id| simulation.submit_request(id, 1, &create_prompt(id, 10), 1000));
    simulation.run_for(5 * SECOND_NS);
    let previous_counts = [count_tokens(&simulation, 0..100), count_tokens(&simulation, 100..130)];
    simulation.run_steps(10);
    assert_eq!(
        [count_tokens(&simulation, 0..100), count_tokens(&simulation, 100..130)],
        previous_counts.map(|count| count + 160)
    );
}

#[test]
fn a_batch_uses_an_idle_group_and_keeps_one_slot_beside_interactive_requests() {
    let mut simulation = create_slow_simulation(4000);
    for id in 0..40 {
        simulation
            .submit_generation(Generation { policy: BATCH, ..create_generation(id, 0, &create_prompt(id, 10), 200) });
    }
    let count_batch_tokens_per_step = |simulation: &mut Simulation| {
        simulation.run_for(5 * SECOND_NS);
        let previous_count = count_tokens(simulation, 0..40);
        simulation.run_step();
        count_tokens(simulation, 0..40) - previous_count
    };
    assert_eq!(count_batch_tokens_per_step(&mut simulation), 16);
    (100..120).for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, 10), 100));
    assert_eq!(count_batch_tokens_per_step(&mut simulation), 1);
    assert!((100..116).all(|id| simulation.records[&id].get_first_token_ns() < 3 * SECOND_NS));
    assert_all_finish(&mut simulation);
}

#[test]
fn an_interactive_document_passes_those_of_a_batch() {
    let mut simulation = create_slow_simulation(4000);
    for id in 0..20 {
        simulation
            .submit_generation(Generation { policy: BATCH, ..create_generation(id, 0, &create_prompt(id, 2000), 1) });
    }
    simulation.run_for(SECOND_NS);
    simulation.submit_request(100, 1, &create_prompt(100, 20_000), 1);
    simulation.run_until_first_token(100);
    assert!(count_tokens(&simulation, 0..20) <= 1);
    assert_all_finish(&mut simulation);
}

#[test]
fn an_owner_with_a_limit_never_runs_more_requests() {
    let mut simulation = create_slow_simulation(4000);
    let policy = SchedulingPolicy { max_running_count: Some(3), ..SchedulingPolicy::default() };
    for id in 0..20 {
        let prompt = create_prompt(id, 10 + 100 * id as usize);
        simulation.submit_generation(Generation { policy, ..create_generation(id, 0, &prompt, 20) });
    }
    let mut max_running_count = 0;
    while simulation.run_step() {
        max_running_count = max_running_count.max(simulation.scheduler.get_statistics().sessions.len());
    }
    assert_eq!(max_running_count, 3);
    assert_all_finish(&mut simulation);
}

#[test]
fn waiting_requests_learn_their_position_and_their_wait_within_a_third() {
    // Requests wait for a slot in the first case, and for prefill in the second.
    for (prompt_length, token_count, request_count, first_position) in [(10, 200, 64, 48), (4000, 1, 8, 8)] {
        let mut simulation = create_slow_simulation(4000);
        (0..request_count)
            .for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, prompt_length), token_count));
        simulation.run_until_idle();
        let record = &simulation.records[&(request_count - 1)];
        assert_eq!(record.queue_positions[0].1.position, first_position);
        assert!(record.queue_positions.is_sorted_by_key(|(_, queued)| std::cmp::Reverse(queued.position)));
        let (time_ns, queued) = record.queue_positions[record.queue_positions.len() / 4];
        let ratio = 1e6 * queued.estimated_wait_ms as f64 / (record.token_times_ns[0] - time_ns) as f64;
        assert!((0.75..1.33).contains(&ratio), "{ratio} for prompts of {prompt_length} tokens");
    }
}

#[test]
fn batch_class_gets_the_slots_of_an_idle_group_and_yields_them_at_the_row_limit() {
    let options = SchedulerOptions { peak_session_count: 256, max_step_row_count: 221, ..disable_speculation() };
    let mut simulation = Simulation::new(20_000, options);
    (simulation.fixed_step_ns, simulation.row_ns) = (1000, 1000);
    for (policy, ids, expected_counts) in [(BATCH, 0..200, [0, 200]), (Default::default(), 200..400, [200, 21])] {
        for id in ids {
            simulation.submit_generation(Generation { policy, ..create_generation(id, 0, &create_prompt(id, 2), 500) });
        }
        simulation.run_steps(50);
        let holders = simulation.scheduler.workload.sequences.iter().filter(|sequence| sequence.has_slot);
        let count_slots = |is_batch| holders.clone().filter(|holder| holder.is_batch() == is_batch).count();
        assert_eq!([false, true].map(count_slots), expected_counts);
    }
}

#[test]
fn batch_slots_leave_a_quarter_of_a_small_step_to_an_interactive_prompt() {
    let options = SchedulerOptions { peak_session_count: 32, max_step_row_count: 32, ..disable_speculation() };
    let mut simulation = Simulation::new(20_000, options);
    (simulation.fixed_step_ns, simulation.row_ns) = (10_000_000, 1000);
    for id in 0..24 {
        simulation
            .submit_generation(Generation { policy: BATCH, ..create_generation(id, 0, &create_prompt(id, 2), 500) });
    }
    simulation.run_steps(50);
    assert_eq!(simulation.scheduler.workload.sequences.iter().filter(|sequence| sequence.has_slot).count(), 24);
    simulation.submit_request(24, 0, &create_prompt(24, 80), 500);
    simulation.run_steps(12);
    let sequence =
        simulation.scheduler.workload.sequences.iter().find(|sequence| sequence.generation.id == 24).unwrap();
    assert!(sequence.computed_count >= 80, "{} prompt rows in 12 steps", sequence.computed_count);
}

#[test]
fn small_steps_leave_a_slot_for_each_peak_session() {
    for (peak_session_count, max_step_row_count) in [(32, 32), (100, 32), (600, 1024)] {
        let options = SchedulerOptions { peak_session_count, max_step_row_count, ..disable_speculation() };
        let mut simulation = Simulation::new(20_000, options);
        for id in 0..peak_session_count as u64 {
            simulation.submit_request(id, 0, &create_prompt(id, 2), 5000);
        }
        simulation.run_steps(50);
        assert_eq!(count_slot_holders(&simulation), peak_session_count, "max_step_row_count limits the slots");
        simulation.run_steps(300);
        let lengths = simulation.scheduler.workload.sequences.iter().map(|sequence| sequence.token_ids.len());
        assert!(lengths.min() > Some(20), "a session of {peak_session_count} is starved");
    }
}

fn count_slot_holders(simulation: &Simulation) -> usize {
    simulation.scheduler.workload.sequences.iter().filter(|sequence| sequence.has_slot).count()
}

/// The simulation asserts the limit on sampled rows in every step.
#[test]
fn slots_beyond_the_sampled_rows_of_a_large_vocabulary_decode_in_rotation() {
    for (interactive_count, batch_count) in [(256, 0), (0, 256), (200, 0), (256, 256)] {
        let options = SchedulerOptions { peak_session_count: 256, min_tokens_per_s: 1.0, ..Default::default() };
        let (mut simulation, request_count) = (Simulation::new(20_000, options), interactive_count + batch_count);
        simulation.scheduler.workload.limits.vocabulary_size = LARGE_VOCABULARY_SIZE;
        (simulation.fixed_step_ns, simulation.row_ns) = (1000, 1000);
        for id in 0..request_count {
            let policy = if id < batch_count { BATCH } else { Default::default() };
            simulation.submit_generation(Generation { policy, ..create_generation(id, 0, &create_prompt(id, 2), 300) });
        }
        while count_slot_holders(&simulation) < request_count as usize {
            let slot_count = count_slot_holders(&simulation);
            assert!(!simulation.records.values().any(Record::has_ended), "{slot_count} of {request_count} slots");
            simulation.run_step();
        }
        (0..request_count).for_each(|id| _ = simulation.run_until_first_token(id));
        let preferred_ids = if interactive_count > 0 { batch_count..request_count } else { 0..batch_count };
        for _ in 0..5 {
            let (start_ns, batch_token_count) = (simulation.now_ns, count_tokens(&simulation, 0..batch_count));
            simulation.run_steps(2);
            assert!(preferred_ids.clone().all(|id| simulation.records[&id].token_times_ns.last() > Some(&start_ns)));
            assert!(batch_count == 0 || count_tokens(&simulation, 0..batch_count) > batch_token_count);
        }
        assert_all_finish(&mut simulation);
    }
}

#[test]
fn slots_beyond_the_sampled_rows_are_added_only_if_the_rate_holds_in_rotation() {
    for (fixed_step_ns, expected_count) in [(5_000_000, 256), (20_000_000, 221)] {
        let mut simulation = Simulation::new(20_000, disable_speculation());
        simulation.scheduler.workload.limits.vocabulary_size = LARGE_VOCABULARY_SIZE;
        (simulation.fixed_step_ns, simulation.row_ns) = (fixed_step_ns, 1000);
        (0..256).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 2), 500));
        simulation.run_steps(200);
        assert_eq!(count_slot_holders(&simulation), expected_count);
    }
}

#[test]
fn tentative_rows_of_batch_requests_do_not_displace_interactive_rows() {
    let options = SchedulerOptions { max_step_row_count: 32, min_tokens_per_s: 1.0, ..disable_speculation() };
    let mut simulation = Simulation::new(1000, options);
    for id in 0..8 {
        let mut generation = Generation { policy: BATCH, ..create_generation(id, 0, &create_prompt(id, 5), 200) };
        generation.sampling.seed = TENTATIVE_SEED;
        simulation.submit_generation(generation);
    }
    (8..16).for_each(|id| simulation.submit_request(id, 1, &create_prompt(id, 5), 400));
    (8..16).for_each(|id| _ = simulation.run_until_first_token(id));
    let previous_count = count_tokens(&simulation, 8..16);
    simulation.run_steps(200);
    assert_eq!(count_tokens(&simulation, 8..16) - previous_count, 8 * 200);
    assert!((0..8).all(|id| !simulation.records[&id].token_ids.is_empty()));
    assert_all_finish(&mut simulation);
}

#[test]
fn long_batch_prompts_use_an_idle_group_like_interactive_ones() {
    let [interactive_ns, batch_ns] = [SchedulingPolicy::default(), BATCH].map(|policy| {
        let mut simulation = create_slow_simulation(4000);
        for id in 0..16 {
            simulation
                .submit_generation(Generation { policy, ..create_generation(id, 0, &create_prompt(id, 1200), 300) });
        }
        assert_all_finish(&mut simulation);
        simulation.now_ns
    });
    assert_eq!(batch_ns, interactive_ns);
}
