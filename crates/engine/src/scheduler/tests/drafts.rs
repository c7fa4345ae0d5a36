//! What prompt lookup gains. The simulated model copies earlier text for 8 tokens in 9.

use super::simulation::*;
use crate::scheduler::SchedulerOptions;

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
