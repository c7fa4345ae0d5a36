//! Scripted behaviour of the simulated group.

use std::time::Duration;

use caldera_engine::{FinishReason, Generation, Refusal};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::engine::{LIMITS, OWNER, PAGE_TOKEN_COUNT, STOP_OPTIONS, ScriptedDisk, compute_reference, create_request};
use super::group::{CallHandle, Group};
use crate::api::*;
use crate::message::Operation;
use crate::options::RequestOptions;
use crate::record::Phase;
use crate::store::memory::Disk;

pub(super) const COMPLETED: RequestStatus = RequestStatus::Completed(FinishReason::Length);
const HOUR: Duration = Duration::from_secs(3600);

type StreamEnd = Option<Result<FinishReason, (RequestError, i64)>>;

/// Returns the tokens that have arrived, and the end if it has.
pub(super) fn read_stream(group: &mut Group, call: CallHandle) -> (Vec<Token>, StreamEnd) {
    let mut tokens = Vec::new();
    let poll_event = |group: &mut Group| {
        group.poll_event(call).or_else(|| {
            // The reader may have extended its window.
            while group.deliver_message(call.rank, 0) || group.deliver_message(0, call.rank) {}
            group.poll_event(call)
        })
    };
    while let Some(event) = poll_event(group) {
        match event {
            StreamEvent::Token { token, .. } => tokens.push(token),
            StreamEvent::Finished { reason, .. } => return (tokens, Some(Ok(reason))),
            StreamEvent::Error { error, last_delivered_index, .. } => {
                return (tokens, Some(Err((error, last_delivered_index))));
            }
            StreamEvent::Prefix { .. } | StreamEvent::Progress { .. } | StreamEvent::Queued(_) => {}
        }
    }
    (tokens, None)
}

pub(super) fn get_status(group: &mut Group, id: RequestId) -> Result<RequestStatus, RequestError> {
    group.get_snapshot(id).map(|snapshot| snapshot.status)
}

fn get_running_tags(group: &Group) -> Vec<u32> {
    group.engine.as_ref().unwrap().generations.iter().map(|(generation, _)| generation.prompt[0]).collect()
}

fn count_request_rows(disk: &Disk) -> usize {
    disk.rows.values().filter(|row| !matches!(row.summary.state.phase, Phase::Marker(_))).count()
}

pub(super) fn restart_all_nodes(group: &mut Group) {
    (0..group.machines.len()).for_each(|rank| group.restart_node(rank, None));
    group.form_epoch();
}

fn advance_hours(group: &mut Group, hour_count: u32) {
    for _ in 0..hour_count {
        group.advance_clock(HOUR);
        group.run_steps(1);
    }
}

fn create_keyed_request(owner: Owner, client_body: &[u8]) -> NewRequest {
    NewRequest { owner, idempotency: Some(Idempotency::new(owner, b"key", client_body)), ..create_request(1, 5) }
}

#[test]
fn slow_disk_delays_acknowledgement_and_final_event_but_not_prefill_or_last_token() {
    let mut group = Group::start(3);
    let call = group.start_submission(1, create_request(1, 2)).unwrap();
    // Rank 2 answers the space check, and then stalls on the write.
    group.deliver_all_except(2);
    group.commit_jobs(2, 1);
    let run_step_without_disk = |group: &mut Group| {
        group.deliver_all_except(2);
        group.run_engine_step();
        group.deliver_engine_events();
        group.deliver_all_except(2);
    };
    run_step_without_disk(&mut group);
    assert_eq!(get_running_tags(&group), [1]);
    assert!(group.poll_reply(call).is_none() && group.poll_event(call).is_none());
    assert!(group.wait_for_reply(call).is_ok());
    run_step_without_disk(&mut group);
    assert!(read_stream(&mut group, call) == (compute_reference(&create_request(1, 2)), None));
    group.deliver_all();
    assert_eq!(read_stream(&mut group, call).1, Some(Ok(FinishReason::Length)));
}

#[test]
fn full_queue_refuses_before_any_write() {
    let mut group = Group::start(2);
    for id in 0..LIMITS.queue_limit as u64 {
        let generation = Generation { id: u64::MAX - id, owner: OWNER.0, ..Generation::default() };
        group.engine.as_ref().unwrap().port.waiting_set.insert_generation(&generation);
    }
    let expected = RequestError::Refused(Refusal::QueueFull { queue_limit: LIMITS.queue_limit });
    assert_eq!(group.submit_request(1, create_request(1, 5)).err(), Some(expected));
    assert_eq!(count_request_rows(group.get_disk(0)), 0);
}

#[test]
fn closed_stream_interrupts_unless_background_and_resumes_on_another_node() {
    let mut group = Group::start(3);
    let (id, call) = group.submit_request(1, create_request(1, 30)).unwrap();
    let background_request = NewRequest { is_background: true, ..create_request(2, 30) };
    let (background_id, background_call) = group.submit_request(1, background_request).unwrap();
    group.run_steps(5);
    read_stream(&mut group, call);
    group.run_steps(2);
    group.close_call(call);
    group.close_call(background_call);
    group.run_steps(1);
    assert_eq!(get_running_tags(&group), [2]);
    restart_all_nodes(&mut group);
    group.run_steps(40);
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Interrupted { last_delivered_index: 4 }));
    assert_eq!(get_status(&mut group, background_id), Ok(COMPLETED));
    let call = group.open_stream(2, id, Some(4)).unwrap();
    group.run_steps(40);
    assert!(read_stream(&mut group, call).0 == compute_reference(&create_request(1, 30))[5..]);
}

#[test]
fn shutdown_ends_streams_without_interrupting() {
    let mut group = Group::start(3);
    let (id, call) = group.submit_request(1, create_request(1, 30)).unwrap();
    group.run_steps(3);
    group.update_clients(1, |clients| clients.shut_down());
    assert_eq!(read_stream(&mut group, call).1, Some(Err((RequestError::Unavailable, 2))));
    group.close_call(call);
    group.run_steps(40);
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
}

#[test]
fn stream_ends_with_its_last_index_after_the_grace_period() {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(1, create_request(1, 100)).unwrap();
    group.run_steps(42);
    group.end_epoch();
    assert_eq!(get_status(&mut group, RequestId([7; 16])), Err(RequestError::Unavailable));
    group.advance_clock(group.options.grace_period - Duration::from_millis(1));
    assert_eq!(read_stream(&mut group, call).1, None);
    group.advance_clock(Duration::from_millis(1));
    assert_eq!(read_stream(&mut group, call).1, Some(Err((RequestError::Unavailable, 41))));
    group.close_call(call);
    group.form_epoch();
    group.run_steps(60);
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
}

#[test]
fn regenerated_token_that_differs_ends_the_stream() {
    let mut group = Group::start(2);
    let (_, call) = group.submit_request(1, create_request(1, 100)).unwrap();
    group.run_steps(5);
    group.restart_node(0, None);
    group.machines[1].token_log.synced_runs.clear();
    group.form_epoch();
    group.engine.as_mut().unwrap().token_offset = 1;
    group.run_steps(10);
    assert_eq!(read_stream(&mut group, call).1, Some(Err((RequestError::Diverged { index: 1 }, 4))));
}

#[test]
fn tokens_survive_the_leader_in_memory_and_all_nodes_on_disk() {
    // Backups are 13 steps apart, and saves 26.
    for step_count in 100..126 {
        for (has_all_nodes_failed, max_lost_count) in [(false, 13), (true, 26)] {
            let mut group = Group::start(3);
            let (id, _) = group.submit_request(0, create_request(1, 2000)).unwrap();
            group.run_steps(step_count);
            if has_all_nodes_failed {
                restart_all_nodes(&mut group);
            } else {
                group.restart_node(0, Some(Disk::default()));
                group.form_epoch();
            }
            let token_count = group.get_snapshot(id).unwrap().tokens.len() as u32;
            assert!(token_count + max_lost_count >= step_count, "{token_count} tokens after {step_count} steps");
        }
    }
}

#[test]
fn running_tokens_are_written_once_for_each_save_interval() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 2000)).unwrap();
    let run_step = |_| {
        group.run_steps(1);
        group.get_disk(1).tokens.get(&id).map_or(0, Vec::len)
    };
    // The first write for the release limit comes later.
    let mut saved_counts: Vec<_> = (0..180).map(run_step).filter(|&count| count > 0).collect();
    saved_counts.dedup();
    // The interval of 500 ms has 20 steps.
    assert_eq!(saved_counts, Vec::from_iter((1..180).step_by(20)));
}

#[test]
fn three_nodes_log_each_token() {
    let mut group = Group::start(4);
    group.submit_request(2, create_request(1, 60)).unwrap();
    group.run_steps(70);
    let logged_indexes: Vec<_> = group.machines.iter().map(|machine| machine.logged_indexes.clone()).collect();
    assert_eq!(logged_indexes, [0..60, 0..60, 0..60, 0..0].map(Vec::from_iter));
}

#[test]
fn stop_string_is_found_across_an_epoch() {
    let request = NewRequest { output_options_json: STOP_OPTIONS.into(), ..create_request(1, 500) };
    let reference = compute_reference(&request);
    let mut group = Group::start(2);
    let (_, call) = group.submit_request(1, request).unwrap();
    group.run_steps(reference.len() as u32 - 1);
    group.form_epoch();
    group.run_steps(5);
    assert!(read_stream(&mut group, call) == (reference, Some(Ok(FinishReason::Stop))));
    assert!(get_running_tags(&group).is_empty());
}

#[test]
fn requests_are_restored_in_their_order_of_admission() {
    let mut group = Group::start(3);
    for tag in 0..12 {
        group.submit_request(tag as usize % 3, create_request(tag, 100)).unwrap();
        group.run_steps(1);
        if tag % 4 == 3 {
            group.form_epoch();
            group.run_steps(1);
            assert_eq!(group.engine.as_ref().unwrap().started_tags, Vec::from_iter(0..=tag));
        }
    }
}

#[test]
fn idempotency_key_is_bound_to_its_owner_and_body() {
    let mut group = Group::start(3);
    let calls = [0, 1, 2].map(|rank| group.start_submission(rank, create_keyed_request(OWNER, b"a")).unwrap());
    let ids = calls.map(|call| group.wait_for_reply(call).unwrap().unwrap().info.id);
    assert_eq!(ids, [ids[0]; 3]);
    group.run_steps(10);
    restart_all_nodes(&mut group);
    let mut submit_request = |owner, body| group.submit_request(1, create_keyed_request(owner, body)).map(|(id, _)| id);
    assert_eq!(submit_request(OWNER, b"a"), Ok(ids[0]));
    assert_eq!(submit_request(OWNER, b"b"), Err(RequestError::IdempotencyConflict));
    assert_ne!(submit_request(Owner([2; 32]), b"a").unwrap(), ids[0]);
    group.call_operation(ids[0], Operation::Delete).unwrap();
    assert_eq!(group.submit_request(1, create_keyed_request(OWNER, b"b")).err(), Some(RequestError::DeletedKey));
    super::old_disks::expire_deleted_keys(&mut group);
    assert_ne!(group.submit_request(1, create_keyed_request(OWNER, b"b")).unwrap().0, ids[0]);
}

#[test]
fn another_owner_gets_not_found() {
    let mut group = Group::start(2);
    let (id, _) = group.submit_request(0, create_request(1, 5)).unwrap();
    for step_count in [0, 10] {
        group.run_steps(step_count);
        for operation in [Operation::Open, Operation::Get, Operation::Cancel, Operation::Delete] {
            let call = group.start_call(1, id, Owner([2; 32]), operation, None).unwrap();
            assert_eq!(group.wait_for_reply(call).err(), Some(RequestError::NotFound));
        }
    }
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
}

#[test]
fn deletion_purges_the_cache_and_streams_and_wins_over_an_old_disk() {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(1, create_request(7, 100)).unwrap();
    group.run_steps(3);
    let old_disk = group.get_disk(0).clone();
    group.call_operation(id, Operation::Delete).unwrap();
    assert!(read_stream(&mut group, call) == (Vec::new(), Some(Err((RequestError::Deleted, -1)))));
    group.run_steps(1);
    assert!(group.engine.as_ref().unwrap().cached_ids.is_empty());
    group.restart_node(1, Some(old_disk));
    group.form_epoch();
    assert_eq!(get_status(&mut group, id), Err(RequestError::NotFound));
    assert!((0..2).all(|rank| group.get_disk(rank).bodies.is_empty() && group.get_disk(rank).tokens.is_empty()));
}

#[test]
fn expiry_counts_running_time_across_restarts_and_replaced_disks() {
    let mut foreign_group = Group::start(1);
    advance_hours(&mut foreign_group, 100);
    let mut group = Group::start(2);
    let (id, _) = group.submit_request(1, create_request(1, 2)).unwrap();
    group.run_steps(5);
    advance_hours(&mut group, 12);
    restart_all_nodes(&mut group);
    // The leader's clock is now far ahead of the one that stamped the request.
    group.restart_node(0, Some(foreign_group.get_disk(0).clone()));
    group.form_epoch();
    advance_hours(&mut group, 11);
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
    advance_hours(&mut group, 2);
    assert_eq!(get_status(&mut group, id), Err(RequestError::NotFound));
    assert!(group.get_disk(1).bodies.is_empty());
    group.run_steps(1);
    assert!(group.engine.as_ref().unwrap().cached_ids.is_empty());
}

#[test]
fn final_state_wins_over_a_higher_counter_from_another_history() {
    for (step_count, expected) in
        [(1, RequestStatus::Cancelling), (300, RequestStatus::Failed(RequestError::Cancelled))]
    {
        let mut group = Group::start(2);
        let (id, _) = group.submit_request(0, create_request(1, 1000)).unwrap();
        let old_disk = group.get_disk(0).clone();
        (0..9).for_each(|_| group.form_epoch());
        let newest_disk = group.get_disk(0).clone();
        group.restart_node(0, Some(Disk::default()));
        group.restart_node(1, Some(old_disk));
        group.form_epoch();
        group.start_call(1, id, OWNER, Operation::Cancel, None).unwrap();
        group.run_steps(step_count);
        group.restart_node(0, Some(newest_disk));
        group.form_epoch();
        assert_eq!(get_status(&mut group, id), Ok(expected));
    }
}

#[test]
fn changed_model_replays_saved_tokens_and_never_continues() {
    let mut group = Group::start(2);
    let (finished_id, _) = group.submit_request(1, create_request(1, 3)).unwrap();
    let (running_id, _) = group.submit_request(1, create_request(2, 100)).unwrap();
    let (interrupted_id, call) = group.submit_request(1, create_request(3, 100)).unwrap();
    group.run_steps(7);
    group.close_call(call);
    group.deliver_all();
    group.form_epoch();
    group.fingerprint.engine = [1; 32];
    restart_all_nodes(&mut group);
    for id in [running_id, interrupted_id] {
        let call = group.open_stream(1, id, None).unwrap();
        group.run_steps(3);
        assert_eq!(read_stream(&mut group, call).1, Some(Err((RequestError::ModelChanged, 6))));
    }
    assert!(group.engine.as_ref().unwrap().started_tags.is_empty());
    assert_eq!(get_status(&mut group, finished_id), Ok(COMPLETED));
    group.fingerprint.tokenizer = [1; 32];
    restart_all_nodes(&mut group);
    assert_eq!(get_status(&mut group, finished_id), Err(RequestError::ModelChanged));
    assert!(group.call_operation(finished_id, Operation::Delete).is_ok());
}

#[test]
fn tokenizer_fingerprint_of_version_0_4_0_applies_only_to_requests_of_that_version() {
    let mut group = Group::start(2);
    group.fingerprint.tokenizer = super::engine::V1_TOKENIZER_FINGERPRINT;
    restart_all_nodes(&mut group);
    let ids = [r#"{"stop_strings":[]}"#, r#"{"version":"V2","stop_strings":[]}"#].map(|options_json| {
        let request = NewRequest { output_options_json: options_json.into(), ..create_request(1, 20) };
        group.submit_request(1, request).unwrap().0
    });
    group.run_steps(3);
    group.fingerprint.tokenizer = [1; 32];
    restart_all_nodes(&mut group);
    group.run_steps(50);
    assert_eq!(ids.map(|id| get_status(&mut group, id)), [Ok(COMPLETED), Err(RequestError::ModelChanged)]);
}

#[test]
fn nearly_full_disk_refuses_by_name_while_running_requests_finish() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(1, create_request(1, 20)).unwrap();
    group.machines[2].store.database.is_nearly_full = true;
    for tag in 2..6 {
        let expected = RequestError::DiskFull { node_name: "node-2".into() };
        assert_eq!(group.submit_request(1, create_request(tag, 20)).err(), Some(expected));
    }
    group.run_steps(1);
    assert_eq!(get_running_tags(&group), [1]);
    group.run_steps(50);
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
    assert!((0..3).all(|rank| count_request_rows(group.get_disk(rank)) == 1), "a refusal left a record or a tombstone");
    group.machines[2].store.database.is_nearly_full = false;
    assert!(group.submit_request(1, create_request(6, 20)).is_ok());
}

/// Requests with tags from 100 crash every node after `crash_step_count` steps. Returns the number of crashes.
fn run_crashing_requests(crashing_count: u32, crash_step_count: u32) -> u32 {
    let mut group = Group::start(3);
    let mut submit_request = |tag, prefill_step_count| {
        let request = NewRequest { prompt: vec![tag; prefill_step_count], ..create_request(tag, 50) };
        group.submit_request(1, request).unwrap().0
    };
    let crashing_ids: Vec<_> = (0..crashing_count).map(|index| submit_request(100 + index, 10_000)).collect();
    let unaffected_ids = [1, 5, 400, 4000].map(|prefill_step_count| submit_request(1, prefill_step_count));
    let mut crash_count = 0;
    while group.machines[0].node.get_leader().unwrap().get_running_count() > 0 {
        assert!(group.now < 2 * HOUR, "the requests do not end");
        group.deliver_all();
        group.run_engine_step();
        let generations = &group.engine.as_ref().unwrap().generations;
        if generations
            .iter()
            .any(|(generation, step_count)| generation.prompt[0] >= 100 && *step_count >= crash_step_count)
        {
            crash_count += 1;
            restart_all_nodes(&mut group);
        }
        group.deliver_engine_events();
        group.advance_clock(super::group::STEP_DURATION);
    }
    for id in crashing_ids {
        assert_eq!(
            get_status(&mut group, id),
            Ok(RequestStatus::Failed(RequestError::CrashedGroup { trial_count: 4 }))
        );
    }
    assert!(unaffected_ids.into_iter().all(|id| get_status(&mut group, id) == Ok(COMPLETED)));
    println!("{crashing_count} crashing at step {crash_step_count}: {crash_count} crashes, {:?}", group.now);
    crash_count
}

#[test]
fn crashing_requests_fail_and_the_others_complete() {
    assert_eq!(run_crashing_requests(1, 1), 7);
    assert_eq!(run_crashing_requests(3, 1), 15);
    // A crash in mid-prefill takes 1 more epoch, which saves its furthest position.
    assert!(run_crashing_requests(1, 200) <= 11);
    assert!(run_crashing_requests(2, 200) <= 24);
}

/// The request crashes `crashing_ranks` when its prefill reaches position 640. Each start first loads the pages on disk,
/// in `load_step_count` steps each, and adds at most `written_page_count` pages. Returns the number of crashes.
fn run_crashing_request_with_kv_disk(crashing_ranks: &[usize], load_step_count: u32, written_page_count: u32) -> u32 {
    const CRASH_POSITION: u32 = 640;
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(1, NewRequest { prompt: vec![100; 10_000], ..create_request(100, 50) }).unwrap();
    let (unaffected_id, _) = group.submit_request(1, create_request(1, 400)).unwrap();
    let (mut disk, mut crash_count) = (ScriptedDisk { page_count: 0, load_step_count }, 0);
    while group.machines[0].node.get_leader().unwrap().get_running_count() > 0 {
        assert!(group.now < 2 * HOUR && crash_count < 100, "the request has not failed after {crash_count} crashes");
        group.deliver_all();
        group.engine.as_mut().unwrap().disk = disk;
        group.run_engine_step();
        let mut generations = group.engine.as_ref().unwrap().generations.iter();
        if generations.any(|(generation, step_count)| {
            generation.prompt[0] == 100 && disk.count_processed_tokens(*step_count) > CRASH_POSITION
        }) {
            crash_count += 1;
            disk.page_count = (disk.page_count + written_page_count).min((CRASH_POSITION - 1) / PAGE_TOKEN_COUNT);
            crashing_ranks.iter().for_each(|&rank| group.restart_node(rank, None));
            group.form_epoch();
        }
        group.deliver_engine_events();
        group.advance_clock(super::group::STEP_DURATION);
    }
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Failed(RequestError::CrashedGroup { trial_count: 4 })));
    assert_eq!(get_status(&mut group, unaffected_id), Ok(COMPLETED));
    crash_count
}

#[test]
fn crashing_request_fails_although_each_start_loads_pages_from_disk() {
    for crashing_ranks in [&[0, 1, 2][..], &[0], &[2]] {
        for (load_step_count, written_page_count) in [(1, 1), (1, 100), (30, 1), (30, 100)] {
            let crash_count = run_crashing_request_with_kv_disk(crashing_ranks, load_step_count, written_page_count);
            println!(
                "ranks {crashing_ranks:?}, {load_step_count} steps, {written_page_count} pages: {crash_count} crashes"
            );
            assert!((7..=11).contains(&crash_count));
        }
    }
}

#[test]
fn request_with_tokens_is_not_held_while_its_repeated_prefill_advances() {
    let mut group = Group::start(3);
    group.submit_request(1, NewRequest { prompt: vec![1; 2000], ..create_request(1, 500) }).unwrap();
    group.run_steps(2100);
    for page_count in 0..8 {
        group.restart_node(2, None);
        group.form_epoch();
        group.engine.as_mut().unwrap().disk = ScriptedDisk { page_count, load_step_count: 1 };
        group.run_steps(70);
        let generations = &group.engine.as_ref().unwrap().generations;
        assert!(
            matches!(&generations[..], [(generation, _)] if !generation.generated.is_empty()),
            "restart {page_count}"
        );
    }
}

#[test]
fn unrelated_faults_fail_no_request() {
    // Exponential and constant epoch durations, around each control period and trial window.
    for (seed, mean_step_count) in [2, 20, 85, 95, 170, 330, 650, 1500].into_iter().enumerate() {
        for is_periodic in [false, true] {
            let mut random = ChaCha8Rng::seed_from_u64(seed as u64);
            let mut group = Group::create(2, RequestOptions::default());
            group.form_epoch();
            // The prefill outlasts every epoch, so no request ever clears itself with a token.
            let create_slow_request = |tag| NewRequest { prompt: vec![tag; 20_000], ..create_request(tag, 1) };
            let ids = [1, 2, 3].map(|tag| group.submit_request(1, create_slow_request(tag)).unwrap().0);
            for _ in 0..300 {
                let factor = if is_periodic { 1.0 } else { -libm::log(random.random_range(1e-5..1.0)) };
                group.run_steps((f64::from(mean_step_count) * factor) as u32);
                group.restart_node(random.random_range(0..2), None);
                group.form_epoch();
            }
            group.run_steps(120_000);
            assert!(ids.into_iter().all(|id| get_status(&mut group, id) == Ok(COMPLETED)), "mean {mean_step_count}");
        }
    }
}

#[test]
fn requests_that_only_wait_in_the_queue_get_no_trial() {
    let mut group = Group::start(3);
    let (_, call) = group.submit_request(1, create_request(1, 1000)).unwrap();
    let queued_ids: Vec<_> = (2..12).map(|tag| group.submit_request(1, create_request(tag, 2)).unwrap().0).collect();
    for _ in 0..10 {
        group.engine.as_mut().unwrap().max_running_count = 1;
        group.run_steps(5);
        group.restart_node(0, None);
        group.form_epoch();
        group.engine.as_mut().unwrap().max_running_count = 1;
        // Long enough for a backup of the running request's tokens.
        group.run_steps(15);
    }
    group.run_steps(10);
    while read_stream(&mut group, call).1.is_none() {
        assert_eq!(get_running_tags(&group), [1], "the stream was paused at {:?}", group.now);
        group.run_steps(1);
    }
    group.run_steps(40);
    assert!(queued_ids.into_iter().all(|id| get_status(&mut group, id) == Ok(COMPLETED)));
}

#[test]
fn new_leader_purges_the_pages_of_deleted_and_unsaved_requests_and_keeps_the_others() {
    for is_reported_during_merge in [false, true] {
        let mut group = Group::start(2);
        let [deleted_id, idle_id, running_id] =
            [100, 2, 100].map(|count| group.submit_request(1, create_request(1, count)).unwrap().0);
        group.run_steps(5);
        // This prefill starts, and its request reaches no disk but the leader's, which is then lost.
        group.start_submission(0, create_request(2, 100)).unwrap();
        (0..2).for_each(|rank| _ = group.deliver_message(0, rank));
        for rank in 0..2 {
            group.commit_jobs(rank, usize::MAX);
            group.deliver_store_reply(rank);
        }
        group.deliver_message(1, 0);
        group.run_engine_step();
        group.restart_node(0, Some(Disk::default()));
        group.start_epoch();
        assert_eq!(group.engine.as_ref().unwrap().cached_ids.len(), 4);
        // The leader dies again before the engine has read the purge.
        group.deliver_all();
        group.call_operation(deleted_id, Operation::Delete).unwrap();
        group.restart_node(0, None);
        group.start_epoch();
        if is_reported_during_merge {
            group.run_engine_step();
            group.deliver_engine_events();
        }
        group.run_steps(2);
        assert_eq!(group.engine.as_ref().unwrap().cached_ids, [idle_id, running_id].into());
    }
}

#[test]
fn cancellation_keeps_every_delivered_token_after_crashes() {
    let cases = [1, 2000].into_iter().flat_map(|length| [3, 190, 200, 700].map(|count| (length, count)));
    for (prompt_length, delivered_count) in cases {
        for is_interrupted in [false, true] {
            let mut group = Group::start(3);
            let request = NewRequest { prompt: vec![1; prompt_length], ..create_request(1, 5000) };
            let (id, call) = group.submit_request(0, request.clone()).unwrap();
            group.run_steps(prompt_length as u32 - 1 + delivered_count);
            assert_eq!(read_stream(&mut group, call).0.len(), delivered_count as usize);
            restart_all_nodes(&mut group);
            if is_interrupted {
                let call = group.open_stream(1, id, None).unwrap();
                group.close_call(call);
                group.deliver_all();
            }
            group.form_epoch();
            let call = group.start_call(1, id, OWNER, Operation::Cancel, None).unwrap();
            // At least 64 tokens remain below the release limit, and the reply is due after 2 s.
            group.run_steps(55);
            group.advance_clock(Duration::from_secs(1));
            group.deliver_all();
            assert_eq!(group.poll_reply(call).unwrap().unwrap().unwrap().status, RequestStatus::Cancelling);
            restart_all_nodes(&mut group);
            group.run_steps(3000);
            let RequestSnapshot { status, tokens, .. } = group.get_snapshot(id).unwrap();
            assert_eq!(status, RequestStatus::Failed(RequestError::Cancelled));
            assert!((delivered_count..=delivered_count + 256).contains(&(tokens.len() as u32)));
            assert!(compute_reference(&request).starts_with(&tokens) && get_running_tags(&group).is_empty());
        }
    }
}

#[test]
fn cancellation_is_immediate_if_no_delivered_token_can_be_lost() {
    let mut group = Group::start(3);
    let create_long_request = |tag| NewRequest { prompt: vec![tag; 2000], ..create_request(tag, 10) };
    let (prefilling_id, _) = group.submit_request(1, create_long_request(1)).unwrap();
    restart_all_nodes(&mut group);
    let (decoding_id, _) = group.submit_request(1, create_request(2, 5000)).unwrap();
    // The first step waits for the permit of the restored request.
    group.run_steps(31);
    group.restart_node(1, Some(Disk::default()));
    group.form_epoch();
    for (id, token_count) in [(prefilling_id, 0), (decoding_id, 30)] {
        let snapshot = group.call_operation(id, Operation::Cancel).unwrap().unwrap();
        assert_eq!(
            (snapshot.status, snapshot.tokens.len()),
            (RequestStatus::Failed(RequestError::Cancelled), token_count)
        );
    }
}

#[test]
fn stalled_disk_holds_tokens_at_the_release_limit() {
    let mut group = Group::start(3);
    let (_, call) = group.submit_request(1, create_request(1, 600)).unwrap();
    for _ in 0..600 {
        group.run_engine_step();
        group.deliver_engine_events();
        group.deliver_all_except(2);
    }
    let reference = compute_reference(&create_request(1, 600));
    assert!(read_stream(&mut group, call) == (reference[..256].to_vec(), None));
    group.deliver_all();
    assert!(read_stream(&mut group, call) == (reference[256..].to_vec(), Some(Ok(FinishReason::Length))));
}

#[test]
fn request_with_its_own_retention_expires_after_that_time_also_across_a_restart() {
    let mut group = Group::start(2);
    let (short_id, _) =
        group.submit_request(1, NewRequest { max_retention_s: Some(900), ..create_request(1, 2) }).unwrap();
    let (long_id, _) = group.submit_request(1, create_request(2, 2)).unwrap();
    group.run_steps(10);
    restart_all_nodes(&mut group);
    for (elapsed_s, expected) in [(890, Ok(COMPLETED)), (80, Err(RequestError::NotFound))] {
        group.advance_clock(Duration::from_secs(elapsed_s));
        group.deliver_all();
        assert_eq!((get_status(&mut group, short_id), get_status(&mut group, long_id)), (expected, Ok(COMPLETED)));
    }
}
