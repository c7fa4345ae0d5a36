//! Requests that wait: for a trial, for KV memory, or for their client during a drain.

use std::time::Duration;

use super::engine::{OWNER, compute_reference, create_request};
use super::group::{CallHandle, Group};
use super::scenarios::{COMPLETED, get_status, read_stream, restart_all_nodes};
use crate::api::*;
use crate::leader::Leader;
use crate::message::Operation;

/// Returns a suspect whose prefill takes `step_count` steps, and has been that far before, so that only a token clears it.
fn create_suspect(group: &mut Group, step_count: u32) -> RequestId {
    let request = NewRequest { prompt: vec![1; step_count as usize], ..create_request(1, 1) };
    let (id, _) = group.submit_request(1, request).unwrap();
    // The second epoch of a long prefill counts as progress if it passes the first one's last report.
    let max_epoch_count = if step_count > 10 { 4 } else { 3 };
    for epoch_count in 0..=max_epoch_count {
        group.run_steps(5);
        if group.engine.as_ref().unwrap().started_tags.is_empty() {
            assert!(epoch_count >= 3, "the request is a suspect after {epoch_count} epochs");
            return id;
        }
        group.run_steps(step_count - 10);
        group.form_epoch();
    }
    panic!("the request is no suspect after {max_epoch_count} epochs");
}

#[test]
fn node_that_froze_in_the_control_period_fails_no_trial() {
    let mut group = Group::start(2);
    let id = create_suspect(&mut group, 10);
    for _ in 0..6 {
        group.advance_clock(Duration::from_secs(30));
        group.deliver_all_except(1);
        group.form_epoch();
    }
    group.run_steps(200);
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
}

#[test]
fn suspect_completes_in_epochs_that_are_shorter_than_its_control_period() {
    let mut group = Group::start(2);
    let id = create_suspect(&mut group, 830);
    // It outlasts its trial by 15 s, which makes the next control period 64 s.
    group.run_steps(700);
    for epoch_index in 0..5 {
        group.form_epoch();
        group.run_steps(1600);
        // The fifth epoch would run it without any halving.
        let has_started = !group.engine.as_ref().unwrap().started_tags.is_empty();
        assert!(has_started || epoch_index != 1, "the control period was not halved to 32 s");
    }
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
}

#[test]
fn suspect_completes_in_epochs_of_less_than_2_s() {
    let mut group = Group::start(2);
    let id = create_suspect(&mut group, 10);
    for _ in 0..4 {
        assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Running));
        restart_all_nodes(&mut group);
        group.run_steps(15);
    }
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
}

#[test]
fn crashing_suspect_runs_in_every_fifth_short_epoch_and_fails_once_epochs_last() {
    let mut group = Group::start(2);
    let id = create_suspect(&mut group, 10);
    // Returns whether the suspect has started, which ends the epoch.
    let mut run_epoch = |max_step_count| {
        restart_all_nodes(&mut group);
        (0..max_step_count).any(|_| {
            group.run_steps(1);
            !group.engine.as_ref().unwrap().started_tags.is_empty()
        })
    };
    assert_eq!(Vec::from_iter((2..=16).filter(|_| run_epoch(15))), [5, 10, 15]);
    assert_eq!([(); 5].map(|()| run_epoch(1000)), [true, true, true, true, false]);
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Failed(RequestError::CrashedGroup { trial_count: 4 })));
}

#[test]
fn cancellation_waits_for_the_kv_memory_that_its_lost_tokens_need() {
    let mut group = Group::start(2);
    let request = NewRequest { prompt: vec![1; 10], ..create_request(1, 5000) };
    let (id, call) = group.submit_request(0, request.clone()).unwrap();
    group.run_steps(45);
    let delivered_tokens = read_stream(&mut group, call).0;
    group.kv_token_capacity = Some(5);
    restart_all_nodes(&mut group);
    group.start_call(0, id, request.owner, Operation::Cancel, None).unwrap();
    group.run_steps(2);
    group.advance_clock(group.options.grace_period);
    let snapshot = group.call_operation(id, Operation::Cancel).unwrap().unwrap();
    assert!(snapshot.tokens.len() < delivered_tokens.len());
    assert_eq!(snapshot.status, RequestStatus::Cancelling);
    let call = group.open_stream(0, id, None).unwrap();
    assert!(matches!(read_stream(&mut group, call).1, Some(Err((RequestError::Refused(_), _)))));
    group.form_epoch();
    assert_eq!(group.machines[0].node.get_leader().unwrap().get_running_count(), 0);
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Cancelling));
    group.kv_token_capacity = None;
    group.form_epoch();
    // No call names the request in this epoch until the cancellation has finished.
    group.run_steps(300);
    let RequestSnapshot { status, tokens, .. } = group.get_snapshot(id).unwrap();
    assert_eq!(status, RequestStatus::Failed(RequestError::Cancelled));
    assert!(tokens.starts_with(&delivered_tokens) && compute_reference(&request).starts_with(&tokens));
}

#[test]
fn cancellation_that_waits_for_kv_memory_ends_at_a_model_change() {
    let mut group = Group::start(2);
    let (id, _) = group.submit_request(0, NewRequest { prompt: vec![1; 10], ..create_request(1, 5000) }).unwrap();
    group.kv_token_capacity = Some(5);
    group.options.grace_period = Duration::ZERO;
    restart_all_nodes(&mut group);
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
    group.run_steps(5);
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Cancelling));
    group.fingerprint.engine = [1; 32];
    restart_all_nodes(&mut group);
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Failed(RequestError::Cancelled)));
}

#[test]
fn drain_waits_for_the_resume_of_a_broken_stream_and_admits_none_after_its_end() {
    let mut group = Group::start(2);
    let get_count = |group: &Group| group.machines[0].node.get_leader().unwrap().get_load().unwrap().running_count;
    let (id, call) = group.submit_request(1, create_request(1, 5000)).unwrap();
    group.update_node(0, |node| node.set_draining(true));
    assert_eq!(group.submit_request(1, create_request(2, 1)).err(), Some(RequestError::Draining));
    group.close_call(call);
    group.run_steps(120);
    assert_eq!(get_count(&group), 1);
    let call = group.open_stream(1, id, None).unwrap();
    group.close_call(call);
    group.run_steps(240);
    assert_eq!(get_count(&group), 0);
    assert_eq!(group.open_stream(1, id, None).err(), Some(RequestError::Draining));
}

#[test]
fn drain_waits_for_the_resume_of_a_broken_stream_in_the_next_epoch() {
    let mut group = Group::start(3);
    let (id, call) = group.submit_request(1, create_request(1, 5000)).unwrap();
    group.update_node(0, |node| node.set_draining(true));
    group.close_call(call);
    group.run_steps(4);
    super::absences::form_without(&mut group, 0);
    group.update_node(0, |node| node.set_draining(true));
    assert_eq!(group.machines[0].node.get_leader().unwrap().get_load().unwrap().running_count, 1);
    assert!(group.open_stream(1, id, None).is_ok());
}

#[test]
fn drain_admits_the_resume_of_an_earlier_interruption_while_another_request_runs() {
    let mut group = Group::start(2);
    let [(id, call), _] = [1, 2].map(|tag| group.submit_request(1, create_request(tag, 5000)).unwrap());
    group.close_call(call);
    group.deliver_all();
    assert!(matches!(get_status(&mut group, id), Ok(RequestStatus::Interrupted { .. })));
    group.update_node(0, |node| node.set_draining(true));
    group.open_stream(1, id, None).unwrap();
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Running));
}

#[test]
fn stream_that_is_resumed_during_a_drain_is_not_interrupted() {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(1, create_request(1, 5000)).unwrap();
    group.update_node(0, |node| node.set_draining(true));
    group.close_call(call);
    group.open_stream(1, id, None).unwrap();
    group.run_steps(240);
    assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Running));
}

#[test]
fn full_queue_does_not_refuse_the_stream_of_a_choice_that_its_call_has_saved() {
    let mut group = Group::start(1);
    let (id, call) = group.submit_request(0, create_request(1, 5000)).unwrap();
    group.close_call(call);
    while group.submit_request(0, create_request(2, 1)).is_ok() {}
    for (admission, is_admitted) in [(Admission::Open, false), (Admission::Granted, true)] {
        let call_id =
            group.update_clients(0, |clients| clients.start_call(id, OWNER, Operation::Open, None, admission));
        assert_eq!(group.wait_for_reply(CallHandle { rank: 0, call_id: call_id.unwrap() }).is_ok(), is_admitted);
    }
}

#[test]
fn cancellation_near_the_kv_capacity_finishes_after_a_crash() {
    let mut group = Group::start(2);
    group.kv_token_capacity = Some(100);
    group.form_epoch();
    let (id, _) = group.submit_request(0, create_request(1, 5000)).unwrap();
    group.run_steps(50);
    restart_all_nodes(&mut group);
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
    group.run_steps(100);
    let RequestSnapshot { status, tokens, .. } = group.get_snapshot(id).unwrap();
    assert_eq!((status, tokens.len()), (RequestStatus::Failed(RequestError::Cancelled), 99));
}

#[test]
fn shortage_that_only_the_scheduler_sees_ends_each_stream_with_its_refusal() {
    let mut group = Group::start(2);
    group.engine.as_mut().unwrap().kv_token_capacity = 1;
    let (id, call) = group.submit_request(0, create_request(1, 30)).unwrap();
    group.run_steps(40);
    for call in [call, group.open_stream(0, id, None).unwrap()] {
        group.run_steps(2);
        let end = read_stream(&mut group, call).1;
        assert!(matches!(
            end,
            Some(Err((RequestError::Refused(caldera_engine::Refusal::KvCapacityExceeded { .. }), _)))
        ));
    }
    group.form_epoch();
    let call = group.open_stream(0, id, None).unwrap();
    group.run_steps(40);
    assert_eq!(read_stream(&mut group, call).0.len(), 30);
}

#[test]
fn cancellation_after_the_end_of_a_drain_generates_its_lost_tokens_only_once_the_group_admits_work() {
    for (has_formation, has_restart) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut group = Group::start(2);
        let (id, call) = group.submit_request(0, create_request(1, 5000)).unwrap();
        group.run_steps(10);
        let (delivered_tokens, _) = read_stream(&mut group, call);
        restart_all_nodes(&mut group);
        let call = group.open_stream(0, id, None).unwrap();
        group.close_call(call);
        group.deliver_all();
        group.update_node(0, |node| node.set_draining(true));
        group.run_steps(1);
        group.engine.as_mut().unwrap().started_tags.clear();
        let call = group.start_call(1, id, OWNER, Operation::Cancel, None).unwrap();
        group.run_steps(300);
        assert!(group.engine.as_ref().unwrap().started_tags.is_empty(), "a request started after the drain");
        assert_eq!(group.wait_for_reply(call).unwrap().unwrap().status, RequestStatus::Cancelling);
        if has_formation {
            group.start_epoch();
            group.update_node(0, |node| node.set_draining(true));
            group.run_steps(300);
            assert!(group.engine.as_ref().unwrap().started_tags.is_empty(), "a formation started a request");
        }
        match has_restart {
            true => restart_all_nodes(&mut group),
            false => group.update_node(0, |node| node.set_draining(false)),
        }
        group.run_steps(300);
        let RequestSnapshot { status, tokens, .. } = group.get_snapshot(id).unwrap();
        assert!(status == RequestStatus::Failed(RequestError::Cancelled) && tokens.starts_with(&delivered_tokens));
    }
}

#[test]
fn submission_that_exceeds_the_kv_memory_of_a_committing_change_is_not_admitted() {
    let mut group = Group::start(2);
    let limit_length = |group: &mut Group, max_length| {
        let counter = group.machines[0].store.get_epoch_counter();
        group.update_node(0, |node| node.get_leader_mut().unwrap().limit_request_length(counter, max_length))
    };
    let create_long_request = |token_count| NewRequest { prompt: vec![1; 10], ..create_request(1, token_count) };
    group.submit_request(1, create_long_request(30)).unwrap();
    assert_eq!(limit_length(&mut group, 39), Err(40));
    group.submit_request(1, create_long_request(40)).unwrap();
    assert_eq!(limit_length(&mut group, 50), Ok(()));
    group.submit_request(1, create_long_request(40)).unwrap();
    let call = group.start_submission(1, create_long_request(41)).unwrap();
    group.run_steps(100);
    assert!(group.poll_reply(call).is_none());
    group.form_epoch();
    assert_eq!(get_status(&mut group, super::create_id(4)), Err(RequestError::NotFound));
    group.submit_request(1, create_long_request(41)).unwrap();
}

fn end_epoch_as_planned(group: &mut Group) {
    group.update_node(0, |node| node.get_leader_mut().map(Leader::disregard_epoch_end));
    group.form_epoch();
}

#[test]
fn planned_epoch_ends_make_no_suspect() {
    for fault_count in 0..3 {
        let mut group = Group::start(3);
        group.submit_request(1, NewRequest { prompt: vec![1; 10], ..create_request(1, 1) }).unwrap();
        for epoch_index in 0..30 {
            group.run_steps(5);
            assert_eq!(group.engine.as_ref().unwrap().started_tags, [1], "{fault_count} faults, epoch {epoch_index}");
            if epoch_index < fault_count { group.form_epoch() } else { end_epoch_as_planned(&mut group) }
        }
    }
}

#[test]
fn planned_epoch_ends_fail_no_trial() {
    let mut group = Group::start(3);
    let id = create_suspect(&mut group, 10);
    for _ in 0..10 {
        while group.engine.as_ref().unwrap().started_tags.is_empty() {
            assert_eq!(get_status(&mut group, id), Ok(RequestStatus::Running));
            group.run_steps(1);
        }
        end_epoch_as_planned(&mut group);
    }
    group.run_steps(200);
    assert_eq!(get_status(&mut group, id), Ok(COMPLETED));
}
