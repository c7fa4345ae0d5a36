//! What prompt lookup gains, and the limits on drafts and forced tokens.
//! The simulated model copies earlier text for 8 tokens in 9.

use caldera_collective::MAX_PAYLOAD_BYTE_COUNT;
use caldera_kernels::PAGE_TOKEN_COUNT;

use super::simulation::*;
use crate::api::{Generation, Refusal};
use crate::scheduler::{DraftPlanner, SchedulerOptions};

#[test]
fn copying_sessions_gain_from_prompt_lookup_when_the_floor_is_out_of_reach() {
    for session_count in [4, 16] {
        let [plain_ns, drafted_ns] = [disable_speculation(), SchedulerOptions::default()].map(|options| {
            let mut simulation = Simulation::new(400, options);
            (simulation.fixed_step_ns, simulation.row_ns) = (50_000_000, 1_000_000);
            (0..session_count).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 60), 300));
            simulation.run_until_idle();
            let times = simulation.records.values().map(|record| &record.token_times_ns);
            times.map(|times| times[299] - times[0]).max().unwrap()
        });
        assert!(5 * drafted_ns < 4 * plain_ns, "{session_count} sessions: {drafted_ns} ns against {plain_ns} ns");
    }
}

/// Its first `forced_token_count` tokens are forced, and equal those of the model.
fn create_forced_generation(id: u64, forced_token_count: usize) -> Generation {
    let mut generation = create_generation(id, 0, &create_prompt(id, 1 + id as usize % 20), 1000);
    generation.sampling.forced_token_ids = compute_expected_tokens(&generation.prompt, forced_token_count);
    generation
}

#[test]
fn drafts_and_forced_tokens_end_at_the_kv_capacity_like_sampled_tokens() {
    for (id, forced_token_count) in (0..20).flat_map(|id| [(id, 0), (id, 500)]) {
        let (mut simulation, kv_token_capacity) =
            (Simulation::new(4, SchedulerOptions::default()), 4 * PAGE_TOKEN_COUNT);
        simulation.submit_generation(create_forced_generation(id, forced_token_count));
        simulation.run_until_idle();
        let Record { generation, token_ids, failure, .. } = &simulation.records[&id];
        assert_eq!(generation.prompt.len() + token_ids.len(), kv_token_capacity);
        assert_eq!(
            *failure,
            Some(Refusal::KvCapacityExceeded { token_count: kv_token_capacity + 1, kv_token_capacity })
        );
    }
}

#[test]
fn the_logits_of_a_step_fit_into_one_message() {
    const VOCABULARY_SIZE: usize = 262_144;
    for (session_count, forced_token_count) in [(1, 900), (100, 0), (256, 0), (256, 100)] {
        for step_count in [1, 2, 30] {
            let mut simulation =
                Simulation::new(4000, SchedulerOptions { peak_session_count: 256, ..Default::default() });
            (simulation.scheduler.workload.limits.vocabulary_size, simulation.row_ns) = (VOCABULARY_SIZE, 1000);
            (0..session_count)
                .for_each(|id| simulation.submit_generation(create_forced_generation(id, forced_token_count)));
            simulation.run_steps(step_count);
            let segments = simulation.scheduler.plan_step(simulation.now_ns).into_iter().flat_map(|plan| plan.segments);
            let row_count: usize = segments.map(|segment| segment.sampling.len()).sum();
            assert!(
                row_count * VOCABULARY_SIZE * 4 < MAX_PAYLOAD_BYTE_COUNT,
                "{session_count} sessions: {row_count} rows"
            );
        }
    }
}

/// The simulation asserts the limit in every step.
#[test]
fn sequences_with_tentative_tokens_take_turns_within_the_row_limit() {
    let mut simulation = Simulation::new(1000, SchedulerOptions { max_step_row_count: 32, ..Default::default() });
    for id in 0..12 {
        let mut generation = create_generation(id, id as u8, &create_prompt(id, 5 + id as usize), 200);
        generation.sampling.seed = if id < 8 { TENTATIVE_SEED } else { 0 };
        simulation.submit_generation(generation);
    }
    simulation.run_until_idle();
    let first_end_ns = simulation.records.values().map(|record| record.token_times_ns[199]).min().unwrap();
    for record in simulation.records.values() {
        assert_eq!(record.token_ids, compute_expected_tokens(&record.generation.prompt, 200));
        assert!(record.token_times_ns[1] < first_end_ns);
    }
}

#[test]
fn lookup_searches_only_undeleted_requests_of_the_same_owner_and_cache_scope() {
    let count_accepted_drafts = |edit_request: fn(&mut Generation), is_deleted: bool| {
        let mut simulation = Simulation::new(20, SchedulerOptions::default());
        let mut generation = create_generation(0, 0, &create_prompt(0, 60), 300);
        generation.sampling.temperature = 1.0;
        simulation.submit_generation(generation.clone());
        simulation.run_until_idle();
        let initial_count = simulation.scheduler.get_statistics().accepted_draft_token_total;
        // The simulated model ignores the seed, so the reply is equal.
        (generation.id, generation.request_tag, generation.sampling.seed) = (1, [1; 16], generation.sampling.seed + 1);
        edit_request(&mut generation);
        simulation.submit_generation(generation);
        if is_deleted {
            simulation.delete_request(0);
        }
        simulation.run_until_idle();
        assert_eq!(simulation.records[&0].token_ids, simulation.records[&1].token_ids);
        simulation.scheduler.get_statistics().accepted_draft_token_total - initial_count
    };
    let isolated_counts = [
        count_accepted_drafts(|generation| generation.owner = [1; 32], false),
        count_accepted_drafts(|generation| generation.cache_scope = [1; 32], false),
        count_accepted_drafts(|generation| generation.sampling.seed -= 1, false),
        count_accepted_drafts(|_| {}, true),
    ];
    let shared_count = count_accepted_drafts(|_| {}, false);
    assert!(isolated_counts.iter().all(|count| count + 30 < shared_count), "{isolated_counts:?}, {shared_count}");
}

#[test]
fn short_and_long_prompts_give_an_mtp_layer_their_last_states() {
    for (prompt_length, expected_row_count) in [(5, 4), (100, 15), (900, 15)] {
        let mut simulation = Simulation::new(20, SchedulerOptions::default());
        simulation.scheduler.draft_planner = DraftPlanner::new(vec![1; RANK_COUNT], true);
        simulation.submit_request(0, 0, &create_prompt(0, prompt_length), 10);
        while simulation.scheduler.workload.sequences[0].is_long_prompt() {
            simulation.run_step();
        }
        let segment = simulation.scheduler.plan_step(simulation.now_ns).unwrap().segments.remove(0);
        let row_count = segment.draft_request.unwrap().prompt_row_count;
        assert_eq!((row_count, segment.sampling.len()), (expected_row_count, expected_row_count + 1));
    }
}

#[test]
fn rows_that_are_sampled_only_for_the_mtp_layer_do_not_change_whether_a_request_fails() {
    for token_id in [FAILING_OUTPUT_TOKEN_ID, FAILING_TOKEN_ID] {
        for position in [0, 10, 22, 23] {
            let mut simulation = Simulation::new(10, SchedulerOptions::default());
            simulation.scheduler.draft_planner = DraftPlanner::new(vec![1; RANK_COUNT], true);
            let mut prompt = create_prompt(0, 24);
            prompt[position] = token_id;
            simulation.submit_request(0, 0, &prompt, 1);
            simulation.run_until_idle();
            let expected = match token_id == FAILING_TOKEN_ID || position == 23 {
                true => (&Vec::new(), &Some(Refusal::NonFiniteValue)),
                false => (&compute_expected_tokens(&prompt, 1), &None),
            };
            let record = &simulation.records[&0];
            assert_eq!((&record.token_ids, &record.failure), expected, "token {token_id} at position {position}");
        }
    }
}
