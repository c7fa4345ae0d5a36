//! Streams beside a node that stalls, goes silent or returns without its pages.

use caldera_system::NodeSet;

use super::simulation::*;

const SESSION_COUNT: u64 = 8;

fn start_sessions() -> Simulation {
    let mut simulation = Simulation::new(400, disable_speculation());
    (0..SESSION_COUNT)
        .for_each(|id| simulation.submit_request(id, id as u8, &create_prompt(id, 1000 + 37 * id as usize), 900));
    (0..SESSION_COUNT).for_each(|id| _ = simulation.run_until_first_token(id));
    simulation.run_steps(10);
    simulation
}

/// Returns the tokens of the slowest session in one second.
fn count_slowest_tokens(simulation: &mut Simulation) -> usize {
    let start_ns = simulation.now_ns;
    simulation.run_for(SECOND_NS);
    let counts = simulation
        .records
        .values()
        .map(|record| record.token_times_ns.iter().filter(|&&time_ns| time_ns > start_ns).count());
    counts.min().unwrap()
}

fn assert_expected_tokens(mut simulation: Simulation) {
    simulation.run_until_idle();
    for record in simulation.records.values() {
        assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, 900));
    }
    assert_eq!(simulation.scheduler.get_statistics().incomplete_page_count, 0);
}

#[test]
fn a_stalling_node_is_excluded_until_it_runs_undisturbed() {
    for node in [0, 3] {
        let mut simulation = start_sessions();
        let normal_count = count_slowest_tokens(&mut simulation);
        simulation.stalling_node = Some(node);
        assert!(count_slowest_tokens(&mut simulation) >= normal_count - 4);
        assert_eq!(simulation.scheduler.get_statistics().excluded_node, Some(node));
        simulation.stalling_node = None;
        simulation.run_steps(2);
        assert_eq!(simulation.scheduler.get_statistics().excluded_node, None);
        assert_expected_tokens(simulation);
    }
}

#[test]
fn a_stalling_node_is_excluded_only_while_steps_are_faster_without_it() {
    for (cost_percent, expected_node) in [(10, Some(3)), (200, None)] {
        let mut simulation = start_sessions();
        simulation.exclusion_cost_ns = Some(simulation.fixed_step_ns * cost_percent / 100);
        simulation.run_steps(40);
        simulation.stalling_node = Some(3);
        simulation.run_steps(100);
        let statistics = simulation.scheduler.get_statistics();
        assert_eq!((statistics.excluded_node, statistics.exclusion_total), (expected_node, 1), "{cost_percent}%");
        simulation.stalling_node = None;
        assert_expected_tokens(simulation);
    }
}

/// Nodes 2 and 3 are the only holders of a KV head. See journal/bugs/slow-node-in-reduced-group.md.
#[test]
#[should_panic(expected = "the stalling node slows the streams")]
fn known_issue_stalling_node_does_not_slow_a_reduced_group() {
    let mut simulation = start_sessions();
    simulation.members = simulation.members.without(3);
    simulation.restart_epoch(&[], 400);
    let normal_count = count_slowest_tokens(&mut simulation);
    simulation.stalling_node = Some(2);
    let slowest_count = count_slowest_tokens(&mut simulation);
    assert!(slowest_count > 0, "a stream got no token");
    assert_eq!(simulation.scheduler.get_statistics().excluded_node, None);
    simulation.stalling_node = None;
    assert_expected_tokens(simulation);
    assert!(slowest_count >= normal_count - 4, "the stalling node slows the streams");
}

#[test]
fn a_node_stays_in_the_steps_while_it_alone_has_some_page() {
    let mut simulation = start_sessions();
    assert!(simulation.abandon_step(2, NodeSet::from_node(0)));
    assert!(!simulation.abandon_step(1, NodeSet::EMPTY), "two nodes would be excluded");
    simulation.run_steps(70);
    simulation.silent_node = None;
    simulation.run_steps(1);
    assert!(!simulation.abandon_step(3, NodeSet::EMPTY), "node 2 still lacks pages");
    simulation.run_steps(20);
    assert!(simulation.abandon_step(3, NodeSet::EMPTY));
    simulation.silent_node = None;
    assert_expected_tokens(simulation);
}

#[test]
fn a_long_prompt_advances_although_every_step_meets_a_silent_node() {
    let mut simulation = start_sessions();
    simulation.submit_request(SESSION_COUNT, 9, &create_prompt(9, 3000), 900);
    for _ in 0..800 {
        simulation.abandon_step(2, NodeSet::EMPTY);
        simulation.silent_node = None;
        simulation.run_steps(1);
    }
    assert!(simulation.scheduler.get_statistics().abandoned_step_total > 10);
    assert!(!simulation.records[&SESSION_COUNT].token_ids.is_empty());
    assert_expected_tokens(simulation);
}

#[test]
fn streams_continue_before_a_replaced_node_has_their_pages() {
    let mut simulation = start_sessions();
    let previous_total = simulation.scheduler.get_statistics().prefill_token_total;
    simulation.restart_epoch(&[1], 400);
    let start_ns = simulation.now_ns;
    simulation.run_steps(1);
    assert!(simulation.records.values().all(|record| record.token_times_ns.last() > Some(&start_ns)));
    assert_eq!(simulation.scheduler.get_statistics().prefill_token_total - previous_total, 2 * SESSION_COUNT);
    assert!(count_slowest_tokens(&mut simulation) > 20);
    assert!(simulation.scheduler.get_statistics().incomplete_page_count > 0);
    assert_expected_tokens(simulation);
}
