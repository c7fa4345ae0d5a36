//! A whole queue that arrives or leaves at once, as when another group fails or this one drains.

use caldera_system::measure_cpu_ns;

use super::simulation::{Simulation, create_generation, create_prompt, disable_speculation};
use crate::api::SchedulerCommand;

/// Returns the CPU time for starting `request_count` requests, and that for cancelling all but the last.
fn measure_queue_ns(request_count: u64) -> [u64; 2] {
    let Simulation { mut scheduler, .. } = Simulation::new(64, disable_speculation());
    let spare_prompt = create_prompt(0, 300);
    let mut commands =
        Vec::from_iter((0..request_count).map(|id| SchedulerCommand::Start(create_generation(id, 1, &[1, 2], 5))));
    commands.insert(9, SchedulerCommand::Prefill(create_generation(request_count, 1, &spare_prompt, 1)));
    let start_ns = measure_cpu_ns(|| scheduler.handle_commands(commands.into_iter()));
    let cancel_ns = measure_cpu_ns(|| scheduler.handle_commands((0..request_count - 1).map(SchedulerCommand::Cancel)));
    // It supersedes the spare prefill, whose index has changed.
    scheduler.handle_command(SchedulerCommand::Start(create_generation(request_count + 1, 1, &spare_prompt, 5)));
    let remaining_ids = Vec::from_iter(scheduler.workload.sequences.iter().map(|sequence| sequence.generation.id));
    assert_eq!(remaining_ids, [request_count - 1, request_count + 1]);
    [start_ns, cancel_ns]
}

#[test]
fn work_of_starts_and_cancellations_is_not_quadratic_in_the_queue_length() {
    let [short_ns, long_ns] = [250, 32_000].map(measure_queue_ns);
    // Linear work has the ratio 128, and quadratic work 16,384.
    assert!((0..2).all(|index| long_ns[index] < 1000 * short_ns[index]), "{short_ns:?} and {long_ns:?}");
}
