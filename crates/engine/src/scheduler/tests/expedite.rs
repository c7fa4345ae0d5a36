//! The time to the first token of tool results, follow-ups and interrupted streams beside 16 streams.

use super::simulation::*;
use crate::api::{Generation, SchedulingPolicy, ServiceClass};

/// The streams have the IDs and owners from 100. With 16 of them, decode alone just misses `min_tokens_per_s`.
fn start_streams(stream_count: u64) -> Simulation {
    let mut simulation = Simulation::new(4000, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (35_000_000, 400_000);
    simulation.run_request(99, 99, &create_prompt(99, 3000));
    (100..100 + stream_count).for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, 50), 20_000));
    simulation.run_steps(50);
    simulation
}

/// Submits prompts of `lengths` together, each for its own owner, and returns the latest first token.
fn measure_first_token_ns(simulation: &mut Simulation, lengths: &[usize]) -> f64 {
    let ids = 0..lengths.len() as u64;
    ids.clone().for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, lengths[id as usize]), 1));
    ids.map(|id| simulation.run_until_first_token(id)).max().unwrap() as f64
}

#[test]
fn tool_results_take_less_than_twice_their_idle_time_and_keep_the_gap_limit() {
    for lengths in [&[1000][..], &[4000], &[1000, 3000, 1500, 2500, 2000, 1000, 3000, 1500, 2500, 2000]] {
        let mut simulation = start_streams(16);
        let slowdown =
            measure_first_token_ns(&mut simulation, lengths) / measure_first_token_ns(&mut start_streams(0), lengths);
        assert!(slowdown < 1.8, "{slowdown} for {lengths:?}");
        assert!((100..116).all(|id| simulation.records[&id].get_max_gap_ns() < 200_000_000));
    }
}

/// Returns the tokens/s of a stream during `duration_s`, while owner 0 always has a prompt of 2,000 tokens.
fn measure_rate_beside_prompts(simulation: &mut Simulation, policy: SchedulingPolicy, duration_s: u64) -> f64 {
    let (end_ns, previous_count) =
        (simulation.now_ns + duration_s * SECOND_NS, simulation.records[&100].token_ids.len());
    while simulation.now_ns < end_ns {
        if simulation.records.range(1000..).all(|(_, record)| record.is_finished) {
            let id = 1000 + simulation.records.len() as u64;
            simulation
                .submit_generation(Generation { policy, ..create_generation(id, 0, &create_prompt(id, 2000), 1) });
        }
        simulation.run_step();
    }
    (simulation.records[&100].token_ids.len() - previous_count) as f64 / duration_s as f64
}

#[test]
fn an_owner_that_has_spent_its_credit_gets_the_ordinary_share_until_it_has_repaid_it() {
    let (mut simulation, policy) = (start_streams(16), SchedulingPolicy::default());
    let rates = [5, 15, 40].map(|duration_s| measure_rate_beside_prompts(&mut simulation, policy, duration_s));
    assert!(rates[0] < 10.0 && rates[2] > 17.0, "{rates:?}");
    // Another owner has its own credit.
    simulation.submit_request(1, 1, &create_prompt(1, 2000), 1);
    assert!(simulation.run_until_first_token(1) < 3 * SECOND_NS);
    simulation.run_for(60 * SECOND_NS);
    assert!(measure_rate_beside_prompts(&mut simulation, policy, 5) < 12.0);
}

#[test]
fn batch_prompts_are_not_expedited_beside_interactive_streams() {
    let policy = SchedulingPolicy { class: ServiceClass::Batch, ..SchedulingPolicy::default() };
    assert!(measure_rate_beside_prompts(&mut start_streams(16), policy, 5) > 20.0);
}

#[test]
fn a_computed_prompt_that_waits_for_a_slot_expedites_no_document() {
    let mut simulation = start_streams(16);
    simulation.scheduler.workload.options.peak_session_count = 1;
    simulation.submit_request(0, 100, &create_prompt(0, 1000), 1);
    simulation.run_for(3 * SECOND_NS);
    simulation.submit_request(1, 1, &create_prompt(1, 30_000), 1);
    let previous_count = simulation.records[&101].token_ids.len();
    simulation.run_for(5 * SECOND_NS);
    assert!(simulation.records[&0].token_ids.is_empty());
    assert!(simulation.records[&101].token_ids.len() > previous_count + 5 * 18);
}

#[test]
fn a_follow_up_passes_shorter_new_prompts_of_a_burst() {
    let mut simulation = start_streams(16);
    (0..10).for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, 2000), 1));
    simulation.submit_request(10, 99, &[create_prompt(99, 3000), create_prompt(10, 2500)].concat(), 1);
    simulation.run_until_first_token(10);
    assert!((0..10).all(|id| simulation.records[&id].token_ids.is_empty()));
}

#[test]
fn streams_that_lost_their_kv_are_expedited_and_pass_new_prompts() {
    let mut simulation = start_streams(0);
    (0..3).for_each(|id| _ = simulation.run_request(10 + id, id as u8, &create_prompt(id, 12_000)));
    (0..16).for_each(|id| simulation.submit_request(id + 100, 100, &create_prompt(id + 100, 50), 5000));
    (0..3).for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, 12_000), 5000));
    (0..3).for_each(|id| _ = simulation.run_until_first_token(id));
    simulation.restart_epoch(&[0, 1, 2, 3], 4000);
    let restart_ns = simulation.now_ns;
    simulation.submit_request(3, 3, &create_prompt(3, 2000), 1);
    while (0..3).any(|id| simulation.records[&id].token_times_ns.last() <= Some(&restart_ns)) {
        simulation.run_step();
    }
    // Their rows alone take 19 s.
    assert!(simulation.now_ns - restart_ns < 33 * SECOND_NS, "{} ns", simulation.now_ns - restart_ns);
    assert!(simulation.records[&3].token_ids.is_empty());
}
