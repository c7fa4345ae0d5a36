//! The rates of streams, and the time to a first token, for one owner.

use super::simulation::*;
use crate::api::SchedulerCommand;

#[test]
fn a_request_waits_until_its_kv_fits() {
    let mut simulation = Simulation::new(64, disable_speculation());
    (0..3).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 1500), 500));
    simulation.run_until_idle();
    let get_times = |id| &simulation.records[&id].token_times_ns;
    assert!((0..3).all(|id| get_times(id).len() == 500));
    assert!(get_times(1)[0] < get_times(0)[499] && get_times(2)[0] > get_times(0)[499].min(get_times(1)[499]));
}

#[test]
fn a_long_prompt_delays_neither_decoding_requests_nor_a_short_prompt() {
    let mut simulation = Simulation::new(2000, disable_speculation());
    (0..14).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 100), 4000));
    simulation.run_steps(50);
    simulation.submit_request(20, 0, &create_prompt(20, 40_000), 2);
    simulation.run_steps(100);
    simulation.submit_request(21, 0, &create_prompt(21, 50), 2);
    simulation.run_until_idle();
    assert!(simulation.records[&21].get_first_token_ns() < 200_000_000);
    assert!(simulation.records[&20].token_times_ns[0] < simulation.records[&0].token_times_ns[3999]);
    for times in (0..14).map(|id| &simulation.records[&id].token_times_ns) {
        assert!(times.windows(26).all(|window| window[25] - window[0] <= SECOND_NS));
    }
    assert!((0..14).all(|id| simulation.records[&id].get_max_gap_ns() < 80_000_000));
}

/// A step's fixed time stands for reading the weights, which a chunk pays once for all its rows.
#[test]
fn a_document_gets_a_quarter_of_the_time_in_large_chunks_when_the_floor_is_out_of_reach() {
    let measure_first_token_ns = |session_count| {
        let mut simulation = Simulation::new(2000, disable_speculation());
        (simulation.fixed_step_ns, simulation.row_ns) = (80_000_000, 400_000);
        (0..session_count).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 100), 4000));
        simulation.run_steps(50);
        simulation.submit_request(20, 0, &create_prompt(20, 9000), 2);
        let first_token_ns = simulation.run_until_first_token(20);
        for times in (0..session_count).map(|id| &simulation.records[&id].token_times_ns) {
            assert!(times[20..].windows(2).all(|pair| pair[1] - pair[0] < 250_000_000));
        }
        first_token_ns as f64
    };
    let slowdown = measure_first_token_ns(15) / measure_first_token_ns(0);
    assert!((3.5..4.6).contains(&slowdown), "{slowdown}");
}

#[test]
fn a_burst_queues_so_that_running_requests_keep_their_rate() {
    let mut simulation = Simulation::new(4000, disable_speculation());
    (0..100).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 200), 600));
    let mut max_running_count = 0;
    while simulation.run_step() {
        max_running_count = max_running_count.max(simulation.scheduler.get_statistics().sessions.len());
    }
    assert!((17..100).contains(&max_running_count), "{max_running_count}");
    for times in simulation.records.values().map(|record| &record.token_times_ns) {
        assert!(times[599] - times[0] <= 599 * 40_000_000);
    }
}

#[test]
fn a_group_bound_by_latency_starts_short_prompts_within_a_few_steps() {
    let mut simulation = Simulation::new(1000, disable_speculation());
    simulation.fixed_step_ns = 500_000_000;
    simulation.submit_request(0, 0, &create_prompt(0, 8), 100);
    simulation.run_steps(10);
    (1..16).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 64), 50));
    simulation.run_steps(6);
    assert!(simulation.records.values().all(|record| !record.token_ids.is_empty()));
}

/// Each stream recomputes its last page, while the steps of the first ones are already near the longest intended gap.
#[test]
fn streams_continue_within_a_few_steps_after_the_loss_of_all_kv() {
    let mut simulation = Simulation::new(1000, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (180_000_000, 2_000_000);
    (0..16).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 20), 200));
    simulation.run_steps(40);
    let token_counts: Vec<_> = simulation.records.values().map(|record| record.token_ids.len()).collect();
    simulation.restart_epoch(&[0, 1, 2, 3], 1000);
    simulation.run_steps(5);
    assert!(simulation.records.values().zip(token_counts).all(|(record, count)| record.token_ids.len() > count));
}

#[test]
fn a_permit_is_requested_once_and_only_when_the_request_can_start() {
    let mut simulation = Simulation::new(10, disable_speculation());
    simulation.submit_request(0, 0, &create_prompt(0, 500), 50);
    let generation = create_generation(1, 0, &create_prompt(1, 500), 5);
    simulation.register_generation(&generation);
    simulation.scheduler.handle_command(SchedulerCommand::StartWithPermit(generation));
    while !simulation.records[&0].is_finished {
        assert_eq!(simulation.records[&1].permit_request_count, 0);
        simulation.run_step();
    }
    (0..3).for_each(|_| simulation.run_until_idle());
    assert_eq!((simulation.records[&1].permit_request_count, simulation.scheduler.sequences[0].computed_count), (1, 0));
    simulation.scheduler.handle_command(SchedulerCommand::PermitStart(1));
    simulation.run_until_idle();
    assert!(simulation.records[&1].is_finished);
}
