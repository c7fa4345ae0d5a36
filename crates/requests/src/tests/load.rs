//! Work and memory per client call are bounded, whatever the size of the output or of the store.

use std::sync::Arc;

use caldera_engine::FinishReason;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::engine::{OWNER, compute_reference, create_request};
use super::group::{CallHandle, Group};
use super::service::{RunningEpoch, create_directories, open_services, read_tokens};
use super::{create_id, create_record};
use crate::api::{
    Admission, NewRequest, Owner, REPLY_TIMEOUT, RequestBackend, RequestError, RequestId, RequestStatus, StreamEvent,
};
use crate::message::Operation;
use crate::options::{RequestOptions, WINDOW_TOKEN_COUNT};
use crate::record::Phase;
use crate::store::StoreCommand;

const TOKEN_COUNT: u32 = 5000;
/// A token of the scripted engine takes about 20 bytes in an event.
const WINDOW_BYTE_COUNT: usize = 32 * WINDOW_TOKEN_COUNT as usize;

#[test]
fn replays_snapshots_and_new_epochs_send_one_window_at_a_time() {
    let mut group = Group::create(2, RequestOptions::default());
    let (id, request) = (create_id(1), create_request(1, TOKEN_COUNT));
    let mut record = create_record(id, request.clone(), Phase::Completed(FinishReason::Length), 0);
    record.tokens = compute_reference(&request);
    for machine in &mut group.machines {
        machine.store.execute_command(&StoreCommand::Write(vec![record.clone()])).unwrap();
    }
    group.form_epoch();
    group.max_message_byte_count = 0;
    assert!(group.get_snapshot(id).unwrap().tokens == record.tokens);
    let (call, mut tokens) = (group.open_stream(1, id, None).unwrap(), Vec::new());
    for round_index in 0.. {
        let buffered: Vec<_> = std::iter::from_fn(|| group.poll_event(call)).take(TOKEN_COUNT as usize).collect();
        let token_count = tokens.len();
        tokens.extend(buffered.iter().filter_map(|event| match event {
            StreamEvent::Token { token, .. } => Some(token.clone()),
            _ => None,
        }));
        assert!(tokens.len() - token_count <= WINDOW_TOKEN_COUNT as usize);
        assert!(group.max_message_byte_count <= 2 * WINDOW_BYTE_COUNT, "{}", group.max_message_byte_count);
        if matches!(buffered.last().unwrap(), StreamEvent::Finished { .. }) {
            break;
        }
        if round_index == 15 {
            group.form_epoch();
        }
        group.deliver_all();
    }
    assert!(tokens == record.tokens);
    group.close_call(call);
    assert_eq!(group.machines[0].node.get_leader().unwrap().get_item_count(), 0);
}

#[test]
fn deletion_ends_a_snapshot_whose_tokens_are_still_arriving() {
    let mut group = Group::create_with_window(2, RequestOptions::default(), 2);
    group.form_epoch();
    let (id, _) = group.submit_request(0, create_request(1, 20)).unwrap();
    group.run_steps(30);
    let snapshot_call = group.start_call(1, id, OWNER, Operation::Get, None).unwrap();
    group.deliver_message(1, 0);
    let deletion_call = group.start_call(0, id, OWNER, Operation::Delete, None).unwrap();
    assert!(group.wait_for_reply(deletion_call).is_ok());
    assert_eq!(group.wait_for_reply(snapshot_call).err(), Some(RequestError::NotFound));
}

#[test]
fn listing_has_a_submission_that_preceded_it_and_is_not_yet_saved() {
    let mut group = Group::start(2);
    let list = Operation::List { filter: Arc::default(), after: None };
    for expected_count in 1..=2 {
        let mut request = create_request(expected_count, 100);
        request.idempotency = Some(crate::Idempotency::new(OWNER, &expected_count.to_le_bytes(), b""));
        group.start_submission(1, request).unwrap();
        let call = group.start_call(1, create_id(0), OWNER, list.clone(), None).unwrap();
        group.wait_for_reply(call).unwrap();
        let page = group.machines[1].clients.take_page(call.call_id).unwrap();
        assert_eq!(page.listings.len(), expected_count as usize);
    }
}

/// Returns how many of 30 reads of 4 MiB end before the last of another owner's `read_count` reads of `byte_count`.
async fn count_preceding_reads(read_count: usize, byte_count: usize) -> usize {
    let directories = create_directories(2);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let (mut targets, mut streams) = (Vec::new(), Vec::new());
    // Their unread tokens keep the requests in the leader's memory, so the order does not depend on the time of a load.
    let token_count = WINDOW_TOKEN_COUNT + WINDOW_TOKEN_COUNT / 2;
    for (owner, byte_count) in [(OWNER, 4 << 20), (Owner([9; 32]), byte_count)] {
        let request = NewRequest { owner, presentation: vec![1; byte_count], ..create_request(1, token_count) };
        let mut stream = services[0].submit(request, Admission::Open).await.unwrap();
        read_tokens(&mut stream, &mut Vec::new(), 1).await;
        targets.push((owner, stream.info.id));
        streams.push(stream);
    }
    for &(owner, id) in &targets {
        while services[0].get_request(owner, id).await.unwrap().status == RequestStatus::Running {}
    }
    let read_request = async |(owner, id)| services[1].get_request(owner, id).await.map(|_| owner).unwrap();
    let reads =
        FuturesUnordered::from_iter([targets[0]; 30].into_iter().chain(vec![targets[1]; read_count]).map(read_request));
    let owners: Vec<_> = reads.collect().await;
    epoch.end_epoch().await;
    owners.iter().rposition(|&owner| owner != OWNER).unwrap() + 1 - read_count
}

#[tokio::test]
async fn reads_of_a_large_request_take_turns_with_those_of_another_owner() {
    for (read_count, byte_count) in [(1, 4 << 20), (30, 100), (30, 32 << 10)] {
        let count = count_preceding_reads(read_count, byte_count).await;
        assert!(count < 10, "{count} large reads preceded {read_count} of {byte_count} bytes");
    }
}

const OTHER_OWNER: Owner = Owner([9; 32]);

/// Starts 30 reads of a running request of 4 MiB. Also returns the ID of a completed request of `OTHER_OWNER` with
/// `byte_count`, which the leader must load.
fn start_large_reads(byte_count: usize) -> (Group, Vec<CallHandle>, RequestId) {
    let mut group = Group::start(2);
    let request = NewRequest { owner: OTHER_OWNER, presentation: vec![1; byte_count], ..create_request(1, 1) };
    let (other_id, _) = group.submit_request(0, request).unwrap();
    group.run_steps(5);
    let request = NewRequest { presentation: vec![1; 4 << 20], ..create_request(2, 100) };
    let (id, _) = group.submit_request(0, request).unwrap();
    let calls = (0..30).map(|_| group.start_call(1, id, OWNER, Operation::Get, None).unwrap()).collect();
    (group, calls, other_id)
}

/// Returns how many of `calls` have a new reply.
fn count_replies(group: &mut Group, calls: &[CallHandle]) -> usize {
    calls.iter().filter_map(|&call| group.poll_reply(call)).filter(Result::is_ok).count()
}

#[test]
fn read_keeps_its_turn_while_its_request_loads() {
    let (mut group, large_calls, id) = start_large_reads(4 << 20);
    let call = group.start_call(1, id, OTHER_OWNER, Operation::Get, None).unwrap();
    let mut load_count = 0;
    while count_replies(&mut group, &[call]) == 0 {
        if group.list_queued_commands(0).any(|command| matches!(command, StoreCommand::Read(_))) {
            load_count += 1;
            // The first load gives the size of the reply. The second is in the read's turn, and outlasts all other work.
            if load_count > 1 {
                // Any call causes a further barrier.
                group.start_call(1, id, OTHER_OWNER, Operation::FindOrder, None).unwrap();
                group.deliver_all_except(0);
            }
            group.commit_jobs(0, usize::MAX);
        }
        assert!(group.deliver_next_except(0), "the read has no reply");
    }
    let count = count_replies(&mut group, &large_calls);
    assert!(count < 10, "{count} large reads preceded the other owner's");
    assert_eq!(load_count, 2);
    group.deliver_all();
    assert_eq!(count + count_replies(&mut group, &large_calls), large_calls.len());
}

#[test]
fn cancellation_and_check_for_later_choices_transfer_no_large_text_and_wait_for_no_read() {
    for operation in [Operation::Cancel, Operation::CheckLaterChoices] {
        let (mut group, large_calls, id) = start_large_reads(32 << 10);
        let start_call = |_| group.start_call(1, id, OTHER_OWNER, operation.clone(), None).unwrap();
        // Their texts would fill 7 turns.
        for call in [(); 200].map(start_call) {
            let snapshot = loop {
                match group.poll_reply(call) {
                    Some(reply) => break reply.unwrap().unwrap(),
                    None => assert!(group.deliver_next_except(usize::MAX), "the call has no reply"),
                }
            };
            assert!(snapshot.info.presentation.is_empty() && !snapshot.may_have_later_choices);
        }
        let count = count_replies(&mut group, &large_calls);
        assert!(count < 4, "{count} large reads preceded the calls");
    }
}

#[test]
fn large_cancellations_have_their_content_only_until_the_replies_fill_a_turn() {
    // The tokens of the second request take over 1 MiB.
    for (text_byte_count, token_count) in [(1 << 20, 1), (1, 6000)] {
        let mut group = Group::start(2);
        let mut request = NewRequest { presentation: vec![1; text_byte_count], ..create_request(1, token_count) };
        request.sampling.top_logprob_count = Some(20);
        let (id, _) = group.submit_request(0, request).unwrap();
        group.run_steps(token_count + 5);
        let calls = [(); 40].map(|()| group.start_call(1, id, OWNER, Operation::Cancel, None).unwrap());
        group.deliver_all();
        let has_content = calls.map(|call| group.poll_reply(call).unwrap().unwrap().unwrap().token_count > 0);
        let count = has_content.iter().filter(|&&has_content| has_content).count();
        assert!(has_content[0] && count <= 8, "{count} replies of {token_count} tokens have their content");
    }
}

#[test]
fn cancellation_with_a_small_text_has_its_tokens_beside_large_reads() {
    let mut group = Group::start(2);
    let (id, _) = group.submit_request(0, NewRequest { owner: OTHER_OWNER, ..create_request(1, 2000) }).unwrap();
    group.run_steps(2005);
    let request = NewRequest { presentation: vec![1; 4 << 20], ..create_request(2, 100) };
    let (large_id, _) = group.submit_request(0, request).unwrap();
    let _reads = [(); 8].map(|()| group.start_call(1, large_id, OWNER, Operation::Get, None).unwrap());
    let call = group.start_call(1, id, OTHER_OWNER, Operation::Cancel, None).unwrap();
    group.deliver_all();
    assert_eq!(group.poll_reply(call).unwrap().unwrap().unwrap().token_count, 2000);
}

/// See journal/bugs/deletions-wait-for-large-reads.md.
#[test]
#[should_panic(expected = "beside 16 cancellations")]
fn known_issue_small_read_waits_for_no_large_one_beside_cancellations_with_many_tokens() {
    for cancellation_count in [0, 16] {
        let mut group = Group::start(2);
        let mut request = NewRequest { owner: Owner([100; 32]), ..create_request(1, 2000) };
        request.sampling.top_logprob_count = Some(20);
        let (long_id, _) = group.submit_request(0, request).unwrap();
        group.run_steps(1990);
        let mut submit_request = |owner, byte_count| {
            let request = NewRequest { owner, presentation: vec![1; byte_count], ..create_request(1, 100) };
            (group.submit_request(0, request).unwrap().0, owner)
        };
        let large_targets = Vec::from_iter((101..109).map(|index| submit_request(Owner([index; 32]), 4 << 20)));
        let small_target = submit_request(OTHER_OWNER, 100);
        group.run_steps(15);
        let mut start_call = |(id, owner), operation| group.start_call(1, id, owner, operation, None).unwrap();
        let large_calls = Vec::from_iter(large_targets.into_iter().map(|target| start_call(target, Operation::Get)));
        (0..cancellation_count).for_each(|_| _ = start_call((long_id, Owner([100; 32])), Operation::Cancel));
        let call = start_call(small_target, Operation::Get);
        while group.poll_reply(call).is_none() {
            assert!(group.deliver_next_except(usize::MAX), "the read has no reply");
        }
        let count = count_replies(&mut group, &large_calls);
        assert!(count < 4, "{count} large reads preceded the small one beside {cancellation_count} cancellations");
    }
}

/// Each of 12 owners reads 4 MiB once, and 8 such replies take `REPLY_TIMEOUT`. The read of 8 KiB must succeed.
#[test]
#[should_panic(expected = "the read of 32 KiB gets Some(Unavailable)")]
fn known_issue_read_above_16_kib_succeeds_beside_the_large_reads_of_many_owners() {
    for kib_count in [8, 32] {
        let mut group = Group::start(2);
        let mut submit_request = |owner, byte_count, token_count| {
            let request = NewRequest { owner, presentation: vec![1; byte_count], ..create_request(1, token_count) };
            (group.submit_request(0, request).unwrap().0, owner)
        };
        let large_targets = Vec::from_iter((100..112).map(|index| submit_request(Owner([index; 32]), 4 << 20, 100)));
        let target = submit_request(OTHER_OWNER, kib_count << 10, 1);
        group.run_steps(5);
        let mut start_read = |(id, owner)| group.start_call(1, id, owner, Operation::Get, None).unwrap();
        let large_calls = Vec::from_iter(large_targets.into_iter().map(&mut start_read));
        let call = start_read(target);
        let error = loop {
            if let Some(reply) = group.poll_reply(call) {
                break reply.err();
            }
            assert!(group.deliver_next_except(usize::MAX), "the read has no reply");
            let reply_count = count_replies(&mut group, &large_calls);
            group.advance_clock(REPLY_TIMEOUT / 8 * reply_count as u32);
        };
        assert!(error.is_none(), "the read of {kib_count} KiB gets {error:?}");
    }
}

#[test]
fn read_whose_timeout_has_elapsed_takes_no_turn_unless_its_request_runs() {
    let (mut group, running_calls, id) = start_large_reads(4 << 20);
    let start_read = |group: &mut Group| group.start_call(1, id, OTHER_OWNER, Operation::Get, None).unwrap();
    let expired_calls = [(); 10].map(|()| start_read(&mut group));
    while count_replies(&mut group, &expired_calls) == 0 {
        assert!(group.deliver_next_except(usize::MAX), "no read has a reply");
    }
    group.advance_clock(REPLY_TIMEOUT);
    let later_call = start_read(&mut group);
    assert!(group.wait_for_reply(later_call).is_ok());
    let errors = Vec::from_iter(expired_calls.iter().filter_map(|&call| group.poll_reply(call)?.err()));
    assert_eq!(errors, vec![RequestError::Unavailable; expired_calls.len() - 1]);
    assert_eq!(count_replies(&mut group, &running_calls), running_calls.len());
}
