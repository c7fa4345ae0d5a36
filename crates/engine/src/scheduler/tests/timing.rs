//! The rates of streams, and the time to a first token, for one owner.

use super::simulation::*;
use crate::api::SchedulerCommand;
use crate::scheduler::SchedulerOptions;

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

/// Returns 8 streams beside a long prompt, and the limit of their gaps: 200 ms, or a half above those of decode alone.
fn start_streams_beside_a_document(fixed_step_ms: u64, row_us: u64) -> (Simulation, u64) {
    let mut simulation = Simulation::new(2000, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (1_000_000 * fixed_step_ms, 1000 * row_us);
    (0..8).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 100), 9000));
    (0..8).for_each(|id| _ = simulation.run_until_first_token(id));
    simulation.records.values_mut().for_each(|record| record.token_times_ns.clear());
    simulation.run_steps(2);
    let max_gap_ns = (simulation.records[&0].get_max_gap_ns() * 3 / 2).max(200_000_000);
    simulation.submit_request(20, 1, &create_prompt(20, 60_000), 1);
    (simulation, max_gap_ns)
}

#[test]
fn long_and_short_prompts_together_lengthen_a_gap_to_200_ms_or_by_half() {
    // The cost models start without a measurement.
    const PREDICTION_ERROR_PERCENT: u64 = 20;
    let mut violations = Vec::new();
    for fixed_step_ms in [14, 40, 80, 120, 160, 200, 300, 600] {
        for row_us in [100, 400, 2000] {
            let (mut simulation, max_gap_ns) = start_streams_beside_a_document(fixed_step_ms, row_us);
            for id in 30..50 {
                simulation.run_steps(7);
                simulation.submit_request(id, 2, &create_prompt(id, 300), 1);
                simulation.run_until_first_token(id);
            }
            let record = &simulation.records[&0];
            let long_gap_count = record.token_times_ns.windows(2).filter(|pair| pair[1] - pair[0] > max_gap_ns).count();
            let (long_gap_percent, gap_ns) =
                (100 * long_gap_count / record.token_times_ns.len(), record.get_max_gap_ns());
            if long_gap_percent >= 10 || 100 * gap_ns > (100 + PREDICTION_ERROR_PERCENT) * max_gap_ns {
                violations.push((fixed_step_ms, row_us, long_gap_percent, gap_ns));
            }
        }
    }
    assert_eq!(violations, [], "(fixed_step_ms, row_us, long_gap_percent, gap_ns)");
}

#[test]
fn scored_prompt_keeps_the_gap_limit_under_a_low_rate_floor() {
    let mut simulation = Simulation::new(1000, SchedulerOptions { min_tokens_per_s: 1.0, ..disable_speculation() });
    simulation.row_ns = 2_000_000;
    simulation.submit_request(0, 0, &create_prompt(0, 100), 500);
    simulation.run_steps(20);
    let mut generation = create_generation(1, 1, &[5], 8000);
    generation.sampling.forced_token_ids = compute_expected_tokens(&[5], 8000);
    simulation.submit_generation(generation);
    // The cost model learns what those rows cost.
    simulation.run_steps(15);
    simulation.records.get_mut(&0).unwrap().token_times_ns.clear();
    simulation.run_steps(15);
    let gap_ns = simulation.records[&0].get_max_gap_ns();
    assert!((100_000_000..=200_000_000).contains(&gap_ns), "{gap_ns}");
}

#[test]
fn chunks_of_64_rows_confirm_the_cost_model() {
    let mut simulation = Simulation::new(1000, SchedulerOptions { max_prefill_row_count: 64, ..disable_speculation() });
    (simulation.fixed_step_ns, simulation.row_ns) = (2_000_000, 20_000);
    simulation.submit_request(0, 0, &create_prompt(0, 50), 4000);
    simulation.run_steps(20);
    simulation.submit_request(1, 1, &create_prompt(1, 100 * 64), 1);
    simulation.run_until_first_token(1);
    // Without the confirmation, each of the 100 chunks pauses after its first layer.
    let pause_count = simulation.scheduler.get_statistics().chunk_pause_total;
    assert!(pause_count < 20, "{pause_count}");
}

/// A step that has begun is not interrupted. See journal/bugs/token-gap-bound.md.
#[test]
#[should_panic(expected = "the gap exceeds its limit")]
fn known_issue_gap_stays_within_its_limit_when_prefill_becomes_slower_than_predicted() {
    let (mut simulation, max_gap_ns) = start_streams_beside_a_document(80, 400);
    simulation.run_steps(200);
    simulation.row_ns *= 10;
    simulation.submit_request(30, 2, &create_prompt(30, 300), 1);
    simulation.run_until_first_token(30);
    assert!(simulation.records[&0].get_max_gap_ns() <= max_gap_ns, "the gap exceeds its limit");
}

/// A prompt must progress, so it gets at least one row.
#[test]
#[should_panic(expected = "the gap exceeds its limit")]
fn known_issue_gap_stays_within_its_limit_when_one_row_exceeds_the_pause() {
    let mut simulation = Simulation::new(1000, disable_speculation());
    (simulation.fixed_step_ns, simulation.row_ns) = (10_000_000, 150_000_000);
    simulation.submit_request(0, 0, &create_prompt(0, 4), 500);
    simulation.run_steps(20);
    simulation.submit_request(1, 1, &create_prompt(1, 2), 1);
    simulation.run_until_first_token(1);
    assert!(simulation.records[&0].get_max_gap_ns() <= 200_000_000, "the gap exceeds its limit");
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

/// The simulation asserts the limit in every step.
#[test]
fn steps_and_chunks_stay_within_the_row_limit() {
    let mut simulation = Simulation::new(1000, SchedulerOptions { max_step_row_count: 32, ..Default::default() });
    (0..60).for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, 5 + 13 * id as usize), 300));
    simulation.run_until_idle();
    for record in simulation.records.values() {
        assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, 300));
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
    assert_eq!(
        (simulation.records[&1].permit_request_count, simulation.scheduler.workload.sequences[0].computed_count),
        (1, 0)
    );
    simulation.scheduler.handle_command(SchedulerCommand::PermitStart(1));
    simulation.run_until_idle();
    assert!(simulation.records[&1].is_finished);
}

#[test]
fn a_prompt_that_starts_with_a_permit_reports_the_position_of_each_chunk() {
    let mut simulation = Simulation::new(200, SchedulerOptions { max_prefill_row_count: 64, ..disable_speculation() });
    let generation = create_generation(0, 0, &create_prompt(0, 641), 1);
    simulation.register_generation(&generation);
    simulation.scheduler.handle_command(SchedulerCommand::StartWithPermit(generation));
    simulation.scheduler.handle_command(SchedulerCommand::PermitStart(0));
    simulation.run_until_idle();
    assert_eq!(simulation.records[&0].processed_token_counts, Vec::from_iter((0..=640).step_by(64)));
}
