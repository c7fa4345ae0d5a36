//! A request that starts again finds the KV that it has computed itself. That is no cache hit.

use caldera_kernels::PAGE_TOKEN_COUNT;

use super::disks::Disks;
use super::simulation::*;
use crate::api::{CacheScope, Generation, SchedulerCommand};
use crate::protocol::GenerationId;

/// Returns (cached tokens, restored tokens) of the last `Progress` event.
fn get_token_counts(simulation: &Simulation, id: GenerationId) -> (u32, u32) {
    (simulation.records[&id].cached_token_count, simulation.records[&id].restored_token_count)
}

/// Does what the coordinator does around the trial of another request: it cancels the generation, ignores the token that
/// was under way, and starts the request again.
fn restart_after_prefill(simulation: &mut Simulation, id: GenerationId, prompt: &[u32]) {
    simulation.submit_request(id, 0, prompt, 40);
    simulation.run_until_first_token(id);
    simulation.scheduler.handle_command(SchedulerCommand::Cancel(id));
    simulation.run_request(id, 0, prompt);
}

#[test]
fn a_restarted_request_with_the_prompt_of_a_deleted_one_reports_no_cached_token() {
    let (mut simulation, prompt) = (Simulation::new(40, disable_speculation()), create_prompt(0, 315));
    simulation.run_request(0, 0, &prompt);
    simulation.delete_request(0);
    restart_after_prefill(&mut simulation, 1, &prompt);
    assert_eq!(get_token_counts(&simulation, 1), (0, 314));
}

#[test]
fn a_restarted_request_still_reports_the_pages_of_another_request() {
    let (mut simulation, document) = (Simulation::new(40, disable_speculation()), create_prompt(0, 640));
    simulation.run_request(0, 0, &[document.clone(), create_prompt(1, 100)].concat());
    restart_after_prefill(&mut simulation, 1, &[document, create_prompt(2, 200)].concat());
    assert_eq!(get_token_counts(&simulation, 1), (640, 199));
}

#[test]
fn a_request_that_survives_an_epoch_reports_no_cached_token() {
    let mut simulation = Simulation::new(40, disable_speculation());
    simulation.submit_request(0, 0, &create_prompt(0, 315), 40);
    simulation.run_until_first_token(0);
    simulation.run_steps(2);
    simulation.restart_epoch(&[0], 40);
    simulation.run_until_idle();
    assert_eq!(get_token_counts(&simulation, 0), (0, 315));
}

#[test]
fn a_preempted_request_that_reloads_its_pages_from_disk_reports_no_cached_token() {
    let mut simulation = Simulation::new(40, disable_speculation());
    simulation.disks = Some(Disks::new(0));
    simulation.restart_epoch(&[], 40);
    (0..2).for_each(|id| simulation.submit_request(id, 0, &create_prompt(id, 10 * PAGE_TOKEN_COUNT), 1900));
    simulation.run_until_idle();
    assert!(simulation.scheduler.get_statistics().preemption_total > 0);
    let [first, second] = [0, 1].map(|id| get_token_counts(&simulation, id));
    assert!(first.0 + second.0 == 0 && first.1 + second.1 > 0, "{first:?}, {second:?}");
}

#[test]
fn a_restarted_request_whose_pages_are_only_on_disk_reports_no_cached_token() {
    let (mut simulation, prompt) = (Simulation::new(40, disable_speculation()), create_prompt(0, 315));
    simulation.disks = Some(Disks::new(0));
    simulation.restart_epoch(&[], 40);
    simulation.run_request(0, 0, &prompt);
    simulation.run_request(1, 0, &create_prompt(1, 40 * PAGE_TOKEN_COUNT - 10));
    simulation.run_request(0, 0, &prompt);
    assert_eq!(get_token_counts(&simulation, 0), (0, 256));
}

/// Runs request 1, whose prompt continues a document that request 0 has sent in `cache_scope`, before and after
/// `interrupt`. Returns its (cached tokens, restored tokens) after each run. Before each, the pages leave memory.
fn restart_with_pages_on_disk(cache_scope: CacheScope, interrupt: impl FnOnce(&mut Simulation)) -> [(u32, u32); 2] {
    let (mut simulation, document) = (Simulation::new(40, disable_speculation()), create_prompt(0, 315));
    simulation.disks = Some(Disks::new(0));
    simulation.restart_epoch(&[], 40);
    simulation.submit_generation(Generation { cache_scope, ..create_generation(0, 0, &document, 3) });
    simulation.run_until_idle();
    let (prompt, mut interrupt) = ([document, create_prompt(1, 100)].concat(), Some(interrupt));
    [2, 3].map(|filler_id| {
        // Each filler request evicts `prompt` from memory.
        simulation.run_request(filler_id, 0, &create_prompt(filler_id, 40 * PAGE_TOKEN_COUNT - 10));
        if let Some(interrupt) = interrupt.take_if(|_| filler_id == 3) {
            interrupt(&mut simulation);
        }
        simulation.run_request(1, 0, &prompt);
        get_token_counts(&simulation, 1)
    })
}

#[test]
fn restarted_request_reports_the_pages_of_another_request_on_disk() {
    assert_eq!(restart_with_pages_on_disk([0; 32], |_| {}), [(256, 0), (256, 128)]);
    assert_eq!(
        restart_with_pages_on_disk([0; 32], |simulation| simulation.restart_epoch(&[], 40)),
        [(256, 0), (256, 128)]
    );
}

/// Its first token follows in the step that brings the disks' answer.
#[test]
fn restarted_request_reports_the_pages_that_its_earlier_start_has_loaded_from_disk() {
    let counts = restart_with_pages_on_disk([0; 32], |simulation| {
        let prompt = simulation.records[&1].generation.prompt.clone();
        simulation.run_request(1, 0, &prompt);
    });
    assert_eq!(counts, [(256, 0), (256, 158)]);
}

#[test]
fn restarted_request_reports_no_page_of_another_cache_scope_on_disk() {
    assert_eq!(restart_with_pages_on_disk([1; 32], |_| {}), [(0, 0), (0, 384)]);
}

#[test]
fn restarted_request_reports_no_page_of_a_deleted_request_on_disk() {
    for has_new_epoch in [false, true] {
        let counts = restart_with_pages_on_disk([0; 32], |simulation| {
            simulation.delete_request(0);
            simulation.run_until_idle();
            if has_new_epoch {
                simulation.restart_epoch(&[], 40);
            }
        });
        assert_eq!(counts, [(256, 0), (0, 384)], "has_new_epoch {has_new_epoch}");
    }
}
