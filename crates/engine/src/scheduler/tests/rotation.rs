//! More requests than `peak_session_count`, on a group that misses `min_tokens_per_s` unless a test says otherwise.

use std::ops::Range;

use caldera_system::measure_cpu_ns;

use super::simulation::*;
use crate::api::{Generation, SchedulerCommand};
use crate::scheduler::SchedulerOptions;

fn create_slow_simulation() -> Simulation {
    let mut simulation = Simulation::new(4000, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (100_000_000, 1_000_000);
    simulation
}

/// Owners beyond the 256 of `create_generation`.
fn create_owned_generation(id: u64, owner: u64, prompt_length: usize, max_token_count: u32) -> Generation {
    let mut generation = create_generation(id, 0, &create_prompt(id, prompt_length), max_token_count);
    generation.owner[..8].copy_from_slice(&owner.to_le_bytes());
    generation
}

fn submit_streams(simulation: &mut Simulation, ids: Range<u64>, get_owner: impl Fn(u64) -> u64) {
    ids.for_each(|id| simulation.submit_generation(create_owned_generation(id, get_owner(id), 10, 1000)));
}

/// Returns the tokens that each request gets in the next `step_count` steps.
fn count_next_tokens(simulation: &mut Simulation, step_count: usize) -> Vec<usize> {
    let previous_counts = Vec::from_iter(simulation.records.values().map(|record| record.token_ids.len()));
    simulation.run_steps(step_count);
    simulation.records.values().zip(previous_counts).map(|(record, count)| record.token_ids.len() - count).collect()
}

#[test]
fn each_of_140_owners_starts_at_once_and_decodes_in_every_step() {
    let mut simulation = create_slow_simulation();
    submit_streams(&mut simulation, 0..16, |id| id);
    simulation.run_steps(20);
    for id in 16..140 {
        submit_streams(&mut simulation, id..id + 1, |id| id);
        assert!(simulation.run_until_first_token(id) < SECOND_NS, "request {id}");
    }
    assert_eq!(count_next_tokens(&mut simulation, 5), [5; 140]);
}

#[test]
fn streams_of_a_busy_owner_rotate_beside_other_owners_and_never_stop() {
    // Its quota fills the step to 16 rows, and is at least an eighth of its streams.
    for (other_owner_count, expected_count) in [(0, 16), (4, 12), (8, 8), (40, 2)] {
        let mut simulation = create_slow_simulation();
        submit_streams(&mut simulation, 0..16, |_| 0);
        simulation.run_steps(20);
        submit_streams(&mut simulation, 16..16 + other_owner_count, |id| id);
        simulation.run_steps(40);
        let expected_counts = [vec![expected_count; 16], vec![16; other_owner_count as usize]].concat();
        assert_eq!(count_next_tokens(&mut simulation, 16), expected_counts);
        assert!((0..16).all(|id| simulation.records[&id].get_max_gap_ns() < 2 * SECOND_NS));
        simulation.run_until_idle();
        assert_eq!(simulation.records[&0].token_ids, compute_expected_tokens(&create_prompt(0, 10), 1000));
    }
}

#[test]
fn owners_share_the_rows_equally_when_they_outnumber_them() {
    let mut simulation = create_slow_simulation();
    simulation.scheduler.workload.options.max_step_row_count = 32;
    submit_streams(&mut simulation, 0..51, |id| id.max(3));
    (0..51).for_each(|id| _ = simulation.run_until_first_token(id));
    // 48 owners share 24 rows, and the first has four streams.
    assert_eq!(count_next_tokens(&mut simulation, 16), [vec![2; 4], vec![8; 47]].concat());
}

#[test]
fn an_owner_gets_an_equal_share_of_the_slots_beyond_the_peak() {
    let mut simulation = Simulation::new(4000, disable_speculation());
    submit_streams(&mut simulation, 0..100, |_| 0);
    simulation.run_steps(100);
    submit_streams(&mut simulation, 100..200, |_| 1);
    simulation.run_steps(100);
    let counts = count_next_tokens(&mut simulation, 100);
    let [first_count, second_count] = [0..100, 100..200].map(|range| counts[range].iter().sum::<usize>());
    assert!(second_count > 1600 && 4 * second_count > 3 * first_count, "{first_count} and {second_count} tokens");
}

#[test]
fn slots_of_a_burst_double_while_the_rate_holds() {
    let mut simulation = Simulation::new(4000, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (1_000_000, 20_000);
    (0..256).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 2), 100));
    simulation.run_steps(10);
    assert!(simulation.records.values().all(|record| !record.token_ids.is_empty()));
}

#[test]
fn a_burst_of_2000_streams_starts_within_its_prefill_time_and_has_bounded_gaps() {
    // On the slow group, the first streams become established during the burst, and prompts then have two thirds of the time.
    for (row_ns, max_ratio) in [(50_000, 1.15), (500_000, 1.6)] {
        let mut simulation = Simulation::new(8000, disable_speculation());
        (simulation.fixed_step_ns, simulation.row_ns) = (1_000_000, row_ns);
        (0..2000).for_each(|id| simulation.submit_generation(create_owned_generation(id, id % 500, 32, 20)));
        simulation.run_until_idle();
        let [first_token_ratio, gap_ratio] = [Record::get_first_token_ns, Record::get_max_gap_ns]
            .map(|get_ns| simulation.records.values().map(get_ns).max().unwrap() as f64 / (2000 * 32 * row_ns) as f64);
        assert!(
            first_token_ratio < max_ratio && gap_ratio < 0.75,
            "{first_token_ratio} and {gap_ratio} at {row_ns} ns"
        );
    }
}

#[test]
fn established_streams_keep_their_gaps_during_a_burst() {
    let mut simulation = Simulation::new(4000, disable_speculation());
    submit_streams(&mut simulation, 0..16, |id| id);
    simulation.run_steps(50);
    (16..216).for_each(|id| simulation.submit_generation(create_owned_generation(id, id, 100, 5)));
    (16..216).for_each(|id| _ = simulation.run_until_first_token(id));
    assert!((0..16).all(|id| simulation.records[&id].get_max_gap_ns() < 200_000_000));
}

/// Returns the scheduler's CPU time for each token, with four requests for each owner.
fn measure_token_cpu_ns(request_count: u64, page_count: usize) -> u64 {
    let mut simulation = Simulation::new(page_count, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (1_000_000, 50_000);
    (0..request_count).for_each(|id| simulation.submit_generation(create_owned_generation(id, id / 4, 8, 40)));
    measure_cpu_ns(|| simulation.run_until_idle()) / (40 * request_count)
}

#[test]
fn work_of_a_step_is_not_quadratic_in_the_streams_or_in_those_that_wait_for_memory() {
    for page_count in [2000, 256] {
        let [few_ns, many_ns] = [250, 2000].map(|request_count| measure_token_cpu_ns(request_count, page_count));
        // A step has up to 256 tokens, so linear work for each step has the ratio 8, and quadratic work 64.
        assert!(many_ns < 20 * few_ns, "{few_ns} ns and {many_ns} ns with {page_count} pages");
    }
}

#[test]
fn interrupted_streams_and_follow_ups_get_their_owners_next_slot() {
    let options = SchedulerOptions { peak_session_count: 1, min_tokens_per_s: 1e6, ..disable_speculation() };
    let (mut simulation, document) = (Simulation::new(400, options), create_prompt(9, 640));
    simulation.run_request(9, 0, &document);
    simulation.submit_request(0, 0, &create_prompt(0, 10), 50);
    simulation.run_steps(5);
    simulation.submit_request(1, 0, &create_prompt(1, 10), 5);
    simulation.run_steps(5);
    simulation.submit_request(2, 0, &[&document[..], &[1, 2]].concat(), 5);
    simulation.run_steps(5);
    let generation = create_generation(3, 0, &create_prompt(3, 10), 5);
    let generated = compute_expected_tokens(&generation.prompt, 1);
    simulation.register_generation(&generation);
    simulation.records.get_mut(&3).unwrap().token_ids = generated.clone();
    simulation.scheduler.handle_command(SchedulerCommand::Start(Generation { generated, ..generation }));
    simulation.run_until_idle();
    assert!([3, 2, 1].map(|id| simulation.records[&id].token_times_ns[0]).is_sorted());
}

#[test]
fn endless_follow_ups_pass_a_new_request_for_at_most_30_s() {
    let options = SchedulerOptions { peak_session_count: 1, min_tokens_per_s: 1e6, ..disable_speculation() };
    let (mut simulation, document) = (Simulation::new(400, options), create_prompt(9, 640));
    simulation.run_request(1, 0, &document);
    simulation.submit_request(0, 0, &create_prompt(0, 10), 1);
    while simulation.records[&0].token_ids.is_empty() {
        while simulation.records.values().filter(|record| !record.is_finished).count() < 4 {
            simulation.submit_request(simulation.records.len() as u64, 0, &document, 20);
        }
        simulation.run_step();
        assert!(simulation.now_ns < 33 * SECOND_NS);
    }
    assert!(simulation.now_ns > 29 * SECOND_NS);
}
