//! A group whose memory or disk space runs out.

use super::engine::{compute_reference, create_request};
use super::group::Group;
use super::scenarios::read_stream;
use crate::message::Operation;
use crate::*;

#[test]
fn memory_limit_refuses_an_owner_before_the_next_and_frees_what_has_ended() {
    let mut group = Group::start(2);
    let resources = GroupResources { request_byte_count: Some(8 << 20), is_disk_exhausted: false };
    group.update_node(0, |node| node.set_resources(resources));
    let submit_prompt = |group: &mut Group, owner: u8, token_count| {
        let request = NewRequest { owner: Owner([owner; 32]), prompt: vec![1; token_count], ..create_request(1, 5) };
        group.submit_request(1, request).err()
    };
    let errors = [1; 6].map(|owner| submit_prompt(&mut group, owner, 64_000));
    assert_eq!(errors, [None, None, None, None, None, Some(RequestError::MemoryFull)]);
    assert_eq!(submit_prompt(&mut group, 2, 64_000), None);
    // The scripted engine needs a step for each prompt token.
    group.run_steps(64_100);
    // This request exceeds the whole limit, but is alone.
    assert_eq!(submit_prompt(&mut group, 1, 600_000), None);
    assert_eq!(submit_prompt(&mut group, 2, 1), Some(RequestError::MemoryFull));
}

#[test]
fn memory_limit_counts_the_log_probabilities_of_a_reply_at_its_admission() {
    let mut group = Group::start(2);
    let resources = GroupResources { request_byte_count: Some(1 << 20), is_disk_exhausted: false };
    group.update_node(0, |node| node.set_resources(resources));
    let errors = [20, 20, 0].map(|top_count| {
        let mut request = create_request(1, 3000);
        request.sampling.top_logprob_count = Some(top_count);
        group.submit_request(1, request).err()
    });
    assert_eq!(errors, [None, Some(RequestError::MemoryFull), None]);
}

#[test]
fn exhausted_disk_pauses_generation_and_keeps_reads_and_deletions() {
    let (mut group, request) = (Group::start(2), create_request(1, 100));
    let set_exhausted = |group: &mut Group, is_disk_exhausted| {
        group.update_node(0, |node| node.set_resources(GroupResources { request_byte_count: None, is_disk_exhausted }));
    };
    let (id, call) = group.submit_request(1, request.clone()).unwrap();
    let (other_id, _) = group.submit_request(1, create_request(2, 100)).unwrap();
    group.run_steps(10);
    set_exhausted(&mut group, true);
    let token_count = group.get_snapshot(id).unwrap().token_count;
    group.run_steps(200);
    let snapshot = group.get_snapshot(id).unwrap();
    assert_eq!((snapshot.status, snapshot.token_count), (RequestStatus::Running, token_count));
    assert!(group.call_operation(other_id, Operation::Delete).is_ok());
    set_exhausted(&mut group, false);
    group.run_steps(200);
    assert!(read_stream(&mut group, call).0 == compute_reference(&request));
}

#[test]
fn scarce_disk_space_refuses_an_owner_before_the_next_and_also_after_a_restart() {
    const USABLE_BYTE_COUNT: u64 = 10 << 20;
    let mut group = Group::start(2);
    let submit_mebibyte = |group: &mut Group, owner: u8| {
        let saved_byte_count = (group.get_disk(1).bodies.len() as u64) << 20;
        group.machines[1].store.database.scarce_byte_count = Some(USABLE_BYTE_COUNT - saved_byte_count);
        let request =
            NewRequest { owner: Owner([owner; 32]), presentation: vec![b' '; 1 << 20], ..create_request(1, 1) };
        let result = group.submit_request(0, request).map(|(id, _)| id);
        group.run_steps(5);
        result
    };
    let ids = [1; 7].map(|owner| submit_mebibyte(&mut group, owner).unwrap());
    assert_eq!(submit_mebibyte(&mut group, 1), Err(RequestError::DiskShareExceeded));
    group.form_epoch();
    assert!(submit_mebibyte(&mut group, 2).is_ok());
    assert_eq!(submit_mebibyte(&mut group, 1), Err(RequestError::DiskShareExceeded));
    for id in &ids[..2] {
        let call = group.start_call(0, *id, Owner([1; 32]), Operation::Delete, None).unwrap();
        assert!(group.wait_for_reply(call).is_ok());
    }
    assert!(submit_mebibyte(&mut group, 1).is_ok());
}

#[test]
fn users_of_one_gateway_leave_scarce_disk_space_to_other_keys() {
    let mut group = Group::start(1);
    let mut submit_mebibyte = |key_name: &str, owner: u8| {
        let saved_byte_count = (group.get_disk(0).bodies.len() as u64) << 20;
        group.machines[0].store.database.scarce_byte_count = Some((20 << 20) - saved_byte_count);
        let mut request =
            NewRequest { owner: Owner([owner; 32]), presentation: vec![b' '; 1 << 20], ..create_request(1, 1) };
        request.metadata.key_name = key_name.into();
        let is_saved = group.submit_request(0, request).is_ok();
        group.run_steps(5);
        is_saved
    };
    assert_eq!((0..20).filter(|&owner| submit_mebibyte("portal", owner)).count(), 17);
    assert!(submit_mebibyte("alice", 20));
}

#[test]
fn check_of_the_disk_space_counts_each_submission_until_every_member_has_written_it() {
    let mut group = Group::start(2);
    // Returns the two sizes of the submission's check.
    let start_submission = |group: &mut Group, tag| {
        group.start_submission(0, create_request(tag, 5)).unwrap();
        group.deliver_all_except(1);
        let checks = group.list_queued_commands(1).filter_map(|command| match command {
            &store::StoreCommand::CheckSpace { byte_count, unsaved_byte_count } => {
                Some((byte_count, unsaved_byte_count))
            }
            _ => None,
        });
        checks.last().unwrap()
    };
    let (byte_count, unsaved_byte_count) = start_submission(&mut group, 1);
    assert!(byte_count > 0 && unsaved_byte_count == 0);
    assert_eq!(start_submission(&mut group, 2), (byte_count, byte_count));
    // Rank 1 answers both checks, and then stalls on the writes.
    group.commit_jobs(1, 2);
    group.deliver_all_except(1);
    assert_eq!(start_submission(&mut group, 3), (byte_count, 2 * byte_count));
    group.deliver_all();
    assert_eq!(start_submission(&mut group, 4), (byte_count, 0));
}
