//! Several long prompts beside decode.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::simulation::*;
use crate::api::Refusal;

/// Runs 8 streams beside 4 agents, each of which submits 6 tool results of 350 to 2,100 tokens. Returns the greatest
/// time to a first token in seconds, and the tokens/s of the slowest agent's reply.
fn run_agents(seed: u64, fixed_step_ms: u64) -> [f64; 2] {
    let mut simulation = Simulation::new(4000, disable_speculation());
    (simulation.fixed_step_ns, simulation.fixed_chunk_ns) = (1_000_000 * fixed_step_ms, 4_000_000 * fixed_step_ms);
    simulation.row_ns = 14_000 * fixed_step_ms;
    let mut contexts = [30_000, 17_000, 11_000, 3000].map(|length| create_prompt(length as u64, length));
    for (id, context) in (10..).zip(&contexts) {
        simulation.run_request(id, 0, context);
    }
    (0..8).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 100), 9000));
    simulation.run_steps(60);
    let mut generators = [0, 1, 2, 3].map(|agent| ChaCha8Rng::seed_from_u64(4 * seed + agent));
    let (mut turn_counts, mut start_times_ns) = ([0; 4], [Some(0); 4]);
    while turn_counts != [6; 4] || start_times_ns.contains(&None) {
        for (agent, generator) in generators.iter_mut().enumerate() {
            let id = 100 * (agent as u64 + 1) + turn_counts[agent];
            match start_times_ns[agent] {
                Some(start_ns) if start_ns <= simulation.now_ns && turn_counts[agent] < 6 => {
                    contexts[agent].extend(create_prompt(id, (350.0 * libm::pow(6.0, generator.random())) as usize));
                    simulation.submit_request(id + 1, 0, &contexts[agent], generator.random_range(60..170));
                    (turn_counts[agent], start_times_ns[agent]) = (turn_counts[agent] + 1, None);
                }
                None if simulation.records[&id].is_finished => {
                    start_times_ns[agent] =
                        Some(simulation.now_ns + generator.random_range(SECOND_NS / 2..3 * SECOND_NS));
                }
                _ => {}
            }
        }
        assert!(simulation.run_step(), "the streams have ended before the agents");
    }
    let turns = simulation.records.range(100..).map(|(_, record)| record);
    let wait_s = turns.clone().map(|record| record.get_first_token_ns() as f64 / 1e9).fold(0.0, f64::max);
    let get_rate = |Record { token_times_ns: times, .. }: &Record| {
        1e9 * (times.len() - 1) as f64 / (times[times.len() - 1] - times[0]) as f64
    };
    [wait_s, turns.map(get_rate).fold(f64::INFINITY, f64::min)]
}

/// journal/shared-chunks.md and journal/expedited-prompts.md have the figures of other policies.
#[test]
fn queued_tool_results_get_more_prefill_time_at_any_step_time() {
    for (fixed_step_ms, max_wait_s, min_tokens_per_s) in [(30, 20.0, 13.0), (150, 50.0, 3.9)] {
        let results = [0, 1, 2].map(|seed| run_agents(seed, fixed_step_ms));
        let [wait_s, tokens_per_s] = [0, 1].map(|index| results.iter().map(|result| result[index]).sum::<f64>() / 3.0);
        assert!(wait_s < max_wait_s && tokens_per_s > min_tokens_per_s, "{fixed_step_ms} ms: {results:?}");
    }
}

fn is_in_chunk(simulation: &Simulation, id: u64) -> bool {
    simulation.scheduler.prefill_planner.is_in_chunk(id)
}

/// Submits `prompts` for one owner each, and runs the first stages of a chunk.
fn start_prompts(prompts: &[Vec<u32>]) -> Simulation {
    let mut simulation = Simulation::new(90, disable_speculation());
    simulation.fixed_chunk_ns = 200_000_000;
    // The cost model learns what chunks cost.
    (100..106).for_each(|id| _ = simulation.run_request(id, 0, &create_prompt(id, 400 + 700 * (id as usize % 2))));
    (0..).zip(prompts).for_each(|(id, prompt)| simulation.submit_request(id, id as u8, prompt, 5));
    simulation.run_step();
    simulation
}

fn assert_tokens_are_expected(simulation: &Simulation, id: u64) {
    let record = &simulation.records[&id];
    assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, 5), "request {id}");
}

#[test]
fn whole_prompts_share_a_chunk_and_pass_a_document() {
    let mut simulation = start_prompts(&[3000, 500, 400].map(|length| create_prompt(length as u64, length)));
    assert_eq!([0, 1, 2].map(|id| is_in_chunk(&simulation, id)), [false, true, true]);
    // Their rows take 280 ms, and a second chunk would add 200 ms.
    assert!(simulation.run_until_first_token(1) < 600_000_000);
    simulation.run_until_idle();
    (0..3).for_each(|id| assert_tokens_are_expected(&simulation, id));
}

#[test]
fn prompts_with_an_equal_prefix_compute_it_once() {
    let mut simulation = start_prompts(&[create_prompt(0, 500), create_prompt(0, 520)]);
    assert!(is_in_chunk(&simulation, 0));
    let initial_count = simulation.scheduler.get_statistics().prefill_token_total;
    simulation.run_until_idle();
    assert!(simulation.scheduler.get_statistics().prefill_token_total < initial_count + 600);
}

#[test]
fn a_non_finite_value_fails_only_its_own_prompt_of_a_chunk() {
    let mut prompts = [create_prompt(0, 500), create_prompt(1, 520)];
    prompts[0][100] = FAILING_TOKEN_ID;
    let mut simulation = start_prompts(&prompts);
    assert!(is_in_chunk(&simulation, 0) && is_in_chunk(&simulation, 1));
    simulation.run_until_idle();
    assert_eq!(simulation.records[&0].failure, Some(Refusal::NonFiniteValue));
    assert_tokens_are_expected(&simulation, 1);
}

#[test]
fn repeated_deletions_of_other_prompts_restart_a_chunk_only_once() {
    let mut simulation = start_prompts(&[create_prompt(0, 500), create_prompt(1, 520)]);
    assert!(is_in_chunk(&simulation, 0) && is_in_chunk(&simulation, 1));
    for id in 1..40 {
        simulation.delete_request(id);
        simulation.submit_request(id + 1, 1, &create_prompt(id + 1, 520), 5);
        simulation.run_step();
    }
    assert_tokens_are_expected(&simulation, 0);
}
