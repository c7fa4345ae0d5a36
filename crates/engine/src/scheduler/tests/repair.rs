//! How long a node that returns without its pages takes to get them, and what the streams notice.

use super::simulation::*;
use crate::scheduler::predict_kv_repair_ns;

const SESSION_COUNT: u64 = 8;
const PAGE_COUNT: usize = 3000;
const TOKEN_COUNT: usize = 1500;
const MAX_GAP_NS: u64 = 250_000_000;
/// The rate that the simulation's block manager predicts.
const PAGE_TRANSFER_NS: u64 = 3_000_000;

/// Returns a group whose streams have continued after node 3 has lost its pages.
fn start_repair(fixed_step_ns: u64, page_transfer_ns: u64) -> Simulation {
    let mut simulation = Simulation::new(PAGE_COUNT, disable_speculation());
    (0..SESSION_COUNT)
        .for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, 16_000), TOKEN_COUNT as u32));
    simulation.row_ns = 0;
    (0..SESSION_COUNT).for_each(|id| _ = simulation.run_until_first_token(id));
    (simulation.fixed_step_ns, simulation.page_transfer_ns) = (fixed_step_ns, Some(page_transfer_ns));
    simulation.records.values_mut().for_each(|record| record.token_times_ns = vec![simulation.now_ns]);
    simulation.restart_epoch(&[3], PAGE_COUNT);
    simulation.run_steps(4);
    simulation
}

fn count_incomplete_pages(simulation: &Simulation) -> usize {
    simulation.scheduler.get_statistics().incomplete_page_count
}

/// Asserts the gaps and the tokens. Returns the ratio of the repair's time to that of its transfers alone.
fn finish_repair(mut simulation: Simulation) -> f64 {
    let (start_ns, page_count) = (simulation.now_ns, count_incomplete_pages(&simulation));
    assert!(page_count > 1500, "{page_count} pages are missing");
    while count_incomplete_pages(&simulation) > 0 {
        assert!(simulation.run_step());
    }
    let repair_ns = simulation.now_ns - start_ns;
    simulation.run_steps(20);
    for record in (0..SESSION_COUNT).map(|id| &simulation.records[&id]) {
        assert!(!record.has_ended() && record.get_max_gap_ns() <= MAX_GAP_NS, "{} ns", record.get_max_gap_ns());
        assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, record.token_ids.len()));
    }
    repair_ns as f64 / (page_count as u64 * simulation.page_transfer_ns.unwrap()) as f64
}

#[test]
fn repair_takes_at_most_twice_the_time_of_its_transfers_whatever_their_rate() {
    for (fixed_step_ns, page_transfer_ns) in [(10e6, 3e6), (40e6, 1e6), (40e6, 9e6), (85e6, 3e6)] {
        let ratio = finish_repair(start_repair(fixed_step_ns as u64, page_transfer_ns as u64));
        assert!(ratio <= 2.0, "{ratio} with steps of {fixed_step_ns} ns and pages of {page_transfer_ns} ns");
    }
}

#[test]
fn repair_takes_the_predicted_time() {
    for fixed_step_ns in [40_000_000, 150_000_000] {
        // The contexts add 9 ms to a step.
        let expected = predict_kv_repair_ns(1.0, 1.0, fixed_step_ns as f64 + 9e6) / 8.0;
        let ratio = finish_repair(start_repair(fixed_step_ns, PAGE_TRANSFER_NS)) / expected;
        assert!((0.9..1.1).contains(&ratio), "{ratio} with steps of {fixed_step_ns} ns");
    }
}

#[test]
fn prompts_during_a_repair_do_not_lengthen_its_gaps() {
    let mut simulation = start_repair(40_000_000, PAGE_TRANSFER_NS);
    simulation.row_ns = 300_000;
    simulation.submit_request(100, 100, &create_prompt(100, 6000), 10);
    simulation.submit_request(101, 101, &create_prompt(101, 200), 10);
    finish_repair(simulation);
}

#[test]
fn a_pause_does_not_lengthen_the_following_steps() {
    let mut simulation = start_repair(150_000_000, PAGE_TRANSFER_NS);
    simulation.fixed_step_ns += 700_000_000;
    simulation.run_step();
    simulation.fixed_step_ns -= 700_000_000;
    simulation
        .records
        .values_mut()
        .for_each(|record| record.token_times_ns.retain(|&time_ns| time_ns == simulation.now_ns));
    finish_repair(simulation);
}

#[test]
fn pages_wait_until_the_node_has_committed_its_memory() {
    let mut simulation = start_repair(40_000_000, PAGE_TRANSFER_NS);
    simulation.has_uncommitted_pages = true;
    simulation.restart_epoch(&[3], PAGE_COUNT);
    let copied_total = simulation.scheduler.get_statistics().copied_page_total;
    simulation.run_steps(10);
    assert_eq!(simulation.scheduler.get_statistics().copied_page_total, copied_total);
    simulation.has_uncommitted_pages = false;
    finish_repair(simulation);
}

#[test]
fn streams_get_a_token_from_each_step_of_a_repair() {
    let mut simulation = start_repair(40_000_000, PAGE_TRANSFER_NS);
    let mut step_count = 4;
    while count_incomplete_pages(&simulation) > 0 {
        assert!(simulation.records.values().all(|record| record.token_times_ns.len() == 1 + step_count));
        simulation.run_step();
        step_count += 1;
    }
    assert!(step_count > 20, "the repair took {step_count} steps");
}

#[test]
fn idle_group_repairs_at_the_rate_of_its_transfers_and_starts_a_new_request_meanwhile() {
    let mut simulation = start_repair(40_000_000, PAGE_TRANSFER_NS);
    (0..SESSION_COUNT).for_each(|id| simulation.cancel_request(id));
    let (start_ns, page_count) = (simulation.now_ns, count_incomplete_pages(&simulation));
    simulation.run_steps(3);
    simulation.submit_request(100, 100, &create_prompt(100, 20), 1);
    assert!(simulation.run_until_first_token(100) <= MAX_GAP_NS && count_incomplete_pages(&simulation) > 1000);
    simulation.run_until_idle();
    assert_eq!(count_incomplete_pages(&simulation), 0);
    let ratio = (simulation.now_ns - start_ns) as f64 / (page_count as u64 * PAGE_TRANSFER_NS) as f64;
    assert!(ratio <= 1.1, "{ratio}");
}

#[test]
fn repair_beside_a_long_prompt_takes_at_most_twice_the_time_of_its_transfers() {
    let mut simulation = start_repair(40_000_000, PAGE_TRANSFER_NS);
    simulation.row_ns = 300_000;
    simulation.submit_request(100, 100, &create_prompt(100, 40_000), 10);
    let ratio = finish_repair(simulation);
    assert!(ratio <= 2.0, "the repair takes {ratio} times the time of its transfers");
}

/// `repair_takes_the_predicted_time` ties the prediction to the scheduler. Steps of 50 ms leave most of each gap to transfers.
#[test]
#[should_panic(expected = "exceeds twice the time of the link")]
fn known_issue_repair_runs_at_half_the_rate_of_the_link() {
    let (byte_count, link_gbps) = (32e9, 80.0);
    let repair_ns = [50e6, 160e6].map(|step_ns| predict_kv_repair_ns(byte_count, link_gbps, step_ns));
    let max_ns = 2.0 * 8.0 * byte_count / link_gbps;
    assert!(repair_ns.iter().all(|&ns| ns <= max_ns), "{repair_ns:?} ns exceeds twice the time of the link");
}

/// The steps of the 1T model at its peak load take 160 ms.
#[test]
#[should_panic(expected = "times the time of its transfers")]
fn known_issue_repair_beside_long_steps_takes_at_most_twice_the_time_of_its_transfers() {
    let ratio = finish_repair(start_repair(150_000_000, PAGE_TRANSFER_NS));
    assert!(ratio <= 2.0, "the repair takes {ratio} times the time of its transfers");
}
